"""A join token: all that a bare machine needs to find a pool, know it, and be let in."""

import base64
import ssl
from typing import Annotated, Self

import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.views import Role

_PREFIX = "tidepool1-"


class JoinToken(msgspec.Struct, frozen=True, array_like=True):
    """It carries the authority's whole certificate, so that not even a first connection goes unverified."""

    role: Role
    brokers: Annotated[tuple[Address, ...], msgspec.Meta(min_length=1)]
    authority: bytes  # in DER
    secret: str

    @classmethod
    def make(cls, role: Role, brokers: tuple[Address, ...], authority_pem: str, secret: str) -> Self:
        return cls(role, brokers, ssl.PEM_cert_to_DER_cert(authority_pem.strip()), secret)

    @classmethod
    def decode(cls, text: str) -> Self:
        """Line breaks that a mail program put in are ignored."""
        encoded = "".join(text.split()).removeprefix(_PREFIX)
        try:
            return msgspec.msgpack.decode(base64.urlsafe_b64decode(encoded + "=="), type=cls)
        except (ValueError, msgspec.DecodeError):
            raise TidepoolError(
                Code.INVALID,
                f"That is not a whole join token. Copy all that `tidepool token` printed, from {_PREFIX} on.",
            ) from None

    def encode(self) -> str:
        return _PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(self)).decode().rstrip("=")

    @property
    def authority_pem(self) -> str:
        return ssl.DER_cert_to_PEM_cert(self.authority)
