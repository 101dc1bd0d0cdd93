"""Writes to the memory of the process at the other end of a socket, with one copy."""

from __future__ import annotations

import ctypes
import errno
import os
import select
import socket
import struct
from ctypes import c_int, c_ssize_t, c_ulong, c_void_p

from tidepool.checkpoint.tables.arrays import Array, np

_MOST_PIECES = 1024  # IOV_MAX
_CREDENTIALS = struct.Struct("3i")
_write = ctypes.CDLL(None, use_errno=True).process_vm_writev
_write.argtypes, _write.restype = (c_int, c_void_p, c_ulong, c_void_p, c_ulong, c_ulong), c_ssize_t


class Peer:
    """It must be waiting, with nothing to say. Any number of threads may write at once."""

    def __init__(self, line: socket.socket) -> None:
        self._line = line
        credentials = line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        self._pid = _CREDENTIALS.unpack(credentials)[0]

    def write(self, content: Array, offsets: Array, addresses: Array, lengths: Array) -> None:
        """Puts each of those pieces of `content` at its address."""
        pieces = np.empty((2, len(lengths), 2), np.int64)
        pieces[0, :, 0], pieces[1, :, 0], pieces[:, :, 1] = content.ctypes.data + offsets, addresses, lengths
        for first in range(0, len(lengths), _MOST_PIECES):
            here, there = pieces[:, first : first + _MOST_PIECES]
            self._require_waiting()
            done = _write(self._pid, here.ctypes.data, len(here), there.ctypes.data, len(there), 0)
            if done != here[:, 1].sum():
                code = ctypes.get_errno() if done < 0 else errno.EFAULT
                self._require_waiting()
                kind = ConnectionError if code == errno.ESRCH else OSError
                raise kind(f"its memory could not be written: {os.strerror(code)}")

    def _require_waiting(self) -> None:
        """A process closes its line before its id can be another's."""
        line = select.poll()
        line.register(self._line, select.POLLIN)
        if line.poll(0):
            raise ConnectionError("the engine hung up")
