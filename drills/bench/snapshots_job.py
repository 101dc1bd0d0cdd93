"""The job of `drills.bench.snapshots`: snapshots_job.py STATE_MIB CHANGED_MIB

Its state is in memory, and each second it rewrites the same evenly spread pages.
Once restored, it prints when that was, checks its state and ends.
"""

import mmap
import os
import sys
import time
import zlib

PAGE, MIB = 4096, 2**20


def main() -> None:
    size, changed = (int(mib) * MIB for mib in sys.argv[1:])
    state = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    total = 0

    def checksum(starts: range) -> int:
        return sum(zlib.crc32(state[start : start + PAGE], start // PAGE) for start in starts)

    def finish() -> None:
        print(time.time())
        sys.exit(total != checksum(range(0, size, PAGE)))

    def finish_if_restored() -> None:
        if time.time() - time.monotonic() > booted + 0.1:
            finish()

    for start in range(0, size, MIB):
        state[start : start + MIB] = os.urandom(MIB)
    total, working = checksum(range(0, size, PAGE)), range(0, size, size // changed * PAGE)[: changed // PAGE]
    print("ready", flush=True)
    booted = time.time() - time.monotonic()  # which a restore moves, by the time that the job did not live
    while True:
        for start in working:
            total -= checksum(range(start, start + 1))
            state[start : start + PAGE] = os.urandom(PAGE)
            total += checksum(range(start, start + 1))
            finish_if_restored()
        for _ in range(200):
            time.sleep(0.005)
            finish_if_restored()


if __name__ == "__main__":
    main()
