"""The standard job's chain of output, from a program that keeps its state in memory: savers.py PLAN.

It is saved in one of the ways that need no plain safe point, and writes the standard job's state file whole.
"""

import json
import os
import sys
import time
import zlib
from pathlib import Path

from standard import PAGE, RESULT, STATE, link, result_of, steps_in  # type: ignore[import-not-found]

SAVE_SECONDS = 2.0  # longer than a first set of restart files takes to settle
WRITE_SECONDS = 0.3  # with half of the file written, so that a fault or a capture can meet it so


class State:
    def __init__(self, size: int) -> None:
        self.step, self.chain, self.epoch, self.body = 0, "", "", bytearray(os.urandom(size))
        if STATE.exists():
            saved = STATE.read_bytes()
            self.step, self.chain, checksum, self.epoch = json.loads(saved[:PAGE])
            self.body = bytearray(saved[PAGE:])
            if checksum != zlib.crc32(self.body):
                sys.exit(f"The state is not the one that step {self.step} left.")

    def say(self, kind: str, **facts: object) -> None:
        facts |= {"epoch": self.epoch, "step": self.step, "time": f"{time.time():.3f}"}
        text = " ".join([kind, *(f"{name}={value}" for name, value in facts.items())])
        text += f" nonce={os.urandom(4).hex()}"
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
    state, way, steps = State(size), plan["saves"], steps_in(length, plan["step"])
    if state.epoch != (epoch := os.environ["TIDEPOOL_EPOCH"]):  # which exit 85 leaves as it is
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
