"""A script with no checkpoint code. It keeps its state in memory, and prints as it goes.

python3 plain.py MEGABYTES STEPS
"""

import hashlib
import random
import sys
import time

RECORD_BYTES = 1024
CHANGES_A_STEP = 20
STEP_SECONDS = 0.1


def main(megabytes: int, steps: int) -> None:
    chance = random.Random(1)
    records = [chance.randbytes(RECORD_BYTES) for _ in range(megabytes * 1024)]
    chain = b""
    for step in range(steps):
        for _ in range(CHANGES_A_STEP):
            index = chance.randrange(len(records))
            chain = hashlib.sha256(chain + records[index]).digest()
            records[index] = chain + records[index][: -len(chain)]
        print(step, chain.hex(), flush=True)
        time.sleep(STEP_SECONDS)
    whole = hashlib.sha256()
    for record in records:
        whole.update(record)
    with open("answer", "w") as answer:
        print(whole.hexdigest(), file=answer)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
