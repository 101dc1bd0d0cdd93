"""What the steps of a save and a restore cost on this machine by themselves, and what they add up to."""

import ctypes
import mmap
import os
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
import zstandard
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from drills.bench.gauges import require

SIZE, PIECE = 2**28, 2**18
PIECES = range(0, SIZE, PIECE)


class Packing(NamedTuple):
    share: float  # of the bytes that is left
    pack: float  # CPU seconds a plain byte
    unpack: float


def _cost(
    work: Callable[[], object], size: int = SIZE, clock: Callable[[], float] = time.process_time
) -> float:
    """Seconds a byte: the best of three."""
    laps = []
    for _ in range(3):
        began = clock()
        work()
        laps.append(clock() - began)
    return min(laps) / size


def _memory(size: int, advice: int = mmap.MADV_HUGEPAGE) -> mmap.mmap:
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    memory.madvise(advice)
    np.frombuffer(memory, np.uint8)[::4096] = 1
    return memory


class Roofline:
    """Each attribute is in CPU seconds a byte, but `disk`, which is in seconds."""

    def __init__(self) -> None:
        self.cores = len(os.sched_getaffinity(0))
        piece, state = _memory(PIECE), _memory(SIZE, mmap.MADV_NOHUGEPAGE)
        piece[:] = os.urandom(PIECE)
        self.touch = _cost(lambda: _memory(SIZE))
        self.read = _cost(lambda: self._read_as_another_process(state, piece))
        self.hash = _cost(lambda: [blake3(piece).digest() for _ in PIECES])
        cipher, plain, sealed = AESGCM(os.urandom(32)), piece[:], bytearray(PIECE + 16)
        self.cipher = _cost(
            lambda: [cipher.encrypt_into(os.urandom(12), plain, None, sealed) for _ in PIECES]
        )
        self.hop = _cost(lambda: self._hop(piece))
        with open(os.open(".", os.O_TMPFILE | os.O_RDWR | os.O_DIRECT), "r+b", buffering=0) as file:

            def write() -> None:
                os.pwrite(file.fileno(), state, 0)
                os.fsync(file.fileno())

            self.write = _cost(write)
            self.disk = _cost(lambda: os.preadv(file.fileno(), [state], 0), clock=time.monotonic)

    def save(self, size: float, changed: float, packing: Packing) -> float:
        """CPU seconds: read all, pack what changed, and hash, send and write that for two holders."""
        carrying = 3 * self.hash + 4 * self.cipher + 2 * self.hop + 2 * self.write
        return size * self.read + changed * (packing.pack + packing.share * carrying)

    def pause(self, size: float) -> float:
        """Every page is read once, on every core, since the kernel need not say which ones changed."""
        return size * self.read / self.cores

    def restore(self, size: float, packing: Packing) -> float:
        """From a holder's disk into new memory, on every core, with no time to notice the loss."""
        cpu = packing.share * self.hash + packing.unpack + self.touch
        return size * max(packing.share * self.disk, cpu / self.cores)

    @staticmethod
    def _read_as_another_process(state: mmap.mmap, piece: mmap.mmap) -> None:
        read, vector = ctypes.CDLL(None).process_vm_readv, ctypes.c_size_t * 2
        source, target = (np.frombuffer(each, np.uint8).ctypes.data for each in (state, piece))
        one, pid = ctypes.c_size_t(1), os.getpid()
        for at in PIECES:
            size = read(pid, vector(target, PIECE), one, vector(source + at, PIECE), one, ctypes.c_size_t(0))
            require(size == PIECE, "process_vm_readv works")

    @staticmethod
    def _hop(piece: mmap.mmap) -> None:
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            socket.create_connection(listener.getsockname()) as near,
            listener.accept()[0] as far,
            ThreadPoolExecutor(1) as thread,
        ):
            into = bytearray(PIECE)
            reading = thread.submit(lambda: [far.recv_into(into, PIECE, socket.MSG_WAITALL) for _ in PIECES])
            for _ in PIECES:
                near.sendall(piece)
            reading.result()


def best_packing(sample: Sequence[bytes]) -> Packing:
    """Of zstd -1 on the runs and on their byte planes, the one that leaves less. Planes are made free."""
    planes = [plane.tobytes() for run in sample for plane in np.frombuffer(run, np.uint8).reshape(-1, 8).T]
    return min(_packing(sample), _packing(planes))


def _packing(parts: Sequence[bytes]) -> Packing:
    pack, unpack = zstandard.ZstdCompressor(1).compress, zstandard.ZstdDecompressor().decompress
    frames, size = list(map(pack, parts)), sum(map(len, parts))
    costs = _cost(lambda: list(map(pack, parts)), size), _cost(lambda: list(map(unpack, frames)), size)
    return Packing(sum(map(len, frames)) / size, *costs)
