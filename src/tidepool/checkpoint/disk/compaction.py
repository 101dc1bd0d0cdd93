"""Which zones are worth emptying. See journal/page-log.md.

The more dead space a copy may keep, the fewer live pages have to be moved out of it. These limits hold the
bytes written to 1.25 times the bytes changed, even if the changes fall anywhere.
"""

from __future__ import annotations

from tidepool.checkpoint.tables.arrays import PAGE, Array, np

START_AT, STOP_AT = 2.25, 2.0  # times the live pages, that the zones in use take
SWEEP_AT = 3.5  # with the free zones too; only a state that has shrunk gets there
SLACK_BYTES = 8 * 2**20  # so that a small copy is not compacted at every save


def zones_to_empty(live_pages: Array, zone_pages: int) -> Array:
    """Given the live pages in each zone. The emptiest go first."""
    used, live = np.flatnonzero(live_pages), int(live_pages.sum())
    if len(used) * zone_pages <= START_AT * live + SLACK_BYTES // PAGE:
        return used[:0]
    emptiest = used[np.argsort(live_pages[used])]
    gained = np.cumsum(zone_pages - live_pages[emptiest])
    return emptiest[: np.searchsorted(gained, len(used) * zone_pages - STOP_AT * live) + 1]


def is_worth_sweeping(stored_bytes: int, live_pages: Array) -> bool:
    live_bytes = int(live_pages.sum()) * PAGE
    return stored_bytes > (SWEEP_AT * live_bytes + 2 * SLACK_BYTES if live_bytes else 0)
