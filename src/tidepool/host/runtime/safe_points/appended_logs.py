"""Tells whether a start has begun anew the files to which output was being appended at the save.

inotify gives the order of reads and changes, but cannot tell an append from an emptying. Looks at the saved
bytes do that. They go through a mapping, as a read would pass for the job's.
"""

import mmap
import os
from collections.abc import Container, Iterable
from contextlib import ExitStack, suppress

from tidepool.host.runtime.init import inotify
from tidepool.host.runtime.safe_points.kept_logs import HEAD_BYTES, KeptLogs

MAX_LOGS = 64  # each takes two descriptors
_USES = inotify.ACCESS | inotify.MODIFY | inotify.ATTRIBUTES | inotify.CLOSE_WRITE | inotify.MOVE_SELF


class _Log:
    """The file that had that name at the start, wherever it goes."""

    def __init__(self, kept: KeptLogs, name: str) -> None:
        with ExitStack() as stack:
            self.file = stack.enter_context(kept.open(name))
            self.size = self.status().st_size
            start = max(self.size - HEAD_BYTES, 0) // mmap.PAGESIZE * mmap.PAGESIZE
            self._end = stack.enter_context(
                mmap.mmap(self.file.fileno(), self.size - start, access=mmap.ACCESS_COPY, offset=start)
            )
            self._saved_end = self._present_end()
            self.close = stack.pop_all().close
        self.is_used = self.is_written = self.is_read = self.is_read_first = False
        self.is_written_after_read = self.is_changed_after_read = False
        self.was_continued: bool | None = None  # at the first look that found it changed and unread
        self.was_opened_whole = False  # for appending, by a program that may flush only as it leaves

    def status(self) -> os.stat_result:
        return os.fstat(self.file.fileno())

    def is_whole(self) -> bool:
        return self.status().st_size >= self.size and self._present_end() == self._saved_end

    def note(self, kind: int) -> None:
        self.is_used = True
        if kind & inotify.ACCESS:
            self.is_read, self.is_read_first = True, self.is_read_first or not self.is_written
        elif kind & (inotify.MODIFY | inotify.ATTRIBUTES):  # a removal is the second
            self.is_written |= bool(kind & inotify.MODIFY)
            self.is_written_after_read |= self.is_read and bool(kind & inotify.MODIFY)
            self.is_changed_after_read |= self.is_read

    def _present_end(self) -> bytes:
        """The kernel copies it, since touching a page that has just been cut off would kill us."""
        out, into = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        try:
            with suppress(OSError), memoryview(self._end)[-HEAD_BYTES:] as end:
                return os.read(out, os.write(into, end))
            return b""
        finally:
            os.close(out)
            os.close(into)


class AppendedLogs:
    """Paths are as the job sees them. Each is watched up to the first checkpoint after its first use."""

    def __init__(self, kept: KeptLogs) -> None:
        self._kept, self._inotify = kept, inotify.Inotify()
        self._logs: dict[str, _Log] = {}
        self._names: dict[int, list[str]] = {}  # by watch
        self.is_captured = False  # so that any read is the host's

    @property
    def names(self) -> set[str]:
        return set(self._logs)

    def watch(self, names: Iterable[str]) -> None:
        """Before a start, once they are kept."""
        self.close()
        for name in sorted(names)[:MAX_LOGS]:
            log = self._logs[name] = _Log(self._kept, name)
            number = self._inotify.watch(f"/proc/self/fd/{log.file.fileno()}", _USES)
            self._names.setdefault(number, []).append(name)
            log.is_used = number < 0  # we would never hear of it

    def look(self, appended: Container[str]) -> None:
        """`appended` are those to which output goes now."""
        undecided = {name: log for name, log in self._logs.items() if log.was_continued is None}
        found = {
            name: (log.status(), log.is_whole(), self._kept.status_of(name))
            for name, log in undecided.items()
        }
        self.hear()  # afterwards, so that one that is unread was so when we looked
        for name, log in undecided.items():
            status, is_whole, namesake = found[name]
            if log.is_read:
                continue
            if not is_whole or (namesake and not status.st_nlink):
                log.was_continued = False
            elif status.st_size > log.size:
                log.was_continued = True
            elif name in appended and status.st_nlink:
                log.was_opened_whole = True

    def hear(self) -> None:
        for number, kind, _ in self._inotify.events():
            for log in self._logs.values() if kind & inotify.OVERFLOW else ():
                for each in (inotify.MODIFY, inotify.ACCESS, inotify.MODIFY):  # anything may have happened
                    log.note(each)
            for name in self._names.get(number, ()) if number >= 0 else ():
                if name in self._logs and not (self.is_captured and kind & inotify.ACCESS):
                    self._logs[name].note(kind)

    def begun_anew(self, emptied: Container[str]) -> set[str]:
        """The job is frozen or gone, and we have heard of all that it did. `emptied` are so in place."""
        return {
            name
            for name, log in self._logs.items()
            if name in self._kept and not log.is_read_first and self._is_begun_anew(name, name in emptied)
        }

    def release_used(self, appended: Container[str]) -> set[str]:
        """A script may offer a safe point on its way to the place at which it empties the others."""
        used = {
            name
            for name, log in self._logs.items()
            if log.is_used or name in appended or not self._is_in_place(name)
        }
        for name in used:
            self._logs.pop(name).close()
        if not self._logs:
            self.close()
        return used

    def close(self) -> None:
        self._inotify.finish()
        self._names = {}
        while self._logs:
            self._logs.popitem()[1].close()

    def _is_in_place(self, name: str) -> bool:
        namesake = self._kept.status_of(name)
        return bool(namesake and os.path.samestat(self._logs[name].status(), namesake))

    def _is_begun_anew(self, name: str, is_emptied: bool) -> bool:
        log = self._logs[name]
        if is_emptied or self._kept.is_replaced(name, log.file):
            return not (log.is_changed_after_read and self._was_whole_when_read(name))  # as by `sort -o`
        status, namesake = log.status(), self._kept.status_of(name)
        if log.was_continued or self._is_in_place(name):
            return False
        # It has gone, and what it lacked may have gone into a result, as by `mv` or `gzip`.
        if log.is_whole():
            return log.was_continued is False and not (namesake or status.st_nlink)
        is_emptied_unread = log.was_continued is False or not log.is_written_after_read
        return is_emptied_unread and bool(log.is_read or status.st_nlink)

    def _was_whole_when_read(self, name: str) -> bool:
        """If no look came in time to tell, its saved lines must still be there."""
        log = self._logs[name]
        if log.was_continued is not None:
            return log.was_continued
        return log.was_opened_whole or self._kept.has_its_lines(name, log.file)
