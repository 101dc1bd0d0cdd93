"""The standard job's chain of output, from a program that keeps its state in memory: savers.py PLAN.

It saves itself in the way that its plan names, and writes the standard job's state file whole.
Under snapshots it cannot tell that it was restored, and so prints as unchanged.py does.
"""

import json
import os
import sys
import time
import zlib
from pathlib import Path

from standard import PAGE, RESULT, STATE, link, result_of, steps_in, text_of  # type: ignore[import-not-found]
from unchanged import Chain  # type: ignore[import-not-found]

SAVE_SECONDS = 2.0
WRITE_SECONDS = 0.3  # with half of the file written, so that a fault or a capture can meet it so


class State:
    def __init__(self, size: int, has_snapshots: bool) -> None:
        self.step, self.chain, self.epoch, self.body = 0, "", "", bytearray(os.urandom(size))
        if STATE.exists():
            saved = STATE.read_bytes()
            self.step, self.chain, checksum, self.epoch = json.loads(saved[:PAGE])
            self.body = bytearray(saved[PAGE:])
            if checksum != zlib.crc32(self.body):
                sys.exit(f"The state is not the one that step {self.step} left.")
        self._unchanged = Chain(self.chain) if has_snapshots else None

    def say(self, kind: str, **facts: object) -> None:
        if self._unchanged:
            self._unchanged.say(kind, job=os.environ["TIDEPOOL_JOB"], step=self.step)
            self.chain = self._unchanged.head
            return
        text = text_of(kind, facts | {"epoch": self.epoch, "step": self.step})
        self.chain = link(self.chain, text)
        print(text, self.chain)  # each way of saving promises to see to the buffer

    def advance(self) -> None:
        at = self.step * PAGE % len(self.body)
        self.body[at : at + PAGE] = os.urandom(PAGE)
        self.step += 1
        self.say("step")

    def write(self, folder: Path) -> None:
        with (folder / STATE).open("wb", buffering=0) as file:
            header = [self.step, self.chain, zlib.crc32(self.body), self.epoch]
            file.write(json.dumps(header).encode().ljust(PAGE))
            time.sleep(WRITE_SECONDS)
            file.write(self.body)


def main() -> None:
    plan = json.loads(sys.argv[1])
    length, size = plan["tasks"][int(os.environ["TIDEPOOL_TASK"])]
    state, way, steps = State(size, plan["snapshots"]), plan["saves"], steps_in(length, plan["step"])
    epoch = os.environ["TIDEPOOL_EPOCH"]  # which exit 85 leaves as it is
    if state.epoch != epoch and not plan["snapshots"]:
        state.epoch = epoch
        state.say("start", job=os.environ["TIDEPOOL_JOB"], checkpoint=os.environ["TIDEPOOL_CHECKPOINT"])
    written_at = time.monotonic()
    while state.step < steps:
        if way == "background":
            from tidepool import guest

            guest.save_in_background(state.write)
        elif way != "vm" and time.monotonic() > written_at + SAVE_SECONDS:
            state.write(Path())
            if way == "exit":
                sys.exit(85)
            written_at = time.monotonic()
        state.advance()
        if way == "vm":
            sys.stdout.flush()
        time.sleep(length / steps)
    RESULT.write_bytes(result_of(state.chain, plan["result_size"]))


if __name__ == "__main__":
    main()
