"""No link carries more than its budget in any 10 s, but for what the manual lists as not paced."""

from collections.abc import Iterator

from drills.figures import LinkUse, link_uses
from drills.history.evidence import Evidence, grouped
from drills.record import Links

_THIN_BUDGET = 15e6 / 8  # half of 30 Mbit/s, below which one host's blob is too large a burst
_BURST_BYTES = 2 * (4 << 20)  # a blob at each end of the 10 s


def links_keep_to_their_budgets(run: Evidence) -> Iterator[str]:
    every = link_uses(run.begin, run.every(Links))
    over = [use for use in every if use.share > 1 and not _is_one_burst(run, use)]
    for link, uses in grouped(over, lambda use: use.link).items():
        worst = max(uses, key=lambda use: use.share)
        yield f"{link} carried {worst.share:.0%} of its budget from {run.when(worst.since)}"


def _is_one_burst(run: Evidence, use: LinkUse) -> bool:
    """On an uplink that is too thin for a blob. A lab's link has no such allowance."""
    budget = run.begin.budgets[use.link]
    excess = (use.share - 1) * budget * (use.until - use.since)
    is_uplink = any(node.campus == use.link for node in run.nodes.values())
    return is_uplink and budget < _THIN_BUDGET and excess <= _BURST_BYTES
