"""Carries a job's output and safe-point offers, on a thread, so that a flood never reaches the event loop.

The job holds only pipes. It cannot truncate, seek in or rewrite the files behind them.
"""

import fcntl
import os
import select
import socket
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from tidepool.host.runtime.interface import OutputPositions
from tidepool.host.runtime.spool_file import SpoolFile

READ_BYTES = 1 << 16
BURST_CPU_SECONDS = 0.005  # the thread runs at the agent's priority, so it rests after this much work
REST_SECONDS = 0.015


class Channels:
    """`on_offer` and `on_error` are called on other threads. `drain` and `close` block."""

    def __init__(
        self, stdout: Path, stderr: Path, on_offer: Callable[[], object], on_error: Callable[[], object]
    ) -> None:
        self.wanted = False
        self.error: OSError | None = None  # once set, the files lack some of the output
        self._on_offer, self._on_error = on_offer, on_error
        self._unanswered = 0
        self._output_lock = threading.Lock()
        self._offer_lock = threading.Lock()
        self._files: dict[int, SpoolFile] = {}  # by the pipe that feeds each
        self.job_ends: list[int] = []  # stdout, stderr, and the socket for offers
        with ExitStack() as stack:
            for path in (stdout, stderr):
                self._open_stream(path, stack)
            self._offers, theirs = socket.socketpair()
            stack.enter_context(self._offers)
            stack.enter_context(theirs)
            self._offers.setblocking(False)
            self.job_ends.append(theirs.fileno())
            self._closing = os.eventfd(0)
            stack.callback(os.close, self._closing)
            self._descriptors = stack.pop_all()
        self._thread = threading.Thread(target=self._carry, name="job-channels", daemon=True)
        self._thread.start()

    def drain(self) -> OutputPositions | None:
        """Moves all that the job has written into the files. None if they are closed or incomplete."""
        with self._output_lock:
            for pipe in self._files:
                self._copy(pipe, fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ))
            if self.error or not self._files:
                return None
            try:
                return OutputPositions(*(file.mark() for file in self._files.values()))
            except OSError as error:
                self.error = error
                self._on_error()
                return None

    def answer(self) -> None:
        with self._offer_lock:
            self._reply(self._unanswered)
            self._unanswered = 0

    def is_between_offers(self) -> bool:
        """Whether a stopped job has no offer on its way, unanswered, or with an answer still to be read."""
        with self._offer_lock:
            poller = select.poll()
            for end in (self._offers.fileno(), self.job_ends[-1]):
                poller.register(end, select.POLLIN)
            return not (self._unanswered or poller.poll(0))

    def close(self) -> None:
        """Completes the files, once the job is gone."""
        os.eventfd_write(self._closing, 1)
        self._thread.join()
        self.drain()
        with self._output_lock, self._offer_lock:
            self._files.clear()
            self._unanswered = 0
            self._descriptors.close()

    def _open_stream(self, path: Path, stack: ExitStack) -> None:
        file = SpoolFile(path)
        stack.callback(file.close)
        ours, theirs = os.pipe()
        stack.callback(os.close, ours)
        stack.callback(os.close, theirs)
        os.set_blocking(ours, False)
        os.fchmod(theirs, 0o622)  # lets a job under another user open /dev/stdout
        self._files[ours] = file
        self.job_ends.append(theirs)

    def _carry(self) -> None:
        poller = select.poll()
        for descriptor in (*self._files, self._offers.fileno(), self._closing):
            poller.register(descriptor, select.POLLIN)
        rested_at = time.thread_time()
        while True:
            for descriptor, _ in poller.poll():
                if descriptor == self._closing:
                    return
                if descriptor in self._files:
                    with self._output_lock:
                        self._copy(descriptor, READ_BYTES)
                elif not self._take_offers():
                    poller.unregister(descriptor)
            if time.thread_time() - rested_at > BURST_CPU_SECONDS:
                time.sleep(REST_SECONDS)
                rested_at = time.thread_time()

    def _copy(self, pipe: int, limit: int) -> None:
        try:
            data = os.read(pipe, limit)
            if not self.error:
                self._files[pipe].append(data)
        except BlockingIOError:
            pass
        except OSError as error:
            self.error = error
            self._on_error()

    def _take_offers(self) -> bool:
        """False once the job has shut the socket down."""
        with self._offer_lock:
            try:
                count = len(self._offers.recv(READ_BYTES))
            except BlockingIOError:
                return True
            if self._unanswered:
                self._unanswered = min(self._unanswered + count, READ_BYTES)
            elif self.wanted and count:
                self._unanswered = count
                self._on_offer()
            else:
                self._reply(count)
        return count > 0

    def _reply(self, count: int) -> None:
        if count:
            with suppress(BlockingIOError, BrokenPipeError):  # the job does not read its answers
                self._offers.send(b"\n" * count)
