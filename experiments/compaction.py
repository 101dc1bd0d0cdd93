"""A model of a holder's log: what compaction writes, for the space that it allows. See journal/page-log.md.

python -m experiments.compaction
"""

import numpy as np

PAGES = 2**17  # 512 MiB
SAVES = 1500
PATTERNS = {  # the share of the pages that ever change, and of those that change for each save
    "Light": (0.075, 0.05),
    "Medium": (0.3, 0.3),
    "Anywhere, 1%": (1.0, 0.01),
    "Anywhere, 30%": (1.0, 0.3),
}


def run(hot_share, change_share, zone_pages, start_at, stop_at):
    """Returns the pages written for each that changed, and the most space, as a multiple of the state."""
    rng = np.random.default_rng(0)
    hot = rng.permutation(PAGES)[: int(PAGES * hot_share)]
    zones, free_zone = np.arange(PAGES) // zone_pages, PAGES // zone_pages
    changed = written = most = 0

    def append(pages):
        nonlocal free_zone, written
        zones[np.sort(pages)] = free_zone + np.arange(len(pages)) // zone_pages
        free_zone += -(-len(pages) // zone_pages)
        written += len(pages)

    for _ in range(SAVES if change_share < 0.1 else SAVES // 10):
        append(pages := hot[rng.random(len(hot)) < change_share])
        changed += len(pages)
        live = np.bincount(zones)
        used = np.flatnonzero(live)
        most = max(most, len(used) * zone_pages / PAGES)
        if len(used) * zone_pages > start_at * PAGES:
            emptiest = used[np.argsort(live[used])]
            gained = np.cumsum(zone_pages - live[emptiest])
            victims = emptiest[: np.searchsorted(gained, len(used) * zone_pages - stop_at * PAGES) + 1]
            append(np.flatnonzero(np.isin(zones, victims)))
    return written / changed, most


if __name__ == "__main__":
    print("| Zone | Compacts from, to | " + " | ".join(PATTERNS) + " |\n|--:|--:|" + "--:|" * len(PATTERNS))
    for zone_pages, *limits in [
        (256, 1.25, 1.15),
        (256, 1.5, 1.35),
        (256, 2, 1.75),
        (256, 2.25, 2),
        (16, 2.25, 2),
    ]:
        cells = (
            "{:.2f} in {:.1f}".format(*run(*shares, zone_pages, *limits)) for shares in PATTERNS.values()
        )
        print(f"| {zone_pages * 4} KiB | {limits[0]}, {limits[1]} | " + " | ".join(cells) + " |")
