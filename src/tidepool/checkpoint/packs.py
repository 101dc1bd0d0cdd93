"""A *pack* is a run of up to 32 pages, compressed together, under a digest of its own bytes.

Packs are what travels and what is kept. A page's *address* says where its pack lies, and where it is in that:

    bits 26 to 63   the pack's offset, in units of 64 bytes; so bits 32 to 63 are its first slot
    bits 14 to 25   its length in those units, or 0 for a bare page that an earlier release stored
    bits 7 to 13    its count of pages
    bits 0 to 6     the page's index among them
"""

from __future__ import annotations

import ctypes
import errno
import threading
from ctypes import c_int64, c_size_t, c_void_p
from functools import cache
from importlib.util import find_spec
from typing import NamedTuple
from weakref import finalize

from blake3 import blake3

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.native import address as pointer
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables.arrays import PAGE, Array, np

MOST_PAGES = 32
SPAN_ROWS = 16  # no pack reaches further, or reading a stretch of the state would unpack much else
UNIT = 64
SLOT_BIT, _OFFSET_BIT, _LENGTH_BIT, _COUNT_BIT = 32, 26, 14, 7
_DIGEST_BYTES = 16
_SCRATCH_BYTES = 33 * PAGE  # for the planes of packs.c, or its pages
_DIGEST_SEED = b"tidepool pack digest"
_LEVEL, _CODE_LITERALS = 100, 1002  # libzstd's parameters
_MATCHING, _CODING = {_LEVEL: 1}, {_LEVEL: -1000, _CODE_LITERALS: 1}


class Packs(NamedTuple):
    content: Array  # bytes: packs, end to end
    addresses: Array  # within that, of the pages that are wanted, in their order

    @classmethod
    def parse(cls, content: bytes | memoryview) -> Packs:
        """With all their pages. Raises `BadCopy`, but does not check digests."""
        octets = np.frombuffer(content, np.uint8)
        if (count := _calls().list_pages(start := pointer(octets), len(octets), None)) < 0:
            raise BadCopy("A pack is malformed.")
        _calls().list_pages(start, len(octets), pointer(addresses := np.empty(count, np.uint64)))
        return cls(octets, addresses)

    def then(self, other: Packs) -> Packs:
        later = moved(other.addresses, len(self.content))
        return Packs(np.concatenate([self.content, other.content]), np.concatenate([self.addresses, later]))

    def without_gaps(self) -> Packs:
        firsts = distinct(self.addresses)
        starts, sizes = offsets(firsts), lengths(firsts)
        shifts = np.cumsum(sizes) - sizes - starts
        if not len(firsts) or (shifts == shifts[0]).all():
            content = self.content[starts[0] if len(firsts) else 0 :][: sizes.sum()]
        else:
            content = np.frombuffer(b"".join(self.each()), np.uint8)
        return Packs(
            content, moved(self.addresses, shifts[np.searchsorted(firsts, packs_of(self.addresses))])
        )

    def each(self) -> list[memoryview]:
        """Bare pages are left out."""
        firsts, content = distinct(self.addresses), self.content.data
        firsts = firsts[counts(firsts) > 0]
        extents = zip(offsets(firsts).tolist(), lengths(firsts).tolist(), strict=True)
        return [content[at : at + length] for at, length in extents]

    def digests(self) -> bytes:
        """As the packs give them, in the order in which those lie."""
        return self._digests(None)

    def check(self) -> bytes:
        """Returns the `digests`, or raises `BadCopy`."""
        return self._digests(_digest_key())

    def _digests(self, key: native.Key | None) -> bytes:
        addresses, found = np.sort(self.addresses), np.empty((len(self.addresses), _DIGEST_BYTES), np.uint8)
        source = pointer(self.content), self.content.nbytes, pointer(addresses), len(addresses)
        if (count := _calls().list_digests(key and key.address, *source, pointer(found))) < 0:
            raise BadCopy("A pack does not match its digest.")
        return found[:count].tobytes()

    def unpack(self, buffer: Array | None = None) -> Array:
        """Nothing is verified. Raises `BadCopy`."""
        count = len(self.addresses)
        pages = np.empty((count, PAGE), np.uint8) if buffer is None else buffer[:count]
        addresses = np.ascontiguousarray(self.addresses, np.uint64)
        order = np.argsort(addresses, kind="stable")
        assert pages.nbytes == count * PAGE
        source = pointer(self.content), self.content.nbytes, pointer(addresses), pointer(order), count
        if not _calls().unpack(packer(), *source, pointer(pages)):
            raise BadCopy("A pack cannot be unpacked.")
        return pages


def pack(pages: Array, rows: Array) -> Packs:
    """`rows` has each page's row. What it returns has been unpacked again, and compared with `pages`."""
    assert pages.nbytes == len(rows) * PAGE
    if not (packs := _pack(pointer(pages), None, rows, room := np.empty(room_for(len(rows)), np.uint8))):
        raise OSError(errno.EIO, "Pages did not unpack to what was packed. The host's memory may be faulty")
    return packs if 2 * len(packs.content) > len(room) else packs._replace(content=packs.content.copy())


def pack_held(
    pool: native.Pool, slots: Array, key: native.Key, prints: Array, rows: Array, room: Array
) -> Packs | None:
    """Likewise, straight from a runner's slots. None unless the packs unpack to pages with those `prints`."""
    assert slots.dtype == np.uint32 and len(slots) == len(prints) == len(rows)
    held = (c_void_p * 4)(ctypes.addressof(pool), key.address, pointer(slots), pointer(prints))
    return _pack(None, held, rows, room)


