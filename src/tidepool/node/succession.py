"""How a node that trusts a former authority finds the present one: each has signed the next."""

from msgspec import Struct

from tidepool.model.errors import Code, TidepoolError

SUCCESSION_PATH = "/succession"  # outside /v1, since any broker knows it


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
