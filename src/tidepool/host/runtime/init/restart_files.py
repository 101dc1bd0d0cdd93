"""Holds a thread of the job as it closes, renames, links or removes a restart file.

A seccomp filter hands over those calls and every open for writing. Handing over every close too would be
simpler, but a signal that arrives during a handover fails the call, and a pipe that was not closed hangs a
shell. So a restart file is opened here, and gets a descriptor from a range whose closes are handed over.

This runs inside the sandbox with the job's own rights, so a path can lead nowhere that the job could not go.
"""

import ctypes
import fcntl
import os
import re
import select
import stat
import struct
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue

from tidepool.host.runtime.init import seccomp
from tidepool.host.runtime.init.call_offs import CallOffs
from tidepool.host.runtime.init.seccomp import (
    ALLOW,
    IF_ABOVE,
    IF_ANY_BIT,
    IF_AT_LEAST,
    LOAD,
    NATIVE,
    NOTIFY,
    libc,
    step,
)

FIRST, LAST = 900, 963  # the descriptors for restart files, which are below the limit of `select`
CROWDED = 800  # a process with so many open might be given one of those at the same moment
WORK = b"/work/"
_AT_FDCWD, _AT_REMOVEDIR = -100, 0x200
_CALLS = {
    "x86_64": {
        2: "open",
        85: "creat",
        257: "openat",
        3: "close",
        82: "rename",
        264: "renameat",
        316: "renameat2",
        86: "link",
        265: "linkat",
        88: "symlink",
        266: "symlinkat",
        87: "unlink",
        263: "unlinkat",
        84: "rmdir",
    },
    "aarch64": {
        56: "openat",
        57: "close",
        38: "renameat",
        276: "renameat2",
        37: "linkat",
        36: "symlinkat",
        35: "unlinkat",
    },
}[os.uname().machine]
_ADD_DESCRIPTOR = 0x40182103
_SET_NUMBER = 1


def _install(watchers: "list[seccomp.Watcher]") -> int:
    """For this thread and all its descendants. Returns the listener."""
    rules = {}
    for number, name in _CALLS.items():
        rule = NOTIFY + ALLOW
        if name == "close":
            rule = step(LOAD, 16) + step(IF_AT_LEAST, FIRST, 0, 2) + step(IF_ABOVE, LAST, 1, 0) + rule
        elif name in ("open", "openat"):
            rule = step(LOAD, 24 if name == "open" else 32) + step(IF_ANY_BIT, os.O_ACCMODE, 0, 1) + rule
        rules[number] = rule
    return seccomp.install([{NATIVE: rules}, *(watcher.rules for watcher in watchers)])


