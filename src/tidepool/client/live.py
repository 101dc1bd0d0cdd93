"""Seeing into a running job. Its host answers, and nothing that it shows is committed."""

import heapq
import posixpath
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache
from pathlib import PurePath
from urllib.parse import urlencode

from msgspec.structs import replace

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
SMALL_BYTES = 16 << 10  # of what is remembered, so much is read again for each look, on average
RENAMED_TRIED = 4
REMEMBERED_FILES = 1000  # that have had the name before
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


_Given = tuple[int, bytearray]  # what has been given of a file, and where in it that starts


class _OtherFiles:
    """Those that have had the followed name before the present one, and, since a restore, after it."""

    def __init__(self) -> None:
        self._files: list[_Given] = []
        self._earlier = 0

    def add(self, file: _Given) -> None:
        self._files.insert(self._earlier, file)
        self._earlier += 1
        size = sum(len(given) for _, given in self._files)
        while self._earlier and (size > REMEMBERED_BYTES or len(self._files) > REMEMBERED_FILES):
            size -= len(self._files.pop(0)[1])
            self._earlier -= 1

    def better(
        self, present: _Given, reach: int, matched: Callable[[_Given], int], may_be_earlier: bool
    ) -> _Given | None:
        """The nearest of those that match furthest, if that is past `reach`. It becomes the present one."""
        earlier = range(self._earlier)[::-1] if may_be_earlier else ()
        scores = {at: matched(self._files[at]) for at in (*earlier, *range(self._earlier, len(self._files)))}
        if max(scores.values(), default=0) <= reach:
            return None
        at = max(scores, key=scores.__getitem__)
        self._files.insert(self._earlier, present)
        self._earlier = at + (at >= self._earlier)
        return self._files.pop(self._earlier)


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
        self._last: FilePart | None = None
        self._start: int | None = None  # in the file, of `_given`
        self._given = bytearray()
        self._checked = 0  # how much of that the file is known to have
        self._ahead: tuple[int, bytearray] | None = None  # given, from beyond where a restore put the file
        self._is_restored = False  # since it last gave anything
        self._files = _OtherFiles()
        self._may_be_earlier = False  # it has been restored, and not replaced since
        self._looks, self._is_rechecking = 0, False  # at its end, since it first changed after a whole check
        self._seeks_a_line = False  # the start of the one that has the byte at `_start`
        self._is_at_end, self._ends_a_line = False, True

    def __iter__(self) -> Iterator[bytes]:
        while part := self._next_part():
            if (last := self._last) and last.epoch == part.epoch and last.identity != part.identity:
                yield from self._rest_of_renamed(last)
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
                why, is_to_come = error.message, error.subcode == Subcode.NO_FILE
            if is_stopped:
                view = self._call(routes.STATUS, BRIEF_STATUS, self._job, patience=FOREVER)
                if view.is_over:
                    return None
                why, is_to_come = f"Job {view.id} is {view.state}.", not view.epoch
            if is_to_come and not self._last:  # so all of it will be new
                self._query = FileQuery(self._path, 0)
            if why != said and (not self._last or time.monotonic() > began + QUIET_SECONDS):
                self._note(f"{why} Waiting.")
                said = why
            if is_stopped and view.state != BRIEF_STATUS.state:
                query = StatusQuery(QUIET_SECONDS, view.state)
                self._call(routes.STATUS, query, self._job, patience=FOREVER)
            else:
                time.sleep(POLL_SECONDS)

    def _take(self, part: FilePart) -> Iterator[bytes]:
        last, self._last, self._is_at_end = self._last, part, False
        if last and last.epoch != part.epoch:
            self._note(f"Job {self._job} was restored, so the file went back to how it was saved.")
            self._checked, self._is_restored, self._may_be_earlier = 0, True, True
            self._is_rechecking = False
        elif last and (
            last.identity != part.identity or (last.change != part.change and part.size <= last.size)
        ):
            self._checked, self._may_be_earlier = 0, False
        if self._start is None or self._seeks_a_line:
            self._begin(part)
        assert self._start is not None
        at = part.offset - self._start
        known = bytes(self._given[max(at, 0) : at + len(part.data)])
        same = _length_in_common(known, part.data)
        if not 0 <= at <= self._checked <= at + same or (self._checked and part.size < self._start):
            self._checked = 0
        elif same < len(known) or part.size < self._start:
            kept = self._given.rfind(b"\n", 0, at + same) + 1
            if self._turns_to_another_file(kept, part):
                return
            yield from self._go_back(kept, part.size)
            if self._start is None or self._seeks_a_line:
                return
        else:
            yield from self._gain(part, at, same)
        self._looks += self._is_at_end and bool(self._looks or (last and last.change != part.change))
        is_small = self._start + self._checked <= SMALL_BYTES
        if self._is_at_end:  # a file that grows may have changed higher up too
            self._is_rechecking = self._checked == len(self._given) <= self._looks * SMALL_BYTES
        if self._is_at_end and (is_small or self._is_rechecking):
            self._query, self._looks = FileQuery(self._path, self._start), 0
            self._checked *= is_small
        else:
            self._query = FileQuery(self._path, self._start + max(self._checked - OVERLAP_BYTES, 0))

    def _turns_to_another_file(self, kept: int, part: FilePart) -> bool:
        """A restore can bring back a log from before it was rotated, and the job then rotates it again."""

        @cache
        def read(offset: int) -> bytes:
            with suppress(TidepoolError):  # lines are then shown again
                again = self._call(routes.FILE, FileQuery(self._path, offset), self._job)
                return again.data if again.epoch == part.epoch else b""
            return b""

        def matched(file: _Given) -> int:
            start, given = file
            if start and start >= part.size:  # it has yet to get there
                return 1
            same = 0
            while same < len(given) and (data := read(start + same)):
                known = bytes(given[same : same + len(data)])
                same += (more := _length_in_common(known, data))
                if more < len(known):
                    break
            return _reach(start, given.rfind(b"\n", 0, same) + 1)

        assert self._start is not None
        present = self._start, self._given
        if not (
            other := self._files.better(present, _reach(self._start, kept), matched, self._may_be_earlier)
        ):
            if not (self._is_restored and self._may_be_earlier):
                self._files.add((self._start, self._given[:]))
            return False
        (self._start, self._given), self._checked, self._ahead = other, 0, None
        self._query, self._is_restored, self._is_rechecking = FileQuery(self._path, self._start), True, False
        return True

    def _begin(self, part: FilePart) -> None:
        if part.is_cut:
            self._note(_TOO_FAR)
        if self._seeks_a_line and self._start is not None:
            self._start = part.offset + part.data.rfind(b"\n", 0, max(self._start - part.offset, 0)) + 1
        else:
            self._start = min(part.offset, self._ahead[0]) if self._ahead else part.offset
        self._seeks_a_line = False

    def _gain(self, part: FilePart, at: int, same: int) -> Iterator[bytes]:
        assert self._start is not None
        data = part.data[: self._ahead[0] - part.offset] if self._ahead else part.data
        self._checked, self._is_at_end = at + len(data), part.offset + len(data) >= part.size
        if new := data[same:]:
            yield new
            self._given += new
            self._is_restored, self._ends_a_line = bool(self._ahead), new.endswith(b"\n")
            self._may_be_earlier = False
        if self._ahead and self._start + len(self._given) >= self._ahead[0]:
            self._given += self._ahead[1]
            self._ahead = None
        excess = min(max(len(self._given) - REMEMBERED_BYTES, 0), self._checked)
        # From a line's start, or passing over it after a restore would join two lines.
        excess = self._given.rfind(b"\n", 0, excess) + 1 or excess * (excess > REMEMBERED_BYTES)
        del self._given[:excess]
        self._start, self._checked = self._start + excess, self._checked - excess

    def _go_back(self, kept: int, size: int) -> Iterator[bytes]:
        assert self._start is not None
        if not self._ends_a_line:
            self._ends_a_line = True
            yield b"\n"
        if not self._is_restored:
            self._note("The file was written anew. What it gained just before may be missing.")
            self._ahead = None
        elif size < self._start:
            self._ahead, self._given = self._ahead or (self._start, self._given), bytearray()
        del self._given[kept:]
        self._checked = kept
        if kept or not self._start:
            return
        # Nothing says where it begins to differ.
        if self._is_restored and size >= self._start:
            self._seeks_a_line, self._query = True, FileQuery(self._path, max(self._start - SMALL_BYTES, 0))
        elif size <= REMEMBERED_BYTES and not self._is_restored:
            self._start, self._query = None, FileQuery(self._path, 0)
        else:
            if not self._is_restored:
                self._note("The new file is long, so its start is missing here.")
            self._start, self._query = None, self._first

    def _rest_of_renamed(self, last: FilePart) -> Iterator[bytes]:
        """A log that is rotated goes on under another name in its folder."""
        folder, offset = posixpath.dirname(self._path), (self._start or 0) + len(self._given)
        if self._start is None or (self._checked < len(self._given) and not self._is_rechecking):
            return
        with suppress(TidepoolError):  # the note that follows covers it
            near = self._call(routes.FOLDER, FolderQuery(folder or "."), self._job).entries
            longer = (each for each in near if each.kind == "file" and each.size > offset)
            for each in heapq.nlargest(RENAMED_TRIED, longer, key=lambda each: each.modified_at):
                while True:
                    query = FileQuery(posixpath.join(folder, each.name), offset)
                    part = self._call(routes.FILE, query, self._job)
                    if (part.epoch, part.identity) != (last.epoch, last.identity) or not part.data:
                        break
                    yield part.data
                    self._given += part.data
                    self._start += (excess := max(len(self._given) - REMEMBERED_BYTES, 0))
                    del self._given[:excess]
                    offset, self._ends_a_line = offset + len(part.data), part.data.endswith(b"\n")

    def _rest(self) -> Iterator[bytes]:
        """What the job wrote after the last look is in its results, if the file is one of them."""
        work = self._call(routes.SPEC, Nothing(), self._job).work
        path = posixpath.normpath(self._path).removeprefix(f"{work}/")
        if self._start is not None and not self._seeks_a_line:  # it may have been replaced since
            self._checked, self._query = 0, FileQuery(self._path, self._start)
        while True:
            query = {"path": path, "offset": self._query.offset or 0, "most": REMEMBERED_BYTES}
            try:
                answer = self._transport.request("GET", f"/results/{self._job}/file?{urlencode(query)}")
            except TidepoolError as error:
                if error.code not in (Code.NOT_FOUND, Code.CONFLICT, Code.TOO_LARGE):
                    raise
                if not self._last:
                    raise TidepoolError(error.code, f"Job {self._job} is over. {error.message}") from None
                self._note("The job is over. The file is not among its results, so its end may be missing.")
                return
            size, offset = int(answer.headers[routes.SIZE_HEADER]), self._query.offset
            if offset is None:
                self._query = FileQuery(self._path, self._start_of_lines(path, size))
                continue
            last = self._last or FilePart(0, 0, b"", 0)
            yield from self._take(replace(last, offset=offset, data=answer.body, size=size, is_cut=False))
            if self._is_at_end:
                return

    def _start_of_lines(self, path: str, size: int) -> int:
        start = max(size - REMEMBERED_BYTES, 0)
        query = urlencode({"path": path, "offset": start})
        end = self._transport.request("GET", f"/results/{self._job}/file?{query}").body
        before, *lines = end[:-1].rsplit(b"\n", self._first.lines)
        return start if len(lines) < self._first.lines else min(start + len(before) + 1, size)


def _reach(start: int, matching: int) -> int:
    return start + matching if matching else 0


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
