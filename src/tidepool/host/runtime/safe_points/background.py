"""Saves whose files a forked child writes while the job goes on. docs/saving.md has the protocol."""

import os
import select
import signal
import stat
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from math import inf
from pathlib import Path

from msgspec.structs import replace

from tidepool import process_tree
from tidepool.checkpoint import tree
from tidepool.checkpoint.tree import remove_tree
from tidepool.host.runtime import bubblewrap, usage
from tidepool.host.runtime.interface import Launch
from tidepool.host.runtime.safe_points import Declined, processes
from tidepool.host.runtime.safe_points.emptied_logs import appended_by
from tidepool.host.runtime.safe_points.laid_files import LaidFiles, file_time, is_written_since
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import BACKGROUND_FOLDER, BACKGROUND_REPORTS, TMP, WORK

FORK, WAIT = b"fork\n", b"wait\n"
LOOK_SECONDS = 0.05
MEMORY_LOOK_SHARE = 0.05  # of the time, as sharing out the pages of a large process is slow
STUCK_SECONDS = 60.0
UNSEEN_SECONDS = 5.0  # a saver has its memory before it opens the report, and after it has closed it
MAX_REPORT_BYTES = 1 << 16


class Background:
    """One instance's. `stop` blocks."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._answer = FORK  # until a child has taken too much memory
        self._thread: threading.Thread | None = None
        self._stopping = threading.Event()
        self._memory_lock = threading.Lock()
        self._savers: Callable[[], set[int]] = set
        self._callers: set[int] = set()
        self._older: set[int] = set()  # the job's processes when the latest save began
        self._ended: set[int] = set()  # savers that were killed, until they have gone
        self._saver_seen_at = -inf
        self._has_child = False
        self._failure = ""
        self._began_at = self._started_at = 0
        self._owners: set[int] = set()  # of the latest save's state
        self._known: set[int] = set()  # those of the last good save
        self._laid: LaidFiles | None = None  # by the last good save

    def begin(
        self, callers: set[int], owners: set[int], pids: Callable[[], list[int]]
    ) -> tuple[bytes, Future[Path | None]]:
        """While the job is frozen. What to answer each caller, and the folder once all have written to it.

        That folder is its receiver's to remove. It is outside the scratch space, which goes with the job.
        """
        self.stop()
        scratch = self._launch.scratch
        folder, fifo = scratch / "background", scratch / "control" / BACKGROUND_REPORTS
        for stale in (folder, self._shown):
            remove_tree(stale) if _is_folder(stale) else stale.unlink(missing_ok=True)
        folder.mkdir()
        bubblewrap.give_to_jobs(folder)
        folder.rename(self._shown)
        fifo.unlink(missing_ok=True)
        os.mkfifo(fifo)
        fifo.chmod(0o622)
        reports = os.open(fifo, os.O_RDONLY | os.O_NONBLOCK)
        file = os.fstat(reports)
        self._savers, self._failure = lambda: processes.holders_of([file], pids()), ""
        self._callers, self._has_child = callers, self._answer == FORK
        self._older, self._saver_seen_at = set(pids()), time.monotonic() if self._has_child else -inf
        self._owners = owners
        self._began_at = file_time()
        done: Future[Path | None] = Future()
        arguments = (reports, len(callers), pids, done)
        self._thread = threading.Thread(target=self._run, args=arguments, name="job-background", daemon=True)
        self._thread.start()
        return self._answer, done

    def started(self) -> None:
        """At each start of the command. By the fine clock, or files that were just laid out would count."""
        self._started_at, self._laid = time.time_ns(), None

    def objection(self, owners: set[int], means_to: bool, pids: Callable[[], list[int]]) -> str:
        """To a plain safe point, if a process that saves in the background may have no fresh state.

        `means_to` says that the program has such a call, which it has yet to make.
        """
        if owners - self._known or (means_to and not owners and not self._has_written(pids())):
            return (
                "It saves in the background, and has yet to do so. Until then the host cannot tell whether "
                "its state is in /work at a plain safe point."
            )
        return self._lack("at a plain safe point") if owners else ""

    def objection_to_restart(self) -> str:
        """After an exit with 85 beside a process that saves in the background."""
        if self._laid or self._has_written():
            return self._lack("after exit 85")
        return "It saves in the background, and exited with 85 before it had written any state to /work."

    def _has_written(self, pids: Sequence[int] = ()) -> bool:
        """A file that takes the output of those processes is no state."""
        logs = {log for pid in pids[1:] for log in appended_by(pid)}
        return is_written_since(self._launch.directory, self._started_at, logs)

    def _lack(self, when: str) -> str:
        if not (name := self._laid and self._laid.missing()):
            return ""
        return (
            f"It saves {name[-60:]!r} in the background, so {when} that file is missing or old. "
            "Write it to /work first."
        )

    def explain(self, verdict: Outcome) -> Outcome:
        """A cgroup can end the job before `check` looks."""
        if verdict.cause is not Cause.MEMORY_LIMIT or not self._has_child:
            return verdict
        return replace(
            verdict, detail=f"{verdict.detail}, during a background save, which can need twice as much"
        )

    def check(self, pids: list[int], judge: Callable[[list[int]], Outcome | None]) -> Outcome | None:
        """A job that is over its memory with its savers loses them, and is judged again without them."""
        with self._memory_lock:
            self._ended.intersection_update(pids)
            pids = [pid for pid in pids if pid not in self._ended]
        verdict = judge(pids)
        if not verdict or verdict.cause is not Cause.MEMORY_LIMIT:
            return verdict
        self._end_savers()
        in_doubt = time.monotonic() < self._saver_seen_at + UNSEEN_SECONDS
        own = [pid for pid in pids if pid not in self._ended and (pid in self._older or not in_doubt)]
        return verdict if own == pids else judge(own)

    def _end_savers(self) -> None:
        with self._memory_lock:
            if savers := self._savers() - self._callers:
                limit = self._launch.limits.memory
                self._answer = WAIT
                self._failure = (
                    f"Its background save was ended, as the job and its copy needed over {limit >> 20} MB. "
                    "It will now wait for each save. Give it up to twice the memory."
                )
                doomed = {pid for saver in savers for pid in process_tree.tree(saver)}
                self._ended |= doomed
                _end(doomed)

    def stop(self) -> None:
        if self._thread:
            self._stopping.set()
            self._thread.join()
            self._thread = None
            self._stopping.clear()

    @property
    def _shown(self) -> Path:
        return self._launch.scratch / "tmp" / BACKGROUND_FOLDER

    def _run(
        self, reports: int, savers: int, pids: Callable[[], list[int]], done: Future[Path | None]
    ) -> None:
        try:
            self._await_reports(reports, savers, pids)
            folder = self._shown.rename(self._launch.scratch / "background")  # out of the job's sight
            if not _is_folder(folder):
                raise Declined("Its background save replaced its folder.")
            if (laid := LaidFiles(folder, self._launch.directory, self._began_at)).is_empty:
                raise _failed("it wrote no file into the folder that it was given")
            _lead_links_to_work(folder)
            self._laid, self._known = laid, self._owners
            folder = folder.rename(tempfile.mkdtemp(prefix="background-", dir=self._launch.scratch.parent))
        except (Declined, OSError) as error:
            _end(self._savers() - self._callers)
            if done.set_running_or_notify_cancel():
                done.set_exception(error if isinstance(error, Declined) else _failed(str(error)))
        else:
            self._has_child = False
            if done.set_running_or_notify_cancel():
                done.set_result(folder)
            else:
                remove_tree(folder)
        finally:
            self._savers = set
            os.close(reports)

    def _await_reports(self, reports: int, savers: int, pids: Callable[[], list[int]]) -> None:
        poller = select.poll()
        poller.register(reports, select.POLLIN)
        said, seen, earlier = b"", set[int](), None
        active_at = memory_at = time.monotonic()
        while True:
            if has_left := any(events == select.POLLHUP for _, events in poller.poll(1000 * LOOK_SECONDS)):
                time.sleep(LOOK_SECONDS)
            alive = self._savers()  # before the reports, which a saver writes before it goes
            with suppress(BlockingIOError):
                said = (said + os.read(reports, MAX_REPORT_BYTES))[:MAX_REPORT_BYTES]
            lines, now = said.split(b"\n")[:-1], time.monotonic()
            if alive - self._callers:
                self._saver_seen_at = now
            if self._stopping.is_set() or self._failure:
                raise Declined(self._failure)
            if error := next((line for line in lines if line != b"ok"), None):
                raise _failed(error.decode(errors="replace")[:150])
            if len(lines) >= savers and not (alive := _writing_in_folder(pids())):
                return
            seen |= alive
            if has_left and not alive and max(len(seen), len(lines) + 1) >= savers:
                raise _failed("its process died, as it does if it reads shared memory, such as a mapped file")
            if (activity := _activity(alive)) != earlier or activity is None:
                earlier, active_at = activity, now
            elif now - active_at > STUCK_SECONDS:
                raise _failed("it stood still, perhaps for a lock that another thread held at the fork")
            if now >= memory_at and alive:
                self.check(pids(), lambda counted: usage.check_memory(counted, self._launch))
                memory_at = now + (time.monotonic() - now) / MEMORY_LOOK_SHARE


def _activity(savers: set[int]) -> list[int] | None:
    """None if they can run, and otherwise what changes if they have."""
    threads = [
        each for saver in savers for pid in process_tree.tree(saver) for each in processes.threads_of(pid)
    ]
    return None if any(map(processes.is_at_work, threads)) else [thread.switches for thread in threads]


def _writing_in_folder(pids: list[int]) -> set[int]:
    """A helper, such as a compressor, may outlast the saver's report."""
    inside = f"{TMP}/{BACKGROUND_FOLDER}/"
    return {pid for pid in pids[1:] if any(path.startswith(inside) for path in processes.written_by(pid))}


def _lead_links_to_work(folder: Path) -> None:
    """After a restore the folder's files are there."""
    inside = f"{TMP}/{BACKGROUND_FOLDER}"
    for depth, parent, name, status in tree.walk(folder, sys.maxsize):
        if depth and stat.S_ISLNK(status.st_mode):
            target = os.fsdecode(os.readlink(name, dir_fd=parent))
            if f"{target}/".startswith(f"{inside}/"):
                os.unlink(name, dir_fd=parent)
                os.symlink(WORK + target.removeprefix(inside), name, dir_fd=parent)


def _is_folder(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()


def _failed(why: str) -> Declined:
    return Declined(f"Its background save failed: {why.rstrip('.')}.")


def _end(pids: set[int]) -> None:
    for pid in pids:
        process_tree.send_signal(pid, signal.SIGKILL)
