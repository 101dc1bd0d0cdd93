"""Turns the restart files that a job finishes into offers, and says afterwards whether each ended its set.

Process 1 holds the threads (`init/restart_files.py`). What it says is as little trusted as the job.
"""

import os
import re
import select
import socket
import stat
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path

from tidepool import process_tree
from tidepool.host.runtime.folders import walk
from tidepool.host.runtime.safe_points import Declined, buffers, processes
from tidepool.host.runtime.safe_points.linked_files import unwatched
from tidepool.host.runtime.safe_points.offers import Offers
from tidepool.host.runtime.safe_points.redirections import follow_until_closed
from tidepool.host.runtime.safe_points.restart_sets import RestartSets
from tidepool.host.runtime.safe_points.stopwatch import Stopwatch
from tidepool.model.job_paths import WORK
from tidepool.model.restart_files import pattern_of

PACKET_BYTES = 8192
LOOKS = 8  # in a quiet time, so that one spent with the whole host stopped does not count
PROMPT_SECONDS = 0.02  # in which a program may announce a removal, but takes no step
_WORK = os.fsencode(WORK + "/")


class RestartFiles:
    """`close` blocks."""

    def __init__(
        self,
        globs: Sequence[str],
        directory: Path,
        offers: Offers,
        pids: Callable[[], list[int]],
        drain: Callable[[], object],
    ) -> None:
        self._globs, self._directory, self._offers, self._pids, self._drain = (
            globs,
            directory,
            offers,
            pids,
            drain,
        )
        self._when_let_go: object = None  # `_all_else`, as the first writer of this set was
        self._patterns = [re.compile(pattern_of([glob]), re.DOTALL) for glob in globs]
        self._lock = threading.RLock()
        self._sets = RestartSets(len(globs))
        self._held: dict[
            int, tuple[int, int]
        ] = {}  # by thread: its process, and the descriptor that it closes
        self._stopwatch = Stopwatch()
        self._written = 0  # by the job, when a restart file was last touched
        self._had_gone_on = False  # when the job last opened one, perhaps only to read it
        self._awaited: Future[Path | None] | None = None
        self._quiet = 0.0
        self._is_disturbed = False  # since the job was frozen
        self._ours, self._theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.job_end = self._theirs.fileno()
        self._wake = os.eventfd(0)
        self._is_closed = False
        self._thread = threading.Thread(target=self._serve, name="job-restart-files", daemon=True)
        self._thread.start()

    def held_threads(self) -> frozenset[int]:
        with self._lock:
            return frozenset(self._held)

    def objection(self) -> str:
        """Why a job that is frozen at a restart file must not be saved, if it must not."""
        with self._lock:
            closing, self._is_disturbed = set(self._held.values()), False
            threads = list(self._held)
            if not closing:
                return ""
            self._sets.holds_in_vain += not self._sets.is_whole
            if missing := self._sets.missing_globs:
                return f"It has finished no restart file that matches {self._globs[min(missing)][:80]!r}."
            if not self._sets.is_whole:
                return "It has written fewer restart files than last time."
            let_go, has_run_ahead = set(self._sets.let_go), self._sets.has_run_ahead
            if not let_go:
                self._sets.holds_in_vain = 0
        if let_go and (has_run_ahead or self._all_else() != self._when_let_go):
            self.declined()
            return "A writer of its restart files goes on printing or writing before the last has finished."
        if path := next(self._open_files(closing), None):
            return f"Its restart file {path.decode(errors='replace')[-80:]!r} is still open for writing."
        if path := unwatched(self._directory, self._globs, self.matches):
            name = path.decode(errors="replace")[-80:]
            return f"A glob reaches {name!r} only through a link. Name that path in `restart_files`."
        return next(filter(None, map(buffers.objection, [*threads, *let_go])), "")

    def declined(self) -> None:
        """If letting a writer go has not helped, it is held again."""
        with self._lock:
            if self._sets.let_go:
                self._sets.holds_in_vain = 0

    def follow_up(self) -> Future[Path | None] | None:
        """Call it once the job is captured, before it goes on."""
        with self._lock:
            if not self._held:
                return None
            awaited: Future[Path | None] = Future()
            self._awaited, self._quiet = awaited, 0.0
            if self._is_disturbed:
                self.drop()
            return awaited

    def drop(self) -> None:
        """The capture that waits to be confirmed is of no use."""
        with self._lock:
            awaited, self._awaited, self._is_disturbed = self._awaited, None, True
        if awaited and awaited.set_running_or_notify_cancel():
            awaited.set_exception(Declined(""))

    def close(self) -> None:
        self._is_closed = True
        os.eventfd_write(self._wake, 1)
        self._thread.join()
        self.drop()
        with self._lock:
            self._ours.close()
            self._theirs.close()
            os.close(self._wake)

    def _serve(self) -> None:
        poller = select.poll()
        for descriptor in (self._ours.fileno(), self._wake):
            poller.register(descriptor, select.POLLIN)
        while not self._is_closed:
            is_timing = self._awaited is not None and not self._held
            look, before = self._sets.quiet_seconds / LOOKS, self._stopwatch.read()
            ready = dict(poller.poll(1000 * look if is_timing else None))
            if self._wake in ready:
                os.eventfd_read(self._wake)
            if self._ours.fileno() in ready:
                with suppress(ValueError):
                    kind, *numbers, path = self._ours.recv(PACKET_BYTES).split(b" ", 5)
                    self._hear(kind, path.removeprefix(_WORK), *map(int, numbers))
            elif is_timing:
                self._add_quiet(min(self._stopwatch.read() - before, 2 * look + 0.002))

    def _add_quiet(self, seconds: float) -> None:
        with self._lock:
            self._quiet += seconds
            if self._quiet >= self._sets.quiet_seconds:
                if unwatched(self._directory, self._globs, self.matches):  # made since the capture
                    self.drop()
                awaited, self._awaited = self._awaited, None
                if awaited and awaited.set_running_or_notify_cancel():
                    awaited.set_result(None)

    def _hear(self, kind: bytes, path: bytes, *numbers: int) -> None:
        call, inner_thread, descriptor, replaces = numbers
        pid, thread = self._outside(inner_thread)

        def answer() -> None:
            with self._lock, suppress(OSError):
                self._ours.send(b"%d" % call, socket.MSG_DONTWAIT)

        def finished(descriptor: int, let_go: Callable[[], object]) -> None:
            globs = {index for index, pattern in enumerate(self._patterns) if pattern.fullmatch(path)}
            with self._lock:
                was_anyone_let_go = bool(self._sets.let_go)
                if kind == b"removed":
                    may_be_last = self._sets.removed(pid, path)
                else:
                    may_be_last = self._sets.finished(pid, path, globs, bool(replaces), self._is_named(path))
            if self._sets.let_go and not was_anyone_let_go:
                self._when_let_go = self._all_else()
            self._hold(pid, thread, descriptor, may_be_last, let_go)

        if kind == b"began":
            self._had_gone_on = self._has_gone_on()
        if kind == b"removed" and (self._has_gone_on() or (not path and self._had_gone_on)):
            with self._lock:
                self._sets.removed(pid, path)
            return answer()
        self.drop()
        if kind in (b"began", b"removed"):
            with self._lock:
                if not self._held and not any(self._open_files(set())):
                    self._sets.passed(self._stopwatch.read())
                self._restart_watch(thread)
        if kind == b"began" or not thread:
            answer()
        elif kind == b"redirected":
            follow_until_closed(pid, thread, descriptor, answer, finished)
        else:
            finished(descriptor, answer)
        return None

    def _has_gone_on(self) -> bool:
        """Since its set, which a removal then has no part in: what it has printed is in no restart file."""
        with self._lock:
            return self._stopwatch.read() > PROMPT_SECONDS and self._written != self._all_written()

    def _all_else(self) -> object:
        """What a checkpoint holds besides restart files. While that stays, no writer need be held."""
        files = ((os.path.relpath(path, self._directory), file) for path, file in walk(self._directory))
        return self._drain(), {
            name: (file.st_ino, file.st_size, file.st_mtime_ns)
            for name, file in files
            if not (stat.S_ISDIR(file.st_mode) or self.matches(os.fsencode(name)))
        }

    def _all_written(self) -> int:
        return sum(processes.traffic(pid).written for pid in self._pids()[1:])

    def _restart_watch(self, thread: int) -> None:
        self._stopwatch.restart(thread)
        self._written = self._all_written()

    def _is_named(self, path: bytes) -> bool:
        """Whether a glob spells that very file out."""
        return os.path.basename(path) in (os.path.basename(glob).encode() for glob in self._globs)

    def _hold(
        self, pid: int, thread: int, descriptor: int, may_be_last: bool, let_go: Callable[[], object]
    ) -> None:
        def release() -> None:
            with self._lock:
                self._held.pop(thread, None)
                self._restart_watch(thread)
                if not self._is_closed:
                    os.eventfd_write(self._wake, 1)
            let_go()

        self.drop()
        if may_be_last:
            with self._lock:
                self._held[thread] = (pid, descriptor)
            self._offers.take(pid, release)
        else:
            release()

    def _outside(self, inner_thread: int) -> tuple[int, int]:
        """The process and the thread as this host numbers them. Zeros if it has gone."""
        for pid in reversed(self._pids()[1:]):
            for status in process_tree.thread_statuses(pid):
                if status.get("NSpid", "").split()[-1:] == [str(inner_thread)]:
                    return pid, int(status["Pid"])
        return 0, 0

    def _open_files(self, closing: set[tuple[int, int]]) -> Iterator[bytes]:
        """The restart files that the job can still write, through a descriptor or a mapping."""
        for pid in self._pids()[1:]:
            with suppress(OSError):
                yield from filter(self.matches, _writable_by(pid, closing))

    def matches(self, path: bytes) -> bool:
        return any(pattern.fullmatch(path) for pattern in self._patterns)


def _writable_by(pid: int, closing: set[tuple[int, int]]) -> Iterator[bytes]:
    paths, thread = [], process_tree.living_thread(pid)
    for name in os.listdir(f"/proc/{thread}/fd"):
        link = os.fsencode(f"/proc/{thread}/fd/{name}")
        with suppress(FileNotFoundError):
            if (pid, int(name)) not in closing and os.lstat(link).st_mode & stat.S_IWUSR:
                paths.append(os.readlink(link))
    paths += processes.mapped_for_writing(pid)
    return (path.removeprefix(_WORK) for path in paths if path.startswith(_WORK))
