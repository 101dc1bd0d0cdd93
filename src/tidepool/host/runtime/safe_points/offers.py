"""Takes a job's offers of a safe point, on threads, so that a flood never reaches the event loop.

They come in three ways: a byte on the inherited descriptor, a byte on a connection of its own, which is how
`tidepool.guest` does it, or a read of a path. Once one is held, so is every other until all are answered.

While none is wanted, each way has a short cut that wakes nobody: `Credit`, a flag for `tidepool.guest`, and
an empty file at the path.
"""

import os
import select
import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from tidepool.host.runtime.safe_points.company import readers_of_the_path
from tidepool.host.runtime.safe_points.credit import Credit
from tidepool.host.runtime.safe_points.offer_path import OfferPath
from tidepool.model.job_paths import OFFER_PATH, OFFER_SOCKET, PASSING_FLAG

READ_BYTES = 1 << 12
MAX_CONNECTIONS = 256  # the rest wait to be accepted
BURST_CPU_SECONDS = 0.005  # the threads run at the agent's priority, so they rest after this much work
REST_SECONDS = 0.015
SWEEP_SECONDS = 2.0
MAX_COUNTED = 1024  # more messages than a socket holds, so only a flood lasts longer
_CREDENTIALS = struct.Struct("3i")


class Offers:
    """The callbacks are called on other threads. `close` blocks."""

    def __init__(
        self,
        control: Path,
        on_offer: Callable[[], object],
        on_error: Callable[[OSError], object],
    ) -> None:
        self._is_wanted = self._is_passing = self._had_credit = False
        self._flag = control / PASSING_FLAG
        self._on_offer, self._on_error = on_offer, on_error
        self._lock = threading.Lock()
        self._unanswered: dict[socket.socket, int] = {}
        self._sender = 0  # of the latest offer on the inherited descriptor
        self._waiting: set[int] = set()  # the processes whose offers are held, if known
        self._workers: set[int] = set()  # and those that have made any
        self._writers: list[int] = []  # of the FIFOs whose readers wait
        self._connections: dict[int, socket.socket] = {}
        self._rested_at = threading.local()
        self._is_closing = self._has_had_readers = False
        with ExitStack() as stack:
            self._inherited, theirs = map(stack.enter_context, socket.socketpair())
            self.job_end = theirs.fileno()
            self.credit = Credit(self._inherited, theirs)
            self._listener = stack.enter_context(socket.socket(socket.AF_UNIX))
            for end in (self._inherited, self._listener):
                end.setblocking(False)
                end.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
            _listen(self._listener, control / OFFER_SOCKET)
            self._nudge = os.eventfd(0)
            stack.callback(os.close, self._nudge)
            self._path = OfferPath(control / OFFER_PATH, self._take_reader, on_error)
            self._descriptors = stack.pop_all()
        self._thread = threading.Thread(target=self._serve, name="job-offers", daemon=True)
        self._thread.start()

    def set_wanted(self, is_wanted: bool) -> None:
        """Any offer that begins after this returns is held, if they are wanted."""
        with self._lock:
            self._is_wanted = is_wanted
            self._review()

    def answer(self) -> None:
        with self._lock:
            if self._inherited in self._unanswered:
                self.credit.observe(self._sender)
            self._answer()
            self._review()

    def offerers(self, pids: list[int]) -> tuple[set[int], set[int]]:
        """Those of the job's processes that wait for an answer, and those that have offered. It blocks."""
        readers = readers_of_the_path(pids) if self._writers else set()
        with self._lock:
            self._workers.intersection_update(pids)
            return self._waiting | readers, set(self._workers)

    def is_awaited(self) -> bool:
        """False if the job has closed whatever it made each held offer on, and so has gone on."""
        with self._lock:
            ends = [*self._writers, *(end.fileno() for end in self._unanswered)]
            return any(end >= 0 and not _is_hung_up(end) for end in ends)

    def close(self) -> None:
        self._is_closing = True
        os.eventfd_write(self._nudge, 1)
        self._thread.join()
        self._path.close()
        with self._lock:
            self._answer()
            self._flag.unlink(missing_ok=True)
            for connection in self._connections.values():
                connection.close()
            self._descriptors.close()

    @property
    def _is_holding(self) -> bool:
        return bool(self._unanswered or self._writers)

    def _answer(self) -> None:
        for connection, count in self._unanswered.items():
            _send_answers(connection, count)
        for writer in self._writers:
            self._path.release(writer)
        self._unanswered, self._writers, self._waiting = {}, [], set()

    def _review(self) -> None:
        is_passing = not (self._is_wanted or self._is_holding or self._is_closing)
        if is_passing == self._is_passing:
            return
        self._is_passing = is_passing
        try:
            self._open_short_cuts() if is_passing else self._close_short_cuts()
        except OSError as error:
            self._on_error(error)
        if self.credit.is_given or self._had_credit:
            os.eventfd_write(self._nudge, 1)
        self._had_credit = self.credit.is_given

    def _open_short_cuts(self) -> None:
        self._flag.touch()
        self.credit.give()
        self._path.set_empty(True)

    def _close_short_cuts(self) -> None:
        if self.credit.is_given:
            self.credit.take_back()
            self._count_offers()
            self.credit.settle()
        self._flag.unlink(missing_ok=True)
        self._path.set_empty(False)

    def _count_offers(self) -> None:
        for _ in range(MAX_COUNTED):
            if not (self._inherited.fileno() >= 0 and (offers := self._receive(self._inherited))):
                break
            self.credit.count(len(offers[1]))

    def _hold_or_answer(self, was_holding: bool) -> None:
        if self._is_closing or not (was_holding or self._is_wanted):
            self._answer()
            self._review()
        elif not was_holding:
            self._on_offer()

    def _serve(self) -> None:
        swept_at = time.monotonic()
        while not self._is_closing:
            poller = select.poll()
            for descriptor in (self._nudge, *self._connections):
                poller.register(descriptor, select.POLLIN)
            with self._lock:
                has_credit = self.credit.is_given
                if (inherited := self._inherited.fileno()) >= 0:
                    poller.register(inherited, select.POLLOUT if has_credit else select.POLLIN)
            if len(self._connections) < MAX_CONNECTIONS:
                poller.register(self._listener, select.POLLIN)
            sweeps = has_credit or self._has_had_readers
            for descriptor, _ in poller.poll(1000 * SWEEP_SECONDS if sweeps else None):
                self._take(descriptor)
            if sweeps and time.monotonic() - swept_at >= SWEEP_SECONDS:
                self._take(inherited)
                self._path.sweep()
                swept_at = time.monotonic()
            self._rest_if_busy()

    def _take(self, descriptor: int) -> None:
        with self._lock:
            if descriptor == self._nudge:
                os.eventfd_read(descriptor)
            elif descriptor == self._listener.fileno():
                self._accept()
            elif descriptor in self._connections:
                self._take_bytes(self._connections[descriptor])
            elif self.credit.is_given:
                self._count_offers()
                self.credit.top_up()
            elif self._inherited.fileno() >= 0:
                self._take_bytes(self._inherited)

    def _accept(self) -> None:
        try:
            connection, _ = self._listener.accept()
        except OSError as error:
            self._on_error(error)
        else:
            connection.setblocking(False)
            self._connections[connection.fileno()] = connection

    def _take_bytes(self, connection: socket.socket) -> None:
        if offers := self._receive(connection):
            (sender, data), was_holding = offers, self._is_holding
            count = len(data) if connection is self._inherited else 1
            self._sender = sender if connection is self._inherited else self._sender
            self._waiting.add(sender)
            if len(self._workers) < MAX_COUNTED:
                self._workers.add(sender)
            self._unanswered[connection] = min(self._unanswered.get(connection, 0) + count, READ_BYTES)
            self._hold_or_answer(was_holding)

    def _receive(self, connection: socket.socket) -> tuple[int, bytes] | None:
        """A process, and what it has sent."""
        try:
            data, notes, _, _ = connection.recvmsg(READ_BYTES, socket.CMSG_SPACE(_CREDENTIALS.size))
        except BlockingIOError:
            return None
        except ConnectionError:
            data = b""
        if not data:
            self._connections.pop(connection.fileno(), None)
            connection.close()
            return None
        return _CREDENTIALS.unpack(notes[0][2])[0], data

    def _take_reader(self, writer: int) -> None:
        if not self._has_had_readers:
            self._has_had_readers = True
            os.eventfd_write(self._nudge, 1)
        if _is_hung_up(writer):  # one that closes it unread has made no offer
            self._path.release(writer)
        else:
            with self._lock:
                was_holding = self._is_holding
                self._writers.append(writer)
                self._hold_or_answer(was_holding)
        self._rest_if_busy()

    def _rest_if_busy(self) -> None:
        if time.thread_time() - getattr(self._rested_at, "seconds", 0.0) > BURST_CPU_SECONDS:
            time.sleep(REST_SECONDS)
            self._rested_at.seconds = time.thread_time()


def _is_hung_up(descriptor: int) -> bool:
    poller = select.poll()
    poller.register(descriptor, 0)
    return bool(poller.poll(0))


def _send_answers(connection: socket.socket, count: int) -> None:
    with suppress(OSError):  # the job does not read its answers
        connection.send(b"\n" * count)


def _listen(listener: socket.socket, path: Path) -> None:
    path.unlink(missing_ok=True)
    folder = os.open(path.parent, os.O_PATH)
    try:
        listener.bind(f"/proc/self/fd/{folder}/{path.name}")  # a socket's own name holds only 107 bytes
    finally:
        os.close(folder)
    path.chmod(0o666)
    listener.listen(socket.SOMAXCONN)
