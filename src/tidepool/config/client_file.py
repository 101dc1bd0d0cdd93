"""A user's whole way into a pool, in one file that can be mailed or copied."""

from typing import Annotated

from msgspec import Meta, Struct

from tidepool.config.fields import HostAndPort, parsed_by
from tidepool.config.writer import toml_value
from tidepool.model.errors import Code, TidepoolError


def _checked_token(text: str) -> str:
    token = text.strip()
    if not (token and token.isascii() and token.isprintable()):
        raise TidepoolError(Code.INVALID, "it is damaged. Ask the pool's administrator for a new file.")
    return token


class ClientFile(Struct, frozen=True):
    brokers: Annotated[tuple[HostAndPort, ...], Meta(min_length=1)]
    token: Annotated[str, parsed_by(_checked_token)]
    ca: str  # the pool's authority, in PEM

    def as_toml(self) -> str:
        return (
            "# Lets its holder use a Tidepool pool. Keep it private, and name it in TIDEPOOL_CONFIG.\n"
            f"brokers = {toml_value(self.brokers)}\n"
            f"token = {toml_value(self.token)}\n"
            f'ca = """\n{self.ca.strip()}\n"""\n'
        )
