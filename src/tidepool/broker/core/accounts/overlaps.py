"""An upload is charged only for what it adds to another of its owner's, its base.

The ledger knows no parts, only how many bytes each upload shares with its base. So when a base goes, what the
others share among themselves is a lower bound, and nobody is charged for less than is stored.
See journal/quota-of-what-is-new.md.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from tidepool.broker.core.schema import Inputs

LEAST_BYTES = 1 << 20  # a smaller upload is charged in full
CANDIDATES = 8  # whose manifests a vault compares with a new one's
MOST_ON_A_BASE = 32  # as all their rows are written when it goes


def without_base(inputs: Inputs) -> Inputs:
    return replace(inputs, base=0, shared=0)


def on_base(inputs: Inputs, base: int, shared: int) -> Inputs:
    return replace(inputs, base=base, shared=shared) if base and shared > 0 else without_base(inputs)


def rebased(leaving: Inputs, dependents: list[Inputs]) -> Iterator[Inputs]:
    """The rows of those that were based on `leaving`. The first, its heir, takes its place if it can."""
    heir, *others = sorted(dependents, key=lambda each: (not each.can_be_base, -each.shared, -each.number))
    lacked = leaving.bundle.size - heir.shared  # at most, of what `leaving` has
    yield on_base(heir, leaving.base, leaving.shared - lacked)
    for each in others:
        yield on_base(each, heir.number * heir.can_be_base, each.shared - lacked)
