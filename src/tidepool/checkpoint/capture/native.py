"""Calls native.c, whose comments explain these types. Every call releases the interpreter's lock."""

from __future__ import annotations

import ctypes
import errno
import os
from ctypes import Structure, c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p
from functools import cache

from tidepool.checkpoint.capture.building import library
from tidepool.checkpoint.errors import NoRoom
from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.model.reasons import LENT_ROOM

IN_FILE = 2**31
PACKED = 2**29
SPARE_PAGES = 256
PART_BYTES = 32
HOLD_NONE, HOLD_CHANGED, HOLD_ALL = range(3)
KEY_BYTES = PAGE + 192 + 160  # before the fingerprint of zeros
ROW = [
    *(("size", "u8"), ("anchor", "u8"), ("name", "u4"), ("position", "u4"), ("former", "i4")),
    *(("owner", "i4"), ("present", "u2"), ("changed", "u2"), ("folder", "i4")),
    *(("parts", "u4"), ("prints", "u4", 2), ("skipped", "u2"), ("shared", "u2")),
]
STATUS = [
    *((field, "i8") for field in ("mode", "size", "allocated", "links", "seconds", "nanoseconds")),
    *(("device", "u8"), ("inode", "u8"), ("access", "i8"), ("changed", "u8")),
]


class Anchors(Structure):
    _fields_ = (("sorted", c_void_p), ("count", c_uint64), ("sieve", c_void_p), ("bits", c_uint64))


class Supply(Structure):
    _fields_ = (("listed", c_void_p), *((field, c_uint64) for field in ("count", "fresh", "limit", "taken")))


class Pool(Structure):
    _fields_ = (
        ("memory", c_void_p),
        ("file", c_int64),
        ("in_memory", Supply),
        ("in_file", Supply),
        ("pack_slots", c_void_p),
    )


class KeptParts(Structure):
    _fields_ = (("of_blocks", c_void_p), ("free", Supply), ("formers", c_void_p))


class Pass(Structure):
    _fields_ = (
        *(
            ("key", c_void_p),
            ("formers", c_void_p),
            ("former_spans", c_void_p),
            ("pool", c_void_p),
            ("hold", c_int64),
        ),
        *(("early_prints", c_void_p), ("early_slots", c_void_p), ("dirty", c_void_p), ("kept", c_void_p)),
    )


class Task(Structure):
    _fields_ = (
        *(("names", c_char_p), ("file", c_int64)),
        *(("mapped", c_void_p), ("mapped_blocks", c_uint64), ("process", c_int64)),
        *(("rows", c_void_p), ("prints", c_void_p), ("slots", c_void_p)),
        *(("count", c_uint64), ("done", c_uint64), ("start", c_uint64), ("given", c_void_p)),
        *(("block_names", c_void_p), ("packer", c_void_p)),
    )


@cache
def calls() -> ctypes.CDLL:
    loaded = ctypes.CDLL(str(library()), use_errno=True)
    loaded.fingerprint.argtypes = c_void_p, c_void_p, c_size_t, c_void_p
    loaded.fingerprint_in.argtypes = c_void_p, c_int, c_void_p, c_size_t, c_void_p
    loaded.anchors.argtypes = c_void_p, c_void_p, c_size_t, c_void_p
    loaded.find_lenders.argtypes = c_void_p, c_void_p, c_void_p, c_size_t, c_int64, c_void_p, c_void_p
    loaded.find_anchors.argtypes = c_void_p, c_size_t, c_void_p, c_void_p, c_size_t
    loaded.gather.argtypes = c_void_p, c_void_p, c_void_p, c_size_t, c_void_p
    loaded.read_slots.argtypes = (
        c_int,
        c_int,
        c_void_p,
        c_void_p,
        c_size_t,
        c_void_p,
        c_void_p,
        c_int,
        c_size_t,
    )
    loaded.hash_pages.argtypes = c_void_p, c_void_p, c_void_p, c_size_t, c_void_p
    loaded.join_parts.argtypes = c_void_p, c_void_p, c_size_t, c_void_p
    loaded.add_to_sums.argtypes = c_void_p, c_void_p, c_size_t, c_void_p, c_void_p, c_void_p
    loaded.look.argtypes = c_void_p, c_char_p, c_void_p, c_size_t, c_void_p
    loaded.madvise.argtypes = c_void_p, c_size_t, c_int  # libc's, since `mmap`'s keeps the lock
    loaded.mincore.argtypes = c_void_p, c_size_t, c_void_p
    loaded.use_vectors(512)
    return loaded


def check(error: int) -> None:
    if error == errno.ENODATA:
        raise OSError("A file changed while it was being read")
    if error == errno.EFBIG:
        raise NoRoom(f"The checkpoint does not fit in the memory and disk {LENT_ROOM}")
    if error:
        raise OSError(error, os.strerror(error))


def address(array: Array) -> int:
    assert array.flags.c_contiguous
    return array.ctypes.data


def anchors(pages: Array, wanted: Array) -> Array:
    """Of the pages with those indices."""
    wanted, found = np.ascontiguousarray(wanted, np.int64), np.empty(len(wanted), np.uint64)
    calls().anchors(address(pages), address(wanted), len(wanted), address(found))
    return found


class Key:
    """No job ever sees it or a fingerprint, and neither leaves the agent's memory."""

    def __init__(self, known: bytes = b"") -> None:
        """One that is `known` guards only against faults."""
        room = np.zeros(KEY_BYTES + 16 + 64, np.uint8)
        self.bytes = room[-address(room) % 64 :][: KEY_BYTES + 16]
        self.bytes[:KEY_BYTES] = np.frombuffer(known or os.urandom(KEY_BYTES), np.uint8)
        self.address = address(self.bytes)
        self.bytes[KEY_BYTES:] = self.fingerprints(np.zeros(PAGE, np.uint8)).view(np.uint8)

    def fingerprints(self, pages: Array) -> Array:
        """Two words for each page."""
        prints = np.empty((pages.nbytes // PAGE, 2), np.uint64)
        calls().fingerprint(address(self.bytes), address(pages), len(prints), address(prints))
        return prints

    def fingerprints_in(self, file: int, pages: Array) -> Array:
        """Likewise, for the pages of a file that have those numbers."""
        pages, prints = np.ascontiguousarray(pages, np.int64), np.empty((len(pages), 2), np.uint64)
        check(calls().fingerprint_in(address(self.bytes), file, address(pages), len(pages), address(prints)))
        return prints
