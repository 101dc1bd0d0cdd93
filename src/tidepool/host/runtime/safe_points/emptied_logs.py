"""Finds the files that hold a job's output and were opened as by `>`, which a restore would empty."""

import os
import stat
from collections.abc import Iterator
from contextlib import suppress

from tidepool import process_tree
from tidepool.host.runtime.safe_points.filters import SHELLS
from tidepool.host.runtime.safe_points.processes import command_of, name_of
from tidepool.model.job_paths import WORK

_GONE_OR_HIDDEN = (FileNotFoundError, ProcessLookupError, PermissionError)


def logs_of(pid: int, with_its_own: bool = False, with_empty: bool = False) -> Iterator[str]:
    """By their paths in the job's directory. Its own are any other files that it is writing so."""
    with suppress(*_GONE_OR_HIDDEN):
        for number in os.listdir(f"/proc/{pid}/fd") if with_its_own else _output_descriptors(pid):
            with suppress(*_GONE_OR_HIDDEN):
                path, file = os.readlink(link := f"/proc/{pid}/fd/{number}"), os.stat(link)
                is_filled = stat.S_ISREG(file.st_mode) and (file.st_size or with_empty) and file.st_nlink
                if path.startswith(f"{WORK}/") and is_filled and _overwrites(pid, number):
                    yield path.removeprefix(f"{WORK}/")


def appended_by(pid: int) -> Iterator[str]:
    """The files that take its output as by `>>`, by the job's own paths."""
    with suppress(*_GONE_OR_HIDDEN):
        is_tee = name_of(command_of(pid)) == "tee"
        for number in _output_descriptors(pid):
            with suppress(*_GONE_OR_HIDDEN):
                path, flags = os.readlink(f"/proc/{pid}/fd/{number}"), _flags(pid, number)
                is_output = number in ("1", "2") or is_tee or flags & os.O_CLOEXEC  # not a script's lock
                if is_output and flags & os.O_APPEND and path.startswith(f"{WORK}/"):
                    yield path


def is_collected(pids: set[int]) -> bool:
    """Whether output lies in a temporary file, for a program such as `parallel` to print later.

    It may be an earlier worker's, which only their parent still has open.
    """
    if not any(_temporary_sizes(pid, ["1", "2"]) for pid in pids):
        return False
    return any(any(_temporary_sizes(pid)) for pid in pids)


def _temporary_sizes(pid: int, numbers: list[str] | None = None) -> list[int]:
    sizes = []
    with suppress(*_GONE_OR_HIDDEN):
        for number in numbers or os.listdir(f"/proc/{pid}/fd"):
            with suppress(*_GONE_OR_HIDDEN):
                path, file = os.readlink(link := f"/proc/{pid}/fd/{number}"), os.stat(link)
                flags = _flags(pid, number)
                is_output = number == "1" or (number == "2" and flags & os.O_RDWR)
                is_read_back = is_output and not path.startswith(f"{WORK}/")
                is_nameless = not file.st_nlink and flags & os.O_ACCMODE
                sizes += [file.st_size] * bool(stat.S_ISREG(file.st_mode) and (is_read_back or is_nameless))
    return sizes


def _output_descriptors(pid: int) -> list[str]:
    """A shell keeps its stdout under another number during a redirection, such as that of its offer.

    It may be moving it back meanwhile, so its own numbers are looked at last.
    """
    if name_of(command_of(pid)) not in {"tee", *SHELLS}:
        return ["1", "2"]
    return [*{*os.listdir(f"/proc/{pid}/fd")} - {"0", "1", "2"}, "1", "2"]


def _overwrites(pid: int, number: str) -> bool:
    return bool((flags := _flags(pid, number)) & os.O_ACCMODE) and not flags & os.O_APPEND


def _flags(pid: int, number: str) -> int:
    return int(process_tree.read_fields(f"/proc/{pid}/fdinfo/{number}").get("flags", "0"), 8)
