"""The virtual file that says where the others' pages belong. A restore gets it from another host."""

from __future__ import annotations

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from tidepool.checkpoint.tables.arrays import PAGE, np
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
