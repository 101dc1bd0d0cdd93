"""What a snapshot is bound to: the OS release and the CPU of the host that took it."""

from functools import lru_cache
from zlib import crc32

from msgspec import Struct

from tidepool.model.cpu_features import names_of


class Cpu(Struct, frozen=True, array_like=True):
    features: bytes  # a bit for each group of instructions that a program may use
    registers: str  # the components that XSAVE writes, their offsets, and after a "+" that of PKRU

    @property
    def name(self) -> str:
        """Of its class, for people."""
        return f"{crc32(self.features + self.registers.encode()):08x}"

    def lacks(self, other: "Cpu") -> str:
        return _lacks(self, other)


@lru_cache(1024)  # a pool has few classes, and a controller asks for every host that it considers
def _lacks(own: Cpu, other: Cpu) -> str:
    missing = int.from_bytes(other.features, "little") & ~int.from_bytes(own.features, "little")
    if names := names_of(missing):
        return f"a CPU with {', '.join(names[:3])}" + f" and {len(names) - 3} more" * (len(names) > 3)
    # More registers overflow the buffers that a program sized at its start. Only PKRU may be gained.
    fits = other.registers in ("", own.registers, own.registers.partition("+")[0])
    return "" if fits else f"the registers of CPU class {other.name}"


class Platform(Struct, frozen=True, array_like=True, cache_hash=True):
    os: str  # such as "debian-12". Empty in the snapshot of a job that brings its own root.
    cpu: Cpu
    format: int = 1  # of the snapshots that it takes. A release restores those of all earlier ones.

    def lacks(self, saved: "Platform") -> str:
        """What a host would need to resume a snapshot that is bound to `saved`. Empty if it can."""
        if self.format < saved.format:
            return "a later release of Tidepool"
        return saved.os if saved.os not in ("", self.os) else self.cpu.lacks(saved.cpu)


ANYWHERE = Platform("", Cpu(b"", ""))  # of a snapshot that has only folders, as after exit 85
