"""Sends a checkpoint's memory to the processes that CRIU is restoring, a few megabytes at a time."""

from __future__ import annotations

import socket
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from functools import cached_property
from pathlib import Path

from tidepool.checkpoint.tables.arrays import PAGE, Array, equal_runs, np
from tidepool.checkpoint.virtual_files import VirtualFiles, malformed
from tidepool.drivers.snapshot.memory import index
from tidepool.drivers.snapshot.memory.index import FAMILY_PAGES, WINDOW_PAGES, Spans, decode, file_name, union
from tidepool.drivers.snapshot.memory.inheritance import Change, Inheritance
from tidepool.drivers.snapshot.memory.wire import MAPPING, STEP, Kind, Request, Server, Step

_BUFFER_BYTES = 2**17
_GAP_PAGES = 4096  # shared pages that are closer than this are read together


class _Areas:
    """Spans in bytes."""

    def __init__(self, spans: Spans, unit: int = PAGE) -> None:
        self.starts, self.stops = ([edge * unit for edge in edges] for edges in spans.T.tolist())

    def overlaps(self, start: int, stop: int) -> Iterator[tuple[int, int, int]]:
        """Each area that has some of that range, and which part."""
        at = bisect_right(self.stops, start)
        while at < len(self.starts) and self.starts[at] < stop:
            yield at, max(start, self.starts[at]), min(stop, self.stops[at])
            at += 1


class _Reply:
    """Steps that fill some areas. What lies in none of them is left out."""

    def __init__(self, line: socket.socket, areas: _Areas) -> None:
        self._line, self._areas, self._pending = line, areas, bytearray()

    def begin(self, flags: Iterable[int]) -> None:
        """Lists the areas, by their addresses."""
        self._pending += len(self._areas.starts).to_bytes(8, "little")
        for *edges, its in zip(self._areas.starts, self._areas.stops, flags, strict=True):
            self._pending += MAPPING.pack(*(edge % (FAMILY_PAGES * PAGE) for edge in edges), its)

    def steps(self, step: Step, pages: Spans) -> None:
        for start, stop in pages:
            for at, first, last in self._areas.overlaps(int(start) * PAGE, int(stop) * PAGE):
                self._send(STEP.pack(step, at, first - self._areas.starts[at], last - first))

    def data(self, start: int, content: memoryview) -> None:
        for at, first, last in self._areas.overlaps(start, start + len(content)):
            self._send(STEP.pack(Step.DATA, at, first - self._areas.starts[at], last - first))
            self._send(content[first - start : last - start])

    def end(self) -> None:
        self._line.sendall(self._pending + STEP.pack(Step.END, 0, 0, 0))

    def _send(self, content: bytes | memoryview) -> None:
        if len(self._pending) + len(content) < _BUFFER_BYTES:
            self._pending += content
        else:
            self._line.sendall(self._pending)
            self._line.sendall(content)
            self._pending.clear()


