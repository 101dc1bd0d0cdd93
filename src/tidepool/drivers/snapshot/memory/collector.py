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
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import msgspec

from tidepool import linux, process_tree
from tidepool.checkpoint.capture.held import MAX_THREADS
from tidepool.checkpoint.disk.pages import write_all
from tidepool.checkpoint.tables.arrays import PAGE, Array, equal_runs, in_parallel, np
from tidepool.checkpoint.tables.spans import (
    Spans,
    in_order,
    meet,
    no_spans,
    pages_of,
    size_of,
    union,
)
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
)
from tidepool.drivers.snapshot.memory.residence import Space
from tidepool.drivers.snapshot.memory.sharing import LEAST_PAGES, Share, find_shares
from tidepool.drivers.snapshot.memory.wire import Flag, Kind, Request, Server

LONGEST_SECONDS = 240.0  # from a dump's start, so that a snapshot is given up within five minutes
_SIMPLE_PAGES = 2**18  # of addresses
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
        self._shared_by_simple: list[int] = []  # pages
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
            spaces = {name: space for name, space in self._spaces.values() if len(space.mappings)}
            added = self._index.processes
            self._add_processes({name: its for name, its in spaces.items() if name not in added})
            self._index.processes, ids = {name: added[name] for name in spaces}, _ids_here(init)
            for pid, (name, _) in self._spaces.items():
                for path in (file_name(name, each) for each in added[name].windows) if name in added else ():
                    self._extracts[path] = replace(self._extracts[path], process=ids.get(pid, 0))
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
        files, done = [self._keep(file) for file in request.files[:3]], None
        if request.kind is Kind.PROCESS:
            done = next(reversed(self._spaces.values()), None)  # the engine has left that one for good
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
        if done:
            self._add_if_simple(*done)

    def _add_if_simple(self, name: str, space: Space) -> None:
        """One that is small, and shares next to nothing, need not wait for the others."""
        if 0 < size_of(space.mappings) <= _SIMPLE_PAGES and not _shares_much(space):
            sole, shared = space.find_pages()
            if size_of(shared) < LEAST_PAGES:
                self._add_process(name, space, sole, shared, Share(), np.zeros(len(space.mappings), np.int64))
                self._shared_by_simple.append(size_of(shared))

    def _keep(self, file: int) -> int:
        if not stat.S_ISREG(os.fstat(file).st_mode):
            raise ValueError("something other than a file was handed over")
        self._open.callback(os.close, kept := os.dup(file))
        return kept

    def _add_processes(self, spaces: dict[str, Space]) -> None:
        """The largest can share no more pages than the others do."""
        found = dict[str, tuple[Spans, Spans]]()

        def find(name: str, is_alone: bool = False) -> None:
            found[name] = spaces[name].find_pages(is_alone)

        sizes = {name: size_of(space.mappings) for name, space in spaces.items()}
        largest = max(sizes, key=sizes.__getitem__, default="")
        sharers = [name for name, space in spaces.items() if _shares_much(space) and name != largest]
        in_parallel(find, sharers, MAX_THREADS, are_long=True)
        for name in spaces.keys() - {largest, *sharers}:  # on which threads would only take turns at Python
            find(name)
        if spaces:
            counts = (*self._shared_by_simple, *(size_of(shared) for _, shared in found.values()))
            find(largest, sum(counts) < LEAST_PAGES)
        candidates, bases, families = {}, {}, dict[bytes, int]()
        for name, space in spaces.items():
            bases[name], places = np.zeros(len(space.mappings), np.int64), no_spans()
            if size_of(shared := found[name][1]) >= LEAST_PAGES:
                is_heritable = space.flags & Flag.HERITABLE != 0
                is_odd = is_heritable & (space.flags & Flag.PLAIN == 0) & meet(space.mappings, shared)
                for at in np.flatnonzero(is_odd).tolist():
                    family = families.setdefault(self._sources[name][at].tobytes(), len(families) + 1)
                    bases[name][at] = min(family, MOST_FAMILIES) * FAMILY_PAGES
                within = _within(space.mappings, shared)
                places = shared + bases[name][within, None]
                places = union([places[is_heritable[within] & (places[:, 0] < MOST_FAMILIES * FAMILY_PAGES)]])
            candidates[name] = space, places
        shares = find_shares(candidates)
        for name, space in spaces.items():
            self._add_process(name, space, *found[name], shares[name], bases[name])

    def _add_process(
        self, name: str, space: Space, sole: Spans, shared: Spans, share: Share, bases: Array
    ) -> None:
        """`bases` has the first place of each mapping's family."""
        mappings, places = space.mappings, space.mappings + bases[:, None]
        has_content, inheriting = meet(mappings, sole) | meet(mappings, shared), no_spans()
        is_of_file = space.flags & Flag.OF_FILE != 0
        over_files = in_order([each[is_of_file[_within(mappings, each)]] for each in (sole, shared)])
        if share.borrowed or len(share.lent):
            is_inheriting = meet(places, union([share.lent, *share.borrowed.values()]))
            inheriting, has_content = np.sort(places[is_inheriting], axis=0), has_content | is_inheriting
        if len(elsewhere := share.elsewhere()):
            shared = union([shared], union([elsewhere % FAMILY_PAGES]))
        with_others, windows = pages_of(shared), []
        own = np.sort(np.concatenate([pages_of(sole), with_others]), kind="stable")
        for start, stop in equal_runs(own // WINDOW_PAGES):
            windows.append(window := int(own[start]) // WINDOW_PAGES)
            first = window * WINDOW_PAGES
            self._extracts[file_name(name, window)] = Extract(
                space.memory,
                WINDOW_PAGES * PAGE,
                first * PAGE,
                own[start:stop] - first,
                0,
                with_others[with_others // WINDOW_PAGES == window] - first,
            )
        huge = (sole[sole[:, 1] - sole[:, 0] >= HUGE_PAGES] + np.array([HUGE_PAGES - 1, 0])) & -HUGE_PAGES
        self._index.processes[name] = index.Process(
            windows=windows,
            mappings=index.encode(mappings[has_content]),
            inheriting=index.encode(inheriting),
            inherited=b"",
            lent=index.encode(share.lent),
            borrowed={lender: index.encode(spans) for lender, spans in share.borrowed.items()},
            over_files=index.encode(over_files),
            huge=index.encode(huge[huge[:, 0] < huge[:, 1]]),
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


def _shares_much(space: Space) -> bool:
    return bool((space.flags & Flag.SHARING).any())


def _within(mappings: Spans, spans: Spans) -> Array:
    """The index of each span's mapping."""
    return np.searchsorted(mappings[:, 1], spans[:, 0], side="right")


def _ids_here(init: int) -> dict[int, int]:
    """By the ids that the engine sees, which are those of process 1's namespace."""
    own, *others = map(process_tree.ids_of, process_tree.tree(init))
    return {ids[len(own) - 1]: ids[0] for ids in others if len(ids) == len(own) > 0}
