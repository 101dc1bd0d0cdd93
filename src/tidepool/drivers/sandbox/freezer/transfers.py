"""What is left of a call that has moved only part of its data, as the next call to make.

Such a count may also have been short by nature, so that next call never waits where the first would not have.
"""

import errno
import io
import os
import select
import socket
import stat
import struct
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from tidepool.drivers.sandbox.freezer import calls
from tidepool.drivers.sandbox.freezer.calls import MSG_PEEK, MSG_WAITALL, Call

_MOST_BYTES, _MOST_PARTS = 0x7FFFF000, 1024  # that Linux takes in one call
_MSG_CTRUNC, _MSG_NOSIGNAL, _MSG_WAITFORONE = 0x8, 0x4000, 0x10000
_RIGHTS, _CREDENTIALS = (socket.SOL_SOCKET, socket.SCM_RIGHTS), (socket.SOL_SOCKET, socket.SCM_CREDENTIALS)
_SPLICE_F_NONBLOCK, _GETEVENTS = 2, 1
_RED_ZONE = 128  # below the stack pointer, which the program may be using
_IOV, _CONTROL, _CONTROL_LENGTH, _LENGTH = 2, 4, 5, 7  # words of a struct mmsghdr

Buffers = list[tuple[int, int]]  # addresses and lengths


class Unmendable(Exception):
    """The program must not go on."""


class Step(NamedTuple):
    name: str  # empty for the same call again
    arguments: tuple[int, ...]
    book: Callable[[int], int] = int  # notes its result, and gives what that adds to the whole call's


