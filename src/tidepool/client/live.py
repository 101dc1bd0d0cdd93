"""Seeing into a running job. Its host answers, and nothing that it shows is committed."""

import posixpath
import time
from collections.abc import Callable, Iterator
from pathlib import PurePath
from urllib.parse import urlencode

from tidepool.client.calls import Caller
from tidepool.client.transport import FOREVER, Transport
from tidepool.client.waiting import BRIEF_STATUS
from tidepool.model import routes
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.live import (
    MAX_LINES_BYTES,
    FilePart,
    FileQuery,
    FolderEntry,
    FolderQuery,
    escaped,
    unescaped,
)
from tidepool.model.routes import A, Nothing, Q, Route, StatusQuery
from tidepool.model.units import format_size

SILENCE_SECONDS = 6.0  # by when a host that has gone is known to be lost
RETRY_SECONDS = 0.25
POLL_SECONDS = 0.5
QUIET_SECONDS = 3.0  # before a wait is worth a word
REMEMBERED_BYTES = 1 << 20
OVERLAP_BYTES = 1024  # read again at each look, to see that the file has only grown

_TOO_FAR = f"Only the last {format_size(MAX_LINES_BYTES)} were searched for the lines."


def ask(call: Caller, route: Route[Q, A], query: Q, job: JobId) -> A:
    deadline = time.monotonic() + SILENCE_SECONDS
    while True:
        try:
            return call(route, query, job)
        except TidepoolError as error:
            if not _passes(error) or time.monotonic() > deadline:
                raise
        time.sleep(RETRY_SECONDS)


def entries(call: Caller, job: JobId, path: str) -> Iterator[FolderEntry]:
    after = None
    while True:
        page = ask(call, routes.FOLDER, FolderQuery(_as_text(path), after), job)
        yield from page.entries
        if (after := page.next) is None:
            return


def last_lines(
    call: Caller, job: JobId, path: str, lines: int | None, on_note: Callable[[str], None]
) -> Iterator[bytes]:
    first = part = ask(call, routes.FILE, _first_query(path, lines), job)
    if first.is_cut:
        on_note(_TOO_FAR)
    while part.data:
        yield part.data[: first.size - part.offset]
        if (offset := part.offset + len(part.data)) >= first.size:
            return
        part = ask(call, routes.FILE, FileQuery(_as_text(path), offset), job)
        if part.epoch != first.epoch or part.size < first.size:
            raise TidepoolError(Code.CONFLICT, "The file went back while it was being read. Read it again.")


