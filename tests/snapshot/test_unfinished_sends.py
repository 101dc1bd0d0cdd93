"""Urgent bytes and half-sent datagrams are still there after a snapshot, and after a restore."""

# ruff: noqa: E501
import os
import re

import pytest

from tests.snapshot.test_kernel_state import IMPORTS
from tidepool.drivers.interface import Declined

CAN_PEEK_PAST = [*map(int, re.findall(r"\d+", os.uname().release)[:2])] >= [6, 9]
URGENT = "a, b = connected(); a.send(b'ab!', socket.MSG_OOB); select.select([], [], [b]); "


async def printed(start, program):
    job = await start(python=IMPORTS + program)
    while await job.at_move():
        await job.rehearse()
        await job.restore(await job.save())
        job.go_on()
    result = await job.finish()
    return result.stdout + result.stderr


async def test_an_urgent_byte(start):
    assert await printed(start, URGENT + "move(); print(b.recv(1, 1), b.recv(9))") == "b'!' b'ab'\n"


async def test_a_reader_stays_at_the_mark(start):
    program = "b.recv(1, 1), b.recv(9); move(); move(); print(libc.sockatmark(b.fileno()))"
    assert await printed(start, URGENT + program) == "1\n"


async def test_so_does_a_dual_stack_one_and_it_gets_no_second_sigurg(start):
    program = """server = socket.create_server(("", 0), family=10, dualstack_ipv6=True)
a, b = socket.create_connection(("127.0.0.1", server.getsockname()[1])), server.accept()[0]
signal.pthread_sigmask(0, [signal.SIGURG]); fcntl.fcntl(b, fcntl.F_SETOWN, os.getpid())
def ring(): a.send(b"!", 1); signal.sigwait([signal.SIGURG]); select.select([], [], [b]); return b.recv(1, 1)
ring(); move(); print(libc.sockatmark(b.fileno()), signal.sigpending(), ring())"""
    assert await printed(start, program) == "1 set() b'!'\n"


@pytest.mark.skipif(not CAN_PEEK_PAST, reason="needs Linux 6.9")
@pytest.mark.parametrize("steps", ["move(); got = b.recv(1, 1)", "got = b.recv(1, 1); move()"])
async def test_bytes_after_its_mark(start, steps):
    program = f"a.send(b'cd'); time.sleep(0.3); {steps}; print(got, b.recv(9), b.recv(9), select.select([b], [], [b], 0))"
    assert await printed(start, URGENT + program) == "b'!' b'ab' b'cd' ([], [], [])\n"


@pytest.mark.xfail(strict=True, raises=Declined, reason="4212: only a peer can make a byte urgent")
async def test_an_urgent_byte_whose_sender_has_closed(start):
    assert (
        await printed(start, URGENT + "a.close(); time.sleep(0.3); move(); print(b.recv(1, 1))") == "b'!'\n"
    )


@pytest.mark.parametrize("is_corked", [0, 1])
@pytest.mark.parametrize("address", ["2, '127.0.0.1'", "10, '::1'", "10, '::ffff:127.0.0.1'"])
async def test_half_a_datagram(start, address, is_corked):
    program = f"""FAMILY, HOST = {address}
a, b = (socket.socket(FAMILY, 2) for _ in "ab"); b.bind((HOST, 0)); a.setsockopt(17, 1, {is_corked})
a.sendto(b"first", socket.MSG_MORE * (1 - {is_corked}), to := b.getsockname()); move(); move()
a.sendto(b" second", to); is_held = not select.select([b], [], [], 0.2 if {is_corked} else 20)[0]; a.setsockopt(17, 1, 0)
print(b.recv(99), +is_held, select.select([b], [], [], 0)[0])"""
    assert await printed(start, program) == f"b'first second' {is_corked} []\n"


DROPPED = """
b = socket.create_server(("127.0.0.1", 0), backlog=0); first = socket.create_connection(b.getsockname()); select.select([b], [], [])
(a := socket.socket()).setblocking(False); %s
select.select([], [a], []); first.close(); b.close(); move(); print(errno.errorcode[a.getsockopt(1, socket.SO_ERROR)])"""


async def test_a_refusal_after_retransmissions(start):
    steps = "a.connect_ex(b.getsockname()); first.close(); b.close()"
    assert await printed(start, DROPPED % steps) == "ECONNREFUSED\n"


async def test_a_timeout(start):
    steps = "a.setsockopt(6, socket.TCP_USER_TIMEOUT, 1); a.connect_ex(b.getsockname())"
    assert await printed(start, DROPPED % steps) == "ETIMEDOUT\n"
