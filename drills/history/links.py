"""No link carries more than its budget in any 10 s, but for what the manual lists as not paced."""

from collections.abc import Iterator

from drills.figures import LinkUse, link_uses
from drills.history.evidence import Evidence, grouped
from drills.record import Links

_THIN_BUDGET = 15e6 / 8  # half of 30 Mbit/s, below which one host's blob is too large a burst
_REJOINING_SECONDS = 10.0


def links_keep_to_their_budgets(run: Evidence) -> Iterator[str]:
    over = [use for use in link_uses(run.begin, run.every(Links)) if use.share > 1 and _is_paced(run, use)]
    for link, uses in grouped(over, lambda use: use.link).items():
        worst = max(uses, key=lambda use: use.share)
        yield f"{link} carried {worst.share:.0%} of its budget from {run.when(worst.since)}"


def _is_paced(run: Evidence, use: LinkUse) -> bool:
    """A lab's link always is. An uplink may be too thin, or carry the ledger to a broker that is back."""
    if all(node.campus != use.link for node in run.nodes.values()):
        return True
    brokers = (node.name for node in run.nodes.values() if node.role == "broker")
    returns = (outage.ends for broker in brokers for outage in run.outages_of(broker))
    is_rejoining = any(use.since - _REJOINING_SECONDS < each < use.until for each in returns)
    return run.begin.budgets[use.link] >= _THIN_BUDGET and not is_rejoining
