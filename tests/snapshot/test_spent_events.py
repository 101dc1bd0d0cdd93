"""What a job has already been told, or has yet to read, is the same after a restore."""

import pytest

from tests.snapshot.test_shared_state import PROGRAM
from tidepool.drivers.interface import Declined


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("pair", ["os.pipe()", "[each.detach() for each in socket.socketpair()]"])
async def test_a_spent_one_shot_stays_spent_and_the_others_stay_armed(moved, pair, is_read, is_shared):
    program = f"""import select, socket
epoll, once = select.epoll(), select.EPOLLIN | select.EPOLLONESHOT
armed, to_armed = {pair}
epoll.register(armed, once)
if {is_shared} and os.fork(): os._exit(os.wait()[1] and 1)
spent, to_spent = {pair}
epoll.register(spent, once), os.write(to_spent, b"x"), epoll.poll(0), os.write(to_armed, b"x")
got = os.read(spent, 9) if {is_read} else b""
move(), move()
os.close(to_spent)
print([*dict(epoll.poll(0))] == [armed], got + os.read(spent, 9))
epoll.modify(spent, once)
print([*dict(epoll.poll(0))] == [spent])"""
    assert await moved(program) == "True b'x'\nTrue\n"


LISTENER = """import select, socket
server = socket.create_server(("127.0.0.1", 0))
(epoll := select.epoll()).register(server, select.EPOLLIN | select.EPOLLONESHOT)
first = socket.create_connection(server.getsockname()), epoll.poll(), server.accept()
move()
"""


async def test_a_spent_one_shot_of_a_listener_reports_no_new_connection(moved):
    then = "socket.create_connection(server.getsockname()), select.select([server], [], [])\n"
    assert await moved(LISTENER + then + "print(epoll.poll(0))") == "[]\n"


async def test_nor_its_own_shutdown(moved):
    assert await moved(LISTENER + "server.shutdown(2), print(epoll.poll(0))") == "[]\n"


@pytest.mark.parametrize("pair", ["os.pipe()", "socket.socketpair()", "connected()"])
async def test_a_spent_one_shot_of_a_full_queue_reports_no_hang_up(moved, pair):
    program = f"""
far, near = (each if type(each) is int else each.detach() for each in {pair})
(epoll := select.epoll()).register(near, select.EPOLLOUT | select.EPOLLONESHOT), epoll.poll()
os.set_blocking(near, False)
sent, got = [], b""
while select.select([], [near], [], 0.3)[1]:
    while not fails(lambda: sent.append((some := os.urandom(4096))[:os.write(near, some)])): pass
move(), move()
while left := sum(map(len, sent)) - 1 - len(got): got += os.read(far, left)
os.close(far), time.sleep(0.1), print(got == b"".join(sent)[:-1], epoll.poll(0))"""
    assert await moved(PROGRAM + program) == "True []\n"


async def test_a_spent_one_shot_of_an_empty_fifo_stays_spent(moved):
    program = """import select
os.mkfifo("fifo")
reader, writer = os.open("fifo", os.O_NONBLOCK), os.open("fifo", os.O_WRONLY)
(epoll := select.epoll()).register(reader, select.EPOLLIN | select.EPOLLONESHOT)
os.write(writer, b"x"), epoll.poll(0), os.read(reader, 1), move(), os.close(writer)
print(epoll.poll(0))"""
    assert await moved(program) == "[]\n"


@pytest.mark.parametrize("kind", ["SOCK_SEQPACKET", "SOCK_DGRAM"])
@pytest.mark.parametrize(
    "then",
    ["a.shutdown(SHUT_WR)", "a.close()", "b.shutdown(SHUT_RD)"],
)
async def test_an_empty_message_comes_back_without_its_sender(start, kind, then):
    program = f"""from socket import *
a, b = socketpair(AF_UNIX, {kind})
for message in (b"", b"1", b"", b"", b"22", b"", b"end"): a.send(message)
{then}
print([move() or [b.recv(9) for _ in range(count)] for count in (1, 4, 2)])"""
    for restores in (False, True):
        job = await start(python=program)
        while await job.at_move():
            await job.rehearse()
            if restores:
                await job.restore(await job.save())
            job.go_on()
        assert (await job.finish()).stdout == "[[b''], [b'1', b'', b'', b'22'], [b'', b'end']]\n"


@pytest.mark.parametrize("kind", ["SOCK_SEQPACKET", "SOCK_DGRAM"])
@pytest.mark.parametrize("steps", ["a.close(), move(), b.recv(9)", "move(), a.close()"])
async def test_empty_messages_that_cannot_be_counted_decline_until_they_are_read(start, kind, steps):
    program = f"""from socket import *
a, b = socketpair(AF_UNIX, {kind})
for message in (b"1", b"", b"", b"end"): a.send(message)
{steps}
move()
while b.recv(9) != b"end": pass
move()"""
    job = await start(python=program)
    assert await job.at_move() and await job.save()
    job.go_on()
    await job.at_move()
    for _ in range(2):
        with pytest.raises(Declined, match="has datagrams to read"):
            await job.save()
    job.go_on()
    await job.at_move()
    assert await job.save()


@pytest.mark.parametrize("kind", ["SOCK_SEQPACKET", "SOCK_DGRAM"])
@pytest.mark.parametrize("sent", [[b""], [b"", b"", b"end"], [b"1", b"", b"2", b""]], ids=str)
async def test_empty_messages_come_back_if_their_sender_is_open(start, kind, sent):
    program = f"""from socket import *
a, b = socketpair(AF_UNIX, {kind})
for message in {sent}: a.send(message)
b.recv(9, MSG_PEEK), move(), move(), a.send(b"last")
print([*iter(lambda: b.recv(9), b"last")])"""
    job = await start(python=program)
    while await job.at_move():
        await job.rehearse()
        await job.restore(await job.save())
        job.go_on()
    assert (await job.finish()).stdout == f"{sent}\n"
