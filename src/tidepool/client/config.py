"""The client's file: where the brokers are, how to know them, and who is asking."""

import os
import re
from pathlib import Path
from typing import Annotated

import msgspec

from tidepool.config.fields import HostAndPort
from tidepool.config.reader import BadValue, read_toml
from tidepool.model.errors import Code, TidepoolError

VARIABLE = "TIDEPOOL_CONFIG"
DEFAULT_PATH = "~/.config/tidepool/client.toml"


def client_file(path: Path | str | None) -> Path:
    return Path(path or os.environ.get(VARIABLE) or DEFAULT_PATH).expanduser()


class ClientConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    brokers: Annotated[tuple[HostAndPort, ...], msgspec.Meta(min_length=1)]
    token: str
    ca: str  # the pool's certificate authority, in PEM

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[!-~]+", self.token):
            raise BadValue(("token",), "`token` is damaged. Copy it again, with no spaces.")

    def __repr__(self) -> str:
        return f"ClientConfig(brokers={self.brokers}, token=...)"

    @classmethod
    def load(cls, path: Path | str | None = None) -> "ClientConfig":
        """Read `path`, or else the file that TIDEPOOL_CONFIG names, or else the default one."""
        file = client_file(path)
        if not file.exists():
            raise TidepoolError(
                Code.INVALID,
                f"There is no client file at {file}. Set {VARIABLE} to the file that your administrator "
                "gave you, or to DIR/client.toml after `tidepool local up DIR`. Or run `tidepool login`.",
            )
        return read_toml(file, cls)

    def to_toml(self) -> str:
        heading = f"# Keep this file private: its token acts as you. Name it in {VARIABLE}.\n"
        return heading + msgspec.toml.encode(self).decode()
