"""One node's process, with everything that it has started."""

import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer.waking import wake

_LOADING_SECONDS = 5.0
_DYING_SECONDS = 30.0


class NodeProcess:
    """It dies with the thread that made it, so even a runner that is killed leaves nothing behind."""

    def __init__(self, command: list[str], log: Path) -> None:
        with log.open("ab") as file:
            self._process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command],
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                start_new_session=True,
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # or numpy starts a thread a core
            )
        self._started_at = time.monotonic()
        self._was_still_loading = False  # when it was told to stop
        self._frozen: list[int] = []
        self._killed: dict[int, str] = {}  # and when each began, since a dead one's id is soon another's

    @property
    def exit_code(self) -> int | None:
        code = self._process.poll()
        return 0 if self._was_still_loading and code == -signal.SIGTERM else code

    def freeze(self) -> None:
        """Leaves out a tracer that is stopped for a capture. While it stays so, no SIGCONT wakes its job."""
        if self._process.pid in self._frozen or self.exit_code is not None:
            return
        for pid in _tree(self._process.pid):
            if _state(pid) != "T":
                _send(pid, signal.SIGSTOP)
                self._frozen.append(pid)

    def hit_vault(self, kill: bool) -> None:
        """Kills or freezes a broker's vault alone. It is the child that has the broker's own name."""
        broker, *children = _tree(self._process.pid)
        for pid in children:
            if _read(f"/proc/{pid}/comm") == _read(f"/proc/{broker}/comm"):
                _send(pid, signal.SIGKILL if kill else signal.SIGSTOP)
                self._frozen += [] if kill else [pid]

    def kill_relay(self) -> None:
        for pid in _tree(self._process.pid):
            if "tidepool.relay" in _read(f"/proc/{pid}/cmdline").split("\0"):
                _send(pid, signal.SIGKILL)

    def terminate(self) -> None:
        """A node that is still loading has no handler and no jobs. The signal ends it, as systemd allows."""
        caught = int(process_tree.read_fields(f"/proc/{self._process.pid}/status").get("SigCgt", "0"), 16)
        is_young = time.monotonic() < self._started_at + _LOADING_SECONDS
        self._was_still_loading = is_young and not caught & 1 << signal.SIGTERM - 1
        self._process.terminate()

    def thaw(self) -> None:
        frozen, self._frozen = self._frozen, []
        wake(frozen)

    def kill(self) -> None:
        """The node goes first, so that it never sees a job die."""
        if self.exit_code is None:
            self.freeze()
            self._killed = {pid: _birth(pid) for pid in _tree(self._process.pid)}
            for pid in self._killed:
                _send(pid, signal.SIGKILL)

    def wait_until_gone(self) -> None:
        self._process.wait(_DYING_SECONDS)
        deadline = time.monotonic() + _DYING_SECONDS
        for pid, birth in self._killed.items():
            while _state(pid) not in "ZX" and _birth(pid) == birth and time.monotonic() < deadline:
                time.sleep(0.01)


def _tree(root: int) -> Iterator[int]:
    """Lists a process's children only after yielding it, so that one that was stopped can add none.

    Level by level, so that CRIU stops before a job and wakes after it, or it would keep the job's stop.
    """
    found = [root]
    for pid in found:
        yield pid
        found.extend(process_tree.children(pid))


def _state(pid: int) -> str:
    return _stat(pid, 3) or "X"


def _birth(pid: int) -> str:
    return _stat(pid, 22)


def _stat(pid: int, field: int) -> str:
    """Numbered as in proc(5). Empty if the process is gone."""
    after_name = _read(f"/proc/{pid}/stat").rpartition(") ")[2].split()
    return after_name[field - 3] if after_name else ""


def _read(path: str) -> str:
    try:
        return Path(path).read_text("latin-1")
    except (FileNotFoundError, ProcessLookupError):
        return ""


def _send(pid: int, number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, number)
