"""A Unix socket may take a name before it connects. CRIU makes every connection anew, as a nameless pair."""

import _socket
import os

from tidepool.drivers.snapshot.init.borrowing import BorrowedSockets
from tidepool.drivers.snapshot.init.datagrams import name_of
from tidepool.drivers.snapshot.init.job import Job
from tidepool.drivers.snapshot.init.nameless import note_times, put_times_back
from tidepool.drivers.snapshot.init.part import Part, lasting


class ClientNames(Part):
    """Its record has each such socket's place among the job's, and its name."""

    name = "client_names"

    def __init__(self) -> None:
        self._given: set[str] = set()  # whose peers have lost their names, by which a client is known

    def save(self, job: Job) -> "list[tuple[int, str]]":
        named, of_servers = [], set()
        with BorrowedSockets(job) as sockets:
            for at, (_, each) in enumerate(sockets):
                if each.family == _socket.AF_UNIX and each.type != _socket.SOCK_DGRAM:
                    own = each.type, name_of(each.getsockname())
                    try:
                        named += [(at, own)] * bool(own[1] and (each.getpeername() or own[1] in self._given))
                    except OSError:
                        of_servers.add(own)
        found = [(at, own[1]) for at, own in named if own not in of_servers and not _is_free(*own)]
        for _, name in found:
            if name[0] == "/" and not os.path.isdir(os.path.dirname(name)):
                raise lasting(f"The folder of the socket {name} is gone")
        return found

    def restore(self, job: Job, record: "list[tuple[int, str]] | None") -> None:
        if record:
            with BorrowedSockets(job) as sockets:
                for at, name in record:
                    self._given.add(name)
                    if not sockets[at][1].getsockname():
                        _give(sockets[at][1], name)


def _is_free(kind: int, name: str) -> bool:
    """An accepted end shows the abstract name of its closed listener, and must not come to hold that."""
    if name[0] != "\0":
        return False
    other = _socket.socket(_socket.AF_UNIX, kind)
    try:
        other.bind(os.fsencode(name))
        return True
    except OSError:
        return False
    finally:
        other.close()


def _give(each: _socket.socket, name: str) -> None:
    """Nothing can reach a connected socket by its file, so whatever has that path now stays."""
    if name[0] == "\0":
        each.bind(os.fsencode(name))
        return
    times, top = note_times({"/tmp"}), f"/tmp/{os.urandom(16).hex()}"  # for a relative name
    os.makedirs(deep := top + "/d" * name.count(".."))
    os.chdir(deep)
    os.makedirs(folder := os.path.dirname(name) or ".", exist_ok=True)
    aside = f"{folder}/{os.urandom(16).hex()}"
    if is_taken := os.path.lexists(name):
        os.rename(name, aside)
    each.bind(name)
    os.unlink(name)
    if is_taken:
        os.rename(aside, name)
    os.chdir("/")
    for made, _, _ in os.walk(top, topdown=False):
        os.rmdir(made)
    put_times_back(times)
