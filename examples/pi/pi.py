"""Estimates pi from random points: pi.py ROUNDS POINTS_PER_ROUND, or pi.py --check < OUTPUT.

No two runs are alike. Each line ends with a hash of itself and the line before, so output that was
spliced from two histories, or that lost or repeated a line, fails the check.
"""

import hashlib
import random
import sys
from pathlib import Path


def link(previous: str, text: str) -> str:
    return hashlib.sha256(f"{previous} {text}".encode()).hexdigest()[:16]


def estimate(rounds: int, points: int) -> None:
    hits, chain = 0, ""
    for done in range(1, rounds + 1):
        hits += sum(random.random() ** 2 + random.random() ** 2 < 1 for _ in range(points))
        text = f"round {done}/{rounds} hits {hits} pi {4 * hits / (done * points):.6f}"
        chain = link(chain, text)
        print(text, chain, flush=True)
    Path("pi.txt").write_text(f"{4 * hits / (rounds * points)}\n")


def check(lines: list[str]) -> None:
    chain = ""
    for number, line in enumerate(lines, 1):
        text, _, claimed = line.rpartition(" ")
        chain = link(chain, text)
        if claimed != chain:
            sys.exit(f"The chain breaks at line {number}.")
    if not lines or not lines[-1].startswith(f"round {len(lines)}/{len(lines)} "):
        sys.exit("The chain is unfinished.")
    print(f"One unbroken history of {len(lines)} rounds.")


if __name__ == "__main__":
    if sys.argv[1:] == ["--check"]:
        check(sys.stdin.read().splitlines())
    else:
        estimate(int(sys.argv[1]), int(sys.argv[2]))
