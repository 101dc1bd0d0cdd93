"""A program may use all of a shared mapping's last page. What lies past the file's end is in no file."""

import os

from tidepool.drivers.snapshot.init.job import Job
from tidepool.drivers.snapshot.init.nameless import TOPS, note_times, put_times_back
from tidepool.drivers.snapshot.init.part import Part, lasting

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    Tail = tuple[int, int, str]  # a process, an address, and the bytes in hexadecimal

_PAGE = 4096


class Tails(Part):
    name = "tails"

    def __init__(self) -> None:
        self._tails: list[Tail] = []

    def check(self, job: Job) -> None:
        self._tails = []
        for file in job.mapped_files((*TOPS, "/memfd:")):
            size = os.stat(file.way).st_size if file.way else 0
            views = [view for view in file.views if view[1].rights[3] == "s" and size % _PAGE]
            views = [(owner, its) for owner, its in views if 0 < size - its.offset < its.end - its.start]
            if views:
                process, mapping = max(views, key=lambda view: view[1].rights[1])
                with open(f"/proc/{process.pid}/mem", "rb", 0) as memory:
                    tail = os.pread(
                        memory.fileno(), -size % _PAGE, at := mapping.start + size - mapping.offset
                    )
                if any(tail) and mapping.rights[1] != "w":
                    raise lasting(f"{process.name} has read-only bytes past the end of {mapping.path}")
                self._tails += [(process.pid, at, tail.hex())] * any(tail)

    def save(self, job: Job) -> "list[Tail]":
        return self._tails

    def restore(self, job: Job, record: "list[Tail] | None") -> None:
        files = job.mapped_files((*TOPS, "/memfd:")) if record else []
        for pid, at, tail in record or ():
            (way,) = {
                file.way
                for file in files
                for owner, its in file.views
                if owner.pid == pid and its.start < at < its.end
            }
            times = note_times({way})
            with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
                os.pwrite(memory.fileno(), bytes.fromhex(tail)[: -at % _PAGE], at)
            put_times_back(times)
