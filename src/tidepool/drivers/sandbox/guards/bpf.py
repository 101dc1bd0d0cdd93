"""Just enough of the kernel's BPF to run a small program. Unless pinned, it goes with the process."""

import ctypes
import errno
import fcntl
import os
import struct
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from functools import cache
from pathlib import Path

_BPF = {"x86_64": 321, "aarch64": 280}.get(os.uname().machine, -1)
_CREATE, _LOOK_UP, _UPDATE, _DELETE, _LOAD, _PIN, _OPEN, _ATTACH, _LINK = 0, 1, 2, 3, 5, 6, 7, 17, 28
_PROGRAM_BY_ID, _TABLE_BY_ID, _DESCRIBE, _LINK_BY_ID, _NEXT_LINK = 13, 14, 15, 30, 31
_EVENT_LINK = 7
_HASH, _TRACE_EVENT, _RAW_TRACEPOINT, _TRACING = 1, 5, 17, 26
_AT_ENTRY, _MAY_REFUSE, _AT_EVENT = 24, 26, 41
_SET_PROGRAM = 0x40042408
_READ_ONLY, _WRITE_ONLY = 8, 16
_LICENCE = b"Apache-2.0"  # so the helpers that read the kernel's memory are not for us
FRAME = 10  # the register that points past the stack
EQUAL, ABOVE, UNEQUAL, BELOW = 0x10, 0x20, 0x50, 0xA0
FIND, PUT, REMOVE, CURRENT_USER, CURRENT_IN_NAMESPACE = 1, 2, 3, 15, 120  # helpers
_FUNCTION = 12  # a kind of type, as are the keys below
_BYTES_AFTER, _BYTES_OF_A_MEMBER = {1: 4, 3: 12, 14: 4, 17: 4}, {4: 12, 5: 12, 6: 8, 13: 8, 15: 12, 19: 12}
_libc = ctypes.CDLL(None, use_errno=True)


class Table:
    """From one 64-bit number to another."""

    def __init__(self, size: int, is_secret: bool = False) -> None:
        """Only the programs can read a secret one."""
        self.descriptor = _call(_CREATE, struct.pack("5I", _HASH, 8, 8, size, _WRITE_ONLY * is_secret))

    @classmethod
    def pinned(cls, pin: Path) -> "Table":
        """Only for reading."""
        table, path = cls.__new__(cls), ctypes.create_string_buffer(bytes(pin))
        table.descriptor = _call(_OPEN, struct.pack("Q2I", ctypes.addressof(path), 0, _READ_ONLY))
        return table

    def pin(self, pin: Path) -> None:
        _pin_table(self.descriptor, pin)

    def get(self, key: int) -> int:
        """0 if it is missing."""
        return self._ask(_LOOK_UP, key)

    def put(self, key: int, value: int) -> None:
        self._ask(_UPDATE, key, value)

    def remove(self, key: int) -> None:
        self._ask(_DELETE, key)

    def _ask(self, command: int, key: int, value: int = 0) -> int:
        keys, values = ctypes.c_uint64(key), ctypes.c_uint64(value)
        addresses = ctypes.addressof(keys), 0 if command == _DELETE else ctypes.addressof(values)
        try:
            _call(command, struct.pack("I4x3Q", self.descriptor, *addresses, 0))
        except FileNotFoundError:
            return 0
        return values.value


class Program:
    """Register 6 points to the tracepoint's arguments. A slot is 8 bytes of the stack, counted from 1."""

    def __init__(self) -> None:
        self._steps: list[tuple[int, int, int, int | str, int]] = []
        self._labels: dict[str, int] = {}
        self.copy(6, 1)

    def label(self, name: str) -> None:
        self._labels[name] = len(self._steps)

    def set(self, register: int, value: int, kind: int = 0) -> None:
        self._steps += [(0x18, register, kind, 0, value), (0, 0, 0, 0, value >> 32)]

    def copy(self, register: int, source: int) -> None:
        self._steps.append((0xBF, register, source, 0, 0))

    def add(self, register: int, value: int) -> None:
        self._steps.append((0x07, register, 0, 0, value))

    def keep_low_half(self, register: int) -> None:
        self._steps.append((0xBC, register, register, 0, 0))

    def finish(self, result: int) -> None:
        self.set(0, result)
        self._steps.append((0x95, 0, 0, 0, 0))

    def shift_left(self, register: int, by_register: int) -> None:
        self._steps.append((0x6F, register, by_register, 0, 0))

    def add_at(self, pointer: int, register: int) -> None:
        """Atomically."""
        self._steps.append((0xDB, pointer, register, 0, 0))

    def load(self, register: int, pointer: int, offset: int, size: int = 8) -> None:
        self._steps.append(({1: 0x71, 4: 0x61, 8: 0x79}[size], register, pointer, offset, 0))

    def store(self, slot: int, register: int) -> None:
        self._steps.append((0x7B, FRAME, register, -8 * slot, 0))

    def jump_if(self, register: int, test: int, value: int, label: str) -> None:
        self._steps.append((0x05 | test, register, 0, label, value))

    def jump_if_against(self, register: int, test: int, other: int, label: str) -> None:
        self._steps.append((0x0D | test, register, other, label, 0))

    def jump(self, label: str) -> None:
        self._steps.append((0x05, 0, 0, label, 0))

    def point(self, register: int, slot: int) -> None:
        self.copy(register, FRAME)
        self.add(register, -8 * slot)

    def call(self, helper: int) -> None:
        """With registers 1 to 5, which it spoils. The result is in 0."""
        self._steps.append((0x85, 0, 0, 0, helper))

    def use(self, table: Table, helper: int, key_slot: int, value_slot: int = 0) -> None:
        self.set(1, table.descriptor, kind=1)
        self.point(2, key_slot)
        if value_slot:
            self.point(3, value_slot)
            self.set(4, 0)
        self.call(helper)

    def attach(self, tracepoint: str) -> None:
        """Raises OSError if the kernel refuses."""
        program, name = self._load(_RAW_TRACEPOINT), ctypes.create_string_buffer(tracepoint.encode())
        try:
            _call(_ATTACH, struct.pack("QI", ctypes.addressof(name), program))
        finally:
            os.close(program)

    def attach_to_event(self, event: int, pin: Path | None = None, name: str = "") -> None:
        """One from `perf_events.py`. Register 6 then points to its fields."""
        named = struct.pack("24x16s", name.encode())
        program = self._load(_TRACE_EVENT, named, result=1)  # which leaves the event to its other tracers
        try:
            if pin:
                _pin_link(_call(_LINK, struct.pack("3I", program, event, _AT_EVENT)), pin)
            else:
                fcntl.ioctl(event, _SET_PROGRAM, program)
        finally:
            os.close(program)

    def pin_to_function(self, name: str, pin: Path, *, may_refuse: bool = False) -> None:
        """Until `pin` is deleted. If it `may_refuse`, a result other than 0 becomes the function's."""
        when = _MAY_REFUSE if may_refuse else _AT_ENTRY
        program = self._load(_TRACING, struct.pack("44xI36xI", when, _function_id(name)))
        try:
            _pin_link(_call(_ATTACH, struct.pack("QI", 0, program)), pin)
        finally:
            os.close(program)

    def _load(self, kind: int, more: bytes = b"", result: int = 0) -> int:
        """The label `end` is added."""
        self.label("end")
        self.finish(result)
        code = b""
        for at, (operation, register, source, offset, value) in enumerate(self._steps):
            offset = self._labels[offset] - at - 1 if isinstance(offset, str) else offset
            code += struct.pack("BBhI", operation, register | source << 4, offset, value & 0xFFFFFFFF)
        buffers = [ctypes.create_string_buffer(each) for each in (code, _LICENCE)]
        return _call(
            _LOAD, struct.pack("2I2Q", kind, len(self._steps), *map(ctypes.addressof, buffers)) + more
        )


