"""A 32-bit program never sees a call that a hold has cut short."""

import errno
import shutil
import struct
import subprocess
from types import SimpleNamespace

import pytest

from tidepool.drivers.interface import SafePoint
from tidepool.drivers.sandbox import freezer
from tidepool.drivers.sandbox.freezer import calls, cuts, ptrace
from tidepool.model.job import Cause, Outcome

# One thread offers three times, while another sends to a reader that takes a page every PAUSE microseconds.
SENDS = r"""
#include <pthread.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>
#define SIZE 1000000
char data[SIZE], got[4096];
int ends[2];
struct iovec parts[] = {{data, 7}, {data + 7, SIZE - 7}};
struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
void *sender(void *none) { for (;;) if (SEND != SIZE) { puts("short"); fflush(stdout); } }
void *reader(void *none) { for (;;) { usleep(PAUSE); read(ends[1], got, sizeof got); } }
int main(void) {
    pthread_t thread;
    char answer;
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    pthread_create(&thread, 0, sender, 0);
    pthread_create(&thread, 0, reader, 0);
    for (int turn = 0; turn < 3; turn++) { usleep(50000); write(7, "x", 1); read(7, &answer, 1); }
    usleep(50000);
    _exit(0);
}
"""
MONITOR = "exec ./sends  # which offers on TIDEPOOL_FD"
WAYS = {
    "write": "write(ends[0], data, SIZE)",
    "writev": "writev(ends[0], parts, 2)",
    "send": "send(ends[0], data, SIZE, 0)",
    "sendmsg": "sendmsg(ends[0], &message, 0)",
}


@pytest.fixture
def build(tmp_path):
    def build(send, pause):
        (work := tmp_path / "built").mkdir()
        command = ["gcc", "-m32", "-pthread", f"-DSEND={send}", f"-DPAUSE={pause}", "-xc", "-", "-o", "sends"]
        if (
            not shutil.which("gcc")
            or subprocess.run(command, input=SENDS.encode(), cwd=work, check=False).returncode
        ):
            pytest.skip("needs gcc-multilib")
        return work

    return build


def look_too_early(monkeypatch):
    """So that a thread is held in its transfer."""
    look = SimpleNamespace(current=lambda *_: calls.Call("futex", (0,) * 6))
    monkeypatch.setattr(freezer, "calls", look)


async def freeze_at_each_offer(job):
    """How it ended, and how many captures would have counted."""
    saved = 0
    while isinstance(event := await job.sandbox.next_event(), SafePoint):
        saved += bool(await job.sandbox.freeze() and await job.sandbox.stayed_frozen())
        await job.sandbox.resume()
    return event, saved


@pytest.mark.parametrize("way", WAYS)
async def test_a_thread_that_waits_in_a_transfer_is_saved_untouched(start, build, way):
    job = await start(MONITOR, work=build(WAYS[way], pause=60_000_000))
    assert (await freeze_at_each_offer(job), job.stdout) == ((Outcome(Cause.EXITED, 0), 3), "")


@pytest.mark.parametrize("way", WAYS)
async def test_a_32_bit_transfer_that_is_held_is_carried_on(start, build, way, monkeypatch):
    look_too_early(monkeypatch)
    job = await start(MONITOR, work=build(WAYS[way], pause=0))
    outcome, _ = await freeze_at_each_offer(job)
    assert (outcome, job.stdout) == (Outcome(Cause.EXITED, 0), "")


async def test_a_thread_that_keeps_writing_never_sees_a_short_count(start, build):
    job = await start(MONITOR, work=build("write(2, data, SIZE) + usleep(0)", pause=60_000_000))
    outcome, _ = await freeze_at_each_offer(job)
    assert (outcome, job.stdout) == (Outcome(Cause.EXITED, 0), "")


@pytest.mark.parametrize(
    ("name", "result", "is_after_call", "is_cut"),
    [
        ("write", 65536, True, True),
        ("write", 100_000, True, False),
        ("write", 65536, False, False),
        ("epoll_wait", -errno.EINTR, True, True),
        ("futex", -errno.EINTR, True, False),
    ],
)
def test_arm64s_registers_show_a_cut(monkeypatch, name, result, is_after_call, is_cut):
    registers = [result, 0x1000, 100_000, *[0] * 5, 64, *[0] * 23, 0x2004, 0]
    monkeypatch.setattr(calls, "NAMES", {64: name})
    monkeypatch.setattr(ptrace, "register_bytes", lambda _: struct.pack("34q", *registers))
    monkeypatch.setattr(calls, "memory", lambda *_: struct.pack("I", 0xD4000001 if is_after_call else 0))
    assert cuts.is_cut(1) == is_cut