def room_for(pages: int) -> int:
    return pages * (PAGE + UNIT)


def _pack(pages: int | None, held: ctypes.Array[c_void_p] | None, rows: Array, room: Array) -> Packs | None:
    assert len(room) >= room_for(len(rows))
    spans, addresses = rows.astype(np.int64) // SPAN_ROWS, np.empty(len(rows), np.uint64)
    cuts = pointer(spans), len(rows), MOST_PAGES
    size = _calls().pack(packer(), pages, held, *cuts, pointer(room), pointer(addresses))
    return Packs(room[:size], addresses) if size or not len(rows) else None


def packed_bytes(pages: Array) -> int:
    """What so many neighbouring pages would take."""
    return len(pack(np.ascontiguousarray(pages), np.zeros(len(pages), np.int64)).content)


def offsets(addresses: Array) -> Array:
    return (addresses >> np.uint64(_OFFSET_BIT)).view(np.int64) * UNIT


def lengths(addresses: Array) -> Array:
    units = addresses.view(np.int64) >> _LENGTH_BIT & 4095
    return np.where(units, units * UNIT, PAGE)


def counts(addresses: Array) -> Array:
    """0 for a bare page."""
    return addresses.view(np.int64) >> _COUNT_BIT & 127


def weights(addresses: Array) -> Array:
    """Each page's share of its pack's bytes."""
    return lengths(addresses) / np.maximum(counts(addresses), 1)


def first_slots(addresses: Array) -> Array:
    return (addresses >> np.uint64(SLOT_BIT)).view(np.int64)


def packs_of(addresses: Array) -> Array:
    """For each page, the address of its pack's first."""
    return addresses >> np.uint64(_COUNT_BIT) << np.uint64(_COUNT_BIT)


def distinct(addresses: Array) -> Array:
    """The packs that those pages are in, in order."""
    firsts = packs_of(addresses)
    return _without_repeats(np.sort(_without_repeats(firsts)))


def moved(addresses: Array, by_bytes: Array | int) -> Array:
    return (addresses.view(np.int64) + (by_bytes // UNIT << _OFFSET_BIT)).view(np.uint64)


def slots_under(addresses: Array) -> Array:
    """In order. An address of 0 has none."""
    firsts = distinct(addresses)
    firsts = firsts[firsts != 0]
    starts = first_slots(firsts)
    stops = -(-(offsets(firsts) + lengths(firsts)) // PAGE)
    return _without_repeats(_ranges(starts, stops - starts))


def _ranges(starts: Array, sizes: Array) -> Array:
    steps = np.arange(sizes.sum()) - np.repeat(np.cumsum(sizes) - sizes, sizes)
    values: Array = np.repeat(starts, sizes) + steps.astype(starts.dtype)
    return values


def _without_repeats(values: Array) -> Array:
    return values[np.concatenate(([True], values[1:] != values[:-1]))] if len(values) else values


@cache
def _calls() -> ctypes.CDLL:
    calls = native.calls()
    calls.pack.argtypes = c_void_p, c_void_p, c_void_p, c_void_p, c_size_t, c_size_t, c_void_p, c_void_p
    calls.list_pages.argtypes = c_void_p, c_size_t, c_void_p
    calls.list_digests.argtypes = c_void_p, c_void_p, c_size_t, c_void_p, c_size_t, c_void_p
    calls.pack.restype = calls.list_pages.restype = calls.list_digests.restype = c_int64
    calls.unpack.argtypes = c_void_p, c_void_p, c_size_t, c_void_p, c_void_p, c_size_t, c_void_p
    return calls


@cache
def _digest_key() -> native.Key:
    return native.Key(blake3(_DIGEST_SEED).digest(native.KEY_BYTES))


@cache
def _zstd() -> ctypes.CDLL:
    """The copy in the package `zstandard`, so that neither a host nor a build needs the system's."""
    spec = find_spec("zstandard._cffi")
    assert spec
    zstd = ctypes.CDLL(spec.origin)
    zstd.ZSTD_createCCtx.restype = zstd.ZSTD_createDCtx.restype = c_void_p
    return zstd


class _Packer:
    """The `Packer` of packs.c."""

    def __init__(self) -> None:
        zstd = _zstd()
        contexts = [self._compressor(settings) for settings in (_MATCHING, _CODING)]
        contexts.append(c_void_p(zstd.ZSTD_createDCtx()))
        finalize(self, zstd.ZSTD_freeDCtx, contexts[-1]).atexit = False
        if not all(contexts):
            raise MemoryError
        self._scratch = np.empty((3, _SCRATCH_BYTES), np.uint8)
        self._key = _digest_key()
        functions = (ctypes.cast(each, c_void_p) for each in (zstd.ZSTD_compress2, zstd.ZSTD_decompressDCtx))
        self.fields = (c_void_p * 12)(*functions, *contexts, *map(pointer, self._scratch), self._key.address)

    def _compressor(self, settings: dict[int, int]) -> c_void_p:
        context = c_void_p(_zstd().ZSTD_createCCtx())
        finalize(self, _zstd().ZSTD_freeCCtx, context).atexit = False
        for setting in settings.items() if context else ():
            _zstd().ZSTD_CCtx_setParameter(context, *setting)
        return context


_own = threading.local()


def packer() -> ctypes.Array[c_void_p]:
    """This thread's."""
    if not hasattr(_own, "packer"):
        _own.packer = _Packer()
    own: _Packer = _own.packer
    return own.fields
