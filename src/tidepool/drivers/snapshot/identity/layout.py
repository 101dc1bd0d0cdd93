"""The shim's structures. Snapshots hold its code and its records, so none may change."""

import os
from struct import Struct

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from typing import Any

Record = tuple["Any", ...]

CODE, CODE_SIZE = 0x5520_0000_0000, 0x10000  # where each process of a restored job has the shim
LOW_CODE = 0x40_0000_0000  # or here, if the job had reserved that place before its first restore
# Each copy has jumps here, since a process keeps the one that it got from an earlier release.
WAYS_IN = {"from_trap": 16, "from_restore": 24, "from_start": 32}
ENGINE_COOKIE = 0x7D1E_C00C_1E5A_FE55  # a sixth argument that is never trapped. Also in edits/identity.toml.
NOT_PLAIN_READING = os.O_ACCMODE | os.O_CREAT | os.O_DIRECTORY | os.O_PATH  # also in engine/diverter.c
PAGE = 4096
TICK = 10**7  # nanoseconds, in which /proc counts
END = 2**63 - 1  # the position after a listing's last name
FOLDER = 4  # a record's type

IDENTITY = Struct("7q2I")
DEVICE, INODE, CHANGED, BORN, SIZE, MODIFIED, BLOCKS, LINKS, BLOCK_SIZE = range(9)
RECORD = Struct(f"2Q3q{IDENTITY.size}sI3Bx")
KEY, FOLDER_KEY, POSITION, NEXT, LISTED_INODE, ITS_IDENTITY, MOUNT_ID, TYPE, NAME_LENGTH, IS_LATER = range(10)
# The real identity's first four, the shown one, position, inode as listed, the end of a folder's own listing,
# name's offset, that listing's first entry, count, direction and wholeness, type, name's length.
ENTRY = Struct(f"32s{IDENTITY.size}s3q3I4B")
MOUNT = Struct("5q")
TASK = Struct("13q")
TABLE = Struct("16q")
PLACE = Struct("I2H24s")  # an offset, a number for its file, the call, and the code before it
LOOSE = 0  # the folder of the records that belong to no listing
