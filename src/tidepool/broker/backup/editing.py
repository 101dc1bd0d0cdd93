"""Changes a ledger through a core while no broker leads it."""

import time

from tidepool.broker.core import BrokerCore
from tidepool.broker.core.schema import Table
from tidepool.broker.ledger.interface import Record
from tidepool.broker.signer import Signer

_TERM = "offline"


class LedgerEditor:
    def __init__(self, records: list[Record], signer: Signer) -> None:
        self.core = BrokerCore(records, _TERM, signer, now=0.0, wall=time.time())
        self.core.long_changes.finish()
        self._records = records

    def finish(self) -> list[Record]:
        ledger: dict[str, bytes | None] = dict(self._records)
        for batch in self.core.drain():
            ledger.update(batch.writes)
        del ledger[Table.TERM.key(_TERM)]  # no stamp of it has been given out
        return [(key, value) for key, value in ledger.items() if value is not None]
