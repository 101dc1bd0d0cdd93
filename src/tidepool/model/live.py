"""What can be asked of a running job's host, and its answers. None of it is committed."""

import re
from typing import Annotated, Literal, TypeAlias

from msgspec import Meta, Struct

from tidepool.model.job import ResourceUse
from tidepool.model.problem import Problem
from tidepool.model.views import Request

OLDEST_USE_SECONDS = 10.0  # no status counts CPU time from before that
MAX_ANSWER_BYTES = 256 << 10
MAX_LINES_BYTES = 16 << 20  # of a file's end, in which its last lines are sought
MAX_PATH_CHARACTERS = 2048  # so that a request's first line fits, however the path is escaped

_ESCAPE = re.compile(rb"\\x([0-9a-f]{2})")

JobPath: TypeAlias = Annotated[str, Meta(max_length=MAX_PATH_CHARACTERS)]
Count: TypeAlias = Annotated[int, Meta(ge=0, le=1 << 62)]
Amount: TypeAlias = Annotated[float, Meta(ge=0, le=1e12)]
FileKind: TypeAlias = Literal["file", "folder", "link", "fifo", "socket", "device"]


def escaped(name: bytes) -> str:
    r"""As text that a terminal will not obey, with `\xNN` for each byte that is not printable."""
    text = _ESCAPE.sub(rb"\\x5cx\1", name).decode(errors="surrogateescape")
    return text if text.isprintable() else "".join(map(_printable, text))


def unescaped(text: str) -> bytes:
    return _ESCAPE.sub(lambda found: bytes([int(found[1], 16)]), text.encode(errors="surrogateescape"))


def _printable(char: str) -> str:
    if char.isprintable():
        return char
    return "".join(f"\\x{byte:02x}" for byte in char.encode(errors="surrogateescape"))


class FolderQuery(Request, frozen=True):
    r"""`path` starts from the job's directory. In any name, `\xNN` stands for that byte."""

    path: JobPath = "."
    after: JobPath | None = None


class FileQuery(Request, frozen=True):
    """Reads from `offset`, or without that from the start of the last `lines` lines."""

    path: JobPath = ""
    offset: Count | None = None
    lines: Count = 10


class Process(Struct, frozen=True):
    pid: int  # as the job sees it
    parent: int
    state: str
    threads: int
    cores_in_use: Amount
    cpu_seconds: Amount
    memory: Count  # resident, with all that it shares
    command: tuple[str, ...]  # escaped, and cut short if it is long


class Processes(Struct, frozen=True):
    """Parents come before their children."""

    epoch: int
    cores_in_use: Amount  # over the last few seconds
    memory_in_use: Count  # counted as its limit is
    count: Count
    used: ResourceUse
    processes: tuple[Process, ...] = ()
    averaged_over: Amount = 0.0  # the seconds that `cores_in_use` covers


class FolderEntry(Struct, frozen=True):
    name: str
    kind: FileKind
    size: Count
    modified_at: float
    target: str | None = None  # of a link


class Folder(Struct, frozen=True):
    """A page of a folder's entries in order of name, or just the one if the path is no folder."""

    epoch: int
    entries: tuple[FolderEntry, ...]
    next: str | None = None


class FilePart(Struct, frozen=True):
    """If `epoch` changes, the job was restored, and the file went back to how it was saved."""

    epoch: int
    offset: Count  # of `data`
    data: bytes  # ask again for more
    size: Count  # of the whole file
    is_cut: bool = False  # the lines that were asked for begin too far back
    ask_again_in: Amount = 0.0  # at the file's end. It grows with the number who follow files in the pool.
    identity: str = ""  # within an epoch, changes if another file takes its name. Hosts of 0.6.0 give none.
    change: str = ""  # changes whenever it is written


class Question(Struct, frozen=True, omit_defaults=True):
    """With neither, it asks for the processes."""

    folder: FolderQuery | None = None
    file: FileQuery | None = None
    totals_only: bool = False


class Answer(Struct, frozen=True, omit_defaults=True):
    processes: Processes | None = None
    folder: Folder | None = None
    file: FilePart | None = None
    refusal: Problem | None = None
