"""The socket in the image's folder at which CRIU finds the agent. engine/edits/pages_code.h is the other end.

Each connection carries one request.
"""

import os
import socket
import struct
import threading
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from enum import IntEnum, IntFlag
from pathlib import Path
from typing import NamedTuple

SOCKET = "pages.socket"
MAPPING = struct.Struct("3Q")  # start, end and flags
STEP = struct.Struct("4Q")  # what, which mapping, and the offset and length in it
_REQUEST = struct.Struct("5Q")
_MOST_REQUEST_BYTES = 32 * 2**20
_THREADS = 4


class Kind(IntEnum):
    PROCESS = 0
    COMMON = 1  # the pages that forked processes share
    SHARED = 2  # anonymous shared memory, or a memfd
    SEGMENT = 3  # of System V
    DELETED = 4  # a file that is still open or mapped
    FORK = 5  # what a process must add to the common pages before it forks


class Flag(IntFlag):
    OF_FILE = 1
    WHOLE = 2  # all of its pages are saved, as of the vDSO
    PLAIN = 4  # anonymous, and like any other
    HERITABLE = 8  # a restore can hand its pages down through forks
    SHARING = 16  # plain, and other processes have 2 MiB of its pages too


class Step(IntEnum):
    END = 0
    DATA = 1  # the content follows
    ZERO = 2
    DROP = 3  # common pages that the process does not share
    OPEN = 4  # the process says where its mappings lie, and we write to them. A length allows huge pages.


class Request(NamedTuple):
    kind: Kind
    name: str  # of the process or the object
    number: int  # likewise
    pid: int
    rest: bytes
    files: list[int]  # closed once it has been served


class Server(ABC):
    def __init__(self, image: Path) -> None:
        self.error: Exception | None = None  # the first that broke a request off
        self._lines: set[socket.socket] = set()
        self._lock = threading.Lock()
        with ExitStack() as stack:
            stack.callback(os.close, folder := os.open(image, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW))
            listener = stack.enter_context(socket.socket(socket.AF_UNIX))
            listener.bind(f"/proc/self/fd/{folder}/{SOCKET}")  # the real path may be too long
            stack.callback(_unlink, folder)
            os.chmod(SOCKET, 0o666, dir_fd=folder)
            listener.listen(socket.SOMAXCONN)
            threads = stack.enter_context(ThreadPoolExecutor(_THREADS + 1, "pages"))
            accepting = threads.submit(self._accept, listener, threads)
            stack.callback(self._hang_up)
            stack.callback(accepting.result)
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            self._serving = stack.pop_all()

    @property
    def is_serving(self) -> bool:
        return bool(self._lines)

    def stop(self) -> None:
        """It blocks briefly, and may be repeated."""
        self._serving.close()

    @abstractmethod
    def _serve(self, request: Request, line: socket.socket) -> None: ...

    def _accept(self, listener: socket.socket, threads: ThreadPoolExecutor) -> None:
        with suppress(OSError):
            while True:
                self._lines.add(line := listener.accept()[0])
                threads.submit(self._answer, line)
        listener.shutdown(socket.SHUT_RDWR)

    def _answer(self, line: socket.socket) -> None:
        files: list[int] = []
        try:
            head, files, _, _ = socket.recv_fds(line, _REQUEST.size, 3)
            kind, number, device, pid, size = _REQUEST.unpack(head)
            with line.makefile("rb") as stream:
                if len(rest := stream.read(min(size, _MOST_REQUEST_BYTES))) != size:
                    raise ValueError("a request is too long, or was cut short")
            name = "-".join([Kind(kind).name.lower(), str(number), *([str(device)] if device else [])])
            self._serve(Request(Kind(kind), name, number, pid, rest, files), line)
        except Exception as error:
            self.error = self.error or error
        finally:
            for file in files:
                os.close(file)
            with self._lock:
                self._lines.remove(line)
                line.close()

    def _hang_up(self) -> None:
        with self._lock:
            for line in self._lines:
                line.shutdown(socket.SHUT_RDWR)


def _unlink(folder: int) -> None:
    with suppress(FileNotFoundError):
        os.unlink(SOCKET, dir_fd=folder)
