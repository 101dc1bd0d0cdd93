"""Lays the entries of one captured tree over those of another."""

from collections.abc import Iterable
from copy import copy

from tidepool.checkpoint.tables.entries import Entry, Kind

Place = tuple[bytes, ...]  # a path, as its names


def merge(lower: Iterable[Entry], upper: Iterable[Entry]) -> tuple[list[Entry], list[list[int]]]:
    """The entries, and for each of the two trees, the index that each of its files' blocks now belong to.

    That is -1 for a file that was replaced. Raises OSError where only one of the trees has a folder.
    """
    trees = list(lower), list(upper)
    chosen: dict[Place, tuple[int, int]] = {}  # the tree, and the index in it
    for side, entries in enumerate(trees):
        place: Place = ()
        for index, entry in enumerate(entries):
            place = (*place[: entry.depth - 1], entry.name) if entry.depth else ()
            under = trees[0][chosen[place][1]] if place in chosen else None
            if under and (under.kind is Kind.DIRECTORY) != (entry.kind is Kind.DIRECTORY):
                raise OSError(
                    f"{b'/'.join(place).decode(errors='replace')[-80:]!r} is a folder on one side only"
                )
            if not (under and under.kind is Kind.DIRECTORY):
                chosen[place] = side, index
    merged: list[Entry] = []
    moved = [[-1] * len(entries) for entries in trees]
    for place in sorted(chosen):
        side, index = chosen[place]
        entry = trees[side][index]
        first = (
            entry.same_as if entry.kind is Kind.HARD_LINK else index
        )  # whose own name may have been replaced
        if moved[side][first] >= 0:
            merged.append(Entry(entry.depth, entry.name, Kind.HARD_LINK, same_as=moved[side][first]))
        else:
            moved[side][first] = len(merged)
            merged.append(copy(trees[side][first]))
            merged[-1].depth, merged[-1].name = entry.depth, entry.name
    return merged, moved
