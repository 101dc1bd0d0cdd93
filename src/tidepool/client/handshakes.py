"""Races the brokers' handshakes, because a paused broker's kernel still accepts connections.

Only the caller's thread enters OpenSSL. That frees its tables at exit, and then crashes a thread that is
inside it or is still ending, which `join` does not wait for. Other threads only look names up and connect.
"""

import queue
import selectors
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack

from tidepool.model.ids import Address


class _Dialler:
    """Readable once a dial has ended."""

    def __init__(self, dial: Callable[[Address], socket.socket]) -> None:
        self._dial = dial
        self._outcomes: queue.SimpleQueue[tuple[Address, socket.socket | OSError]] = queue.SimpleQueue()
        self._lock = threading.Lock()
        self._is_over = False
        self.bell, self._cord = socket.socketpair()

    def start(self, address: Address) -> None:
        threading.Thread(target=self._run, args=(address,), daemon=True).start()

    def take(self) -> tuple[Address, socket.socket | OSError]:
        self.bell.recv(1)
        return self._outcomes.get()

    def close(self) -> None:
        with self._lock:
            self._is_over = True
        while not self._outcomes.empty():
            _discard(self._outcomes.get()[1])
        self.bell.close()
        self._cord.close()

    def _run(self, address: Address) -> None:
        outcome: socket.socket | OSError
        try:
            outcome = self._dial(address)
        except OSError as error:
            outcome = error
        with self._lock:
            if self._is_over:
                _discard(outcome)
            else:
                self._outcomes.put((address, outcome))
                self._cord.send(b"!")


def race(
    addresses: Sequence[Address],
    dial: Callable[[Address], socket.socket],
    context: ssl.SSLContext,
    name: str,
    hedge: float,
    timeout: float,
) -> tuple[Address, ssl.SSLSocket] | list[OSError]:
    """The first to be verified, or why each failed. Each starts `hedge` seconds after the one before."""
    untried, failures, due = deque(addresses), list[OSError](), 0.0
    with ExitStack() as stack:
        dialler, selector = _Dialler(dial), stack.enter_context(selectors.DefaultSelector())
        stack.callback(dialler.close)
        selector.register(dialler.bell, selectors.EVENT_READ)
        shaking: dict[ssl.SSLSocket, Address] = {}
        stack.callback(_close_all, shaking)
        while len(failures) < len(addresses):
            if untried and time.monotonic() >= due:
                dialler.start(untried.popleft())
                due = time.monotonic() + hedge
            if not (ready := selector.select(due - time.monotonic() if untried else timeout)) and not untried:
                raise TimeoutError("timed out")
            for key, _ in ready:
                line = key.fileobj
                try:
                    if isinstance(line, ssl.SSLSocket):
                        selector.unregister(line)
                    else:
                        address, plain = dialler.take()
                        if isinstance(plain, OSError):
                            raise plain
                        with plain:
                            plain.setblocking(False)
                            line = context.wrap_socket(plain, False, False, server_hostname=name)
                        shaking[line] = address
                    if not (awaited := _advance(line)):
                        return shaking.pop(line), line
                    selector.register(line, awaited)
                except OSError as error:
                    failures.append(error)
                    due = 0.0
    return failures


def _advance(line: ssl.SSLSocket) -> int:
    """What the handshake waits for, or 0 once it is done."""
    try:
        line.do_handshake()
    except ssl.SSLWantReadError:
        return selectors.EVENT_READ
    except ssl.SSLWantWriteError:
        return selectors.EVENT_WRITE
    return 0


def _close_all(lines: Iterable[ssl.SSLSocket]) -> None:
    for line in lines:
        line.close()


def _discard(outcome: socket.socket | OSError) -> None:
    if isinstance(outcome, socket.socket):
        outcome.close()