@dataclass(frozen=True)
class Cut:
    thread: int
    call: Call
    stack: int
    control_room: int | None  # of a recvmsg, if it was read before the kernel wrote over it

    def close_gaps(self, done: int) -> int:
        """Gives the new count. Having cut one message short, a `recvmmsg` puts what comes into the next."""
        descriptor, first = self.call.arguments[:2]
        fills_each = (
            self.call.name == "recvmmsg" and self.call.flags & (MSG_WAITALL | MSG_PEEK) == MSG_WAITALL
        )
        if not (fills_each and done > 1 and self._is_stream(descriptor)):
            return done
        size = calls.word_size(self.thread)
        headers = range(first, first + done * 8 * size, 8 * size)
        fields = [calls.words(self.thread, header, 8) for header in headers]
        messages = [(self._vector(*each[_IOV:_CONTROL]), each[_LENGTH] & 0xFFFFFFFF) for each in fields]
        controls = [self._controls(*each[_CONTROL : _CONTROL_LENGTH + 1]) for each in fields]
        senders = [each.get(_CREDENTIALS) for each in controls]
        # Descriptors end a message by nature, and so does another sender.
        gaps = (
            at for at in range(done - 1) if _RIGHTS not in controls[at] and senders[at] == senders[at + 1]
        )
        if (gap := next((at for at in gaps if _left(*messages[at])), None)) is None:
            return done
        if len(set(senders[gap:])) > 1 or any(_RIGHTS in each for each in controls[gap:]):
            raise Unmendable  # nothing says which byte they came with, or what room another message has
        stream = io.BytesIO(b"".join(self._content(*each) for each in messages[gap:]))
        for count in range(gap, done):
            header, (buffers, _) = headers[count], messages[count]
            began = stream.tell()
            for address, length in buffers:
                calls.put_memory(self.thread, address, stream.read(length))
            if stream.tell() == began:
                return count or done
            calls.put_words(self.thread, header + _LENGTH * size, stream.tell() - began)
        return done

    def rest(self, done: int) -> Step | None:
        first, second, third, fourth, fifth, sixth = self.call.arguments
        match self.call.name:
            case "getrandom" if left := _left([(first, second)], done):
                return Step("", left)
            case "read" | "pread":
                return self._read([(second, third)], done)
            case "readv" | "preadv":
                return self._read(self._vector(second, third), done)
            case "write":
                return self._write([(second, third)], done)
            case "writev" | "pwritev2":
                return self._write(self._vector(second, third), done)
            case "sendto":
                return self._send([(second, third)], done)
            case "sendmsg":
                return self._send(self._message(second), done)
            case "recvfrom":
                return self._receive([(second, third)], done)
            case "recvmsg":
                return self._receive_message(second, done)
            case "sendmmsg" | "recvmmsg":
                return self._messages(done)
            case "sendfile" if self._kind(first) != stat.S_IFIFO and (left := _left([(0, fourth)], done)):
                return Step("", (first, second, third, left[1]))  # it keeps its own place in the file
            case "copy_file_range" if left := _left([(0, fifth)], done):
                return Step("", (first, second, third, fourth, left[1]))
            case "splice" if self._kind(third) != stat.S_IFIFO and (left := _left([(0, fifth)], done)):
                return Step("", (first, second, third, fourth, left[1], sixth | _SPLICE_F_NONBLOCK))
            case "vmsplice" if left := _left(self._vector(second, third), done):
                return Step("", (first, self._put(*left), 1, fourth | _SPLICE_F_NONBLOCK))
            case "io_uring_enter" if done == second & 0xFFFFFFFF and third and fourth & _GETEVENTS:
                return None if self._has_timed_out(first) else Step("", (first, 0))  # only the wait is left
            case "io_getevents" if done < second and not fifth:
                return Step("", (first, second - done, third - done, fourth + 32 * done))
        return None

    def _has_timed_out(self, ring: int) -> bool:
        """A timeout's completion ends a wait, however many more were asked for."""
        with calls.borrowed(self.thread, ring) as copy, open(f"/proc/self/fdinfo/{copy}", "rb") as facts:
            return b", res:%d," % -errno.ETIME in facts.read()

    def _read(self, buffers: Buffers, done: int) -> Step | None:
        descriptor = self.call.arguments[0]
        if not (left := _left(buffers, done)):
            return None
        with calls.path_of(self.thread, descriptor) as path:
            if os.readlink(path) in calls.ENDLESS_DEVICES:
                return Step("read", (descriptor, *left))
        least, seconds = calls.raw_terminal(self.thread, descriptor)
        if done < least:
            return self._read_terminal(left[0], min(left[1], least - done), seconds)
        return self._receive(buffers, done)

    def _read_terminal(self, address: int, length: int, seconds: float) -> Step:
        """Its timer runs only between bytes, so a new read would wait for its first one for ever."""
        descriptor = self.call.arguments[0]
        if not seconds:
            return Step("read", (descriptor, address, length))
        with calls.borrowed(self.thread, descriptor) as copy:
            (news := select.poll()).register(copy, select.POLLIN)
            if news.poll(0):
                return Step("read", (descriptor, address, 1))
        awaited = struct.pack("Ihh", descriptor & 0xFFFFFFFF, select.POLLIN, 0)
        calls.put_memory(self.thread, self._scratch, awaited)
        return Step("poll", (self._scratch, 1, round(seconds * 1000)), lambda _: 0)

    def _write(self, buffers: Buffers, done: int) -> Step | None:
        descriptor, left = self.call.arguments[0], _left(buffers, done)
        if not left or (kind := self._kind(descriptor)) == stat.S_IFREG:  # which no signal cuts short
            return None
        return self._send(buffers, done) if kind == stat.S_IFSOCK else Step("write", (descriptor, *left))

    def _send(self, buffers: Buffers, done: int) -> Step | None:
        left, flags = _left(buffers, done), self.call.flags | _MSG_NOSIGNAL  # as it has sent something
        return Step("sendto", (self.call.arguments[0], *left, flags, 0, 0)) if left else None

    def _receive(self, buffers: Buffers, done: int) -> Step | None:
        descriptor, left, flags = self.call.arguments[0], _left(buffers, done), self.call.flags
        if not left or self._kind(descriptor) != stat.S_IFSOCK or not self._is_stream(descriptor):
            return None
        if not flags & MSG_WAITALL:
            (least,) = struct.unpack("i", calls.socket_option(self.thread, descriptor, socket.SO_RCVLOWAT, 4))
            if done >= least:
                return None
            left, flags = (left[0], min(left[1], least - done)), flags | MSG_WAITALL
        if flags & MSG_PEEK:
            return Step("", (), lambda result: result - done)
        return Step("recvfrom", (descriptor, *left, flags, 0, 0))

    def _receive_message(self, header: int, done: int) -> Step | None:
        step = self._receive(self._message(header), done)
        control, used, flags = calls.words(self.thread, header, 7)[_CONTROL:]
        if not step or not step.name or not control:
            return step
        if flags & _MSG_CTRUNC or _RIGHTS in self._controls(control, used):  # which end the call by nature
            return None
        descriptor, address, length, how = step.arguments[:4]
        size, room = calls.word_size(self.thread), used if self.control_room is None else self.control_room
        ours = self._put(0, 0, self._scratch + 7 * size, 1, control, room, 0, address, length)

        def book(result: int) -> int:
            used, flags = calls.words(self.thread, ours, 7)[_CONTROL_LENGTH:]
            if flags & _MSG_CTRUNC and self.control_room is None:
                raise Unmendable
            calls.put_words(self.thread, header + _CONTROL_LENGTH * size, used, flags)
            return result

        return Step("recvmsg", (descriptor, ours, how), book)

    def _messages(self, done: int) -> Step | None:
        """The last message that it counts may itself be cut short."""
        descriptor, first, count, flags, timeout = self.call.arguments[:5]
        size, is_sending = calls.word_size(self.thread), self.call.name == "sendmmsg"
        last = first + (done - 1) * 8 * size
        length = calls.words(self.thread, last, 8)[_LENGTH] & 0xFFFFFFFF
        step = self._send(self._message(last), length) if is_sending else self._receive_message(last, length)
        if step:

            def book(result: int) -> int:
                calls.put_words(self.thread, last + _LENGTH * size, length + step.book(result))
                return 0

            return step._replace(book=book)
        if not is_sending and (
            flags & _MSG_WAITFORONE or (timeout and not any(calls.words(self.thread, timeout, 2)))
        ):
            return None
        left = min(count & 0xFFFFFFFF, _MOST_PARTS) - done
        return Step(self.call.name, (descriptor, last + 8 * size, left, flags, timeout)) if left > 0 else None

    def _controls(self, control: int, length: int) -> dict[tuple[int, ...], bytes]:
        """The start of each item of control data, by its level and type."""
        size, end, found = calls.word_size(self.thread), control + min(length, 4096), {}
        while control < end:
            whole = max(size + 8, calls.words(self.thread, control, 1)[0])
            item = calls.memory(self.thread, control + size, min(whole - size, 64))
            found[struct.unpack_from("2i", item)] = item
            control += -(-whole // size) * size
        return found

    def _content(self, buffers: Buffers, length: int) -> bytearray:
        content = bytearray()
        for address, room in buffers:
            content += calls.memory(self.thread, address, min(room, length - len(content)))
        return content

    def _message(self, header: int) -> Buffers:
        return self._vector(*calls.words(self.thread, header, 4)[_IOV:])

    def _vector(self, address: int, count: int) -> Buffers:
        words = calls.words(self.thread, address, 2 * min(count & 0xFFFFFFFF, _MOST_PARTS))
        return list(zip(words[::2], words[1::2], strict=True))

    @property
    def _scratch(self) -> int:
        return self.stack - _RED_ZONE - 72 & ~7

    def _put(self, *words: int) -> int:
        calls.put_words(self.thread, self._scratch, *words)
        return self._scratch

    def _kind(self, descriptor: int) -> int:
        with calls.path_of(self.thread, descriptor) as path:
            return stat.S_IFMT(os.stat(path).st_mode)

    def _is_stream(self, descriptor: int) -> bool:
        with calls.path_of(self.thread, descriptor) as path:
            kind = os.getxattr(path, "system.sockprotoname")
        return kind.rstrip(b"\0") in (b"UNIX-STREAM", b"TCP", b"TCPv6")


def _left(buffers: Buffers, done: int) -> tuple[int, int] | None:
    """Of the first buffer that is not done."""
    room = _MOST_BYTES - done
    for address, length in buffers:
        if done < length and room > 0:
            return address + done, min(length - done, room)
        done -= length
    return None
