"""The shim's structures. Snapshots hold its code and its records, so none may change."""

from struct import Struct

CODE, CODE_SIZE = 0x5520_0000_0000, 0x10000  # where each process of a restored job has the shim
PAGE = 4096
TICK = 10**7  # nanoseconds, in which /proc counts
END = 2**63 - 1  # the position after a listing's last name
FOLDER = 4  # a record's type

# Device, inode, ctime, birth time, size, blocks, links and block size.
IDENTITY = Struct("6q2I")
# Key, folder's key, position, next position, inode as listed, mtime, identity, mount, type, name's length,
# and whether the shim chose the position.
RECORD = Struct(f"2Q4q{IDENTITY.size}sI3Bx")
# The real identity's first four, the shown one, position, inode as listed, the end of a folder's own listing,
# name's offset, that listing's first entry, count, direction and wholeness, type, name's length.
ENTRY = Struct(f"32s{IDENTITY.size}s3q3I4B")
MOUNT = Struct("5q")
TASK = Struct("13q")
TABLE = Struct("10q")

Record = tuple[int, int, int, int, int, int, bytes, int, int, int, int]
LOOSE = 0  # the folder of the records that belong to no listing
