"""No link carries more than its budget in any 10 s."""

from collections.abc import Iterator

from drills.figures import link_uses
from drills.history.evidence import Evidence, grouped
from drills.record import Links


def links_keep_to_their_budgets(run: Evidence) -> Iterator[str]:
    every = link_uses(run.begin, run.every(Links))
    over = [use for use in every if use.share > 1]
    for link, uses in grouped(over, lambda use: use.link).items():
        worst = max(uses, key=lambda use: use.share)
        yield f"{link} carried {worst.share:.0%} of its budget from {run.when(worst.since)}"
