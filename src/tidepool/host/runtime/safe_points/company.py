"""What the host can see of whether the rest of a job is at rest, when one process offers. It blocks."""

import fcntl
import os
import stat
import termios
from contextlib import suppress

from tidepool import linux, process_tree
from tidepool.host.runtime.init.scripts import SHELLS
from tidepool.host.runtime.safe_points.filters import has_passed_all_on
from tidepool.model.job_paths import OFFER_PATH

_ASIDE = range(10, 20)  # descriptors


def readers_of_the_path(pids: list[int]) -> set[int]:
    """Which leave no pid with their offers."""
    return {pid for pid in pids if any(f"/{OFFER_PATH}" in each for each in _descriptors(pid).values())}


def outputs_of(offerers: set[int], pids: list[int]) -> list[str]:
    """The descriptors, as paths in /proc, through which their output passes."""
    held = {pid: _descriptors(pid) for pid in pids}
    printers = _with_ancestors(offerers, pids)
    found = [(pid, number) for pid in printers for number in ("1", "2", *_put_aside(pid, held[pid]))]
    for pid, number in found:
        for reader in _filters(held[pid].get(number, ""), held):
            numbers = held[reader].keys() - {"0"} if _name(reader) == "tee" else {"1"}
            found += [(reader, each) for each in numbers if (reader, each) not in found]
    return [f"/proc/{pid}/fd/{number}" for pid, number in found if number in held[pid]]


def held_output(offerers: set[int], pids: list[int], own_pipes: list[int]) -> str:
    """Why some of what they have printed may have reached no file yet."""
    held = {pid: _descriptors(pid) for pid in pids}
    ours = [f"pipe:[{os.fstat(each).st_ino}]" for each in own_pipes]
    for link in outputs_of(offerers, pids):
        with suppress(OSError):
            if not (pipe := os.readlink(link)).startswith("pipe:") or pipe in ours:
                continue
            for reader in set(_filters(pipe, held)) - offerers:
                if not has_passed_all_on(reader):
                    return (
                        f"Its output goes through {_name(reader)}, which may hold some. Send it straight on."
                    )
            if _has_bytes(link) or any(map(_runs, _holders(pipe, held, stat.S_IRUSR))):
                return "Some of its output waits in a pipe. Send it straight to stdout or a file."
    return ""


def unread_message(offerers: set[int], pids: list[int]) -> str:
    """Of two processes that each keep a state, one would not send it again, and the other has not had it."""
    held = {pid: _descriptors(pid) for pid in pids} if len(offerers) > 1 else {}
    ours = [(pid, number, each) for pid in offerers & held.keys() for number, each in held[pid].items()]
    sockets = [(pid, number) for pid, number, each in ours if each.startswith("socket:")]
    behind = {pid for pid, number in sockets if _socket_has(pid, number, termios.FIONREAD)}
    for channel, (pid, number) in {each: (pid, number) for pid, number, each in ours}.items():
        with suppress(OSError):
            if channel.startswith("pipe:") and _has_bytes(f"/proc/{pid}/fd/{number}"):
                takers = _holders(channel, held, stat.S_IRUSR) & offerers
            elif channel.startswith("socket:") and behind and _socket_has(pid, number, termios.TIOCOUTQ):
                takers = behind
            else:
                continue
            senders = _holders(channel, held, stat.S_IWUSR)
            if senders and senders <= offerers and takers - senders:  # any other sends it again at a start
                return f"A message from its {_name(min(senders))} is unread. Offer once all have arrived."
    return ""


def busy_worker(offerers: set[int], workers: set[int], pids: list[int]) -> str:
    """A process that has offered before is consistent only at an offer, unless it waits for one that is."""
    for pid in workers.intersection(pids) - _with_ancestors(offerers, pids):
        if _descriptors(pid):  # it is no zombie
            return (
                f"Another {_name(pid)} offers safe points too, and was between two. Offer from one process."
            )
    return ""


def _holders(channel: str, held: dict[int, dict[str, str]], right: int) -> set[int]:
    found = set()
    for pid, descriptors in held.items():
        for number in (at for at, each in descriptors.items() if each == channel):
            with suppress(OSError):
                if os.lstat(f"/proc/{pid}/fd/{number}").st_mode & right:
                    found.add(pid)
    return found


def _has_bytes(pipe: str) -> bool:
    with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as end:
        return any(fcntl.ioctl(end, termios.FIONREAD, bytes(4)))


def _socket_has(pid: int, number: str, queue: int) -> bool:
    with (
        suppress(OSError),  # it listens, or has been closed
        open(linux.pidfd_open(pid), "rb", buffering=0) as process,
        open(linux.pidfd_getfd(process.fileno(), int(number)), "rb", buffering=0) as end,
    ):
        return any(fcntl.ioctl(end, queue, bytes(4)))
    return False


def _with_ancestors(some: set[int], pids: list[int]) -> set[int]:
    found = [pid for pid in some if pid in pids]
    for pid in found:
        parent = int(process_tree.read_fields(f"/proc/{pid}/status").get("PPid", 0))
        found += [parent] * (parent in pids and parent not in found)
    return set(found)


def _put_aside(pid: int, descriptors: dict[str, str]) -> list[str]:
    """A shell keeps its own output there while its stdout is the socket on which it offers."""
    if not descriptors.get("1", "").startswith("socket:"):
        return []
    aside = {at: each for at, each in descriptors.items() if int(at) in _ASIDE}
    with suppress(OSError):
        if aside and os.path.basename(os.readlink(f"/proc/{pid}/exe")) in SHELLS:
            return [at for at, each in aside.items() if _holders(each, {pid: {at: each}}, stat.S_IWUSR)]
    return []


def _filters(pipe: str, held: dict[int, dict[str, str]]) -> list[int]:
    return [pid for pid, each in held.items() if pipe.startswith("pipe:") and each.get("0") == pipe]


def _descriptors(pid: int) -> dict[str, str]:
    found = {}
    with suppress(OSError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                found[number] = os.readlink(f"/proc/{pid}/fd/{number}")
    return found


def _name(pid: int) -> str:
    return process_tree.read(f"/proc/{pid}/comm").strip()


def _runs(pid: int) -> bool:
    return any(each["State"].startswith(("R", "D")) for each in process_tree.thread_statuses(pid))
