"""The standard drill job: standard.py PLAN. It needs only the standard library, and mostly sleeps.

It keeps its state in a mapped file, rewrites random pages of it, and verifies all of it at every start.
It exits with 85 when a checkpoint is due. With `offers` in its plan, it offers safe points as 0.5 had them.
With `until`, it ends after step N if the file UNTIL-N exists.
Each line of output ends with a hash of itself and the line before. Lines hold fresh randomness, so no two
instances write the same, and a splice, a gap, a repeat or a resume from another state breaks the chain.
"""

import hashlib
import json
import math
import mmap
import os
import random
import sys
import time
import zlib
from pathlib import Path

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from typing import Any

PAGE = 4096
SAVED = 85  # the exit code that asks for a checkpoint
STATE, INPUT, RESULT = Path("state.bin"), Path("input.bin"), Path("result.bin")
HEAD_MARK = b"its-head"  # at both ends of the page of memory on which unchanged.py keeps its last link
OVERSLEEP_SECONDS = 0.005  # the most by which a late step shortens the next; any more counts as lost
SET_UP_SECONDS = 2.0  # likewise for making the state, which is the job's own work


def link(previous: str, text: str) -> str:
    return hashlib.sha256(f"{previous} {text}".encode()).hexdigest()[:16]


def text_of(kind: str, facts: dict[str, object]) -> str:
    facts = facts | {"time": f"{time.time():.3f}", "nonce": os.urandom(4).hex()}
    return " ".join([kind, *(f"{name}={value}" for name, value in facts.items())])


def result_of(chain: str, size: int) -> bytes:
    return hashlib.shake_128(chain.encode()).digest(size)


def steps_in(length: float, step: float) -> int:
    return max(1, round(length / step))


class State:
    """Page 0 holds the step, the chain's head, the sum of the other pages' checksums and the epoch."""

    step: int
    chain: str
    epoch: str

    def __init__(self, size: int) -> None:
        self.is_new = not STATE.exists()
        self.pages = range(1, size // PAGE + 1)
        if self.is_new:
            STATE.write_bytes(bytes(PAGE) + os.urandom(len(self.pages) * PAGE))
        with STATE.open("r+b") as file:
            self._map = mmap.mmap(file.fileno(), 0)
        self._sums = {
            page: zlib.crc32(self._map[page * PAGE : (page + 1) * PAGE], page) for page in self.pages
        }
        self._total = sum(self._sums.values())
        self.step, self.chain, expected, self.epoch = (
            (0, "", self._total, "") if self.is_new else json.loads(self._map[:PAGE])
        )
        if expected != self._total:
            sys.exit(f"The state is not the one that step {self.step} left.")

    def rewrite(self, pages: list[int]) -> None:
        for page in pages:
            content = self._map[page * PAGE : (page + 1) * PAGE] = os.urandom(PAGE)
            checksum = zlib.crc32(content, page)
            self._total += checksum - self._sums[page]
            self._sums[page] = checksum

    def say(self, kind: str, **facts: object) -> None:
        text = text_of(kind, facts | {"step": self.step})
        self.chain = link(self.chain, text)
        print(text, self.chain, flush=True)
        self._map[:PAGE] = json.dumps([self.step, self.chain, self._total, self.epoch]).encode().ljust(PAGE)


def save_if_due(offers: bool) -> None:
    if offers:
        os.write(descriptor := int(os.environ["TIDEPOOL_FD"]), b"x")
        os.read(descriptor, 1)
    elif os.path.exists(os.environ.get("TIDEPOOL_DUE", "")):
        sys.exit(SAVED)


def compute(command: list[str]) -> None:
    """That program saves itself, and checks its own state. What it prints is not in the chain."""
    pid = os.posix_spawn(command[0], command, os.environ, file_actions=[(os.POSIX_SPAWN_DUP2, 2, 1)])
    if code := os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]):
        sys.exit(code if code == SAVED else "The program failed.")


def read_plan() -> "tuple[dict[str, Any], float, int]":
    """With this task's length, and the size of its state."""
    plan = json.loads(sys.argv[1])
    length, size = plan["tasks"][int(os.environ.get("TIDEPOOL_TASK", 0))]
    if zlib.crc32(INPUT.read_bytes()) != plan["input_checksum"]:
        sys.exit("The input is not the one that was submitted.")
    return plan, length, size


def main() -> None:
    began = time.monotonic()
    plan, length, size = read_plan()
    program = plan.get("program")
    state = State(0 if program else size)
    epoch = os.environ.get("TIDEPOOL_EPOCH", "0")
    job, checkpoint = os.environ.get("TIDEPOOL_JOB", ""), os.environ.get("TIDEPOOL_CHECKPOINT", 0)
    if state.epoch != epoch:  # exit 85 leaves it as it is
        state.epoch = epoch
        state.say("start", job=job, epoch=epoch, checkpoint=checkpoint)

    if program:
        compute([*program, str(length)])
        state.step = 1
        state.say("step", epoch=epoch)
    steps = 1 if program else steps_in(length, plan["step"])
    working_set = state.pages[: plan["working_set"] // PAGE]
    pages_a_step = len(working_set) * -math.expm1(-length / steps / plan["change_time"])
    behind = min(time.monotonic() - began, SET_UP_SECONDS) if state.is_new else 0.0
    while state.step < steps:
        began = time.monotonic()
        state.rewrite(random.sample(working_set, int(pages_a_step + random.random())))
        state.step += 1
        state.say("step", epoch=epoch)
        time.sleep(max(0, length / steps - behind - (time.monotonic() - began)))
        behind = min(behind + time.monotonic() - began - length / steps, max(behind, OVERSLEEP_SECONDS))
        if plan.get("until") and os.path.exists(f"{plan['until']}-{state.step}"):
            break
        if state.step < steps:
            save_if_due(plan.get("offers", False))
    RESULT.write_bytes(result_of(state.chain, plan["result_size"]))


if __name__ == "__main__":
    main()
