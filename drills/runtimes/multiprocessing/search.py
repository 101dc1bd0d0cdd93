"""A default `Pool`, whose workers hold 100 MB each."""

import hashlib
import multiprocessing
from pathlib import Path

from tidepool import guest

table = b""


def load() -> None:
    global table
    table = hashlib.shake_128().digest(100 << 20)


def search(seed: int) -> int:
    return hashlib.sha256(seed.to_bytes(8) + table[seed : seed + (40 << 20)]).digest()[0]


if __name__ == "__main__":
    state = Path("state")
    done, total = map(int, state.read_text().split()) if state.exists() else (0, 0)
    with multiprocessing.Pool(initializer=load) as pool:
        for turn in range(done + 1, 61):
            total += sum(pool.map(search, range(turn * 8, turn * 8 + 8)))
            print(turn, total)
            state.write_text(f"{turn} {total}")
            guest.safe_point()
    Path("answer").write_text(f"{total}\n")
