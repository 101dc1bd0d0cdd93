"""A frozen job, as procfs shows it to process 1. Each thing is read once, and only if it is asked for."""

import os
from functools import cached_property

from tidepool.host.runtime.snapshot.layout import REAPER_PID


def read(path: str) -> str:
    with open(path, "rb", buffering=0) as file:
        return os.fsdecode(file.readall())


def write(path: str, value: object) -> None:
    with open(path, "wb") as file:
        file.write(str(value).encode())


def fields(path: str) -> "dict[str, str]":
    return {
        name: value.strip() for name, _, value in (line.partition(":") for line in read(path).split("\n"))
    }


class Descriptor:
    def __init__(self, pid: int, number: int) -> None:
        self.pid, self.number, self.path = pid, number, f"/proc/{pid}/fd/{number}"
        self.target = os.readlink(self.path)

    @cached_property
    def status(self) -> os.stat_result:
        return os.stat(self.path)

    @cached_property
    def info(self) -> "dict[str, str]":
        return fields(f"/proc/{self.pid}/fdinfo/{self.number}")


class Mapping:
    def __init__(self, line: str) -> None:
        addresses, self.rights, offset, device, inode, *path = line.split(maxsplit=5)
        self.start, self.end = (int(each, 16) for each in addresses.split("-"))
        self.device = os.makedev(*(int(each, 16) for each in device.split(":")))
        self.offset, self.inode, self.path = int(offset, 16), int(inode), "".join(path)


class Process:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.status = fields(f"/proc/{pid}/status")
        self.name = self.status["Name"]
        self.threads = [int(name) for name in os.listdir(f"/proc/{pid}/task")]

    @cached_property
    def descriptors(self) -> "list[Descriptor]":
        return [Descriptor(self.pid, int(name)) for name in os.listdir(f"/proc/{self.pid}/fd")]

    @cached_property
    def mappings(self) -> "list[Mapping]":
        return [Mapping(line) for line in read(f"/proc/{self.pid}/maps").split("\n")[:-1]]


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
