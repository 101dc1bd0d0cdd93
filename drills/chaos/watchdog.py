"""Fails a seed that never ends. A loop within one instant is out of reach of every virtual deadline."""

import signal
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

from drills.chaos.verdict import Broken


@contextmanager
def watchdog(cpu_seconds: float) -> Iterator[None]:
    """Counts CPU time, so that a busy machine fails no seed."""

    def give_up(_signal: int, frame: FrameType | None) -> None:
        stack = "".join(traceback.format_stack(frame, limit=8))
        raise Broken("hang", f"still running after {cpu_seconds:g} s of CPU, in\n{stack}")

    before = signal.signal(signal.SIGPROF, give_up)
    signal.setitimer(signal.ITIMER_PROF, cpu_seconds, cpu_seconds)  # repeats, in case one is swallowed
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        signal.signal(signal.SIGPROF, before)
