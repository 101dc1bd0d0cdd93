"""The wave equation on a grid of doubles: three arrays of 512 MB. Each step prints a sum of every cell."""

import itertools

import numpy as np

N, random = 8000, np.random.default_rng(1)
x = np.linspace(0, 1, N)
now = np.zeros((N, N))
for _ in range(6):
    a, b = random.uniform(3, 90, 2)
    for i in range(0, N, 200):
        now[i : i + 200] += np.outer(np.sin(a * x[i : i + 200]), np.cos(b * x))
old, speed = now.copy(), np.outer(0.2 + 0.05 * np.sin(7 * x), 1 + 0.3 * np.cos(11 * x))
for step in itertools.count():
    for i in range(1, N - 1, 8):
        j = min(i + 8, N - 1)
        centre = now[i:j, 1:-1]
        around = now[i - 1 : j - 1, 1:-1] + now[i + 1 : j + 1, 1:-1] + now[i:j, :-2] + now[i:j, 2:]
        old[i:j, 1:-1] = 2 * centre - old[i:j, 1:-1] + speed[i:j, 1:-1] * (around - 4 * centre)
    old, now = now, old
    print("step", step, now.view(np.uint64).sum(), flush=True)
