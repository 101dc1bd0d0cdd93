"""The records that tee.sh keeps of its files, and what the next start's `tee` is to do with each.

A file is `cut` if its `tee` was running at the save, and is then continued. It is `finished` if its `tee` had
ended, and is then emptied only at the first new byte. One that the job writes `again` has no such care.
"""

import hashlib
import os
import re
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import NamedTuple

from tidepool.host.runtime.folders import open_under
from tidepool.model.job_paths import WORK

FOLDER = ".tidepool-logs"  # in /tmp
MAX_RECORD_BYTES = 8192
_RECORD = re.compile(rf"(\w+) (\d{{1,9}}) (\d{{1,9}}) (\S+) ({WORK}/.+)\n")


class Record(NamedTuple):
    state: str
    times: int  # that a `tee` has opened the file since the command started
    cut_at: int  # which of those times the last save cut
    input: str  # by device and inode
    path: str


def read(tmp: Path) -> Iterator[Record]:
    with suppress(OSError):
        for name in os.listdir(tmp / FOLDER):
            with suppress(OSError), open_under(tmp, f"{FOLDER}/{name}") as file:
                if found := _RECORD.fullmatch(os.fsdecode(file.read(MAX_RECORD_BYTES))):
                    yield Record(found[1], int(found[2]), int(found[3]), found[4], found[5])


def last_end(tmp: Path) -> float:
    """Of any `tee`, unless the latest to begin was killed."""
    with suppress(OSError), open_under(tmp, f"{FOLDER}/ended") as file:
        return os.fstat(file.fileno()).st_mtime
    return inf


def carried(records: Iterable[Record], running: Container[str], has_exited: bool) -> Iterator[Record]:
    """`running` has the inputs of those that the save interrupts."""
    for record in records:
        is_answering = has_exited and record.state == "asked"
        if is_answering or (record.state in ("first", "again") and record.input in running):
            yield record._replace(state="cut", cut_at=record.times)
        elif record.state == "first" or (record.state, record.times) == ("asked", 1):
            yield record._replace(state="finished")
        elif record.state in ("again", "asked"):
            yield record._replace(state="again")
        elif record.state in ("cut", "finished"):
            yield record


def write(folder: Path, state: str, cut_at: int, path: str) -> None:
    name = hashlib.md5(os.fsencode(path), usedforsecurity=False).hexdigest()
    (folder / name).write_bytes(os.fsencode(f"{state} 0 {cut_at} - {path}\n"))