class Follower:
    """Gives what a file gains. A restore or a rewrite may put the file back, so it remembers what it has
    given, passes over as much of that as is written again, and goes on from the first line that differs.
    """

    def __init__(
        self,
        call: Caller,
        transport: Transport,
        job: JobId,
        path: str,
        lines: int | None,
        on_note: Callable[[str], None],
    ) -> None:
        self._call, self._transport, self._job, self._note = call, transport, job, on_note
        self._path, self._first = _as_text(path), _first_query(path, lines)
        self._query = self._first
        self._epoch = 0
        self._start: int | None = None  # in the file, of `_given`
        self._given = bytearray()
        self._checked = 0  # how much of that the file is known to have
        self._is_restored = False  # since it last gave anything
        self._ends_a_line = True

    def __iter__(self) -> Iterator[bytes]:
        while part := self._next_part():
            yield from self._take(part)
            time.sleep(part.ask_again_in)
        yield from self._rest()

    def _next_part(self) -> FilePart | None:
        """None once the job is over."""
        said, began = "", time.monotonic()
        while True:
            try:
                return self._call(routes.FILE, self._query, self._job, patience=FOREVER)
            except TidepoolError as error:
                is_stopped = error.subcode == Subcode.NOT_RUNNING
                if not (is_stopped or _passes(error) or error.subcode == Subcode.NO_FILE):
                    raise
                why = error.message
            if is_stopped:
                view = self._call(routes.STATUS, BRIEF_STATUS, self._job, patience=FOREVER)
                if view.is_over:
                    return None
                why = f"Job {view.id} is {view.state}."
            if why != said and (not self._epoch or time.monotonic() > began + QUIET_SECONDS):
                self._note(f"{why} Waiting.")
                said = why
            if is_stopped and view.state != BRIEF_STATUS.state:
                query = StatusQuery(QUIET_SECONDS, view.state)
                self._call(routes.STATUS, query, self._job, patience=FOREVER)
            else:
                time.sleep(POLL_SECONDS)

    def _take(self, part: FilePart) -> Iterator[bytes]:
        if self._epoch not in (0, part.epoch):
            self._note(f"Job {self._job} was restored, so the file went back to how it was saved.")
            self._checked, self._is_restored = 0, True
        self._epoch = part.epoch
        if self._start is None:
            self._start = part.offset
            if part.is_cut:
                self._note(_TOO_FAR)
        at = part.offset - self._start
        known = bytes(self._given[at : at + len(part.data)])
        same = _length_in_common(known, part.data)
        if not at <= self._checked <= at + same or (self._checked and part.size < self._start):
            self._checked = 0
        elif same < len(known) or part.size < self._start:
            yield from self._go_back(self._given.rfind(b"\n", 0, at + same) + 1, part.size)
            if self._start is None:
                return
        else:
            self._checked = at + len(part.data)
            if new := part.data[same:]:
                yield new
                self._given += new
                self._is_restored, self._ends_a_line = False, new.endswith(b"\n")
            excess = min(max(len(self._given) - REMEMBERED_BYTES, 0), self._checked)
            del self._given[:excess]
            self._start, self._checked = self._start + excess, self._checked - excess
        self._query = FileQuery(self._path, self._start + max(self._checked - OVERLAP_BYTES, 0))

    def _go_back(self, kept: int, size: int) -> Iterator[bytes]:
        if not self._ends_a_line:
            self._ends_a_line = True
            yield b"\n"
        if not self._is_restored:
            self._note("The file was written anew.")
        del self._given[kept:]
        self._checked = kept
        if self._start and not kept:  # nothing says where it begins to differ
            is_new = size <= REMEMBERED_BYTES and not self._is_restored
            self._start, self._query = None, FileQuery(self._path, 0) if is_new else self._first

    def _rest(self) -> Iterator[bytes]:
        """What the job wrote after the last look is in its results, if the file is one of them."""
        work = self._call(routes.SPEC, Nothing(), self._job).work
        path = posixpath.normpath(self._path).removeprefix(f"{work}/")
        while True:
            query = {"path": path, "offset": self._query.offset or 0, "most": REMEMBERED_BYTES}
            try:
                answer = self._transport.request("GET", f"/results/{self._job}/file?{urlencode(query)}")
            except TidepoolError as error:
                if error.code not in (Code.NOT_FOUND, Code.CONFLICT, Code.TOO_LARGE):
                    raise
                if not self._epoch:
                    raise TidepoolError(error.code, f"Job {self._job} is over. {error.message}") from None
                self._note("The job is over. The file is not among its results, so its end may be missing.")
                return
            size, offset = int(answer.headers[routes.SIZE_HEADER]), self._query.offset
            if offset is None:
                self._query = FileQuery(self._path, self._start_of_lines(path, size))
                continue
            yield from self._take(FilePart(self._epoch, offset, answer.body, size))
            if self._start is not None and self._start + self._checked >= size:
                return

    def _start_of_lines(self, path: str, size: int) -> int:
        start = max(size - REMEMBERED_BYTES, 0)
        query = urlencode({"path": path, "offset": start})
        end = self._transport.request("GET", f"/results/{self._job}/file?{query}").body
        before, *lines = end[:-1].rsplit(b"\n", self._first.lines)
        return start if len(lines) < self._first.lines else min(start + len(before) + 1, size)


def _length_in_common(known: bytes, data: bytes) -> int:
    if data.startswith(known):
        return len(known)
    return next(at for at, byte in enumerate(known) if byte != data[at])


def _passes(error: TidepoolError) -> bool:
    return error.subcode == Subcode.NO_ANSWER or error.code is Code.OVERLOADED


def _first_query(path: str, lines: int | None) -> FileQuery:
    return FileQuery(_as_text(path), 0) if lines is None else FileQuery(_as_text(path), lines=lines)


def as_given(path: str | PurePath) -> str:
    """A job's paths have slashes, whatever the client runs on."""
    return path if isinstance(path, str) else path.as_posix()


def _as_text(path: str) -> str:
    return escaped(unescaped(path))
