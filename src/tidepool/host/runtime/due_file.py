"""Shows a job TIDEPOOL_DUE, and keeps an end that it brought from passing for the job's own."""

import asyncio
import time
from contextlib import suppress
from math import inf

from tidepool.host.runtime import bubblewrap, looks, signaller
from tidepool.host.runtime.interface import Launch
from tidepool.model.job import Cause, Outcome

LATER_LOOKS = 3  # at separate moments: a job that leaves nested loops looks again too, but all at once
MOMENT_SECONDS, MOMENT_SHARE = 0.02, 0.02  # the second, of the time since its first answer


class DueFile:
    """For one start of the command."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._found, self._again = (looks.Looks(launch.looks, name) for name in (looks.FOUND, looks.AGAIN))
        self._began_at = self._taken_at = time.monotonic()
        self._is_shown = self._was_shown = False  # the second, since its last safe point
        self._was_found = False  # before it was last shown or hidden
        self._answered_at = inf  # when it first offered after finding a checkpoint due
        self._request = self._first_answered = 0  # each showing has a number
        self._later_looks = 0
        self._goes_on = False  # it has shown that a request does not end it
        self._counting: asyncio.TimerHandle | None = None

    def delay(self) -> float:
        """Until it may be asked."""
        return self._began_at + self._launch.signal_after - time.monotonic()

    def show(self, is_due: bool) -> None:
        path = bubblewrap.due_path(self._launch)
        if is_due != self._is_shown:
            self._note_later_look()
            self._was_found = self._is_found()
            self._again.forget()
            self._request += is_due
        self._is_shown = is_due
        self._was_shown |= is_due
        with suppress(OSError):  # it is so already, or the disk is full, which the watch reports
            path.symlink_to(f"{looks.FOLDER}/{looks.FOUND}") if is_due else path.unlink()

    def offered(self, is_taken: bool) -> None:
        """Just before the job goes on from a safe point."""
        now = time.monotonic()
        is_answer = self._is_found()
        self._note_later_look()
        if is_answer and self._answered_at == inf:
            self._answered_at, self._first_answered = now, self._request
            self._count_soon()
        self._goes_on |= is_answer and self._request != self._first_answered
        if is_taken:
            self._taken_at = now
        self._found.forget()
        self._again.forget()
        self._was_shown, self._was_found = self._is_shown, False

    def close(self) -> None:
        """Once the command has ended."""
        self._note_later_look()
        if self._counting:
            self._counting.cancel()

    def judge(self, outcome: Outcome) -> Outcome:
        """As `Signaller.judge`. A job that offered is believed if it has kept looking, as loops do."""
        if self._launch.is_monitor:
            return outcome
        may_be_answer = self._is_found() or (self._answered_at < inf and not self._goes_on)
        if outcome.cause is not Cause.EXITED or outcome == signaller.RESTART or not may_be_answer:
            return outcome
        wait = signaller.next_delay(self._launch, time.monotonic() - self._taken_at)
        detail = (
            f"it ended with code {outcome.exit_code} after seeing TIDEPOOL_DUE, which will now wait "
            f"{wait:.0f} s after each start. If it had not finished, have it offer and go on, or exit with "
            "85. A pipeline needs `set -o pipefail`."
        )
        return Outcome(Cause.LOST, detail=detail, signal_after=wait)

    def _is_found(self) -> bool:
        """A look that does not follow the last link, as by `lstat`, still passes the ones before it."""
        if self._was_found or (self._is_shown and self._again.first() is not None):
            return True
        return self._was_shown and (not self._found.are_stamped or self._found.first() is not None)

    def _note_later_look(self) -> None:
        if self._answered_at < inf and self._again.first() is not None:
            self._was_found = self._is_found()
            self._again.forget()
            self._later_looks += 1
            self._goes_on |= self._later_looks >= LATER_LOOKS

    def _count_soon(self) -> None:
        def count() -> None:
            self._note_later_look()
            if not self._goes_on:
                self._count_soon()

        gap = max(MOMENT_SECONDS, MOMENT_SHARE * (time.monotonic() - self._answered_at))
        self._counting = asyncio.get_running_loop().call_later(gap, count)
