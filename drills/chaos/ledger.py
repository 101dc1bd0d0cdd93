"""The ledger, as a dictionary."""

from collections.abc import Callable

from drills.chaos.vault import SIGNER
from tidepool.broker.core import Batch, BrokerCore


class Ledger:
    """Linearisable, with every write guarded by its term."""

    def __init__(self, on_write: Callable[[Batch], None]) -> None:
        self.pairs: dict[str, bytes] = {}
        self.term = ""
        self.lease_ends = 0.0
        self.doubtful_share = 0.0  # of writes whose outcome the broker never learns
        self.is_full = False
        self._on_write = on_write

    def reread(self) -> BrokerCore:
        """What a new leader would know."""
        return BrokerCore(self.pairs.items(), "reader", SIGNER, now=0.0, wall=0.0)

    def write(self, term: str, batch: Batch) -> bool:
        if term != self.term or (self.is_full and batch.writes):
            return False
        for key, value in batch.writes.items():
            if value is None:
                self.pairs.pop(key, None)
            else:
                self.pairs[key] = value
        self._on_write(batch)
        return True
