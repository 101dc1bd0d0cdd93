"""Answers offers on TIDEPOOL_FD before they are made, so that the job need not wait for the agent.

A reader with a buffer would take many answers at once, and later run past a safe point that is being saved.
So only a job that has been seen to read one byte at a time is given any.
"""

import os
import select
import socket
from contextlib import suppress

from tidepool import process_tree
from tidepool.host.runtime.freezer import calls

BATCH = b"\n" * 64  # well below the number of unread offers that a socket holds
MOST_BATCHES = 4


class Credit:
    """Our end is writable only while the job is running short, which is the sign to `top_up`."""

    def __init__(self, ours: socket.socket, theirs: socket.socket) -> None:
        self.is_given = False
        self.is_overdrawn = False  # answers were read that no offer was made for, so none can be trusted
        self._ours, self._theirs = ours, theirs
        self._is_earned = False
        self._ahead = 0  # answers sent, less offers received
        self._usual_buffer = ours.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) // 2  # Linux doubles it

    def observe(self, pid: int) -> None:
        """While that process waits for an answer."""
        for thread in process_tree.threads(pid):
            with suppress(OSError):
                call = calls.current(pid, thread)
                file = call.name in calls.READS and os.stat(f"/proc/{pid}/fd/{call.arguments[0]}")
                if file and os.path.samestat(file, os.fstat(self._theirs.fileno())):
                    self._is_earned = call.name == "read" and call.arguments[2] == 1

    def give(self) -> None:
        self.is_given = self._is_earned and not self.is_overdrawn and self._ours.fileno() >= 0
        if self.is_given:
            self._ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 0)  # the least

    def count(self, offers: int) -> None:
        self._ahead -= offers

    def top_up(self) -> None:
        """Count all the offers that have come first."""
        poller = select.poll()
        poller.register(self._ours, select.POLLOUT)
        with suppress(OSError):
            for _ in range(MOST_BATCHES):
                if poller.poll(0):
                    self._ahead += self._ours.send(BATCH)

    def take_back(self) -> None:
        """Then count all the offers that have come, and `settle`."""
        with suppress(OSError):
            while unread := self._theirs.recv(1 << 16, socket.MSG_DONTWAIT):
                self._ahead -= len(unread)

    def settle(self) -> None:
        self.is_given, self.is_overdrawn = False, self._ahead > 0
        with suppress(OSError):
            self._ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, self._usual_buffer)
            # An overdrawn count cannot tell whether an offer still waits for its answer.
            self._ours.send(BATCH if self.is_overdrawn else b"\n" * -self._ahead)
        self._ahead = 0
