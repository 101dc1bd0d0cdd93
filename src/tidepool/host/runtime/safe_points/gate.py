"""All that one run of a job's command passes through on its way to a checkpoint."""

import os
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path

from tidepool.host.runtime.interface import Launch, OutputPositions
from tidepool.host.runtime.safe_points import Declined, processes
from tidepool.host.runtime.safe_points.background import FORK, Background
from tidepool.host.runtime.safe_points.offers import Offers
from tidepool.host.runtime.safe_points.restart_files import RestartFiles
from tidepool.host.runtime.safe_points.settling import Settling

READ_SECONDS = 1.0  # for a worker that has opened TIDEPOOL_BACKGROUND to begin its read
_APART = "Its ranks are at different offers, so a message may be on its way between them."
_OVERDRAWN = "It has read answers from TIDEPOOL_FD that it had not asked for. Read one byte for each offer."


class Gate:
    """The callbacks are called on other threads. All but `answer` and `held_threads` block."""

    def __init__(
        self,
        launch: Launch,
        background: Background,
        pids: Callable[[], list[int]],
        drain: Callable[[], OutputPositions | None],
        on_offer: Callable[[], object],
        on_error: Callable[[OSError], object],
    ) -> None:
        self._background, self._pids, self._on_offer = background, pids, on_offer
        self._drain = drain
        self._settling = Settling(
            lambda path: bool(self._restart_files and self._restart_files.matches(path))
        )
        self._restart_files: RestartFiles | None = None
        background.started()
        self.offers = Offers(launch.scratch / "control", pids, self._offered, on_error)
        self.job_ends = [self.offers.job_end]
        if globs := launch.spec.restart_files:
            try:
                self._restart_files = RestartFiles(globs, launch.directory, self.offers, pids, drain)
            except OSError:
                self.offers.close()
                raise
            self.job_ends.append(self._restart_files.job_end)

    def settle(self) -> None:
        """At a safe point, returns once the job may be frozen, or has ended. Raises `Declined`."""
        offers, drain, is_provisional = self.offers, self._drain, bool(self.held_threads())
        if offers.credit.is_overdrawn:
            raise Declined(_OVERDRAWN, drain())
        try:
            reason = self._settling.settle(self._pids, offers, drain, is_provisional)
            forkers = offers.forkers()
            means_to = not forkers and not offers.history.background_callers.isdisjoint(offers.waiting())
            reason = reason or self._background.objection(
                offers.savers(but_forkers=True), means_to, self._pids
            )
            reason = reason or _objection_to_sharing(forkers) or (_APART if offers.are_ranks_apart() else "")
        except OSError as error:
            reason = f"The host cannot tell whether it has output in transit: {error}."
        if reason:
            if self._restart_files:
                self._restart_files.declined()
            raise Declined(reason, drain())
        offers.history.ranks.came_together()

    def still_holds(self) -> bool:
        """Once the job is frozen. If not, thaw it and `settle` again."""
        return self._settling.still_holds()

    def held_threads(self) -> frozenset[int]:
        """Those that cannot run until `answer`, and must not be disturbed."""
        return self._restart_files.held_threads() if self._restart_files else frozenset()

    def inspect(self, positions: OutputPositions | None) -> None:
        """Once the job is frozen. Raises `Declined`."""
        if self._restart_files and (reason := self._restart_files.objection()):
            raise Declined(reason, positions)

    def follow_up(self) -> Future[Path | None] | None:
        """As `SafePoint.follow_up`."""
        if not (forkers := self.offers.forkers()):
            return self._restart_files.follow_up() if self._restart_files else None
        answer, done = self._background.begin(
            set().union(*forkers.values()), self.offers.savers(), self._pids
        )
        for writer, callers in forkers.items():
            with suppress(BrokenPipeError):
                os.write(writer, answer * len(callers))
        return done

    def answer(self) -> None:
        self.offers.answer()

    def close(self) -> None:
        self._settling.stop()
        self._background.stop()
        if self._restart_files:
            self._restart_files.close()
        self.offers.close()

    def _offered(self) -> None:
        if self._restart_files:
            self._restart_files.drop()
        self._on_offer()


def _objection_to_sharing(forkers: dict[int, set[int]]) -> str:
    """Workers that opened the path together share one FIFO, and each must take just its own answer."""
    deadline = time.monotonic() + READ_SECONDS
    for writer, callers in forkers.items():
        for pid in callers if len(callers) > 1 else ():
            while not (call := processes.read_in_progress(pid, writer)) and time.monotonic() < deadline:
                time.sleep(0.001)
            if not (call and call.name == "read" and call.arguments[2] == len(FORK)):
                return "Its workers read TIDEPOOL_BACKGROUND at the same moment. Have each read just 5 bytes."
    return ""
