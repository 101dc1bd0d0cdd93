"""How a node that trusts a former authority finds the present one: each has signed the next."""

from typing import Annotated

from msgspec import Meta, Struct, json

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.addresses import checked_address

SUCCESSION_PATH = "/succession"  # outside /v1, since any broker knows it
BROKERS_PATH = "/brokers"  # a controller tells anyone, as a host under a former authority can prove nothing
MAX_BROKERS = 8


def read_brokers(answer: bytes) -> list[Address]:
    named = json.decode(answer, type=Annotated[list[str], Meta(max_length=MAX_BROKERS)])
    return list(map(checked_address, named))


class Succession(Struct, frozen=True):
    """It holds no secret, and is fetched from a server that nothing has verified."""

    authorities: tuple[str, ...]  # in PEM, from the pool's first to its present one
    signatures: tuple[bytes, ...]  # each one's, of the next

    def after(self, trusted: str) -> str:
        """The latest authority that follows from that one. Signatures of earlier ones count for nothing."""
        from tidepool.node.authority import has_signed_successor  # an agent seldom needs its library

        latest = trusted
        for former, signature, heir in zip(
            self.authorities, self.signatures, self.authorities[1:], strict=False
        ):
            if former == latest and has_signed_successor(former, heir, signature):
                latest = heir
        if latest == trusted:
            raise TidepoolError(Code.UNAVAILABLE, "No broker shows a key that follows from this node's.")
        return latest
