"""The limits of a process that decide whether a snapshot can be restored: as it needs them, or a host has."""

from msgspec import Struct

from tidepool.model.units import format_size


class ProcessLimits(Struct, frozen=True, array_like=True):
    open_files: int = 0  # with those that the engine takes
    stack: int = 0  # bytes

    def lacks(self, needed: "ProcessLimits | None") -> str:
        if needed and self.open_files < needed.open_files:
            return f"a limit of {needed.open_files:,} open files"
        return f"a stack limit of {format_size(needed.stack)}" if needed and self.stack < needed.stack else ""
