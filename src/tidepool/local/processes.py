"""Remembers which process a node is, and never takes a later one with the same pid for it."""

import functools
import os
import signal
import time
from pathlib import Path
from typing import Self

import msgspec

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer.waking import wake
from tidepool.model.errors import Code, TidepoolError

_KILL_SECONDS = 30.0
_STATE, _THREADS, _STARTED = 0, 17, 19  # of the fields of /proc/PID/stat that follow the command's name


class Process(msgspec.Struct, frozen=True):
    pid: int
    started: str  # the boot, and the clock tick within it

    @classmethod
    def find(cls, pid: int) -> Self | None:
        fields = _living_fields(pid)
        return cls(pid, f"{_boot()}/{int(fields[_STARTED]) - _ticks_ahead()}") if fields else None

    @classmethod
    def of_node(cls, folder: Path) -> Self | None:
        """None unless the node is running or paused."""
        try:
            process = msgspec.json.decode(_record(folder).read_bytes(), type=cls)
        except (FileNotFoundError, msgspec.DecodeError):
            return None
        return process if process.is_alive else None

    def record_as_node(self, folder: Path) -> None:
        _record(folder).write_bytes(msgspec.json.encode(self))

    @property
    def is_alive(self) -> bool:
        """An offset that is no whole tick can round the other way."""
        (boot, _, tick), found = self.started.partition("/"), self.find(self.pid)
        near = [f"{boot}/{int(tick) + step}" for step in (-1, 0, 1)] if tick.isdigit() else []
        return found is not None and found.started in near

    @property
    def is_paused(self) -> bool:
        return _living_fields(self.pid)[:1] in (["T"], ["t"])  # a job's processes are traced

    def send(self, number: signal.Signals) -> None:
        if self.is_alive:
            process_tree.send_signal(self.pid, number)


def kill(nodes: list[Process]) -> None:
    """Nodes go before their children, so that none sees a job die. Returns once all have gone."""
    for node in nodes:  # or the last to die would have time to take over the first one's job
        node.send(signal.SIGSTOP)
    descendants = [Process.find(pid) for node in nodes for pid in process_tree.tree(node.pid)[1:]]
    everyone = nodes + [process for process in descendants if process]
    for process in everyone:
        process.send(signal.SIGKILL)
    if survivors := wait_until_gone(everyone, _KILL_SECONDS):
        raise TidepoolError(Code.UNAVAILABLE, f"Process {survivors[0].pid} has not ended. Is a disk stuck?")


def pause(nodes: list[Process]) -> None:
    for node in nodes:  # together first, since finding each one's jobs takes a moment
        node.send(signal.SIGSTOP)
    for node in nodes:
        process_tree.stop_tree(node.pid)


def resume(nodes: list[Process]) -> None:
    """Leaves running nodes alone: a stopped child of theirs is a job in the middle of a capture."""
    for node in nodes:
        if node.is_paused:
            wake(process_tree.tree(node.pid))


def stop(nodes: list[Process], grace_seconds: float) -> None:
    for node in nodes:
        node.send(signal.SIGTERM)
    resume(nodes)
    kill(wait_until_gone(nodes, grace_seconds))


def wait_until_gone(processes: list[Process], seconds: float) -> list[Process]:
    """Returns those that are still alive."""
    deadline = time.monotonic() + seconds
    while (
        processes := [process for process in processes if process.is_alive]
    ) and time.monotonic() < deadline:
        time.sleep(0.01)
    return processes


def _record(folder: Path) -> Path:
    return folder / "process.json"


def _living_fields(pid: int) -> list[str]:
    try:
        fields = Path(f"/proc/{pid}/stat").read_text("latin-1").rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []
    # A zombie holds its locks and ports until its last thread has gone too.
    return [] if not fields or (fields[_STATE] in "ZX" and int(fields[_THREADS]) <= 1) else fields


@functools.cache
def _ticks_ahead() -> int:
    """Start times are shown by the clock of the reader's time namespace."""
    offset = process_tree.read("/proc/self/timens_offsets").partition("boottime")[2].split() or ["0", "0"]
    return (int(offset[0]) * 10**9 + int(offset[1])) * os.sysconf("SC_CLK_TCK") // 10**9


@functools.cache
def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
