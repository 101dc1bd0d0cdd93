"""Notes where the job's output goes while a process is held at its exit with 85, for `safe_points.logs`."""

import os

from tidepool.host.runtime.init.exits import live_pids, read_proc
from tidepool.host.runtime.init.first_uses import FirstUses

NOTES = "/tmp/.tidepool-logs/exits"
_uses = FirstUses()


def note(exiting: str) -> None:
    """Writes each process and open pipe, those that this one feeds, and each file behind `>` or `>>`."""
    files = {pid: _files_of(pid) for pid in live_pids()}
    fed, reached = set(), [exiting]
    for pid in reached:
        fed |= {file for number, file in _files_of(pid).items() if number in ("1", "2")}
        reached += [each for each in files if files[each].get("0") in fed and each not in reached]
    lines = {f"open {file}" for each in files.values() for file in each.values()}
    lines |= {f"fed {file}" for file in fed} | {f"alive {pid}" for pid in files}
    for pid, numbers in files.items():
        is_tee = pid in reached and read_proc(pid, "comm") == b"tee\n"
        lines |= {_log_line(pid, number) for number in numbers if is_tee or number in ("1", "2")} - {""}
    try:
        os.makedirs(os.path.dirname(NOTES), exist_ok=True)
        with open(NOTES, "ab") as notes:
            notes.writelines(os.fsencode(f"{line}\n") for line in lines)
    except OSError:  # the job has locked its /tmp
        pass


def stamp_those_read() -> None:
    """Once the command has ended, since a disk may keep no access times by itself."""
    for path in _uses.read_first():
        try:
            os.utime(path, ns=(1, os.stat(path).st_mtime_ns))
        except OSError:
            continue


def _files_of(pid: str) -> "dict[str, str]":
    try:
        numbers = os.listdir(f"/proc/{pid}/fd")
    except OSError:
        return {}
    return {number: file for number in numbers if (file := _identity(f"/proc/{pid}/fd/{number}"))}


def _identity(link: str) -> str:
    try:
        status = os.stat(link)
    except OSError:
        return ""
    return f"{status.st_dev}:{status.st_ino}"


def _log_line(pid: str, number: str) -> str:
    """Its access time is cleared, to show whether the script goes on to read it."""
    try:
        path, flags = os.readlink(f"/proc/{pid}/fd/{number}"), read_proc(pid, f"fdinfo/{number}").split()[3]
        if not path.startswith("/work/") or not int(flags, 8) & os.O_ACCMODE:
            return ""
        os.utime(path, ns=(0, os.stat(path).st_mtime_ns))
        _uses.watch(path, path, with_changes=False)
    except (OSError, IndexError):
        return ""
    return f"appended {path}" if int(flags, 8) & os.O_APPEND else f"log {path}"
