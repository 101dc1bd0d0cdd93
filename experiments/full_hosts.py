"""The least that the reference pool's classes can lose on hosts that lend every core.

    python -m experiments.full_hosts

Every CPU second of saving is then some job's second. See journal/memory-budget.md.
"""

from math import exp
from typing import NamedTuple

HAZARD, RESTORES = 0.073 / 3600, 0.0005
STATE = 2000 / 1024  # GiB, as are all sizes
LINK, DISK = 0.11, 0.195  # a second
SCRUB_SECONDS = 1500
# Its share of the jobs, its working set, and the seconds in which 63% of that changes.
CLASSES = {"light": (0.45, 150 / 1024, 600), "medium": (0.3, 600 / 1024, 300), "heavy": (0.25, STATE, 30)}


class Costs(NamedTuple):
    """CPU seconds a GiB."""

    scan: float = 0.06
    hold: float = 0.08  # of what has changed
    name: float = 0.26  # of the blocks that it touches
    read: float = 0.08
    wire: float = 0.6  # at each end: AES-GCM without VAES, and TCP
    write: float = 0.23
    read_back: float = 0.29
    overflow: float = 0.0  # to write and read what does not fit in memory
    waits_for_disk: bool = False


def seconds(costs, working, changed, is_draft=False):
    touched = STATE * (1 - (1 - changed / working) ** max(16 * working / STATE, 1))
    runner = costs.scan * STATE + (costs.hold + costs.overflow) * changed + costs.name * touched
    runner += costs.waits_for_disk * max(changed - 0.125, 0) / DISK
    if is_draft:
        return runner + (2 * costs.wire + costs.hold) * changed
    stored = (costs.write + costs.read_back * (changed < 0.75 * STATE)) * changed
    return runner + 2 * (
        2 * costs.wire * changed + costs.name * touched + costs.read * (touched - changed) + stored
    )


def lost(costs, working, change_seconds, interval, drafts):
    """With drafts, one capture in an hour is a save, and a restore first saves the last draft."""
    changed = working * (1 - exp(-interval / change_seconds))
    share = seconds(costs, working, changed, drafts) / interval
    if drafts:
        share += seconds(costs, working, working) / 3600 + HAZARD * working / LINK
    scrubs = 2 * costs.read_back * STATE / SCRUB_SECONDS * (working < STATE)
    return share + scrubs + HAZARD * (interval / 2 + changed / LINK) + RESTORES


ROWS = {
    "The roofline": (Costs(), False),
    "With drafts in a peer's memory": (Costs(), True),
    "With no memory for a capture": (Costs(overflow=0.6), False),
    "That, with a pause that waits for the disk": (Costs(overflow=0.6, waits_for_disk=True), False),
    "With a pause that lasts until it has been sent": (Costs(overflow=1 / LINK - 0.6), False),
    "The roofline, if the wire were free": (Costs(wire=0), False),
}


def main():
    print("| Lost %, at the best interval in s |", " | ".join(CLASSES), "| The mix |")
    for name, (costs, drafts) in ROWS.items():
        best = [
            min(
                (lost(costs, working, change, interval, drafts), interval) for interval in range(10, 3000, 10)
            )
            for _, working, change in CLASSES.values()
        ]
        mix = sum(share * least for (share, _, _), (least, _) in zip(CLASSES.values(), best, strict=True))
        print(
            f"| {name} |",
            *(f"{100 * least:.2f} at {interval} |" for least, interval in best),
            f"{100 * mix:.2f} |",
        )


if __name__ == "__main__":
    main()
