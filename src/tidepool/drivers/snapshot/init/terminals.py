"""Text that waits in a pseudo-terminal, as it often does under `mpirun` and `script`.

It cannot be peeked at. So it is read out, and at once written back with the terminal's translations off.
"""

import fcntl
import os
import select
import stat
import struct
import time

from tidepool.drivers.snapshot.init.borrowing import Borrowed, unread
from tidepool.drivers.snapshot.init.criu import Crashed
from tidepool.drivers.snapshot.init.job import Descriptor, Job
from tidepool.drivers.snapshot.init.part import Part, passing

_MASTER = os.makedev(5, 2)
_MAJORS = {os.major(_MASTER), *range(136, 144)}
_TCGETS, _TCSETS, _ITS_DEVICE, _HAS_PACKETS = 0x5401, 0x5402, 0x80045432, 0x80045438
_ITS_SLAVE, _FLOW, _STOP, _START = 0x5441, 0x540A, 0, 1
_SETTINGS = struct.Struct("4IB19s")  # the modes of input, output, control and lines; the special characters
_BY_LINES = 2
_FULL = 4095  # the kernel does not count what waits behind this much
# Behind that it makes buffers until they pass a limit. Small ones reach it, and then a large one fits.
_SMALL, _LARGE = 256, 1792
_END_OF_FILE = b"\0"  # as the kernel stores it


def is_terminal(each: Descriptor) -> bool:
    is_device = each.target.startswith("/") and stat.S_ISCHR(each.status.st_mode)
    return is_device and os.major(each.status.st_rdev) in _MAJORS


class Terminals(Part):
    """Its record has, by device, what the master and the slave have to read, in hexadecimal."""

    name = "terminals"

    def __init__(self) -> None:
        self._texts: dict[str, list[str]] = {}

    def check(self, job: Job) -> None:
        self._texts = {}
        for device, (name, ends) in _terminals(job).items():
            with Borrowed(ends[0]) as master, Borrowed(ends[-1]) as slave:
                if (texts := _copy_texts(master, slave, len(ends) == 2)) is None:
                    raise passing(f"{name} has a terminal with unread text")
            if any(texts):
                self._texts[device] = [text.hex() for text in texts]

    def save(self, job: Job) -> "dict[str, list[str]]":
        has_one = {each: each.numbers[7] != "0" for each in job.processes}
        sessions = {each.status["NSsid"] for each in job.processes if has_one[each]}
        with open(f"{job.image}/without-terminal", "wb") as file:  # for engine/edits/terminals.h
            for each in job.processes:
                if each.status["NSsid"] in sessions and not has_one[each]:
                    file.write(struct.pack("i", each.pid))
        return self._texts

    def restore(self, job: Job, record: "dict[str, list[str]]") -> None:
        terminals = _terminals(job) if record else {}
        for device, texts in record.items():
            _, (first, second) = terminals[device]
            with Borrowed(first) as master, Borrowed(second) as slave, _Raw(slave):
                _fill_master(master, bytes.fromhex(texts[0]))
                _fill_slave(master, slave, bytes.fromhex(texts[1])[:_FULL])


class _Raw:
    """A block in which bytes pass as they are. Afterwards, all that the slave has to read is one line."""

    def __init__(self, terminal: int) -> None:
        self._terminal, self._usual = terminal, fcntl.ioctl(terminal, _TCGETS, bytes(_SETTINGS.size))

    def __enter__(self) -> bool:
        """Whether it usually reads by lines."""
        _, _, control, local, discipline, _ = _SETTINGS.unpack(self._usual)
        fcntl.ioctl(self._terminal, _TCSETS, _SETTINGS.pack(0, 0, control, 0, discipline, b""))
        return bool(local & _BY_LINES)

    def __exit__(self, *_: object) -> None:
        fcntl.ioctl(self._terminal, _TCSETS, self._usual)


def _terminals(job: Job) -> "dict[str, tuple[str, list[Descriptor]]]":
    """Each with the name of a process that has it, and the ends that the job holds, master first."""
    found: dict[str, tuple[str, dict[bool, Descriptor]]] = {}
    for process in job.processes:
        for each in filter(is_terminal, process.descriptors):
            with Borrowed(each) as number:
                device = fcntl.ioctl(number, _ITS_DEVICE, bytes(4)).hex()
            found.setdefault(device, (process.name, {}))[1][each.status.st_rdev != _MASTER] = each
    return {device: (name, [ends[end] for end in sorted(ends)]) for device, (name, ends) in found.items()}


def _copy_texts(master: int, slave: int, has_both_ends: bool) -> "list[bytes] | None":
    """None if they could not be put back."""
    are_ready = [_events(master), _events(slave)]  # which also waits for text that is on its way
    in_lines = unread(slave)
    has_packets = os.fstat(master).st_rdev == _MASTER and any(fcntl.ioctl(master, _HAS_PACKETS, bytes(4)))
    if has_packets:  # the master would hear of a change of settings
        return None if any(events & select.POLLIN for events in are_ready) else []
    if in_lines and _SETTINGS.unpack(fcntl.ioctl(slave, _TCGETS, bytes(_SETTINGS.size)))[3] & _BY_LINES:
        return None
    with _Raw(slave) as is_by_lines:
        if not any(sizes := [unread(master), unread(slave)]):
            return []
        has_only_an_end = sizes[1] == len(_END_OF_FILE) and are_ready[1] & select.POLLIN
        is_lost = sizes[1] and (not are_ready[0] & select.POLLOUT or (is_by_lines and not has_only_an_end))
        if not has_both_ends or sizes[1] >= _FULL or is_lost:
            return None
        os.close(_open_slave(master))  # if that is refused, nothing has been taken out yet
        texts = [b"", b""]
        try:
            while _events(master) & select.POLLIN and unread(master):
                texts[0] += os.read(master, unread(master))
            if is_stopped := not _events(slave) & select.POLLOUT:
                fcntl.ioctl(slave, _FLOW, _START)
            _fill_master(master, texts[0])
            if is_stopped:
                fcntl.ioctl(slave, _FLOW, _STOP)
            texts[1] = os.read(slave, sizes[1])
            _fill_slave(master, slave, texts[1])
        except OSError as error:
            raise Crashed(f"a terminal's text taken out ({error})") from None
        return None if is_stopped else texts


def _open_slave(master: int) -> int:
    """The job's own would block if there were no room."""
    return fcntl.ioctl(master, _ITS_SLAVE, os.O_WRONLY | os.O_NONBLOCK | os.O_NOCTTY | os.O_CLOEXEC)


def _fill_master(master: int, text: bytes) -> None:
    """In the pieces of which the most fit, since the job's own writes may have been such."""
    writer, at = _open_slave(master), 0
    try:
        while at < len(text):
            size = _LARGE if at >= _FULL and len(text) - at <= 2 * _LARGE else _SMALL
            at += os.write(writer, text[at : min(at + size, _FULL) if at < _FULL else at + size])
            _wait_for(master, min(at, _FULL))
    finally:
        os.close(writer)


def _fill_slave(master: int, slave: int, text: bytes) -> None:
    if text and os.write(master, text) < len(text):
        raise BlockingIOError("no room")
    _wait_for(slave, len(text))


def _wait_for(reader: int, size: int) -> None:
    """The settings apply when text arrives."""
    while unread(reader) < size:
        time.sleep(0.0001)


def _events(terminal: int) -> int:
    poller = select.poll()
    poller.register(terminal)
    return sum(events for _, events in poller.poll(0))
