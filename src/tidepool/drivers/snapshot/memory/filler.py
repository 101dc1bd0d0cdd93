"""Writes a checkpoint's memory into the processes that CRIU is restoring, on several threads."""

from __future__ import annotations

import os
import socket
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import cached_property, partial
from pathlib import Path
from threading import Lock

from tidepool.checkpoint.tables.arrays import PAGE, Array, equal_runs, np
from tidepool.checkpoint.tables.spans import Spans, overlaps, union
from tidepool.checkpoint.virtual_files import VirtualFiles, malformed
from tidepool.drivers.snapshot.memory import index
from tidepool.drivers.snapshot.memory.index import FAMILY_PAGES, WINDOW_PAGES, decode, file_name
from tidepool.drivers.snapshot.memory.inheritance import Change, Inheritance
from tidepool.drivers.snapshot.memory.peer import Peer
from tidepool.drivers.snapshot.memory.wire import MAPPING, STEP, Kind, Request, Server, Step

_FEW_RUNS = 16  # more are joined, to spare calls
_MANY_PAGES = (
    1024  # of fewer, several threads lose more by handing over the interpreter's lock than they gain
)


class _Reply:
    """Steps that fill some areas, which are in pages. What lies in none of them is left out."""

    def __init__(self, line: socket.socket, areas: Spans, virtual_files: VirtualFiles, turn: Lock) -> None:
        """The caller has the `turn`, which is given up for whatever takes long."""
        if np.diff(areas // FAMILY_PAGES).any():
            raise malformed("a mapping is too long")
        self._line, self._areas, self._virtual_files = line, areas, virtual_files
        self._turn, self._pending = turn, bytearray()
        self._addresses: Array | None = None  # of the areas, while the process waits for us to write
        self._is_huge = False

    def begin(self, flags: Iterable[int]) -> None:
        """Lists the areas, by their addresses."""
        self._pending += len(self._areas).to_bytes(8, "little")
        for edges, its in zip((self._areas % FAMILY_PAGES * PAGE).tolist(), flags, strict=True):
            self._pending += MAPPING.pack(*edges, its)

    def steps(self, step: Step, pages: Spans) -> None:
        """All but `DROP` take memory even with no content, and a rehearsal's job still has its own."""
        if len(pages) and (step is Step.DROP or not self._virtual_files.is_hollow):
            spans, _, at = overlaps(pages, self._areas)
            offsets, lengths = spans[:, 0] - self._areas[at, 0], spans[:, 1] - spans[:, 0]
            steps = np.stack([np.full(len(at), step), at, offsets * PAGE, lengths * PAGE], axis=1)
            self._pending += steps.astype("<u8").tobytes()

    def write(self, name: str, windows: list[int], places: Spans, is_huge: bool = False) -> None:
        """Those places, which are of one family, from that process's files."""
        spans, _, at = overlaps(places, self._areas)
        if not len(spans):
            return
        targets = self._open(is_huge)[at] + (spans[:, 0] - self._areas[at, 0]) * PAGE
        pages, peer = spans - spans[0, 0] // FAMILY_PAGES * FAMILY_PAGES, Peer(self._line)
        is_long = self._virtual_files.may_wait or (spans[:, 1] - spans[:, 0]).sum() >= _MANY_PAGES
        for window in sorted(set(windows)):
            if not 0 <= window < FAMILY_PAGES // WINDOW_PAGES:
                raise malformed("a process has pages at no address")
            wanted = (pages - window * WINDOW_PAGES) * PAGE
            with self._others_served() if is_long else nullcontext():
                self._virtual_files.deliver(
                    file_name(name, window), wanted, partial(_write, peer, wanted, targets)
                )

    def end(self) -> None:
        if self._is_huge:
            self._open(is_huge=False)
        self._line.sendall(self._pending + STEP.pack(Step.END, 0, 0, 0))

    def _open(self, is_huge: bool) -> Array:
        """Returns once the process has carried out all earlier steps."""
        if self._addresses is None or self._pending or is_huge != self._is_huge:
            with self._others_served(), self._line.makefile("rb") as stream:
                self._line.sendall(self._pending + STEP.pack(Step.OPEN, 0, 0, is_huge))
                self._pending.clear()
                if len(answer := stream.read(8 * len(self._areas))) < 8 * len(self._areas):
                    raise ConnectionError("the engine hung up")
            self._addresses, self._is_huge = np.frombuffer(answer, "<i8"), is_huge
        return self._addresses

    @contextmanager
    def _others_served(self) -> Iterator[None]:
        self._turn.release()
        try:
            yield
        finally:
            self._turn.acquire()


def _write(peer: Peer, wanted: Spans, targets: Array, runs: Spans, content: Array) -> None:
    spans, run, at = overlaps(runs, wanted)
    lengths = runs[:, 1] - runs[:, 0]
    offsets = (lengths.cumsum() - runs[:, 1])[run] + spans[:, 0]
    peer.write(content, offsets, targets[at] + spans[:, 0] - wanted[at, 0], spans[:, 1] - spans[:, 0])


class Filler(Server):
    """Make it before the restore, and close it after. If it meets an `error`, CRIU gives up."""

    def __init__(self, image: Path, virtual_files: VirtualFiles) -> None:
        self._virtual_files = virtual_files
        self._inheritance: Inheritance | None = None
        self._turn = Lock()
        self._deleted: dict[str, int] = {}  # the files that CRIU has made again, by the virtual files' names
        self._open = ExitStack()
        super().__init__(image)

    def places(self) -> dict[str, Path]:
        """Of the job's deleted files, once it is whole."""
        return {name: Path(f"/proc/self/fd/{at}") for name, at in self._deleted.items()}

    def close(self) -> None:
        self.stop()
        with self._turn:
            self._deleted = {}
            self._open.close()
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
        with self._turn:
            if request.kind is Kind.COMMON:
                return self._send_common(request.number, line)
            if request.kind is Kind.FORK and self._inheritance:
                branch = [_name_of(pid) for pid in np.frombuffer(request.rest, np.int64).tolist()]
                return self._send_change(self._inheritance.fork(_name_of(request.number), branch), line)
            if request.name in self._index.processes:
                return self._send_process(request.name, line)
        if request.name not in self._index.objects:
            raise malformed(f"it lacks the memory of {request.name}")
        if request.files and self._index.objects[request.name].parts == 1:
            with self._turn:
                self._deleted[file_name(request.name, 0)] = kept = os.dup(request.files[0])
                self._open.callback(os.close, kept)
        return self._send_object(request.name, line)

    def _send_common(self, first: int, line: socket.socket) -> None:
        """Each area that is not plain is mapped as some process's mapping at its start is."""
        starts, models = self._common[:, 0], np.zeros(len(self._common), np.int64)
        for name, process in self._index.processes.items():
            is_its = np.isin(starts, decode(process.inheriting)[:, 0]) & (starts >= FAMILY_PAGES)
            models[is_its] = int(name.rpartition("-")[2])
        if len(starts):
            self._inheritance = Inheritance(self._index.processes, _name_of(first))
        reply = _Reply(line, self._common, self._virtual_files, self._turn)
        reply.begin(models.tolist())
        reply.end()

    def _send_change(self, change: Change, line: socket.socket) -> None:
        reply = _Reply(line, self._common, self._virtual_files, self._turn)
        reply.steps(Step.DROP, change.dropped)
        for lender, places in change.written.items():
            reply.steps(Step.ZERO, places[places[:, 0] >= FAMILY_PAGES])
            for start, stop in equal_runs(places[:, 0] // FAMILY_PAGES):
                reply.write(lender, self._index.processes[lender].windows, places[start:stop])
        reply.end()

    def _send_process(self, name: str, line: socket.socket) -> None:
        process = self._index.processes[name]
        mappings, inheriting = decode(process.mappings), decode(process.inheriting)
        change = self._inheritance.settle(name) if self._inheritance else Change(mappings[:0], {})
        areas = np.searchsorted(self._common[:, 0], inheriting[:, 0], side="right")
        area_at = dict(zip((inheriting[:, 0] % FAMILY_PAGES).tolist(), areas.tolist(), strict=True))
        reply = _Reply(line, mappings, self._virtual_files, self._turn)
        reply.begin(area_at.get(start, 0) for start in mappings[:, 0].tolist())
        if len(change.dropped):
            # Its other mappings are new, so they have nothing to drop, and a locked one would refuse.
            unused = union([self._common], without=inheriting)
            reply.steps(Step.DROP, _pages_at(union([change.dropped], without=unused)))
        own, over_files = mappings, decode(process.over_files)
        if process.lent or process.borrowed:
            shared = _pages_at(union(map(decode, (process.lent, *process.borrowed.values()))))
            own, over_files = union([own], without=shared), union([over_files], without=shared)
        reply.steps(Step.ZERO, over_files)
        if process.huge and not self._virtual_files.is_hollow:
            huge = decode(process.huge)
            reply.write(name, process.windows, overlaps(own, huge)[0], is_huge=True)
            own = union([own], without=huge)
        reply.write(name, process.windows, own)
        for lender, places in change.written.items():
            reply.steps(Step.ZERO, _pages_at(places[places[:, 0] >= FAMILY_PAGES]))
            reply.write(lender, self._index.processes[lender].windows, _pages_at(places))
        reply.end()

    def _send_object(self, name: str, line: socket.socket) -> None:
        """It may be a file, so its content goes down the line."""
        found, sending = self._index.objects[name], Lock()

        def send(runs: Spans, content: Array) -> None:
            pieces, at = list[bytes | memoryview](), 0
            for start, stop in runs.tolist():
                if (length := min(stop, found.size) - start) > 0:
                    pieces += STEP.pack(Step.DATA, 0, start, length), content.data[at : at + length]
                at += stop - start
            with sending:
                for piece in pieces if len(runs) < _FEW_RUNS else [b"".join(pieces)]:
                    line.sendall(piece)

        line.sendall((1).to_bytes(8, "little") + MAPPING.pack(0, found.size, 0))
        for part in range(found.parts):
            self._virtual_files.deliver(file_name(name, part), np.array([[0, found.size]]), send)
        line.sendall(STEP.pack(Step.END, 0, 0, 0))


def _name_of(pid: int) -> str:
    return f"process-{pid}"


def _pages_at(places: Spans) -> Spans:
    return np.sort(places % FAMILY_PAGES, axis=0)
