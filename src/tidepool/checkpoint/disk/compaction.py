"""Which zones are worth emptying. See journal/page-log.md.

The more dead space a copy may keep, the fewer live pages have to be moved out of it. These limits hold the
bytes written to 1.25 times the bytes changed, even if the changes fall anywhere.
"""

from __future__ import annotations

from tidepool.checkpoint.tables.arrays import PAGE, Array, np

START_AT, STOP_AT = 2.25, 2.0  # times the live pages, that the zones in use take
SWEEP_AT = 3.5  # with the free zones too; only a state that has shrunk gets there
DRAFTS_AT = 1.5  # likewise, that a draft's packs take in memory
MOST_ROUNDS = 4  # where room is short, each makes some for the next
LEAST_SQUEEZED = 0.05  # of the live pages
SLACK_BYTES = 8 * 2**20  # so that a small copy is not compacted at every save


def zones_to_empty(live_pages: Array, zone_pages: int, free_pages: int) -> Array:
    """Given the live slots in each zone, and the room that is left. The emptiest go first."""
    used, live = np.flatnonzero(live_pages), live_pages.sum()
    if len(used) * zone_pages <= START_AT * live + SLACK_BYTES // PAGE:
        return used[:0]
    emptiest = used[np.argsort(live_pages[used])]
    gained = np.cumsum(zone_pages - live_pages[emptiest])
    return _that_fit(
        emptiest[: np.searchsorted(gained, len(used) * zone_pages - STOP_AT * live) + 1],
        live_pages,
        free_pages,
    )


def zones_to_squeeze(live_pages: Array, claimed_pages: Array, free_pages: int) -> Array:
    """A dead page in a live pack cannot be punched out. So those may not outgrow the room that is left."""
    dead = claimed_pages[: len(live_pages)] - live_pages
    if dead.sum() <= max(free_pages, LEAST_SQUEEZED * live_pages.sum()):
        return np.zeros(0, np.int64)
    used = np.flatnonzero(live_pages)
    worst = used[np.argsort(live_pages[used] / claimed_pages[used])]
    enough = np.searchsorted(np.cumsum(dead[worst]), dead.sum() - free_pages / 2) + 1
    return _that_fit(worst[:enough], live_pages, free_pages)


def _that_fit(zones: Array, live_pages: Array, free_pages: int) -> Array:
    return zones[: np.searchsorted(np.cumsum(live_pages[zones]), 0.75 * free_pages)]


def is_worth_sweeping(stored_bytes: int, live_pages: Array) -> bool:
    live_bytes = int(live_pages.sum()) * PAGE
    return stored_bytes > (SWEEP_AT * live_bytes + 2 * SLACK_BYTES if live_bytes else 0)
