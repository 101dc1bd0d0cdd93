"""Keeps a new start of the command from silently emptying the files that hold the job's output.

Whether a start will empty a file is known only once it has. So a checkpoint lists its logs, each start begins
with a copy of those, and the host compares. The job never sees the list. All of this blocks.
"""

import os
import re
import threading
import time
from collections.abc import Callable, Container, Set
from contextlib import suppress
from math import inf
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.host.runtime.folders import open_under, unnoticed
from tidepool.host.runtime.safe_points import processes, tee_records
from tidepool.host.runtime.safe_points.appended_logs import AppendedLogs
from tidepool.host.runtime.safe_points.emptied_logs import appended_by, logs_of
from tidepool.host.runtime.safe_points.heeding import Cut, Heeding
from tidepool.host.runtime.safe_points.kept_logs import MAX_LOG_BYTES, KeptLogs
from tidepool.model.job_paths import WORK

LIST = ".tidepool-tee"  # in the job's directory
EARLIER = ".tidepool-earlier-lines"  # there too, but only once the job is stopped or over
COPIES = "logs"  # in the scratch folder
APPEND = "Append to it, with `>>`, `2>>` or `tee -a`."
MAX_LIST_BYTES = 16 << 20
MAX_SEEN = 10_000
TRIAL_SECONDS = 2.0
LONGEST_IDLE_STAGE = 100  # in tenths of a second, as all ages here
# Besides the states of `tee_records`: the output of a program that exited with 85, that of any other, a
# file that a program was itself writing at the save, and output that was then being appended.
_LOGS = INTERRUPTED, SEEN, OWN, APPENDED = "interrupted", "seen", "own", "appended"
AT_SIGNAL = 2  # as an own file's number: its program may have finished with it, so it is never filled again
_LISTED = re.compile(rf"^(?:(\w+) (\d{{1,9}}) )?({WORK}/.+)$", re.MULTILINE)  # a bare path is `cut 1`


