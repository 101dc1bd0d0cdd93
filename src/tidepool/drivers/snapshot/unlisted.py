"""Keeps the names that a job seeks in its `unlisted` folders. See `sandbox/init/covers.py`."""

import fcntl
import os
import subprocess
from contextlib import ExitStack, suppress
from pathlib import PurePosixPath

from tidepool import linux
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import bubblewrap, own_files
from tidepool.drivers.sandbox.init import covers, wires
from tidepool.model.spec import JobSpec
from tidepool.model.unsent import SOUGHT


class Misused(Exception):
    """The text says what the job did."""


def can_cover() -> bool:
    with suppress(OSError), open(covers.DEVICE, "r+b", buffering=0):
        return True
    return False


def is_hidden(spec: JobSpec, at: str) -> bool:
    """A cover shows only what is mounted directly in it."""
    above = (str(each) for each in PurePosixPath(at).parents)
    return (
        next((each for each in above if each in spec.unlisted or each in spec.folders), "") in spec.unlisted
    )


class Covers(ExitStack):
    """Make it before the job starts. All of it blocks, and raises `Misused` or OSError."""

    def __init__(self, launch: Launch, init: int) -> None:
        super().__init__()
        self._record = launch.directory / "work" / SOUGHT
        self._folders = set(map(os.fsencode, launch.spec.unlisted))
        for folder in map(PurePosixPath, launch.spec.unlisted):
            way = (f"/proc/{init}/root{each}" for each in (*folder.parents[-2::-1], folder))
            if any(os.path.islink(each) or not os.path.isdir(each) for each in way):
                raise Misused(f"it has no folder at {str(folder)!r}, which is among its `unlisted`")
        if os.path.lexists(self._record) and (self._record.is_symlink() or not self._record.is_file()):
            raise Misused(f"it has an input named {SOUGHT}")
        self._record.touch()
        try:
            self._serve(init)
        except BaseException:
            self.close()
            raise

    def save(self) -> None:
        """While the job is still. The record lies in none of its folders, and travels with its snapshots."""
        if self._server.poll() is not None:
            raise OSError("the server of its unlisted folders has ended")
        if not self._folders <= wires.mounted(f"/proc/{self._server.pid}"):
            raise Misused("it moved a folder above one that its submitter cannot list")
        with self._record.open("r+b") as record:
            known = record.read(covers.MOST_BYTES)
            notes = os.pread(self._notes, 2 * covers.MOST_BYTES, 0)
            new = {*notes.split(b"\0")[:-1]}.difference(known.split(b"\0"))
            record.write(b"".join(path + b"\0" for path in sorted(new)))
            if max(record.tell(), len(notes)) >= covers.MOST_BYTES:
                raise Misused("it sought too many names in a folder that its submitter cannot list")

    def _serve(self, init: int) -> None:
        self._notes = linux.memfd_create("tidepool")
        self.callback(os.close, self._notes)
        fcntl.fcntl(self._notes, fcntl.F_SETFL, os.O_APPEND)  # for several threads
        with ExitStack() as passed:
            passed.callback(os.close, namespace := os.open(f"/proc/{init}/ns/mnt", os.O_RDONLY))
            passed.callback(os.close, order := linux.memfd_create("tidepool"))
            arguments = (namespace, sorted(self._folders), self._notes)
            os.pwrite(order, own_files.init_with(covers.__name__, arguments, bubblewrap.PYTHON), 0)
            self._server = self.enter_context(
                subprocess.Popen(
                    [bubblewrap.PYTHON, "-I", "-S", "-c", own_files.RUN_INIT, str(order)],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    pass_fds=[namespace, order, self._notes],
                )
            )
        assert self._server.stdout
        if (said := self._server.stdout.readline()) != covers.READY:
            raise OSError(
                (said + self._server.stdout.read()).decode(errors="replace").strip().rpartition("\n")[2]
            )