class Server:
    """Sends the agent packets of `KIND CALL THREAD DESCRIPTOR REPLACES PATH`, and awaits `CALL` in answer.

    It is `began`, `finished`, `removed`, or `redirected` if the file stays open where no close is seen.
    """

    def __init__(
        self, agent: int, pattern: bytes, watchers: "list[seccomp.Watcher]", call_offs: CallOffs
    ) -> None:
        self._watchers = watchers
        self._call_offs = call_offs
        self._begun: SimpleQueue[int] = SimpleQueue()  # the agent's answers to `began`
        self._agent = agent
        self._pattern = re.compile(pattern, re.DOTALL)
        self._held: dict[int, bool] = {}  # by call: whether it has been carried out here
        self._replaces: dict[bytes, bool] = {}  # by path: whether a former file of that name has given way
        self._unchanged: dict[bytes, tuple[int, int]] = {}  # the time and size of a file that was not emptied

    def start(self, on_doubt: Callable[[], object]) -> None:
        """This thread takes the filter too, so the listener never hangs up."""
        self._on_doubt = on_doubt
        listeners: SimpleQueue[int] = SimpleQueue()
        for work in (lambda: self._listen(listeners.get()), self._take_answers):
            threading.Thread(target=_or_exit, args=(work,), daemon=True).start()
        self._listener = _install(self._watchers)
        listeners.put(self._listener)

    def catch_up(self) -> None:
        """Returns once every call-off so far is known."""
        os.close(os.open(os.devnull, os.O_WRONLY))

    def _listen(self, listener: int) -> None:
        """It blocks, since `poll` would not tell of a call that a signal has called off."""
        busy = 0.0
        for notification in seccomp.notifications(listener):
            at = time.monotonic()
            if notification:
                self._call_offs.lives(notification[1])
            else:
                self._call_offs.heard(busy)
            self._end_if_in_doubt()
            if notification:
                self._receive(notification)
            busy = time.monotonic() - at

    def _take_answers(self) -> None:
        poller, look_at = select.poll(), 0.0
        poller.register(self._agent, select.POLLIN)
        while True:
            if poller.poll(1000 * self._call_offs.gap):
                if (call := int(os.read(self._agent, 32))) in self._held:
                    self._respond(call, 0 if self._held.pop(call) else None)
                else:
                    self._begun.put(call)
            if time.monotonic() >= look_at:
                self._call_offs.look()
                self._end_if_in_doubt()
                look_at = time.monotonic() + self._call_offs.gap

    def _end_if_in_doubt(self) -> None:
        if self._call_offs.is_in_doubt:
            self._on_doubt()

    def _begin(self, call: int, thread: int, path: bytes) -> None:
        """The agent must see the job as it is before the file is touched."""
        self._tell(b"began", call, thread, -1, path)
        while self._begun.get() != call:
            pass

    def _receive(self, notification: "seccomp.Notification") -> None:
        call, thread, architecture, number, arguments = notification
        seccomp.show(self._watchers, notification)
        is_ours = architecture == NATIVE and number in _CALLS and thread != 1
        try:
            is_taken = is_ours and self._take(call, thread, _CALLS[number], *arguments)
        except OSError:  # the kernel will give the job the error that it deserves
            is_taken = False
        if not is_taken:
            self._respond(call, None)

    def _take(self, call: int, thread: int, name: str, *given: int) -> bool:
        if name == "close":
            return self._close(call, thread, ctypes.c_int(given[0]).value)
        if name in ("unlink", "unlinkat", "rmdir"):
            plain = (_AT_FDCWD, given[0], _AT_REMOVEDIR * (name == "rmdir"))
            return self._remove(call, thread, *(given[:3] if name == "unlinkat" else plain))
        if name in ("link", "linkat"):
            plain_link = (_AT_FDCWD, given[0], _AT_FDCWD, given[1], 0)
            return self._link(call, thread, *(given[:5] if name == "linkat" else plain_link))
        if name.startswith("symlink"):
            return self._symlink(
                call, thread, given[0], *(given[1:3] if name == "symlinkat" else (_AT_FDCWD, given[1]))
            )
        if name == "creat":
            given = (_AT_FDCWD, given[0], os.O_CREAT | os.O_WRONLY | os.O_TRUNC, given[1])
        elif name == "open":
            given = (_AT_FDCWD, *given)
        elif name == "rename":
            given = (_AT_FDCWD, given[0], _AT_FDCWD, given[1])
        path = _path(thread, *given[:2])
        if name.startswith("rename"):
            flags = given[4] & 0xFFFFFFFF if name == "renameat2" else 0
            return self._rename(call, thread, path, _path(thread, *given[2:4]), flags)
        return self._matches(path) and self._open(call, thread, path, given[2] & 0x7FFFFFFF, given[3])

    def _open(self, call: int, thread: int, path: bytes, flags: int, mode: int) -> bool:
        before = os.stat(path) if os.path.exists(path) else None
        used = set(map(int, os.listdir(f"/proc/{thread}/fd")))
        if before and not stat.S_ISREG(before.st_mode):
            return False
        self._begin(call, thread, path)
        number = min(set(range(FIRST, LAST + 1)) - used, default=None)
        if number is None or len(used) > CROWDED:
            return False
        with open(f"/proc/{thread}/status", "rb") as status:
            umask = int(status.read().partition(b"\nUmask:")[2].split()[0], 8)
        opened = os.open(path, flags, mode & 0o7777 & ~umask)
        try:
            if not before:  # our own umask has applied too
                os.fchmod(opened, mode & 0o7777 & ~umask)
            self._unchanged.pop(path, None)
            self._replaces[path] = bool(before and flags & os.O_TRUNC)
            if before and not flags & os.O_TRUNC:
                self._unchanged[path] = (before.st_mtime_ns, before.st_size)
            try:
                number = self._add(call, opened, _SET_NUMBER, number, flags)
            except OSError:  # it has lowered its limit
                number = self._add(call, opened, 0, 0, flags)
        finally:
            os.close(opened)
        self._respond(call, number)
        return True

    def _add(self, call: int, opened: int, how: int, number: int, flags: int) -> int:
        request = bytearray(struct.pack("QIIII", call, how, opened, number, flags & os.O_CLOEXEC))
        return int(fcntl.ioctl(self._listener, _ADD_DESCRIPTOR, request))

    def _close(self, call: int, thread: int, number: int) -> bool:
        link = b"/proc/%d/fd/%d" % (thread, number)
        if not (self._matches(path := os.readlink(link)) and os.lstat(link).st_mode & stat.S_IWUSR):
            return False
        aliases = [each for each in _writing(thread, path) if each != number]
        file = os.stat(link)
        if 1 in aliases or (aliases and not file.st_size):
            kind, number = b"redirected", aliases[0]
        elif aliases or not file.st_size:
            return False
        elif self._unchanged.get(path) == (file.st_mtime_ns, file.st_size):
            kind, path = b"removed", WORK  # of no file, but its opening has called off the set's capture
        else:
            kind = b"finished"
        self._held[call] = False
        self._tell(kind, call, thread, number, path)
        return True

    def _rename(self, call: int, thread: int, source: bytes, target: bytes, flags: int) -> bool:
        is_made = self._matches(target)
        if not ((is_made or self._matches(source)) and os.path.lexists(source)):
            return False
        if is_made:
            self._begin(call, thread, target)
            self._replaces[target] = os.path.lexists(target)
        if libc.renameat2(_AT_FDCWD, source, _AT_FDCWD, target, flags):
            return False
        return self._hold(b"finished" if is_made else b"removed", call, thread, target if is_made else source)

    def _link(
        self, call: int, thread: int, folder: int, address: int, to_folder: int, to: int, flags: int
    ) -> bool:
        if not self._makes(call, thread, target := _path(thread, to_folder, to)):
            return False
        source = _path(thread, folder, address)
        if not source.startswith(WORK) or libc.linkat(_AT_FDCWD, source, _AT_FDCWD, target, flags & 0xFFFF):
            return False  # /proc/self is another process's here
        return self._hold(b"finished", call, thread, target)

    def _symlink(self, call: int, thread: int, text: int, folder: int, address: int) -> bool:
        if not self._makes(call, thread, path := _path(thread, folder, address)):
            return False
        os.symlink(_text(thread, text), path)
        return self._hold(b"finished", call, thread, path)

    def _remove(self, call: int, thread: int, folder: int, address: int, flags: int) -> bool:
        path = _path(thread, folder, address)
        is_removed = self._matches(path) and not libc.unlinkat(_AT_FDCWD, path, flags & 0xFFFF)
        return is_removed and self._hold(b"removed", call, thread, path)

    def _makes(self, call: int, thread: int, path: bytes) -> bool:
        if is_new_restart_file := self._matches(path) and not os.path.lexists(path):
            self._begin(call, thread, path)
        return is_new_restart_file

    def _hold(self, kind: bytes, call: int, thread: int, path: bytes) -> bool:
        """A call that has been carried out here."""
        self._unchanged.pop(path, None)
        self._held[call] = True
        still_open = _writing(thread, path) if kind == b"finished" else []
        if unwatched := [number for number in still_open if not FIRST <= number <= LAST]:
            self._tell(b"redirected", call, thread, unwatched[0], path)
        else:
            self._tell(kind, call, thread, -1, path)
        return True

    def _matches(self, path: bytes) -> bool:
        return path.startswith(WORK) and bool(self._pattern.fullmatch(path, len(WORK)))

    def _tell(self, kind: bytes, call: int, thread: int, number: int, path: bytes) -> None:
        replaces = kind != b"began" and self._replaces.pop(path, False)
        os.write(self._agent, b"%s %d %d %d %d %s" % (kind, call, thread, number, replaces, path))

    def _respond(self, call: int, result: "int | None") -> None:
        seccomp.respond(self._listener, call, result)


