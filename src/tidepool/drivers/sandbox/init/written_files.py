"""Tells a loop over separate cases from a script whose later stage builds on a program that has left off."""

import os
import time

from tidepool.drivers.sandbox.init import wires, work
from tidepool.drivers.sandbox.init.inotify import ACCESS, NO_LINKS, OPEN, Inotify
from tidepool.drivers.sandbox.init.procfs import live_pids, read_proc

PLACES = work.WRITABLE
_OWN = tuple(f"{top}/" for top in work.MOUNTS)
MAX_WATCHED = 4096  # the kernel's limit is shared with other jobs
TICK_SECONDS = 0.01  # a file's time may lag by that


class WrittenFiles:
    """The files that programs had changed when they exited with 85. What cannot be watched counts as used."""

    def __init__(self) -> None:
        self._inotify = Inotify()
        self._is_in_doubt = False

    def watch(self, pid: str) -> None:
        """While that process is held at its exit."""
        try:
            outputs = [os.readlink(f"/proc/{pid}/fd/{number}") for number in (1, 2)]
            self._is_in_doubt |= not (outputs[0].startswith("/") or _is_ours(outputs[0]))  # as by `$(...)`
            for path in _changed_since(_start_of(pid)):
                uses = ACCESS if path in outputs else ACCESS | OPEN  # cases may append to one log
                number = self._inotify.watch(path, uses | NO_LINKS)
                if not 0 <= number < MAX_WATCHED:
                    raise OSError
        except OSError:
            self.forget()
            self._is_in_doubt = True

    def are_used(self) -> bool:
        self._is_in_doubt |= self._inotify.finish()
        return self._is_in_doubt

    def forget(self) -> None:
        self._inotify.finish()
        self._is_in_doubt = False


class State:
    """Tells a program's new start from its run on another case, where only their stdin differs."""

    def __init__(self, pid: str) -> None:
        """While that process is held at its exit."""
        self._stdin, self._inotify = _stdin_of(pid), Inotify()
        self._is_empty = False
        try:  # the next case's input may have been made in the tick in which this began
            paths = _changed_since(_start_of(pid) + 2 * TICK_SECONDS) if self._stdin else []
            outputs = [os.path.realpath(f"/proc/{pid}/fd/{number}") for number in (0, 1, 2)]
            paths = [path for path in paths if path not in outputs and os.lstat(path).st_size]
            for path in paths[:MAX_WATCHED]:
                self._inotify.watch(path, ACCESS | NO_LINKS)
            self._is_empty = not paths
        except OSError:
            pass

    def has_same_input(self, pid: str) -> bool:
        return _stdin_of(pid) == self._stdin

    def was_read(self) -> bool:
        return self._is_empty or self._inotify.has_events()

    def __del__(self) -> None:
        self._inotify.finish()


def _stdin_of(pid: str) -> "tuple[int, ...]":
    """Empty for a device, such as /dev/null."""
    try:
        found = os.stat(f"/proc/{pid}/fd/0")
    except OSError:
        return ()
    return () if found.st_rdev else (found.st_dev, found.st_ino, found.st_size and found.st_mtime_ns)


def program_of(pid: str) -> "list[bytes]":
    """Its command line without the case: up to its script or subcommand, unless it is the job's own file."""
    try:
        with open(f"/proc/{pid}/cmdline", "rb") as file:
            words = file.read().split(b"\0")
        if os.readlink(f"/proc/{pid}/exe").startswith(_OWN) and b"/bin/" not in words[0]:
            return words[:1]
    except OSError:
        return []
    return words[: next((at for at, word in enumerate(words) if at and word[:1] != b"-"), 0) + 1]


def _is_ours(pipe: str) -> bool:
    """Process 1 has those of the job's output open too."""
    links = [f"/proc/self/fd/{number}" for number in os.listdir("/proc/self/fd")]
    return any(os.path.lexists(link) and os.readlink(link) == pipe for link in links)


def _start_of(pid: str) -> float:
    with open(f"/proc/{pid}/stat", "rb") as file:
        since_boot = int(file.read().rpartition(b")")[2].split()[19]) / os.sysconf("SC_CLK_TCK")
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + since_boot - TICK_SECONDS


def _changed_since(moment: float) -> "list[str]":
    folders, changed, wired = list(PLACES), [], wires.mounted()
    for folder in folders:
        for entry in os.scandir(folder):
            if entry.name.startswith(".tidepool-") or os.fsencode(entry.path) in wired:
                continue
            if entry.is_dir(follow_symlinks=False):
                folders.append(entry.path)
            elif entry.stat(follow_symlinks=False).st_ctime >= moment:
                changed.append(entry.path)
    return changed


def logs_of(pid: str) -> "list[str]":
    """Those of its stdout and stderr, or of the filters behind them, that a new start may empty."""
    links = [f"/proc/{pid}/fd/{number}" for number in (1, 2)]
    stdins = {other: _target(f"/proc/{other}/fd/0") for other in live_pids()}
    for pipe in (each for each in map(_target, links) if each.startswith("pipe:")):
        for other in [other for other, stdin in stdins.items() if stdin == pipe]:
            del stdins[other]
            links += [f"/proc/{other}/fd/{number}" for number in _ways_on(other)]
    return list(filter(None, map(unappended_log, links)))


def _ways_on(pid: str) -> range:
    """The descriptors to which a filter passes lines. One that sums them up writes even if it had none."""
    name, words = read_proc(pid, "comm").strip(), read_proc(pid, "cmdline").split(b"\0")
    counts = name == b"grep" and any(
        each == b"--count" or (each[:1] == b"-" != each[1:2] and b"c" in each) for each in words
    )
    at_the_end = b"END" if name.endswith(b"awk") else b"$p" if name == b"sed" else b""
    if counts or name in (b"tail", b"wc") or (at_the_end and any(at_the_end in each for each in words)):
        return range(0)
    return range(1, 16 if name == b"tee" else 2)


def unappended_log(link: str) -> str:
    """The path of that descriptor's file, if it is in /work and was opened as by `>`."""
    _, _, pid, _, number = link.split("/")
    flags = int(b"".join(read_proc(pid, f"fdinfo/{number}").split()[3:4]) or b"0", 8)
    is_log = flags & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY
    is_own = is_log and (path := _target(link)).startswith(_OWN)
    return "/work" + path.removeprefix(work.FOLDER.rstrip("/")) if is_own else ""


def _target(link: str) -> str:
    try:
        return os.readlink(link)
    except OSError:
        return ""
