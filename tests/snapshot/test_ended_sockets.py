"""A socket that has ended, or has an error to report, answers after a restore as its twin did before."""

# ruff: noqa: E501
import pytest

from tests.snapshot.test_kernel_state import IMPORTS

UDP = "a, b = (socket.socket(FAMILY, 2) for _ in 'ab'); b.bind((HOST, 0)); a.connect(to := b.getsockname()); b.close(); a.send(b'x')"
TCP = "a, b = connected(FAMILY, HOST); "
CASES = {
    "finished": TCP + "a.shutdown(1); b.close()",
    "reset behind unread bytes": TCP
    + "a.send(b'x'); b.send(b'y' * 150); b.recv(1, socket.MSG_PEEK); b.close()",
    "reset behind unread bytes and their end": TCP + "b.send(b'last words'); b.close(); a.send(b'x')",
    "finished, with bytes to read": TCP + "a.shutdown(1); b.send(b'last words'); b.close()",
    "finished, with both ends open": TCP + "b.shutdown(1); a.recv(1); a.shutdown(1)",
    "finished, beside its listener": "b = socket.create_server((HOST, 0), family=FAMILY); socket.create_connection(b.getsockname()[:2]).close(); a = b.accept()[0]; a.recv(1); a.shutdown(1)",
    "reset": TCP + "a.send(b'x'); b.recv(1, socket.MSG_PEEK); b.close()",
    "reset, and told so": TCP
    + "a.send(b'x'); b.recv(1, socket.MSG_PEEK); b.close(); fails(lambda: a.recv(1))",
    "written to after its peer's end": TCP
    + "a, b = b, a; b.close(); a.recv(1); a.send(b'x'); a.setblocking(False)",
    "timed out before a full window": TCP + "a.setsockopt(6, socket.TCP_USER_TIMEOUT, 500); fill(a)",
    "accepted and timed out, with bytes to read": "server = socket.create_server((HOST, 0), family=FAMILY); make.kept = server; (b := socket.create_connection(server.getsockname()[:2])).send(b'y'); a = server.accept()[0]; a.setsockopt(6, socket.TCP_USER_TIMEOUT, 500); fill(a)",
    "reset after another has timed out": TCP
    + "a.setsockopt(6, socket.TCP_USER_TIMEOUT, 500); fill(a); events(a, 0, 20000); "
    + TCP
    + "a.send(b'x'); b.send(b'y'); b.recv(1, socket.MSG_PEEK); b.close()",
    "refused": "b = socket.socket(FAMILY); b.bind((HOST, 0)); a = socket.socket(FAMILY); a.settimeout(9); a.connect_ex(b.getsockname())",
    "an unheard datagram": UDP,
    "an unheard datagram, before IP_RECVERR": UDP + "; a.setsockopt(0, 11, 1)",
    "an unheard datagram, and a late listener": UDP + "; b = socket.socket(FAMILY, 2); b.bind(to)",
}
PROGRAM = """
def events(end, wanted, wait):
    poller = select.poll(); poller.register(end, wanted); return [each for _, each in poller.poll(wait)]
def answers(end):
    found = [events(end, 0x2007, 0)]
    for step in [lambda: bool(end.getpeername())] + [lambda: end.recv(99, socket.MSG_DONTWAIT)] * 2 + [lambda: end.send(b"x")]:
        try: found.append(step())
        except OSError as error: found.append(errno.errorcode[error.errno])
    return found
(twin, _), (end, __) = make(), make(); assert events(twin, 0, 20000) and events(end, 0, 20000)
before = end.getsockname(), answers(twin); twin.close(); _.close(); move(); move()
assert (after := (end.getsockname(), answers(end))) == before, (before, after)
"""


@pytest.mark.parametrize("address", ["2, '127.0.0.1'", "10, '::1'"])
@pytest.mark.parametrize("case", CASES)
async def test_it_comes_back(moved, case, address):
    await moved(f"{IMPORTS}FAMILY, HOST = {address}\ndef make(): {CASES[case]}; return a, b{PROGRAM}")


async def test_a_half_closed_connection_keeps_its_window(moved):
    program = """
def window(): return struct.unpack_from("I", b.getsockopt(6, socket.TCP_INFO, 232), 228)[0]
a, b = connected(); a.shutdown(1); b.recv(1); before = window(); move(); assert window() > before // 2"""
    await moved(IMPORTS + program)


@pytest.mark.parametrize("then", ["", "a.getsockopt(1, socket.SO_ERROR)"])
@pytest.mark.parametrize("address", ["2, '127.0.0.1'", "10, '::1'", "10, '::ffff:127.0.0.1'"])
async def test_a_queue_of_errors_comes_back(moved, address, then):
    program = f"""FAMILY, HOST = {address}; held = connected()
def make():
    (a := socket.socket(FAMILY, 2)).setsockopt(*((0, 11) if FAMILY == 2 else (41, 25)), 1); a.setsockopt(0, 11, 1)
    for content in (b"odd", bytes(65535), b"x" * 2000): a.getsockopt(1, socket.SO_ERROR); fails(lambda: a.sendto(content, (HOST, 9999)))
    {then}
    return a
def answers(a):
    return a.getsockopt(1, socket.SO_ERROR), [(got[0], got[1][0][2][:8], got[3]) for _ in "123" for got in [a.recvmsg(9999, 999, socket.MSG_ERRQUEUE)]], select.select([a], [], [], 0)
wanted, end = answers(make()), make(); (late := socket.socket(FAMILY, 2)).bind((HOST, 9999)); move(); move()
assert (got := answers(end)) == wanted and not select.select([late], [], [], 0)[0], (got, wanted)"""
    await moved(IMPORTS + program)
