"""A thousand random walks on the pool. Run it on your own machine: python walks.py"""

import random
import statistics

from tidepool.client import Executor

STEPS = 400


def walk(seed):
    chance = random.Random(seed)
    return sum(chance.choice((-1, 1)) for _ in range(STEPS))


with Executor(memory="256MB") as pool:
    ends = list(pool.map(walk, range(1000)))
print(f"{len(ends)} walks of {STEPS} steps spread by {statistics.stdev(ends):.1f}.")
