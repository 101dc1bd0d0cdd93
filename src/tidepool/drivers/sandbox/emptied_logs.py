"""Keeps the last lines of a job's logs in its checkpoints. It blocks."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path, PurePath

import msgspec

from tidepool.drivers.sandbox.folders import open_under, unnoticed
from tidepool.drivers.sandbox.log_tails import MOST_LOGS, Tail, Tails
from tidepool.model.globs import plain
from tidepool.model.job import Cause, Outcome

NAME, FOLDER = ".tidepool-log-tails", "log-tails"  # in the state. Saved checkpoints depend on them.
POSTPONED = "postponed"  # in FOLDER


def patterns_of(results: Sequence[str]) -> list[str]:
    return [plain(str(PurePath(each))) for each in results or ["*"]]


class Logs(Tails):
    def __init__(self, state: Path, work: Path, results: Sequence[str]) -> None:
        super().__init__(work, patterns_of(results))
        self._folder = work if state == work else state / FOLDER  # a snapshot's top holds only folders
        self._is_stored = False

    def load(self) -> None:
        with (
            suppress(FileNotFoundError, PermissionError, msgspec.DecodeError),
            open_under(self._folder, NAME) as file,
        ):
            tails = msgspec.msgpack.decode(file.read(4 << 20), type=dict[bytes, Tail])
            self._tails = {
                path: tail for path, tail in islice(tails.items(), MOST_LOGS) if 0 <= tail.offset < 2**62
            }
            self._is_stored = True
        self.hide()

    def postpone(self, paths: Iterable[str]) -> None:
        """Keeps logs that leftovers may still write, for `note_postponed` on this host or the next."""
        if listed := sorted({*paths, *self._postponed()})[:MOST_LOGS]:
            self._folder.mkdir(exist_ok=True)
            (self._folder / POSTPONED).unlink(missing_ok=True)
            with (self._folder / POSTPONED).open("xb") as stored:
                stored.write(msgspec.msgpack.encode(listed))

    def note_postponed(self, others: Iterable[str]) -> None:
        self.note({*others, *self._postponed()})
        (self._folder / POSTPONED).unlink(missing_ok=True)

    def _postponed(self) -> list[str]:
        with (
            suppress(FileNotFoundError, PermissionError, msgspec.DecodeError),
            open_under(self._folder, POSTPONED) as file,
        ):
            return msgspec.msgpack.decode(file.read(4 << 20), type=list[str])
        return []

    def adopt(self) -> None:
        """Before a job under snapshots starts from a checkpoint of files, which has the list in /work."""
        with (
            suppress(FileNotFoundError, PermissionError),
            open_under(self._work, NAME),
            unnoticed(self._work),
        ):
            self._folder.mkdir(exist_ok=True)
            (self._work / NAME).rename(self._folder / NAME)

    def _store(self, tails: dict[bytes, Tail]) -> None:
        if tails:
            self._folder.mkdir(exist_ok=True)
            with unnoticed(self._folder):
                (self._folder / NAME).unlink(missing_ok=True)
                with (self._folder / NAME).open("xb") as stored:
                    self._is_stored = True
                    stored.write(msgspec.msgpack.encode(tails))

    def hide(self) -> None:
        """Before the job runs, if it could see the list."""
        if self._is_stored and self._folder == self._work:
            self._is_stored = False
            with suppress(FileNotFoundError), unnoticed(self._folder):
                (self._folder / NAME).unlink()

    def judge(self, success: Outcome) -> Outcome:
        return Outcome(Cause.EXITED, 1, objection) if (objection := self.objection()) else success
