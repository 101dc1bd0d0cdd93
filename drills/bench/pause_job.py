"""The job that `drills.bench.pause` runs in a sandbox: pause_job.py MIB FILES STYLE:CHANGED_MIB...

For each round it changes that much, in pages scattered at random, offers a safe point to say so, and offers
another when it is due. It appends the seconds that this one cost it to /tmp/pauses. It also keeps FILES small
files, and rewrites 3% of them just before each timed safe point.
"""

import mmap
import os
import random
import shutil
import sys
import time
from collections.abc import Iterable

from tidepool import guest

PAGE = 4096
MIB = 2**20
POLL_SECONDS = 0.01


def seconds_to_change(mib: int) -> float:
    """The more a job changes, the sooner it has changed it all."""
    return 600 if mib <= 150 else 300 if mib <= 600 else 30


class State:
    def __init__(self, mib: int) -> None:
        self._rng = random.Random()
        self._pages = mib * MIB // PAGE
        self._hot: list[int] = []
        with open("state", "wb") as file:
            for _ in range(mib):
                file.write(os.urandom(MIB))
        self.open()

    def open(self) -> None:
        with open("state", "r+b") as file:
            self.memory = mmap.mmap(file.fileno(), 0)

    def choose(self, mib: int) -> None:
        self._hot = self._rng.sample(range(self._pages), mib * MIB // PAGE)

    def change(self, count: int | None = None) -> None:
        for page in self._hot if count is None else self._rng.choices(self._hot, k=count):
            self.memory[page * PAGE : (page + 1) * PAGE] = os.urandom(PAGE)

    def work_until_due(self, pages_per_second: float) -> None:
        began, done = time.monotonic(), 0
        guest.safe_point()
        while not guest.due():
            time.sleep(POLL_SECONDS)
            owed = min(int((time.monotonic() - began) * pages_per_second) - done, len(self._hot))
            self.change(owed)
            done += owed


def write_small_files(numbers: Iterable[int]) -> None:
    for number in numbers:
        os.makedirs(folder := f"small/{number % 100}", exist_ok=True)
        with open(f"{folder}/{number}", "wb") as file:
            file.write(os.urandom(random.randrange(100, 2 * PAGE)))


def timed_round(state: State, files: int, style: str, mib: int) -> float:
    state.choose(mib)
    if style == "unasked":
        guest.safe_point()
        state.change()
    elif style == "burst":
        state.work_until_due(0)
        state.change()
    elif style == "steady":
        state.change()
        state.work_until_due(mib * MIB / PAGE / seconds_to_change(mib))
    else:
        state.change()
        state.memory.close()
        state.work_until_due(0)
        os.replace(shutil.copyfile("state", "new"), "state")
    write_small_files(random.sample(range(files), files * 3 // 100))
    began = time.perf_counter()
    guest.safe_point()
    return time.perf_counter() - began


def main() -> None:
    guest.safe_point()
    state, files = State(int(sys.argv[1])), int(sys.argv[2])
    write_small_files(range(files))
    for plan in sys.argv[3:]:
        style, mib = plan.split(":")
        seconds = timed_round(state, files, style, int(mib))
        with open("/tmp/pauses", "a") as pauses:
            print(seconds, file=pauses)
        guest.safe_point()  # held until the checkpoint has been sealed and checked
        if state.memory.closed:
            state.open()


if __name__ == "__main__":
    main()
