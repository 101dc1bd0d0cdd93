"""The time that a VM's neighbours take from its jobs. It varies more than the pool's own cost."""

import os
from pathlib import Path

_USER, _NICE, _STEAL = 0, 1, 7  # columns of /proc/stat


class StealMeter:
    def __init__(self) -> None:
        self._last = _ticks()
        self._stolen = 0.0

    def seconds(self) -> float:
        """So far. A core's steal counts as far as programs ran on it, so call this every few seconds."""
        before, self._last = self._last, _ticks()
        for old, new in zip(before, self._last, strict=True):
            spent = [late - early for early, late in zip(old, new, strict=True)]
            self._stolen += spent[_STEAL] * (spent[_USER] + spent[_NICE]) / max(1, sum(spent[:_STEAL]))
        return self._stolen / os.sysconf("SC_CLK_TCK")


def _ticks() -> list[list[int]]:
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return [[int(word) for word in words[1:]] for words in lines if words[0] in ours]