def _or_exit(work: Callable[[], object]) -> None:
    try:
        work()
    finally:
        os._exit(1)  # or the job would wait for ever


def _text(thread: int, address: int) -> bytes:
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        given, end, _ = os.pread(memory.fileno(), 4096, min(address, 2**62)).partition(b"\0")
    if not (given and end):
        raise FileNotFoundError
    return given


def _path(thread: int, folder: int, address: int) -> bytes:
    """With the links among its folders resolved."""
    given = _text(thread, address)
    folder = ctypes.c_int(folder).value
    start = b"/proc/%d/cwd" % thread if folder == _AT_FDCWD else b"/proc/%d/fd/%d" % (thread, folder)
    parent, name = os.path.split(os.path.join(start, given.rstrip(b"/")))
    handle = os.open(parent, os.O_PATH | os.O_DIRECTORY)
    try:
        return (
            os.path.join(os.readlink(b"/proc/self/fd/%d" % handle), name) + given[len(given.rstrip(b"/")) :]
        )
    finally:
        os.close(handle)


def _writing(thread: int, path: bytes) -> list[int]:
    """Its descriptors that can write the file."""
    links = b"/proc/%d/fd/" % thread
    with suppress(OSError):  # it has gone, or hides itself
        return [int(each) for each in os.listdir(links) if _leads(links + each, path)]
    return []


def _leads(link: bytes, path: bytes) -> bool:
    try:
        return os.readlink(link) == path and bool(os.lstat(link).st_mode & stat.S_IWUSR)
    except FileNotFoundError:
        return False
