"""Hears from a dump where the job's memory is, and turns that into files for the capture to read."""

from __future__ import annotations

import os
import socket
import stat
import struct
import threading
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import msgspec

from tidepool import linux, process_tree
from tidepool.checkpoint.disk.pages import write_all
from tidepool.checkpoint.tables.arrays import PAGE, Array, equal_runs, find, np
from tidepool.checkpoint.virtual_files import Extract, Pieces
from tidepool.drivers.interface import Declined
from tidepool.drivers.snapshot.identity.layout import CODE, CODE_SIZE, LOW_CODE
from tidepool.drivers.snapshot.memory import index
from tidepool.drivers.snapshot.memory.index import (
    FAMILY_PAGES,
    HUGE_PAGES,
    MOST_FAMILIES,
    WINDOW_PAGES,
    file_name,
    pages_of,
    spans_of,
)
from tidepool.drivers.snapshot.memory.residence import Space
from tidepool.drivers.snapshot.memory.sharing import LEAST_PAGES, Share, find_shares
from tidepool.drivers.snapshot.memory.wire import Flag, Kind, Request, Server

LONGEST_SECONDS = 240.0  # from a dump's start, so that a snapshot is given up within five minutes
_VIEW = struct.Struct("2Q")


class _View(NamedTuple):
    """Part of a shared object, as one process maps it. In pages."""

    space: Space
    start: int
    offset: int  # in the object
    resident: bytes  # as `mincore` says