class Filler(Server):
    """Make it before the restore, and close it after. If it meets an `error`, CRIU gives up."""

    def __init__(self, image: Path, virtual_files: VirtualFiles) -> None:
        self._virtual_files = virtual_files
        self._inheritance: Inheritance | None = None
        super().__init__(image)

    def close(self) -> None:
        self.stop()
        self._inheritance = None
        for large in ("_index", "_common"):
            vars(self).pop(large, None)

    @cached_property
    def _index(self) -> index.Index:
        return index.read(self._virtual_files)

    @cached_property
    def _common(self) -> Spans:
        """The places of the areas that every process inherits."""
        return union(map(decode, {process.inheriting for process in self._index.processes.values()}))

    def _serve(self, request: Request, line: socket.socket) -> None:
        if request.kind is Kind.COMMON:
            self._send_common(request.number, line)
        elif request.kind is Kind.FORK and self._inheritance:
            branch = [_name_of(pid) for pid in np.frombuffer(request.rest, np.int64).tolist()]
            self._send_change(self._inheritance.fork(_name_of(request.number), branch), line)
        elif request.name in self._index.processes:
            self._send_process(request.name, line)
        elif request.name in self._index.objects:
            self._send_object(request.name, line)
        else:
            raise malformed(f"it lacks the memory of {request.name}")

    def _send_common(self, first: int, line: socket.socket) -> None:
        """Each area that is not plain is mapped as some process's mapping at its start is."""
        starts, models = self._common[:, 0], np.zeros(len(self._common), np.int64)
        for name, process in self._index.processes.items():
            is_its = np.isin(starts, decode(process.inheriting)[:, 0]) & (starts >= FAMILY_PAGES)
            models[is_its] = int(name.rpartition("-")[2])
        if len(starts):
            self._inheritance = Inheritance(self._index.processes, _name_of(first))
        reply = _Reply(line, _Areas(self._common))
        reply.begin(models.tolist())
        reply.end()

    def _send_change(self, change: Change, line: socket.socket) -> None:
        reply = _Reply(line, _Areas(self._common))
        reply.steps(Step.DROP, change.dropped)
        for lender, places in change.written.items():
            self._touch(reply, Step.ZERO, places[places[:, 0] >= FAMILY_PAGES])
            for near in _clusters(places):
                self._send_pages(lender, near % FAMILY_PAGES, reply, int(near[0, 0]) // FAMILY_PAGES)
        reply.end()

    def _send_process(self, name: str, line: socket.socket) -> None:
        process = self._index.processes[name]
        mappings, inheriting = decode(process.mappings), decode(process.inheriting)
        change = self._inheritance.settle(name) if self._inheritance else Change(mappings[:0], {})
        areas = np.searchsorted(self._common[:, 0], inheriting[:, 0], side="right")
        area_at = dict(zip((inheriting[:, 0] % FAMILY_PAGES).tolist(), areas.tolist(), strict=True))
        reply = _Reply(line, _Areas(mappings))
        reply.begin(area_at.get(start, 0) for start in mappings[:, 0].tolist())
        # Its other mappings are new, so they have nothing to drop, and a locked one would refuse.
        unused = union([self._common], without=inheriting)
        reply.steps(Step.DROP, _pages_at(union([change.dropped], without=unused)))
        self._touch(reply, Step.HUGE, decode(process.huge))
        shared = _pages_at(union(map(decode, (process.lent, *process.borrowed.values()))))
        self._touch(reply, Step.ZERO, union([decode(process.over_files)], without=shared))
        self._send_pages(name, union([mappings], without=shared), reply)
        for lender, places in change.written.items():
            self._touch(reply, Step.ZERO, _pages_at(places[places[:, 0] >= FAMILY_PAGES]))
            for near in _clusters(_pages_at(places)):
                self._send_pages(lender, near, reply)
        reply.end()

    def _touch(self, reply: _Reply, step: Step, pages: Spans) -> None:
        """These steps take memory even with no content, and a rehearsal's job still has its own."""
        if not self._virtual_files.is_hollow:
            reply.steps(step, pages)

    def _send_object(self, name: str, line: socket.socket) -> None:
        found = self._index.objects[name]
        reply = _Reply(line, _Areas(np.array([[0, found.size]]), unit=1))
        reply.begin([0])
        for part in range(found.parts):
            for start, content in self._virtual_files.runs(file_name(name, part)):
                reply.data(start, content)
        reply.end()

    def _send_pages(self, name: str, pages: Spans, reply: _Reply, family: int = 0) -> None:
        """Those of them that are in the process's files."""
        wanted, shift = _Areas(pages), family * FAMILY_PAGES * PAGE
        for window in sorted(set(self._index.processes[name].windows)) if len(pages) else ():
            base = window * WINDOW_PAGES * PAGE
            bounds = max(wanted.starts[0] - base, 0), wanted.stops[-1] - base
            for offset, content in self._virtual_files.runs(file_name(name, window), *bounds):
                start = base + offset
                for _, first, last in wanted.overlaps(start, start + len(content)):
                    reply.data(shift + first, content[first - start : last - start])


def _name_of(pid: int) -> str:
    return f"process-{pid}"


def _pages_at(places: Spans) -> Spans:
    return np.sort(places % FAMILY_PAGES, axis=0)


def _clusters(spans: Spans) -> Iterator[Array]:
    numbers = np.cumsum(np.append(False, spans[1:, 0] - spans[:-1, 1] > _GAP_PAGES))
    return (spans[start:stop] for start, stop in equal_runs(numbers))
