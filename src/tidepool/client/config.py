"""The client's file: where the brokers are, how to know them, and who is asking."""

import os
from pathlib import Path
from typing import Annotated

import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address

VARIABLE = "TIDEPOOL_CONFIG"
DEFAULT_PATH = "~/.config/tidepool/client.toml"


class ClientConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    brokers: Annotated[tuple[Address, ...], msgspec.Meta(min_length=1)]
    token: str
    ca: str  # the pool's certificate authority, in PEM

    @classmethod
    def load(cls, path: Path | str | None = None) -> "ClientConfig":
        """Read `path`, or else the file that TIDEPOOL_CONFIG names, or else the default one."""
        file = Path(path or os.environ.get(VARIABLE) or DEFAULT_PATH).expanduser()
        if not file.exists():
            raise TidepoolError(
                Code.INVALID,
                f"There is no client file at {file}. Set {VARIABLE} to the file that your administrator "
                "gave you, or to DIR/client.toml after `tidepool local up DIR`.",
            )
        return msgspec.toml.decode(file.read_bytes(), type=cls)

    def to_toml(self) -> str:
        return msgspec.toml.encode(self).decode()
