"""How process 1 gives up the capabilities that it has in the sandbox's user namespace."""

import struct

from tidepool.drivers.sandbox.init.seccomp import checked, libc

_VERSION = 0x20080522


def keep_only(capabilities: int) -> None:
    sets = struct.pack("6I", *[capabilities & 0xFFFFFFFF] * 3, *[capabilities >> 32] * 3)
    checked(libc.capset(struct.pack("Ii", _VERSION, 0), sets))
