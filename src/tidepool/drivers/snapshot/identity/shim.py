"""The shim as a library of process 1, which thereby sees exactly what the job sees."""

import ctypes
import mmap
import os
import struct
from array import array

from tidepool.drivers.snapshot.identity.layout import NEXT, RECORD, WAYS_IN

_AT_FDCWD, _BATCH = -100, 2048
_LOAD, _WRITABLE = 1, 2
_JUMP = 0xE9


class Shim:
    def __init__(self, library: str) -> None:
        self._path, self._library = library, ctypes.CDLL(library)
        self._records = ctypes.create_string_buffer(_BATCH * RECORD.size)
        self._text = ctypes.create_string_buffer(_BATCH * 32)

    def place(self) -> int:
        return self._call("own_place")

    def map_table(self, path: bytes) -> None:
        self._checked("set_up", path)

    def fill_indexes(self, table: mmap.mmap, entries: int) -> None:
        self._call("fill_indexes", _address(table), entries)

    def code(self) -> bytes:
        """As it lies in memory. It has no data that changes, and no relocations."""
        with open(self._path, "rb") as file:
            elf, code = file.read(), b""
        (start,), (count,) = struct.unpack_from("Q", elf, 32), struct.unpack_from("H", elf, 56)
        for kind, flags, at, address, _, size, _, _ in struct.iter_unpack(
            "2I6Q", elf[start : start + 56 * count]
        ):
            if kind == _LOAD and not flags & _WRITABLE:
                code = code.ljust(address, b"\0") + elf[at : at + size]
        for name, at in WAYS_IN.items():
            jump = struct.pack("<Bi", _JUMP, self._offset_of(name) - (at + 5))
            code = code[:at] + jump + code[at + 5 :]
        return bytes(4) + code[4:]  # or the engine would take it for a vDSO, and step threads through it

    def _offset_of(self, name: str) -> int:
        loaded_at = ctypes.c_long.from_address(self._library._handle).value  # a handle is a `link_map`
        return (ctypes.cast(self._library[name], ctypes.c_void_p).value or 0) - loaded_at

    def key(self, folder: int, name: bytes) -> int:
        return self._call("hash_name", folder, name) % 2**64

    def describe(self, path: bytes, key: int = 0) -> bytes:
        """A record that belongs to no listing."""
        record = ctypes.create_string_buffer(key.to_bytes(8, "little"), RECORD.size)
        self._checked("describe", _AT_FDCWD, path, 0, ctypes.addressof(record))
        return record.raw

    def describe_entries(
        self, folder: int, key: int, names_all: bool, wires: list[bytes]
    ) -> tuple[bytes, list[bytes]]:
        """A record for each name, in order, and the names: all, or only the folders'."""
        keys = array("Q", [len(wires), *sorted(self.key(key, name) for name in wires)])
        records, names = bytearray(), []
        at, text = ctypes.addressof(self._records), ctypes.addressof(self._text)
        position = 0  # of which the kernel may keep only a part
        while count := self._checked(
            "describe_entries", folder, key, at, text, names_all, position, keys.buffer_info()[0]
        ):
            records += ctypes.string_at(at, count * RECORD.size)
            position = RECORD.unpack(records[-RECORD.size :])[NEXT]
            names += self._text.value.split(b"/")[:-1]
        if records:
            self._call("drop_needless_links", _address(records), len(records) // RECORD.size)
        return bytes(records), names

    def inode_shown_for(self, beside: bytes, inode: int) -> int:
        return self._call("inode_shown_for", beside, os.stat(beside).st_dev, inode)

    def stat_fields(self, path: str) -> list[bytes]:
        """Numbered as in proc(5), from the third."""
        self._checked("shown_stat_line", path.encode(), ctypes.addressof(self._text))
        return [b"", b"", b"", *self._text.value.rpartition(b")")[2].split()]

    def cpu_time(self, process: int) -> int:
        return self._call("shown_cpu_time", process)

    def thread_time(self, process: int, thread: int) -> int:
        with open(f"/proc/{process}/task/{thread}/schedstat", "rb", buffering=0) as file:
            return int(file.readall().split()[0]) + self._call("earlier_thread_time", thread)

    def ticks(self) -> int:
        return self._call("shown_ticks")

    def _call(self, name: str, *arguments: int | bytes) -> int:
        function = getattr(self._library, name)
        function.restype = ctypes.c_long
        result: int = function(*[ctypes.c_long(a) if isinstance(a, int) else a for a in arguments])
        return result

    def _checked(self, name: str, *arguments: int | bytes) -> int:
        if (result := self._call(name, *arguments)) < 0:
            raise OSError(-result, os.strerror(-result))
        return result


def _address(buffer: bytearray | mmap.mmap) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))
