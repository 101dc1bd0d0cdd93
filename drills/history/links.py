"""No link carries more than its budget in any 10 s, but for what the manual lists as not paced."""

from collections.abc import Iterator

from drills.figures import LinkUse, link_uses
from drills.history.evidence import Evidence, grouped
from drills.record import Links
from drills.scenario import Action

_THIN_BUDGET = 15e6 / 8  # half of 30 Mbit/s, below which one host's blob is too large a burst
_BURST_BYTES = 2 * (4 << 20)  # a blob at each end of the 10 s
_REJOINING_SECONDS = 10.0
_PAUSES = (Action.PAUSE, Action.PAUSE_VAULT)


def links_keep_to_their_budgets(run: Evidence) -> Iterator[str]:
    every = link_uses(run.begin, run.every(Links))
    over = [use for use in every if use.share > 1 and not _is_excused(run, use)]
    for link, uses in grouped(over, lambda use: use.link).items():
        worst = max(uses, key=lambda use: use.share)
        yield f"{link} carried {worst.share:.0%} of its budget from {run.when(worst.since)}"


def _is_excused(run: Evidence, use: LinkUse) -> bool:
    """A lab's link never is. An uplink may be too thin, or carry the ledger to its broker, which is back."""
    nodes = [node for node in run.nodes.values() if node.campus == use.link]
    budget = run.begin.budgets[use.link]
    excess = (use.share - 1) * budget * (use.until - use.since)
    outages = (each for node in nodes if node.role == "broker" for each in run.outages_of(node.name))
    returns = (each.ends for each in outages if each.action not in _PAUSES or run.exits_during(each))
    is_burst = bool(nodes) and budget < _THIN_BUDGET and excess <= _BURST_BYTES
    return is_burst or any(use.since - _REJOINING_SECONDS < each < use.until for each in returns)