class Logs:
    """One instance's. Paths are as the job sees them."""

    def __init__(
        self,
        directory: Path,
        scratch: Path,
        epoch: int,
        give_to_job: Callable[[Path], None],
        disk: float = inf,
    ) -> None:
        self._most_earlier = min(MAX_LOG_BYTES, disk / 4)  # or no holder would take the checkpoint
        self._directory, self._scratch, self._tmp = directory, scratch, scratch / "tmp"
        self._epoch, self._give_to_job = epoch, give_to_job
        self._kept = KeptLogs(directory, scratch / COPIES)
        self._lock = threading.RLock()
        self._writers: dict[str, set[int]] = {}  # of the logs that this start has been seen to write
        self._ages: dict[str, int] = {}  # of those writers, when they were last seen
        self._seen: dict[str, int] = {}  # by an earlier start, with those ages
        self._replaced: set[str] = set()  # within one start, so the job means them to be
        self._while_asked: set[str] = set()
        self._heeding: Heeding | None = None
        self._interrupted: set[str] = set()
        self._own: set[str] = set()
        self._unfilled: set[str] = set()
        self._appended = AppendedLogs(self._kept)
        self._on_trial: set[str] = set()
        self._trial_began, self._has_passed_trial = 0.0, False
        self._is_listed = False
        self._earlier = b""  # the lines that the job has emptied from its files, under their names

    @property
    def is_on_trial(self) -> bool:
        """Whether the exit with 85 is no safe point yet, as the next start must show what it empties."""
        return bool(self._on_trial)

    def disown_inputs(self) -> None:
        """Before a job's very first start. A list among its inputs is of another job's checkpoint."""
        self._is_listed = any(os.path.isfile(self._directory / name) for name in (LIST, EARLIER))
        self.unlist()

    def begin(self) -> None:
        """Before each start."""
        listed = _LISTED.findall(_read(self._directory, LIST))
        self._earlier = os.fsencode(_read(self._directory, EARLIER, MAX_LOG_BYTES))
        self._is_listed = bool(listed or self._earlier)
        self.unlist()
        folder, fresh = self._tmp / tee_records.FOLDER, self._scratch / "records"
        remove_tree(folder) if folder.is_dir() and not folder.is_symlink() else folder.unlink(missing_ok=True)
        if tees := [each for each in listed if each[0] not in _LOGS]:
            fresh.mkdir()
            for state, cut_at, path in tees:
                tee_records.write(fresh, state or "cut", int(cut_at or 1), path)
            self._give_to_job(fresh)
            fresh.rename(folder)
        self._interrupted = {path for state, _, path in listed if state == INTERRUPTED}
        self._seen = {path: int(age) for state, age, path in listed if state == SEEN}
        self._writers, self._ages, self._while_asked = {}, {}, set()
        self._heed(None)
        self._own = {path for state, _, path in listed if state == OWN}
        self._unfilled = {path for state, number, path in listed if (state, number) == (OWN, str(AT_SIGNAL))}
        appended = [path for state, _, path in listed if state == APPENDED and self._kept.status_of(path)]
        self._kept.keep(
            [*self._interrupted, *self._on_trial, *sorted(self._own), *sorted(self._seen), *appended]
        )
        with self._lock:
            self._appended.watch(appended)

    def look(self, pids: list[int], is_asked: bool) -> None:
        """Now and then, and as the job is asked to save."""
        found: dict[str, set[int]] = {}
        for pid in pids[1:]:
            for log in logs_of(pid, with_empty=True):  # its writer may flush only as it leaves
                found.setdefault(f"{WORK}/{log}", set()).add(pid)
        with self._lock:
            if self._appended.names:
                self._appended.look(_appended_by(pids))
            for log, writers in found.items() if len(self._writers) < MAX_SEEN else ():
                if writers.isdisjoint(self._writers.get(log, writers)):
                    self._replaced.add(log)
                self._writers[log] = writers
                self._ages[log] = max(self._ages.get(log, 0), int(10 * min(map(processes.age_of, writers))))
                if is_asked:
                    self._while_asked.add(log)

    def signalled(self, pids: list[int], number: int) -> None:
        self.look(pids, is_asked=True)
        self._heed(Heeding(pids, number, [self._directory, self._tmp]))

    def lost(self, pids: list[int]) -> tuple[str, bool] | None:
        """How this start has emptied a log, and whether the checkpoint before it is free of that danger.

        The job is frozen or gone. A log gets its lines back if it was emptied by a stage with nothing to do.
        """
        with self._lock:
            in_use = {path for pid in pids[1:] for path in processes.written_by(pid)}
            meant = in_use | self._appended.names | set(filter(self._has_worked_again, self._seen))
            self._appended.hear()  # before our own reads
            if self._heeding:
                self._heeding.hear()
            emptied = self._kept.mend(meant | self._unfilled)
            begun_anew = self._appended.begun_anew(emptied)
            done_with = self._appended.release_used(_appended_by(pids))
            self._kept.forget(done_with - self._interrupted - self._on_trial - self._own - self._seen.keys())
            for log in sorted(emptied & self._own - self._interrupted):
                self._set_aside(log)
            if not pids:
                self._show(EARLIER, self._earlier)
            if log := min(emptied & self._on_trial - self._replaced, default=""):
                return _emptied_by_restart(log), True
            if log := min(emptied & self._interrupted, default=""):
                return _emptied_by_restart(log), False
            return (_begun_anew(min(begun_anew)), False) if begun_anew else None

    def list_frozen(self, pids: list[int]) -> None:
        """For a capture. Call `unlist` before the job goes on."""
        with self._lock:
            self._on_trial, self._while_asked = set(), set()
            self._heed(None)
            appended, self._appended.is_captured = _appended_by(pids), True
            running = processes.identities(pids)
            records = tee_records.carried(tee_records.read(self._tmp), running, False)
            entries = [(each.state, each.cut_at, each.path) for each in records]
            own = {f"{WORK}/{log}" for pid in pids[1:] for log in logs_of(pid, with_its_own=True)}
            entries += self._still_appended(appended, running)
            self._list(entries + self._own_texts(own), self._interrupted)

    def noted_at_exit(self, wanted: str) -> set[str]:
        """By process 1, at this start's exits with 85."""
        notes = (line.partition(" ") for line in _read(self._tmp, f"{tee_records.FOLDER}/exits").split("\n"))
        return {text for kind, _, text in notes if kind == wanted}

    def list_exited(self, is_asked: bool) -> str:
        """After exit 85. Names a log behind `>` that was open at that exit, if there is one."""
        running, fed, logs = map(self.noted_at_exit, ("open", "fed", "log"))
        records = list(tee_records.read(self._tmp))
        copies = {each.path for each in records if each.state == "other" and each.input in fed}
        filled = {log: status for log in logs | copies if (status := self._kept.status_of(log))}
        # What the script has read since, it has dealt with.
        unread = {log for log, status in filled.items() if log not in logs or not status.st_atime_ns}
        if is_asked:
            self._try_out({log for log in self._while_asked - self._replaced if self._kept.status_of(log)})
        else:
            self._on_trial = set()
            self._heed(None)
        cut = Cut()
        if self._heeding:
            files = {f"{self._directory}{each.path.removeprefix(WORK)}" for each in records}
            cut = self._heeding.cut(files, tee_records.last_end(self._tmp))
        running |= cut.pipes
        carried = tee_records.carried(records, running, True)
        entries = [(each.state, each.cut_at, each.path) for each in carried]
        appended = self.noted_at_exit("appended")
        appended -= {log for log in appended if (file := self._kept.status_of(log)) and file.st_atime_ns}
        entries += self._still_appended(appended, running)
        entries += self._own_texts(cut.own | (cut.appended - appended), AT_SIGNAL)
        self._list(entries, unread)
        return min(filled, default="")

    def unlist(self) -> None:
        with self._lock:
            if self._appended.is_captured:
                self._appended.hear()
                self._appended.is_captured = False
            if self._is_listed:
                self._is_listed = False
                with unnoticed(self._directory):
                    for name in (LIST, EARLIER):
                        (self._directory / name).unlink(missing_ok=True)

    def close(self) -> None:
        with self._lock:
            self._kept.forget_read()
            self._appended.close()
            self._heed(None)

    def _heed(self, heeding: Heeding | None) -> None:
        if self._heeding:
            self._heeding.close()
        self._heeding = heeding

    def _still_appended(self, logs: set[str], running: Container[str]) -> list[tuple[str, int, str]]:
        """The job's `tee`, while it runs, also appends to the files that it has been told to replace."""
        logs = logs - {each.path for each in tee_records.read(self._tmp) if each.input in running}
        logs = set(filter(self._kept.status_of, logs)) | self._appended.names
        return [(APPENDED, 1, log) for log in sorted(logs)]

    def _own_texts(self, files: Set[str], when: int = 1) -> list[tuple[str, int, str]]:
        return [(OWN, when, log) for log in sorted(files - self._writers.keys()) if self._kept.is_text(log)]

    def _has_worked_again(self, log: str) -> bool:
        """Its writer has run too long for one that only finds its work done, so it may rightly be empty."""
        return self._ages.get(log, 0) > min(self._seen[log] // 2, LONGEST_IDLE_STAGE)

    def _set_aside(self, log: str) -> None:
        heading = os.fsencode(f"==> {log.removeprefix(f'{WORK}/')}, before epoch {self._epoch} <==\n")
        if (text := self._kept.give_up(log)) and len(self._earlier + heading + text) <= self._most_earlier:
            self._earlier += heading + text

    def _try_out(self, logs: set[str]) -> None:
        """Their programs ended after the request, so they may have been cut short, or may have finished."""
        if not self._on_trial:
            self._on_trial, self._trial_began = set() if self._has_passed_trial else logs, time.monotonic()
        elif logs or time.monotonic() - self._trial_began > TRIAL_SECONDS:
            self._on_trial, self._has_passed_trial = set(), True

    def _list(self, entries: list[tuple[str, int, str]], interrupted: set[str]) -> None:
        ages = {log: max(self._ages.get(log, 0), self._seen.get(log, 0)) for log in self._seen | self._ages}
        seen = ages.keys() - self._replaced - interrupted
        entries += [(INTERRUPTED, 1, log) for log in sorted(interrupted)]
        entries += [(SEEN, ages[log], log) for log in sorted(seen) if self._kept.status_of(log)]
        lines = (f"{state} {number} {path}\n" for state, number, path in entries if "\n" not in path)
        self._show(LIST, os.fsencode("".join(line.removeprefix("cut 1 ") for line in lines)))
        self._show(EARLIER, self._earlier)

    def _show(self, name: str, content: bytes) -> None:
        if content:
            self._is_listed = True
            with unnoticed(self._directory):
                (path := self._directory / name).unlink(missing_ok=True)
                with path.open("xb") as file:
                    file.write(content)


def _appended_by(pids: list[int]) -> set[str]:
    return {log for pid in pids[1:] for log in appended_by(pid)}


def _emptied_by_restart(log: str) -> str:
    return f"starting again after exit 85 emptied {log[-60:]!r}. {APPEND}"


def _begun_anew(log: str) -> str:
    return (
        f"starting again emptied {log[-60:]!r}, to which it was appending when it was saved. "
        "Have the script begin that file only if it is missing."
    )


def _read(folder: Path, name: str, most: int = MAX_LIST_BYTES) -> str:
    with suppress(OSError), open_under(folder, name) as file:
        return os.fsdecode(file.read(most))
    return ""
