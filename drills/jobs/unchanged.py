"""The standard job's work with no checkpoint code: unchanged.py PLAN. All of its state is in memory.

It cannot tell that it was restored, so its lines name no epoch. Their times show which instance printed them.
"""

import math
import mmap
import os
import random
import sys
import time
import zlib

from standard import (  # type: ignore[import-not-found]
    HEAD_MARK,
    OVERSLEEP_SECONDS,
    PAGE,
    RESULT,
    SET_UP_SECONDS,
    link,
    read_plan,
    result_of,
    steps_in,
    text_of,
)


class Chain:
    """Its head is also on a marked page, where a reader of copies finds it. That is zeros in mid-print."""

    def __init__(self, head: str = "") -> None:
        self.head = head
        self._page = mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE)
        self._page[:8] = self._page[-8:] = HEAD_MARK

    def say(self, kind: str, **facts: object) -> None:
        self.head = link(self.head, text := text_of(kind, facts))
        self._page[8:16] = bytes(8)
        os.write(1, f"{text} {self.head}\n".encode())
        self._page[8:16] = bytes.fromhex(self.head)


def main() -> None:
    began = time.monotonic()
    plan, length, size = read_plan()
    state, places = mmap.mmap(-1, size, mmap.MAP_PRIVATE), range(0, size - PAGE + 1, PAGE)
    sums: dict[int, int] = {}

    def verify(at: int) -> None:
        if sums[at] != zlib.crc32(state[at : at + PAGE]):
            sys.exit(f"The page at {at} is not as it was left.")

    def write(at: int) -> None:
        content = state[at : at + PAGE] = os.urandom(PAGE)
        sums[at] = zlib.crc32(content)

    for at in places:
        write(at)
    chain, steps = Chain(), steps_in(length, plan["step"])
    working_set = places[: plan["working_set"] // PAGE]
    pages_a_step = len(working_set) * -math.expm1(-length / steps / plan["change_time"])
    behind = min(time.monotonic() - began, SET_UP_SECONDS)
    for step in range(1, steps + 1):
        began = time.monotonic()
        for at in random.sample(working_set, int(pages_a_step + random.random())):
            verify(at)
            write(at)
        chain.say("step", job=os.environ.get("TIDEPOOL_JOB", ""), step=step)
        time.sleep(max(0, length / steps - behind - (time.monotonic() - began)))
        behind = min(behind + time.monotonic() - began - length / steps, max(behind, OVERSLEEP_SECONDS))
    for at in places:
        verify(at)
    RESULT.write_bytes(result_of(chain.head, plan["result_size"]))


if __name__ == "__main__":
    main()
