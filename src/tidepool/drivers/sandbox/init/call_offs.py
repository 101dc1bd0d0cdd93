"""Decides whether a call that a signal took back from the listener may have been an exit with 85.

The kernel says neither which call it was nor whose. But an exit that fails crashes its process. So whoever
was there at the time is a suspect until it is seen to go on. See journal/hidden-exits.md.
"""

import time

from tidepool.drivers.sandbox.init.procfs import ancestors_of, is_alive, live_pids, read_proc, status_of

SURVIVAL_SECONDS = 2.0  # for a handler to return, and its process to crash
ANYONE = "anyone"  # a suspect that is never acquitted
_MOST_NEW_PIDS = 4096


class CallOffs:
    def __init__(self) -> None:
        self.first_pid = 0  # the job's, if pids leap to it
        self._suspects: dict[str, float] = {}  # since when
        self._is_repeated = True  # a call has been handed over since, which may have been the same
        self._roll = self._next_roll = _call_roll()  # the first is older than any call-off not yet heard of

    def are_in_doubt(self) -> bool:
        return bool(self._suspects) or not self._is_repeated

    def add(self, is_excusable: bool) -> None:
        (before, pids), last = self._roll, _last_pid()
        new = range(max(before + 1, self.first_pid), last + 1)
        are_known = is_excusable and last >= max(before, self.first_pid, 1) and len(new) <= _MOST_NEW_PIDS
        self._suspects.update(
            dict.fromkeys([*pids, *map(str, new)] if are_known else [ANYONE], time.monotonic())
        )
        self._is_repeated = False

    def note_call(self, thread: str) -> None:
        """Its process has gone on. So has a sleeper that waits for that, or has no handler to be in."""
        if not self.are_in_doubt():
            return
        self._is_repeated = True
        process, ancestors = status_of(thread, b"Tgid"), ancestors_of(thread)
        for pid in list(self._suspects):
            is_outside_handlers = pid in ancestors or not status_of(pid, b"SigCgt").strip("0")
            if status_of(pid, b"Tgid") in ("1", process or "1") or (
                is_outside_handlers and status_of(pid, b"State").startswith("S")
            ):
                del self._suspects[pid]

    def all_are_heard(self) -> None:
        self._roll, self._next_roll = self._next_roll, _call_roll()
        for pid, since in list(self._suspects.items()):
            if since < time.monotonic() - SURVIVAL_SECONDS and is_alive(pid):
                del self._suspects[pid]


def _call_roll() -> "tuple[int, list[str]]":
    return _last_pid(), list(filter(is_alive, live_pids() - {"1"}))


def _last_pid() -> int:
    return int(read_proc("sys/kernel", "ns_last_pid") or 0)
