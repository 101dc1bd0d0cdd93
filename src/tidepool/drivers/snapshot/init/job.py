"""A frozen job, as procfs shows it to process 1. Each thing is read once, and only if it is asked for."""

import os
from functools import cached_property

from tidepool.drivers.snapshot.layout import REAPER_PID


def read(path: str) -> str:
    """A file object would take longer to make than this does."""
    file, pieces = os.open(path, os.O_RDONLY), []
    try:
        while piece := os.read(file, 1 << 16):
            pieces.append(piece)
    finally:
        os.close(file)
    return os.fsdecode(b"".join(pieces))


def write(path: str, value: object) -> None:
    with open(path, "wb") as file:
        file.write(str(value).encode())


class Fields:
    """A file of `Name: value` lines, of which only a few are ever wanted. Of two alike, the last counts."""

    def __init__(self, path: str) -> None:
        self._text = f"\n{read(path)}\n"

    def __contains__(self, name: str) -> bool:
        return f"\n{name}:" in self._text

    def __getitem__(self, name: str) -> str:
        if (at := self._text.rfind(f"\n{name}:")) < 0:
            raise KeyError(name)
        return self._text[at + len(name) + 2 : self._text.index("\n", at + 1)].strip()


def numbers_of(pid: int) -> "list[str]":
    return ["", "", "", *read(f"/proc/{pid}/stat").rpartition(")")[2].split()]


def ids_in(path: str) -> "set[str]":
    """The ids in /proc/ID and /proc/ID/task/ID."""
    parts = path.split("/") if path.startswith("/proc/") else []
    return set(parts[2:5] if parts[3:4] == ["task"] else parts[2:3])


class Descriptor:
    def __init__(self, pid: int, number: int) -> None:
        self.pid, self.number, self.path = pid, number, f"/proc/{pid}/fd/{number}"
        self.target = os.readlink(self.path)

    @cached_property
    def status(self) -> os.stat_result:
        return os.stat(self.path)

    @cached_property
    def info(self) -> Fields:
        return Fields(f"/proc/{self.pid}/fdinfo/{self.number}")


class Mapping:
    def __init__(self, line: str) -> None:
        addresses, self.rights, offset, device, inode, *path = line.split(maxsplit=5)
        (start, end), (major, minor) = addresses.split("-"), device.split(":")
        self.start, self.end = int(start, 16), int(end, 16)
        self.device = os.makedev(int(major, 16), int(minor, 16))
        self.offset, self.inode, self.path = int(offset, 16), int(inode), "".join(path)


class Process:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.status = Fields(f"/proc/{pid}/status")
        self.name = self.status["Name"]
        self.threads = [int(name) for name in os.listdir(f"/proc/{pid}/task")]

    @cached_property
    def numbers(self) -> "list[str]":
        """Of its `stat`, as proc(5) counts them."""
        return numbers_of(self.pid)

    @cached_property
    def limits(self) -> str:
        return read(f"/proc/{self.pid}/limits")

    @cached_property
    def folder(self) -> str:
        return os.readlink(f"/proc/{self.pid}/cwd")

    @cached_property
    def descriptors(self) -> "list[Descriptor]":
        return [Descriptor(self.pid, int(name)) for name in os.listdir(f"/proc/{self.pid}/fd")]

    @cached_property
    def open_paths(self) -> "list[str]":
        return [self.folder, *(each.target for each in self.descriptors)]

    @cached_property
    def mappings(self) -> "list[Mapping]":
        return [Mapping(line) for line in read(f"/proc/{self.pid}/maps").split("\n")[:-1]]


class MappedFile:
    def __init__(self, views: "list[tuple[Process, Mapping]]", descriptors: "list[Descriptor]") -> None:
        self.views, self.descriptors = views, descriptors
        process, first = views[0]
        path = os.readlink(f"/proc/{process.pid}/map_files/{first.start:x}-{first.end:x}")
        path = descriptors[0].path if descriptors else path
        self.way = path if os.path.isfile(path) else ""  # none if only its mappings hold it


class Job:
    def __init__(self, image: str, scratch: str, engine: int) -> None:
        self.image = image  # a path to that folder, for process 1 and CRIU alone
        self.scratch = scratch  # likewise, to CRIU's working folder
        self.engine = engine  # CRIU's pid

    @cached_property
    def everyone(self) -> "list[Process]":
        """With the reaper, which comes first, and zombies."""
        pids = {int(name) for name in os.listdir("/proc") if name.isdigit()} - {1, self.engine}
        return [Process(pid) for pid in sorted(pids)]

    @cached_property
    def living(self) -> "list[Process]":
        return [each for each in self.everyone if each.status["State"][0] != "Z"]

    @cached_property
    def processes(self) -> "list[Process]":
        """The job's own that are alive."""
        return [each for each in self.living if each.pid != REAPER_PID]

    def mapped_files(self, under: "tuple[str, ...]") -> "list[MappedFile]":
        views: dict[tuple[int, int], list[tuple[Process, Mapping]]] = {}
        for process in self.processes:
            for mapping in process.mappings:
                if mapping.path.startswith(under):
                    views.setdefault((mapping.device, mapping.inode), []).append((process, mapping))
        opened: dict[
            tuple[str, int], list[Descriptor]
        ] = {}  # not by device, as btrfs shows a mapping another
        for each in (each for process in self.processes for each in process.descriptors if views):
            opened.setdefault((each.target.replace("\n", "\\012"), each.status.st_ino), []).append(each)
        files = []
        for (_, inode), its in views.items():
            paths = sorted({mapping.path for _, mapping in its})
            files.append(MappedFile(its, [each for path in paths for each in opened.get((path, inode), ())]))
        return files
