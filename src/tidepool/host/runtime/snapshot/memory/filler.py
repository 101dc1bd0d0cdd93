"""Sends a checkpoint's memory to the processes that CRIU is restoring, a few megabytes at a time."""

from __future__ import annotations

import socket
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from functools import cached_property
from pathlib import Path

from tidepool.checkpoint.carried import Carried, malformed
from tidepool.checkpoint.tables.arrays import PAGE, np
from tidepool.host.runtime.snapshot.memory import index
from tidepool.host.runtime.snapshot.memory.index import WINDOW_PAGES, Spans, decode, file_name, union
from tidepool.host.runtime.snapshot.memory.wire import MAPPING, STEP, Kind, Request, Server, Step

_BUFFER_BYTES = 2**17


class _Areas:
    """Spans in bytes."""

    def __init__(self, spans: Spans) -> None:
        self.starts, self.stops = spans[:, 0].tolist(), spans[:, 1].tolist()

    def overlaps(self, start: int, stop: int) -> Iterator[tuple[int, int, int]]:
        """Each area that has some of that range, and which part."""
        at = bisect_right(self.stops, start)
        while at < len(self.starts) and self.starts[at] < stop:
            yield at, max(start, self.starts[at]), min(stop, self.stops[at])
            at += 1


class _Reply:
    """Mappings, and then steps that fill them. What lies in none of them is left out."""

    def __init__(self, line: socket.socket, mappings: Spans, inheriting: Iterable[int] = ()) -> None:
        self._line, self._areas, inheriting = line, _Areas(mappings), set(inheriting)
        self._pending = bytearray(len(mappings).to_bytes(8, "little"))
        for start, stop in mappings.tolist():
            self._pending += MAPPING.pack(start, stop, start in inheriting)

    def steps(self, step: Step, pages: Spans) -> None:
        for start, stop in pages * PAGE:
            for at, first, last in self._areas.overlaps(int(start), int(stop)):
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

    def __init__(self, image: Path, carried: Carried) -> None:
        self._carried = carried
        super().__init__(image)

    def close(self) -> None:
        self.stop()
        for large in ("_index", "_common"):
            vars(self).pop(large, None)

    @cached_property
    def _index(self) -> index.Index:
        return index.read(self._carried)

    @cached_property
    def _common(self) -> Spans:
        return union(decode(process.lent) for process in self._index.processes.values() if process.lent)

    def _serve(self, request: Request, line: socket.socket) -> None:
        if request.kind is Kind.COMMON:
            self._send_common(line)
        elif request.name in self._index.processes:
            self._send_process(request.name, line)
        elif request.name in self._index.objects:
            self._send_object(request.name, line)
        else:
            raise malformed(f"it lacks the memory of {request.name}")

    def _send_common(self, line: socket.socket) -> None:
        sharing = {name: process for name, process in self._index.processes.items() if process.inheriting}
        reply = _Reply(line, union(decode(process.inheriting) for process in sharing.values()) * PAGE)
        for name, process in sharing.items():
            self._send_pages(name, decode(process.lent), reply)
        reply.end()

    def _send_process(self, name: str, line: socket.socket) -> None:
        process = self._index.processes[name]
        mappings, inheriting = decode(process.mappings), decode(process.inheriting)
        reply = _Reply(line, mappings * PAGE, (inheriting[:, 0] * PAGE).tolist())
        if len(inheriting):
            reply.steps(Step.DROP, union([self._common], without=decode(process.inherited)))
        reply.steps(Step.HUGE, decode(process.huge))
        reply.steps(Step.ZERO, decode(process.over_files))
        self._send_pages(name, union([mappings], without=decode(process.lent)), reply)
        reply.end()

    def _send_object(self, name: str, line: socket.socket) -> None:
        found = self._index.objects[name]
        reply = _Reply(line, np.array([[0, found.size]]))
        for part in range(found.parts):
            for start, content in self._carried.runs(file_name(name, part)):
                reply.data(start, content)
        reply.end()

    def _send_pages(self, name: str, pages: Spans, reply: _Reply) -> None:
        """Those of them that are in the process's files."""
        wanted = _Areas(pages * PAGE)
        for window in sorted(set(self._index.processes[name].windows)) if len(pages) else ():
            base = window * WINDOW_PAGES * PAGE
            for offset, content in self._carried.runs(file_name(name, window)):
                start = base + offset
                for _, first, last in wanted.overlaps(start, start + len(content)):
                    reply.data(first, content[first - start : last - start])
