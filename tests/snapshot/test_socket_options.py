"""Whatever option a socket takes, it still has after a restore. The job tries every number."""

import pytest

PROGRAM = """
import socket, struct
LEVELS = {socket.AF_INET: (1, 0, 6, 17), socket.AF_INET6: (0, 41), socket.AF_UNIX: (1,), socket.AF_NETLINK: (270,)}
family, kind, state = %s
PASSING = [(6, 12), (1, 49), (6, 2), (6, 10)]  # the kernel itself changes them
DECLINED = [(17, 1)] + [(1, 42)] * (family != socket.AF_UNIX and kind == socket.SOCK_STREAM)

def value(each, name):
    try: return each.getsockopt(*name, 16)
    except OSError: return None

def with_option(name):
    each = socket.socket(family, kind)
    usual = value(each, name)
    for numbers in ([1], [0], [2], [1500], [9000], [1, 1], [1, 0, 0, 0]):
        try: each.setsockopt(*name, struct.pack(f"{len(numbers)}i", *numbers))
        except OSError: continue
        if value(each, name) != usual: return each

names = [(level, option) for level in LEVELS[family] for option in range(120)]
held, clients = [(name, each) for name in names if name not in DECLINED and (each := with_option(name))], []
for name, server in held[:] if state == "connected" else ():
    server.bind(("", 0)); server.listen()
    clients.append(socket.socket(family)); clients[-1].connect(server.getsockname())
    if name == (6, 9): clients[-1].send(b"x")  # it accepts only once there is data
    held.append((name, server.accept()[0]))
before = [value(each, name) for name, each in held]
move()
assert len(held) > 4
print([(name, was, value(each, name)) for (name, each), was in zip(held, before) if value(each, name) != was and name not in PASSING])
"""  # noqa: E501


@pytest.mark.parametrize(
    "kind",
    [
        *((family, 1, state) for family in (2, 10) for state in ("new", "connected")),
        *((family, 2, "new") for family in (1, 2, 10, 16)),
        (1, 1, "new"),
    ],
    ids=str,
)
async def test_every_option_that_can_be_set_comes_back(moved, kind):
    assert await moved(PROGRAM % (kind,)) == "[]\n"


async def test_an_option_that_cannot_be_read_back_is_refused(moved):
    program = """import socket
try: socket.socket().setsockopt(6, 14, bytes(216))  # TCP_MD5SIG
except OSError as error: move(); print(error.errno)"""
    assert await moved(program) == "92\n"


async def test_a_listener_that_prefers_multipath_tcp_gets_plain_tcp_and_is_saved(moved):
    await moved("""import socket
try: server = socket.socket(proto=262)
except OSError: server = socket.socket()
server.listen(); move()""")


REFUSED = """
import ctypes, errno, socket
libc = ctypes.CDLL(None, use_errno=True)
def error_of(*call): return errno.errorcode[ctypes.get_errno()] if libc.syscall(*call) < 0 else "done"
for _ in range(2):
    print(error_of(250, 0, -3, 1), error_of(157, 26, 1), error_of(41, 2, 1, 262), error_of(238, 99, 0, 0))
    if not _: move()
"""


async def test_what_is_refused_stays_so_after_a_restore(moved):
    """These are keyctl, a prctl that the shim's filter judges too, a multipath socket, and set_mempolicy."""
    assert await moved(REFUSED) == "ENOSYS EINVAL EPROTONOSUPPORT done\n" * 2
