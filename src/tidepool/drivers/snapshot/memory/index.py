"""The virtual file that says where the others' pages belong. A restore gets it from another host."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.checkpoint.tables.entries import MAX_FILE_BYTES
from tidepool.checkpoint.tables.spans import Spans as Spans
from tidepool.checkpoint.tables.spans import pages_of as pages_of
from tidepool.checkpoint.tables.spans import spans_of as spans_of
from tidepool.checkpoint.virtual_files import VirtualFiles, malformed

NAME = "memory/index"
MAX_BYTES = 128 * 2**20
WINDOW_PAGES = MAX_FILE_BYTES // PAGE  # an address space is longer than a file may be
HUGE_PAGES = 512
# Only mappings of one family can share pages: the plain ones, which are family 0, or those that have the same
# part of one file at each address. A page's place is its number, plus its family's times this.
FAMILY_PAGES = 2**57 // PAGE
MOST_FAMILIES = 2**13
_MOST = 2**17

Runs: TypeAlias = bytes  # pairs of little-endian int64: the first page of each, and the one after its last


class Process(Struct, array_like=True):
    """Only what the pages' own file cannot say. It leaves out those that are all zeros."""

    windows: Annotated[list[int], Meta(max_length=FAMILY_PAGES // WINDOW_PAGES)]  # that it has files for
    mappings: Runs  # that have any content
    inheriting: Runs  # the places of those that have common pages
    inherited: Runs  # only in format 1, where a place has one lender: all the common pages that it has
    lent: Runs  # the places of the common pages that are in its file
    over_files: Runs  # pages that hide those of a mapped file
    huge: Runs  # whole huge pages' worth of its own
    borrowed: dict[str, Runs] = {}  # the places of its other common pages, by lender


class Object(Struct, array_like=True):
    size: Annotated[int, Meta(ge=0, le=MAX_FILE_BYTES)]
    parts: Annotated[int, Meta(ge=0, le=_MOST)]  # files, each with some of its pages


class Index(Struct, array_like=True):
    processes: Annotated[dict[str, Process], Meta(max_length=_MOST)]
    objects: Annotated[dict[str, Object], Meta(max_length=_MOST)]


def file_name(name: str, part: int) -> str:
    """A process has a part for each window of its addresses that is in use."""
    return f"memory/{name}.{part}"


def read(virtual_files: VirtualFiles) -> Index:
    return virtual_files.decode(NAME, Index, MAX_BYTES)


def encode(spans: Spans) -> Runs:
    return spans.astype("<i8").tobytes()


def decode(runs: Runs) -> Spans:
    spans = np.frombuffer(runs[: len(runs) // 16 * 16], "<i8").reshape(-1, 2)
    edges = np.concatenate([[0], spans.reshape(-1), [FAMILY_PAGES * MOST_FAMILIES]])
    if len(runs) % 16 or (edges[1:] < edges[:-1]).any() or (spans[:, 0] == spans[:, 1]).any():
        raise malformed("a list of pages is out of order")
    return spans


def union(all_spans: Iterable[Spans], without: Spans | None = None) -> Spans:
    """Sorts once, since a process whose pages are scattered has millions of spans."""
    spans = np.concatenate([no_spans(), *all_spans])
    is_any = spans[:, 0] < spans[:, 1]
    starts, stops = (np.sort(column[is_any], kind="stable") for column in spans.T)
    is_edge = np.ones(len(starts) + 1, bool)
    is_edge[1:-1] = starts[1:] > stops[:-1]
    total = np.stack([starts[is_edge[:-1]], stops[is_edge[1:]]], axis=1)
    return total if without is None or not len(without) else _where(total, without, False)


def in_order(all_spans: list[Spans]) -> Spans:
    """Of spans that have no page in common. Neighbours stay apart."""
    return np.sort(np.concatenate(all_spans).reshape(-1), kind="stable").reshape(-1, 2)


def no_spans() -> Spans:
    return np.zeros((0, 2), np.int64)


def common(these: Spans, those: Spans) -> Spans:
    """Both must be in order."""
    return _where(these, those, True) if len(these) and len(those) else no_spans()


def overlap(these: Spans, those: Spans) -> Array:
    """For each of these, whether it has a page of those, which must be in order."""
    ended = np.searchsorted(those[:, 1], these[:, 0], side="right")
    has_any: Array = np.searchsorted(those[:, 0], these[:, 1]) > ended
    return has_any


def size_of(spans: Spans) -> int:
    return int((spans[:, 1] - spans[:, 0]).sum())


def flagged(flags: Array) -> Spans:
    """The runs of indices at which they are true."""
    padded = np.zeros(len(flags) + 2, bool)
    padded[1:-1] = flags
    return np.flatnonzero(padded[1:] != padded[:-1]).reshape(-1, 2)


def _where(spans: Spans, others: Spans, is_in_others: bool) -> Spans:
    edges = np.sort(np.concatenate([spans.reshape(-1), others.reshape(-1)]), kind="stable")
    found: Spans = edges[flagged(_covers(spans, edges) & (_covers(others, edges) == is_in_others))]
    return found


def _covers(spans: Spans, pages: Array) -> Array:
    covered: Array = np.searchsorted(spans.reshape(-1), pages, side="right") & 1 == 1
    return covered
