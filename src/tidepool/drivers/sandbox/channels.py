"""Carries a job's output, on a thread, so that a flood never reaches the event loop.

The job holds only pipes. It cannot truncate, seek in or rewrite the files behind them.
"""

import errno
import fcntl
import os
import select
import sys
import termios
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from tidepool.drivers.interface import OutputPositions
from tidepool.files.spool_file import SpoolFile

READ_BYTES = 1 << 16
BURST_CPU_SECONDS = 0.005  # the thread runs at the agent's priority, so it rests after this much work
REST_SECONDS = 0.015


class Channels:
    """`on_error` is called on other threads. `drain` and `close` block."""

    def __init__(
        self,
        stdout: Path,
        stderr: Path,
        on_error: Callable[[], object],
        has_room: Callable[[], bool] = lambda: True,
    ) -> None:
        self._has_room = has_room
        self.error: OSError | None = None  # once set, the files lack some of the output
        self._on_error = on_error
        self._output_lock = threading.Lock()
        self._files: dict[int, SpoolFile] = {}  # by the pipe that feeds each
        self.job_ends: list[int] = []  # stdout and stderr
        with ExitStack() as stack:
            for path in (stdout, stderr):
                self._open_stream(path, stack)
            self._closing = os.eventfd(0)
            stack.callback(os.close, self._closing)
            self._descriptors = stack.pop_all()
        self._thread = threading.Thread(target=self._carry, name="job-channels", daemon=True)
        self._thread.start()

    def drain(self) -> OutputPositions | None:
        """Moves all that the job has written into the files. None if they are closed or incomplete."""
        with self._output_lock:
            for pipe in self._files:
                # One read takes one packet, and `splice` can fill a pipe beyond its size.
                unread = int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)
                while unread > 0 and (copied := self._copy(pipe)):
                    unread -= copied
            if self.error or not self._files:
                return None
            try:
                return OutputPositions(*(file.mark() for file in self._files.values()))
            except OSError as error:
                self.error = error
                self._on_error()
                return None

    def close(self) -> None:
        """Completes the files, once the job is gone."""
        os.eventfd_write(self._closing, 1)
        self._thread.join()
        self.drain()
        with self._output_lock:
            self._files.clear()
            self._descriptors.close()

    def _open_stream(self, path: Path, stack: ExitStack) -> None:
        file = SpoolFile(path)
        stack.callback(file.close)
        ours, theirs = os.pipe()
        stack.callback(os.close, ours)
        stack.callback(os.close, theirs)
        os.set_blocking(ours, False)
        os.fchmod(theirs, 0o666)  # lets a job under another user open /dev/stdout
        self._files[ours] = file
        self.job_ends.append(theirs)

    def _carry(self) -> None:
        try:
            self._keep_carrying()
        except Exception as error:  # or the job would wait for ever on a full pipe
            self.error = OSError(errno.EIO, f"the agent met an unexpected {type(error).__name__}")
            self._on_error()

    def _keep_carrying(self) -> None:
        poller = select.poll()
        for descriptor in (*self._files, self._closing):
            poller.register(descriptor, select.POLLIN)
        rested_at = time.thread_time()
        while True:
            for descriptor, _ in poller.poll():
                if descriptor == self._closing:
                    return
                if self._has_room():
                    with self._output_lock:
                        self._copy(descriptor)
                else:
                    time.sleep(REST_SECONDS)
            if time.thread_time() - rested_at > BURST_CPU_SECONDS:
                time.sleep(REST_SECONDS)
                rested_at = time.thread_time()

    def _copy(self, pipe: int) -> int:
        try:
            data = os.read(pipe, READ_BYTES)
            if not self.error:
                self._files[pipe].append(data)
            return len(data)
        except BlockingIOError:
            pass
        except OSError as error:
            self.error = error
            self._on_error()
        return 0
