"""A container's image as a bundle: a folder that becomes a job's root, and a file with its variables.

No link in it is ever followed, since it means something only once that folder is the root.
"""

import os
import stat
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from math import inf
from pathlib import Path

from msgspec.structs import replace

from tidepool.files import tree
from tidepool.files.bundle import Entry, Kind
from tidepool.files.cursor import READ_AND_SEARCH, Cursor, Place
from tidepool.files.pack import Packed, pack
from tidepool.model.errors import Code, TidepoolError

ROOT, VARIABLES = "root", "variables"
MAX_VARIABLES_BYTES = 64 << 10


@contextmanager
def packed_root(root: Path, variables: Iterable[str] = (), unpacked_ns: float = inf) -> Iterator[Packed]:
    """`variables` are as in NAME=VALUE. With the time at which it was unpacked, the folder is our own."""

    def amend(entry: Entry) -> Entry:
        """An image is made for root, who may read anything. The times that unpacking made up would differ."""
        is_folder, is_ours = entry.kind is Kind.DIRECTORY, b"/" not in entry.path
        mode = 0o755 if is_ours else entry.mode | (READ_AND_SEARCH if is_folder else stat.S_IRUSR)
        is_made_up = is_ours or (is_folder and entry.mtime_ns >= unpacked_ns)
        return replace(entry, mode=mode, mtime_ns=0 if is_made_up else entry.mtime_ns)

    parse_variables(listed := "".join(f"{each}\0" for each in variables).encode())
    force = unpacked_ns < inf
    with Cursor(force=force) as cursor:
        chosen = {os.path.join(ROOT.encode(), each.place.path): each for each in tree.walk(cursor, root)}
    with tempfile.TemporaryDirectory(prefix="tidepool-") as scratch:
        (file := Path(scratch, VARIABLES)).write_bytes(listed)
        chosen[VARIABLES.encode()] = tree.Found(Place(file.parent, VARIABLES.encode()), file.stat())
        yield pack(chosen, force=force, amend=amend)


def parse_variables(listed: bytes) -> dict[str, str]:
    if len(listed) > MAX_VARIABLES_BYTES:
        raise TidepoolError(Code.TOO_LARGE, f"The image has over {MAX_VARIABLES_BYTES:,} bytes of variables.")
    settings = (each.partition("=") for each in listed.decode(errors="replace").split("\0"))
    return {name: value for name, equals, value in settings if name and equals}
