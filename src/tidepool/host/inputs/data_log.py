"""Logs each job whose data comes here, so that an administrator can learn where restricted data has been."""

import logging

from tidepool.model.host_messages import JobOrder, Prepare, Transfer
from tidepool.model.ids import Address, JobId
from tidepool.model.lru import LruCache

JOBS_REMEMBERED = 1000

log = logging.getLogger(__name__)


class DataLog:
    def __init__(self) -> None:
        self._logged = LruCache[tuple[JobId, Address | None], bool](JOBS_REMEMBERED)

    def note(self, order: JobOrder) -> None:
        """Once for each way, and before the order is obeyed."""
        if isinstance(order, Prepare | Transfer):
            relay = order.rendezvous.relay if order.rendezvous else None
            if not self._logged.get((order.job, relay)):
                self._logged.put((order.job, relay), True)
                log.info(
                    "Job %s: its data comes here%s", order.job, f" through the relay at {relay}" * bool(relay)
                )
