"""The job that `drills.bench.large` runs: large_job.py MB RANDOM_MB FILL

Its state is a function of its step, so an instance that resumes can check every byte. FILL is `text` or
`holes`, for what is not random. It runs until it has been restored.
"""

import os
import random
import sys
import time
from pathlib import Path

from tidepool import guest

PAGE = 4096
PIECE = 250 * PAGE
CHANGED_PAGES = 10_000  # at each step: 41 MB, scattered
PIECES, RANDOM_PIECES = (int(megabytes) * 10**6 // PIECE for megabytes in sys.argv[1:3])
SEED = os.environ["TIDEPOOL_JOB"]


def first_piece(index: int) -> bytes:
    if index < RANDOM_PIECES:
        return random.Random(f"{SEED} piece {index}").randbytes(PIECE)
    return b"%015d\n" % index * (PIECE // 16) if sys.argv[3] == "text" else bytes(PIECE)


def changes(step: int) -> dict[int, bytes]:
    rng, pages = random.Random(f"{SEED} step {step}"), RANDOM_PIECES * PIECE // PAGE
    return {
        page * PAGE: rng.randbytes(PAGE) for page in rng.sample(range(pages), min(CHANGED_PAGES, pages // 20))
    }


def check(state: int, steps: int) -> None:
    changed: dict[int, bytes] = {}
    for step in range(1, steps + 1):
        changed |= changes(step)
    for index in range(PIECES):
        expected = bytearray(first_piece(index))
        for offset in range(0, PIECE, PAGE):
            if page := changed.get(index * PIECE + offset):
                expected[offset : offset + PAGE] = page
        if os.pread(state, PIECE, index * PIECE) != expected:
            raise SystemExit(f"Piece {index} is wrong.")
    if os.fstat(state).st_size != PIECES * PIECE:
        raise SystemExit("The size is wrong.")


def main() -> None:
    began, state, counter = time.time(), os.open("state", os.O_RDWR | os.O_CREAT), Path("step")
    epoch, first_epoch = os.environ["TIDEPOOL_EPOCH"], Path("epoch")
    step = int(counter.read_text()) if counter.exists() else -1
    if step < 0:
        first_epoch.write_text(epoch)
        os.ftruncate(state, PIECES * PIECE)
        for index in range(PIECES if sys.argv[3] == "text" else RANDOM_PIECES):
            os.pwrite(state, first_piece(index), index * PIECE)
    elif first_epoch.read_text() != epoch:
        check(state, step)
        print(f"exact at step {step}, running from {began}")
        return
    else:
        for offset, page in changes(step + 1).items():
            os.pwrite(state, page, offset)
        while not guest.due():
            time.sleep(0.05)
    counter.write_text(str(step + 1))
    print(f"step {step + 1}")
    sys.exit(85)


if __name__ == "__main__":
    main()
