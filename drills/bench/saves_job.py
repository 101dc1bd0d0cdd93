"""The job of `drills.bench.saves`: saves_job.py STATE_MIB WORKING_MIB CHANGED_MIB

Each time /tmp/go appears, it rewrites that much of its working set, whose pages are evenly spread as in
drills/computing. It then offers a safe point, and writes what that cost it to /tmp/pause.
"""

import mmap
import os
import random
import sys
import time
import zlib

from tidepool import guest

PAGE, MIB = 4096, 2**20


def main() -> None:
    size, working, changed = (int(mib) * MIB for mib in sys.argv[1:])
    is_restored = os.path.exists("state")
    with open("state", "a+b") as file:
        for _ in range(0 if is_restored else size // MIB):
            file.write(os.urandom(MIB))
        file.flush()
        state = mmap.mmap(file.fileno(), 0)
    if is_restored:
        with open("sum") as file:
            sys.exit(int(file.read()) != zlib.crc32(state))
    while True:
        while not (os.path.exists("/tmp/go") and guest.due()):
            time.sleep(0.05)
        os.unlink("/tmp/go")
        for start in random.sample(
            range(0, size, size // working * PAGE)[: working // PAGE], changed // PAGE
        ):
            state[start : start + PAGE] = os.urandom(PAGE)
        with open("sum", "w") as file:
            file.write(str(zlib.crc32(state)))
        began = time.perf_counter()
        guest.safe_point()
        with open("/tmp/pause", "w") as file:
            print(time.perf_counter() - began, file=file)


if __name__ == "__main__":
    main()