def pin_again(programs: Mapping[str, Path], table: Path) -> bool:
    """Keeps programs of those names running, if some that share their one table already are. For root."""
    by_table: dict[int, dict[str, int]] = {}
    with ExitStack() as stack:
        cursor = ctypes.create_string_buffer(8)
        while _libc.syscall(_BPF, _NEXT_LINK, cursor, len(cursor)) == 0:
            cursor.raw = cursor.raw[4:] * 2  # the next id becomes the last
            with suppress(FileNotFoundError, BlockingIOError), ExitStack() as own:  # it is going or coming
                own.callback(os.close, link := _call(_LINK_BY_ID, cursor.raw[:4]))
                name, table_id = _program_of(link)
                if name in programs:
                    stack.push(own.pop_all())
                    (links := by_table.setdefault(table_id, {}))[name] = link
                    if len(links) == len(programs):
                        break
        else:
            return False
        for name, link in links.items():
            _pin(link, programs[name])
        stack.callback(os.close, found := _call(_TABLE_BY_ID, struct.pack("I", table_id)))
        _pin_table(found, table)
        return True


def _program_of(link: int) -> tuple[str, int]:
    """Its name and the id of its first table, if it is on a trace event."""
    kind, _, program_id = struct.unpack("3I", _describe(link, bytes(12)))
    if kind != _EVENT_LINK:
        return "", 0
    program, table_id = _call(_PROGRAM_BY_ID, struct.pack("I", program_id)), ctypes.c_uint32()
    try:
        facts = _describe(program, struct.pack("52xIQ16x", 1, ctypes.addressof(table_id)))
    finally:
        os.close(program)
    return facts[64:].rstrip(b"\0").decode(), table_id.value


def _describe(descriptor: int, form: bytes) -> bytes:
    filled = ctypes.create_string_buffer(form, len(form))
    question = ctypes.create_string_buffer(
        struct.pack("2IQ", descriptor, len(form), ctypes.addressof(filled))
    )
    _call(_DESCRIBE, question)
    return filled.raw


def _pin_link(link: int, pin: Path) -> None:
    try:
        _pin(link, pin)
    finally:
        os.close(link)


def _pin_table(descriptor: int, pin: Path) -> None:
    _pin(descriptor, pin)
    pin.chmod(0o644)


def _pin(descriptor: int, pin: Path) -> None:
    path = ctypes.create_string_buffer(bytes(pin))
    _call(_PIN, struct.pack("QI", ctypes.addressof(path), descriptor))


def _function_id(name: str) -> int:
    if name.encode() not in _functions():
        raise OSError(errno.ENOENT, f"The kernel does not describe {name}")
    return _functions()[name.encode()]


@cache
def _functions() -> dict[bytes, int]:
    """By the kernel's own description of its types, which is in its format BTF."""
    described = Path("/sys/kernel/btf/vmlinux").read_bytes()
    header, at, size, names = struct.unpack_from("4I", described, 4)
    at, end, number, found = header + at, header + at + size, 0, {}
    while at < end:
        name, about = struct.unpack_from("2I", described, at)
        kind, number = about >> 24 & 0x1F, number + 1
        if kind == _FUNCTION:
            start = header + names + name
            found[described[start : described.index(0, start)]] = number
        at += 12 + _BYTES_AFTER.get(kind, 0) + _BYTES_OF_A_MEMBER.get(kind, 0) * (about & 0xFFFF)
    return found


def _call(command: int, attributes: "bytes | ctypes.Array[ctypes.c_char]") -> int:
    result: int = _libc.syscall(_BPF, command, attributes, len(attributes))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
