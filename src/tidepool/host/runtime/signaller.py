"""Sends a job its `checkpoint_signal`, and keeps an end that it brought from passing for the job's own."""

import ctypes
import signal
import time
from contextlib import suppress
from pathlib import Path

from tidepool import process_tree
from tidepool.host.runtime.freezer import calls
from tidepool.host.runtime.interface import Launch
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import CHECKPOINT_EXIT_CODE

RESTART = Outcome(Cause.EXITED, CHECKPOINT_EXIT_CODE)
BLOCKED_LOOKS = 8  # in a row: a shell blocks every signal for a moment as it forks, and would die of it
PATIENCE_FACTOR = 4
_libc = ctypes.CDLL(None)


def next_delay(launch: Launch, ran: float) -> float:
    """Before a job that went back is asked to save again, so that it gets further each time."""
    return PATIENCE_FACTOR * max(ran, launch.signal_after, 0.25)


def _program_of(pid: int) -> bytes:
    """It has the addresses that `exec` chose. Empty if the process has gone."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/auxv").read_bytes()
    return b""


class Signaller:
    def __init__(self, launch: Launch, name: str) -> None:
        self._launch = launch
        self._number = signal.Signals[name]
        self.began()

    def began(self) -> None:
        """At each start of the command."""
        self._began_at = self._taken_at = time.monotonic()
        self._was_sent = self._is_answered = False
        self._sent_to = 0, b""  # the process, and what tells its program from the next
        self._blocked_looks = 0

    def offered(self) -> None:
        self._is_answered = self._was_sent

    def taken(self) -> None:
        """At a safe point that was captured."""
        self._taken_at = time.monotonic()

    def is_lost(self) -> bool:
        """Whether a wrapper took the last signal, and became another program without having answered."""
        main, program = self._sent_to
        return not self._is_answered and _program_of(main) not in (program, b"")

    def is_awaited(self, main: int) -> bool:
        """Whether the process has a handler, or means to ask for the signal. It would otherwise die of it."""
        if time.monotonic() - self._began_at < self._launch.signal_after:
            return False
        threads = [status for status in process_tree.thread_statuses(main) if status["State"][0] != "Z"]
        if not threads or process_tree.has_signal(threads[0]["SigCgt"], self._number):
            return bool(threads)
        blocks = all(self._blocks(main, status) for status in threads)
        self._blocked_looks = self._blocked_looks + 1 if blocks else 0
        return self._blocked_looks >= BLOCKED_LOOKS

    def send(self, main: int) -> None:
        """To a frozen job. The first thread is named if it will do, as the kernel passes over a held one."""
        self._was_sent, self._is_answered, self._sent_to = True, False, (main, _program_of(main))
        first = process_tree.read_fields(f"/proc/{main}/status")
        if first and first["State"][0] != "Z" and not self._blocks(main, first):
            _libc.tgkill(main, main, self._number)
        else:
            process_tree.send_signal(main, self._number)

    def judge(self, outcome: Outcome) -> Outcome:
        """An end that may be an answer to the signal is neither the job's own nor a safe point.

        Nothing tells a job that saved and left from one that did not save, or had just finished. So it goes
        back to its saved checkpoint, and gets further the next time before it is signalled.
        """
        is_signals_code = outcome.cause is Cause.KILLED and outcome.exit_code == 128 + self._number
        if not self._was_sent or outcome == RESTART or not (outcome.cause is Cause.EXITED or is_signals_code):
            return outcome
        wait = next_delay(self._launch, time.monotonic() - self._taken_at)
        advice = "If it had not finished, have it" if self._is_answered else "Have it save, then offer and"
        detail = (
            f"it ended with code {outcome.exit_code} after its checkpoint_signal, {self._number.name}, which "
            f"will now wait for {wait:.0f} s after each start. {advice} go on, or exit with 85."
        )
        return Outcome(Cause.LOST, detail=detail, signal_after=wait)

    def _blocks(self, pid: int, thread: dict[str, str]) -> bool:
        """While a thread is in `sigwait`, procfs shows what it waits for as not blocked."""
        mask = int(thread["SigBlk"], 16)
        if (call := calls.current(pid, int(thread["Pid"]))).name == "sigtimedwait":
            with suppress(OSError):
                mask |= int.from_bytes(calls.memory(pid, call.arguments[0], 8), "little")
        return process_tree.has_signal(f"{mask:x}", self._number)
