"""Takes a job's offers of a safe point, on threads, so that a flood never reaches the event loop.

They come in three ways: a byte on the inherited descriptor, a byte on a connection of its own, which is how
`tidepool.guest` does it, or a read of a path. Once one is held, so is every other until all are answered.

While none is wanted, each way has a short cut that wakes nobody: `Credit`, a flag for `tidepool.guest`, and
an empty file at the path. They are only for a lone worker, as `Workers` needs each one's last offer.
"""

import os
import select
import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from tidepool.host.runtime.safe_points import processes
from tidepool.host.runtime.safe_points.credit import Credit
from tidepool.host.runtime.safe_points.history import Offerers, speaks_for
from tidepool.host.runtime.safe_points.offer_path import OfferPath
from tidepool.host.runtime.safe_points.ranks import rank_of
from tidepool.model.job_paths import BACKGROUND_PATH, OFFER_PATH, OFFER_SOCKET, PASSING_FLAG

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
        pids: Callable[[], list[int]],
        on_offer: Callable[[], object],
        on_error: Callable[[OSError], object],
    ) -> None:
        self._is_wanted = self._is_passing = self._had_credit = False
        self._flag = control / PASSING_FLAG
        self._readers: set[int] = set()  # of the path, at the last offer that was made so
        self._savers: set[int] = set()  # the processes that have offered to save in the background
        self.savers_inside: set[str] = set()  # all that ever have, as the job numbers them
        self._known: set[int] | None = None  # all the processes, while the path is an empty file
        self.history = Offerers()
        self._pids, self._on_offer, self._on_error = pids, on_offer, on_error
        self._lock = threading.Lock()
        self._unanswered: dict[socket.socket, int] = {}
        self._senders: dict[socket.socket, set[int]] = {}  # of the unanswered bytes
        self._writers: dict[int, str] = {}  # of the FIFOs whose readers wait, with each one's path
        self._waiting_at: dict[int, set[int]] = {}  # the readers of each of those
        self._others: list[tuple[int, Callable[[], object]]] = []
        self._paths: dict[str, OfferPath] = {}
        self._connections: dict[int, socket.socket] = {}
        self._rested_at = threading.local()
        self._is_closing = self._has_had_readers = self._holds_the_next = False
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
            with ExitStack() as opened:
                for name in (OFFER_PATH, BACKGROUND_PATH):
                    self._paths[name] = OfferPath(control / name, partial(self._take_reader, name), on_error)
                    opened.callback(self._paths[name].close)
                opened.pop_all()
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
            for pid in self._senders.get(self._inherited, ()):
                self.credit.observe(pid)
            self._answer()
            self._review()

    def gather_anew(self) -> bool:
        """Answers the plain offers of several workers, and holds their next ones in their place."""
        with self._lock:
            if self._others or BACKGROUND_PATH in self._writers.values() or not self.history.are_several():
                return False
            self._answer()
            self._holds_the_next = True
            return True

    def take(self, pid: int, release: Callable[[], object]) -> None:
        """An offer made for a process that is held by other means."""
        with self._lock:
            was_holding = self._is_holding
            self.history.note(pid)
            self._others.append((pid, release))
            self._hold_or_answer(was_holding)

    def forkers(self) -> dict[int, set[int]]:
        """The processes that wait to save in the background, by the descriptor that answers them."""
        with self._lock:
            writers = [writer for writer, name in self._writers.items() if name == BACKGROUND_PATH]
            return {writer: processes.holders_of([os.fstat(writer)], self._pids()) for writer in writers}

    def savers(self, but_forkers: bool = False) -> set[int]:
        """The living processes that have ever offered to save in the background, wanted or not."""
        forkers = self.forkers().values() if but_forkers else ()
        with self._lock:
            savers = self._savers.intersection(self._pids()) if self._savers else set()
        return savers - {speaks_for(pid) for pids in forkers for pid in pids}

    def waiting(self) -> set[int]:
        """The processes whose offers are held, without any that has given up waiting."""
        with self._lock:
            sharers = set(self._senders.get(self._inherited, ()))
            others = {pid for end, pids in self._senders.items() if end != self._inherited for pid in pids}
            others |= {pid for pid, _ in self._others}
            fifos = [os.fstat(writer) for writer in self._writers]
            earlier = self.history.themselves - sharers - others
        if sharers and earlier and (robbed := self._awaiting_answers(earlier & set(self._pids()))):
            # Answers on the shared descriptor go to whoever reads first, who may so have run past its offer.
            sharers = robbed | self._awaiting_answers(sharers)
        return sharers | others | (processes.holders_of(fifos, self._pids()) if fifos else set())

    def are_ranks_apart(self) -> bool:
        with self._lock:
            return bool(self._ranks_behind())

    def is_quiet(self) -> bool:
        """Whether a stopped job has no offer on its way, unanswered, or with an answer still to be read."""
        with self._lock:
            poller = select.poll()
            for end in (self._inherited.fileno(), self.job_end, self._listener.fileno()):
                poller.register(end, select.POLLIN)
            is_read = any(path.is_in_use() for path in self._paths.values())
            return not (self._is_holding or self._connections or is_read or poller.poll(0))

    def close(self) -> None:
        self._is_closing = True
        os.eventfd_write(self._nudge, 1)
        self._thread.join()
        for path in self._paths.values():
            path.close()
        with self._lock:
            self._answer()
            self._flag.unlink(missing_ok=True)
            for connection in self._connections.values():
                connection.close()
            self._descriptors.close()

    @property
    def _is_holding(self) -> bool:
        return bool(self._unanswered or self._writers or self._others or self._holds_the_next)

    def _awaiting_answers(self, pids: set[int]) -> set[int]:
        return {pid for pid in pids if processes.read_in_progress(pid, self.job_end)}

    def _answer(self) -> None:
        self.history.answered()
        for connection, count in self._unanswered.items():
            _send_answers(connection, count)
        for writer, name in self._writers.items():
            self._paths[name].release(writer)
        for _, release in self._others:
            release()
        self._unanswered, self._senders, self._writers, self._others = {}, {}, {}, []
        self._waiting_at, self._holds_the_next = {}, False

    def _ranks_behind(self) -> set[int]:
        plain = (self._waiting_at[writer] for writer, name in self._writers.items() if name == OFFER_PATH)
        held = set[int]().union(*plain, *self._senders.values())
        return self.history.ranks.behind(held) if self.history.has_ranks else set()

    def _send_ranks_on(self) -> None:
        """Not one that shares its answer with the foremost."""
        behind = self._ranks_behind()
        for connection in [each for each, pids in self._senders.items() if pids <= behind]:
            self.history.sent_on(self._senders.pop(connection))
            _send_answers(connection, self._unanswered.pop(connection))
        for writer in [each for each, pids in self._waiting_at.items() if pids <= behind]:
            self.history.sent_on(self._waiting_at.pop(writer))
            self._paths[self._writers.pop(writer)].release(writer)

    def _review(self) -> None:
        is_passing = not (
            self._is_wanted or self._is_holding or self._is_closing or self.history.are_several()
        )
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
        """The empty file tells of nobody, so it is only for a job whose processes have all offered."""
        self._flag.touch()
        if self.history.may_hide_threads():
            return
        self.credit.give()
        counts = self.history.counts
        reads_again = any(counts.get(pid, 0) > 1 for pid in self._readers)
        if reads_again and (pids := set(self._pids()[1:])) <= counts.keys():
            self._known = pids
            self._paths[OFFER_PATH].set_empty(True)

    def _close_short_cuts(self) -> None:
        if self.credit.is_given:
            self.credit.take_back()
            self._count_offers()
            self.credit.settle()
        self._flag.unlink(missing_ok=True)
        if self._known is not None:
            self._paths[OFFER_PATH].set_empty(False)
            pids = set(self._pids()[1:])
            self.history.suspects = (self.history.suspects & pids) | (pids - self._known)
            self._known = None

    def _count_offers(self) -> None:
        for _ in range(MAX_COUNTED):
            if not (self._inherited.fileno() >= 0 and (offers := self._receive(self._inherited))):
                break
            self.history.note(offers[0], is_held=False)
            self.credit.count(len(offers[1]))

    def _hold_or_answer(self, was_holding: bool) -> None:
        if self._is_closing or not (was_holding or self._is_wanted):
            self._answer()
            self._review()
        elif not was_holding:
            self._on_offer()
        else:
            self._send_ranks_on()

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
                for path in self._paths.values():
                    path.sweep()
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
            self.history.note_thread(sender, data)
            self.history.note(sender)
            count = len(data) if connection is self._inherited else 1
            self._senders.setdefault(connection, set()).add(sender)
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
            self._senders.pop(connection, None)
            connection.close()
            return None
        return _CREDENTIALS.unpack(notes[0][2])[0], data

    def _take_reader(self, name: str, writer: int) -> None:
        """The reader's `open` may not have returned yet. One that closes it unread has made no offer."""
        if not self._has_had_readers:
            self._has_had_readers = True
            os.eventfd_write(self._nudge, 1)
        gone, pause = select.poll(), 0.0001
        gone.register(writer, 0)
        while not (readers := processes.holders_of([os.fstat(writer)], self._pids())):
            if gone.poll(0) or self._is_closing or pause > SWEEP_SECONDS:
                return self._paths[name].release(writer)
            time.sleep(pause)
            pause *= 2
        if any(map(rank_of, readers)):  # another may have opened it too, and must be counted
            processes.let_run(self._pids()[1:], SWEEP_SECONDS)
            readers |= processes.holders_of([os.fstat(writer)], self._pids())
        with self._lock:
            was_holding = self._is_holding
            for reader in readers:
                self.history.note_thread(reader)
                self.history.note(reader)
            if name == BACKGROUND_PATH:
                self._savers = self._savers.intersection(self._pids()) | set(map(speaks_for, readers))
                self.savers_inside |= {processes.pid_inside(pid) for pid in self._savers}
            self._writers[writer], self._waiting_at[writer], self._readers = name, readers, readers
            self._hold_or_answer(was_holding)
        return self._rest_if_busy()

    def _rest_if_busy(self) -> None:
        if time.thread_time() - getattr(self._rested_at, "seconds", 0.0) > BURST_CPU_SECONDS:
            time.sleep(REST_SECONDS)
            self._rested_at.seconds = time.thread_time()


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
