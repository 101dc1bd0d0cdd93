"""A `recvmmsg` that was cut short in one message may have gone on to the next."""

import ctypes
import os
import socket
import struct

import pytest

from tidepool.drivers.sandbox.freezer.calls import MSG_WAITALL, Call
from tidepool.drivers.sandbox.freezer.transfers import Cut, Unmendable


@pytest.mark.parametrize(
    ("kind", "flags", "received", "mended"),
    [
        (socket.SOCK_STREAM, MSG_WAITALL, b"ab cdef ghi", b"abcd efgh i"),
        (socket.SOCK_STREAM, MSG_WAITALL, b"abcd e f", b"abcd ef"),
        (socket.SOCK_STREAM, MSG_WAITALL, b"abcd e", b"abcd e"),
        (socket.SOCK_STREAM, 0, b"a b", b"a b"),
        (socket.SOCK_DGRAM, MSG_WAITALL, b"a b", b"a b"),
    ],
)
def test_messages_that_should_be_full_are_filled_from_the_later_ones(kind, flags, received, mended):
    assert mend(received, kind, flags) == mended.split()


def sender(pid):
    return struct.pack("q5i", 28, socket.SOL_SOCKET, socket.SCM_CREDENTIALS, pid, 0, 0)


def test_control_data_leaves_a_message_short_only_where_it_would_anyway():
    descriptor = struct.pack("q3i", 20, socket.SOL_SOCKET, socket.SCM_RIGHTS, 9)
    assert mend(b"ab cdef g", controls=[sender(7)] * 3) == [b"abcd", b"efg"]
    assert mend(b"ab c d", controls=[sender(7), sender(8), sender(8)]) == [b"ab", b"cd"]
    assert mend(b"ab c d", controls=[descriptor]) == [b"ab", b"cd"]
    with pytest.raises(Unmendable):
        mend(b"ab cdef", controls=[b"", descriptor])


def mend(received, kind=socket.SOCK_STREAM, flags=MSG_WAITALL, controls=()):
    buffers = [ctypes.create_string_buffer(each, 4) for each in received.split()]
    vectors = [(ctypes.c_long * 2)(ctypes.addressof(each), 4) for each in buffers]
    headers = (ctypes.c_long * 8 * len(buffers))()
    for header, vector, content in zip(headers, vectors, received.split(), strict=True):
        header[2], header[3], header[7] = ctypes.addressof(vector), 1, len(content)
    for header, control in zip(headers, controls, strict=False):
        header[4], header[5] = ctypes.cast(control, ctypes.c_void_p).value, len(control)
    with socket.socket(socket.AF_UNIX, kind) as ours:
        call = Call("recvmmsg", (ours.fileno(), ctypes.addressof(headers), 3, flags, 0, 0))
        count = Cut(os.getpid(), call, 0, None).close_gaps(len(buffers))
    return [buffers[at].raw[: headers[at][7]] for at in range(count)]
