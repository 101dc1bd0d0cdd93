"""A wait that the kernel never restarts, as it has a timeout, does not fail because of a checkpoint."""

import os
import select
import subprocess
import sys
import time
from contextlib import suppress

import pytest

from tests.runtime.test_unmendable_calls import look_too_early
from tidepool.drivers.interface import Declined, SafePoint
from tidepool.drivers.sandbox.freezer import mending, ptrace
from tidepool.drivers.sandbox.freezer.hold import Hold

pytestmark = pytest.mark.skipif(os.uname().machine != "x86_64", reason="elsewhere no call is mended")

# A thread makes one call that waits for ten minutes, and prints its result if it returns.
PROGRAM = """
import ctypes, os, socket, struct, sys, threading, time
from tidepool import guest
libc, (ours, theirs) = ctypes.CDLL(None, use_errno=True), socket.socketpair()
def timed(end):
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        end.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", 600, 0))
    return end.fileno()
def words(*values): return (ctypes.c_size_t * len(values))(*values)
vector = words(ctypes.addressof(room := ctypes.create_string_buffer(10**7)), len(room))
message = words(0, 0, ctypes.addressof(vector), 1, 0, 0, 0, 0)
def connect():
    (server := socket.socket(socket.AF_UNIX)).bind("/tmp/s"); server.listen(0)
    (first := socket.socket(socket.AF_UNIX)).connect("/tmp/s")
    return libc.connect(timed(second := socket.socket(socket.AF_UNIX)), b"\\1\\0/tmp/s", 8)
def io_uring():
    if (ring := libc.syscall(425, 4, room)) < 0: time.sleep(600)
    return libc.syscall(426, ring, 0, 1, 1, None, None)
def submitting():
    if (ring := libc.syscall(425, 4, room)) < 0: time.sleep(600)
    import mmap
    queue, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)
    entries[:32] = struct.pack("B3xiQQI4x", 22, ours.fileno(), 0, ctypes.addressof(room), 1)  # a read
    struct.pack_into("I", queue, struct.unpack_from("I", room, 44)[0], 1)
    return libc.syscall(426, ring, 1, 1, 1, None, None)
def call(): print(eval(sys.argv[1]), os.strerror(ctypes.get_errno()), flush=True)
threading.Thread(target=call, daemon=True).start()
for _ in range(3): time.sleep(0.1); os.write(fd := int(os.environ["TIDEPOOL_FD"]), b"x"); os.read(fd, 1)
time.sleep(0.1)
os._exit(0)
"""
CALLS = {
    "readv": "libc.readv(timed(ours), vector, 1)",
    "recvmmsg": "libc.recvmmsg(timed(ours), message, 1, 0, None)",
    "connect": "connect()",
    "io_uring_enter": "io_uring()",
    "io_uring_enter that has submitted": "submitting()",
    "preadv2": "libc.preadv2(timed(ours), vector, 1, ctypes.c_long(-1), 0)",
}


@pytest.mark.parametrize(
    "call",
    [
        *(pytest.param(call, id=name) for name, call in CALLS.items()),
        pytest.param("libc.sendmmsg(ours.fileno(), message, 1, 0)", id="sendmmsg"),
    ],
)
async def test_a_call_goes_on_waiting_after_its_thread_was_held(start, monkeypatch, call):
    look_too_early(monkeypatch)
    job = await start(["python3", "-c", PROGRAM, call])
    frozen = 0
    while isinstance(event := await job.sandbox.next_event(), SafePoint):
        with suppress(Declined):
            frozen += bool(await job.sandbox.freeze())
        await job.sandbox.resume()
    assert (event.is_success, frozen > 0, job.stdout, job.launch.stderr.read_text()) == (True, True, "", "")


# Each call asks for two completions, and is ended by the one of its timeout.
TIMES_OUT = """
import ctypes, mmap, os, struct
libc, room, brief = ctypes.CDLL(None), ctypes.create_string_buffer(120), (ctypes.c_long * 2)(0, 10**9 - 1)
ring = libc.syscall(425, 1, room)
queue, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)
entries[:32] = struct.pack("B3xiQQI4x", 11, -1, 0, ctypes.addressof(brief), 1)
struct.pack_into("I", queue, struct.unpack_from("I", room, 44)[0], 1)
print(flush=True); os.read(0, 1)
print(libc.syscall(426, ring, 1, 2, 1, None, None))
"""


def test_a_wait_of_io_uring_that_its_timeout_had_just_ended_is_not_made_again():
    def stop_at_the_calls_end():
        assert hold.ask(job.pid)
        while True:
            while hold.collect() or not hold.has_stopped(job.pid):
                time.sleep(0.001)
            registers = ptrace.registers(job.pid)
            if (registers[mending.NUMBER], registers[mending.RESULT]) == (426, 1):
                return
            hold._asked[job.pid] = None
            ptrace.ask(ptrace.SYSCALL, job.pid)
            job.stdin.close()

    with subprocess.Popen([sys.executable, "-Sc", TIMES_OUT], stdin=-1, stdout=-1) as job:
        try:
            job.stdout.readline()
            (hold := Hold()).run(stop_at_the_calls_end)
            hold.release()
            assert select.select([job.stdout], [], [], 20)[0] and job.stdout.read() == b"1\n"
        finally:
            job.kill()
