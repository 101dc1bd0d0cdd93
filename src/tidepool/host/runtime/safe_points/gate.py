"""All that one run of a job's command passes through on its way to a checkpoint."""

from collections.abc import Callable

from tidepool.host.runtime.interface import Launch, OutputPositions
from tidepool.host.runtime.safe_points import Declined
from tidepool.host.runtime.safe_points.offers import Offers
from tidepool.host.runtime.safe_points.settling import Settling


class Gate:
    """The callbacks are called on other threads. `settle` and `close` block."""

    def __init__(
        self,
        launch: Launch,
        pids: Callable[[], list[int]],
        on_offer: Callable[[], object],
        on_error: Callable[[OSError], object],
    ) -> None:
        self._pids = pids
        self._settling = Settling()
        self.offers = Offers(launch.scratch / "control", pids, on_offer, on_error)
        self.job_ends = [self.offers.job_end]

    def settle(self, drain: Callable[[], OutputPositions | None]) -> None:
        """At a safe point, returns once the job may be frozen, or has ended. Raises `Declined`."""
        try:
            reason = self._settling.settle(self._pids, self.offers.waiting, self.offers.history, drain)
        except OSError as error:
            reason = f"The host cannot tell whether it has output in transit: {error}."
        if reason:
            raise Declined(reason, drain())

    def answer(self) -> None:
        self.offers.answer()

    def close(self) -> None:
        self._settling.stop()
        self.offers.close()