class Collector(Server):
    """Make it before the dump, and close it once the job goes on. Everything blocks."""

    def __init__(self, image: Path) -> None:
        self._open, self._turn = ExitStack(), threading.Lock()
        self._is_closed, self._deadline = False, time.monotonic() + LONGEST_SECONDS
        self._spaces: dict[int, tuple[str, Space]] = {}
        self._sources: dict[str, Array] = {}  # for each mapping, a row that is equal within a family
        self._ids: dict[str, int] = {}  # each process's, as the agent knows it
        self._views: dict[str, list[_View]] = defaultdict(list)
        self._extracts: dict[str, Extract] = {}
        self._index = index.Index({}, {})
        super().__init__(image)

    def finish(self, init: int) -> dict[str, Extract]:
        """Once the dump is complete, and while the job is held. Raises `Declined` or `OSError`."""
        with self._turn:
            self.stop()
            if self.error or self._is_closed:
                raise OSError(f"its memory was not handed over ({self.error})")
            ids = _ids_here(init)
            self._ids = {name: ids.get(pid, 0) for pid, (name, _) in self._spaces.items()}
            self._add_processes({name: space for name, space in self._spaces.values() if len(space.mappings)})
            for name, views in self._views.items():
                self._add_views(name, views)
            if len(content := msgspec.msgpack.encode(self._index)) > index.MAX_BYTES:
                raise Declined("The memory of its processes is in too many pieces.")
            self._open.callback(os.close, file := linux.memfd_create("index"))
            write_all(file, memoryview(content), 0)
            self._extracts[index.NAME] = Extract(file, len(content))
            return self._extracts

    def essentials(self) -> dict[str, Pieces]:
        """The index, each vDSO, which CRIU parses, and each copy of the shim, which runs in a restore."""
        with self._turn:
            if self._is_closed:
                raise OSError("its memory is no longer held")
            found, alike = defaultdict(list), dict[bytes, bytes]()
            for name, space in self._spaces.values():
                starts, stops = space.mappings.T * PAGE
                is_shim = (starts >= CODE) & (stops <= CODE + CODE_SIZE)
                is_shim |= (starts >= LOW_CODE) & (stops <= LOW_CODE + CODE_SIZE)
                for start, stop in space.mappings[(space.flags == Flag.WHOLE) | is_shim].tolist():
                    content = os.pread(space.memory, (stop - start) * PAGE, start * PAGE)
                    window, page = divmod(start, WINDOW_PAGES)
                    found[file_name(name, window)].append((page * PAGE, alike.setdefault(content, content)))
            return {**found, index.NAME: self._extracts[index.NAME].whole()}

    def close(self) -> None:
        with self._turn:
            self._is_closed = True
            self.stop()
            self._open.close()
            self._spaces, self._extracts, self._index = {}, {}, index.Index({}, {})

    def _serve(self, request: Request, line: socket.socket) -> None:
        files = [self._keep(file) for file in request.files]
        if request.kind is Kind.PROCESS:
            table, (memory, pagemap, smaps) = np.frombuffer(request.rest, np.int64).reshape(-1, 6), files
            self._sources[request.name] = table[:, 3:]
            self._spaces[request.pid] = (
                request.name,
                Space(memory, pagemap, smaps, table[:, :2] // PAGE, table[:, 2], self._deadline),
            )
            self._spaces[request.pid][1].note_swap()
        elif request.pid:
            (start, offset), space = _VIEW.unpack_from(request.rest), self._spaces[request.pid][1]
            resident = request.rest[_VIEW.size :]
            self._views[request.name].append(_View(space, start // PAGE, offset // PAGE, resident))
        else:
            size = os.fstat(files[0]).st_size
            self._add_object(request.name, size, [Extract(files[0], size)])
        line.sendall(b"y")

    def _keep(self, file: int) -> int:
        if not stat.S_ISREG(os.fstat(file).st_mode):
            raise ValueError("something other than a file was handed over")
        self._open.callback(os.close, kept := os.dup(file))
        return kept

    def _add_processes(self, spaces: dict[str, Space]) -> None:
        """The largest can share no more pages than the others do."""
        largest = max(spaces, key=lambda name: int(np.diff(spaces[name].mappings).sum()), default="")
        found = {name: space.find_pages() for name, space in spaces.items() if name != largest}
        if spaces:
            is_alone = sum(int(shared.sum()) for _, shared in found.values()) < LEAST_PAGES
            found[largest] = spaces[largest].find_pages(is_alone)
        candidates, bases, families = {}, {}, dict[bytes, int]()
        for name, space in spaces.items():
            pages, has_others = found[name]
            pages = pages[has_others & _having(Flag.HERITABLE, space, pages)]
            counts, its = _counts(space, pages), np.zeros(len(space.mappings), np.int64)
            for at in np.flatnonzero((counts > 0) & (space.flags & Flag.PLAIN == 0)).tolist():
                its[at] = families.setdefault(self._sources[name][at].tobytes(), len(families) + 1)
            bases[name] = np.minimum(its, MOST_FAMILIES) * FAMILY_PAGES
            places = np.sort(pages + np.repeat(bases[name], counts), kind="stable")
            candidates[name] = space.memory, places[places < MOST_FAMILIES * FAMILY_PAGES]
        shares = find_shares(candidates)
        for name, space in spaces.items():
            self._add_process(name, space, *found[name], shares.get(name) or Share(), bases[name])

    def _add_process(
        self, name: str, space: Space, pages: Array, has_others: Array, share: Share, bases: Array
    ) -> None:
        """`bases` has the first place of each mapping's family."""
        own, sole = pages, pages[~has_others]
        borrowed = np.concatenate([share.lent[:0], *share.borrowed.values()]) % FAMILY_PAGES
        common = pages_of(np.sort(np.concatenate([borrowed, share.lent % FAMILY_PAGES]), axis=0))
        inheriting = (space.mappings + bases[:, None])[_counts(space, common) > 0]
        if len(borrowed):
            is_own = find(pages_of(np.sort(borrowed, axis=0)), pages) < 0
            own, has_others = pages[is_own], has_others[is_own]
        windows = []
        for start, stop in equal_runs(own // WINDOW_PAGES):
            windows.append(window := int(own[start]) // WINDOW_PAGES)
            its = own[start:stop] - (first := window * WINDOW_PAGES)
            self._extracts[file_name(name, window)] = Extract(
                space.memory,
                WINDOW_PAGES * PAGE,
                first * PAGE,
                its,
                self._ids[name],
                its[has_others[start:stop]],
            )
        firsts = np.flatnonzero(sole[: 1 - HUGE_PAGES] & HUGE_PAGES - 1 == 0)
        is_full = sole[firsts + HUGE_PAGES - 1] - sole[firsts] == HUGE_PAGES - 1
        self._index.processes[name] = index.Process(
            windows=windows,
            mappings=index.encode(space.mappings[_counts(space, pages) > 0]),
            inheriting=index.encode(np.sort(inheriting, axis=0)),
            inherited=b"",
            lent=index.encode(share.lent),
            borrowed={lender: index.encode(spans) for lender, spans in share.borrowed.items()},
            over_files=index.encode(spans_of(pages[_having(Flag.OF_FILE, space, pages)])),
            huge=index.encode(spans_of(sole[firsts[is_full]] // HUGE_PAGES) * HUGE_PAGES),
        )

    def _add_views(self, name: str, views: list[_View]) -> None:
        """Each page is read through the first mapping that has it."""
        is_left = np.ones(max(view.offset + len(view.resident) for view in views), bool)
        parts: dict[tuple[int, int], list[Array]] = defaultdict(list)
        for space, start, offset, resident in views:
            left, exists = (
                is_left[offset : offset + len(resident)],
                np.frombuffer(resident, np.uint8) & 1 != 0,
            )
            if (left & ~exists).any() and space.has_swapped(start):  # which `mincore` takes for holes
                exists[:] = True
            if len(pages := np.flatnonzero(left & exists)):
                parts[space.memory, (start - offset) * PAGE].append(pages + offset)
            left[:] = False
        size = len(is_left) * PAGE
        extracts = [
            Extract(memory, size, start, np.concatenate(pages)) for (memory, start), pages in parts.items()
        ]
        self._add_object(name, size, extracts)

    def _add_object(self, name: str, size: int, parts: list[Extract]) -> None:
        if name in self._index.objects:
            raise Declined("Two of its shared objects have one number.")
        self._index.objects[name] = index.Object(size, len(parts))
        self._extracts |= {file_name(name, number): part for number, part in enumerate(parts)}


def _ids_here(init: int) -> dict[int, int]:
    """By the ids that the engine sees, which are those of process 1's namespace."""
    own, *others = (
        process_tree.read_fields(f"/proc/{pid}/status").get("NSpid", "").split()
        for pid in process_tree.tree(init)
    )
    return {int(ids[len(own) - 1]): int(ids[0]) for ids in others if len(ids) == len(own) > 0}


def _counts(space: Space, pages: Array) -> Array:
    """How many of its pages each mapping has."""
    return np.diff(np.searchsorted(pages, space.mappings))[:, 0]


def _having(flag: Flag, space: Space, pages: Array) -> Array:
    return np.repeat(space.flags & flag != 0, _counts(space, pages))
