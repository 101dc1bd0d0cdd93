"""Reads what each instance really prints, so that the checker sees the work that the pool threw away."""

import asyncio
import itertools
import os
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from io import BufferedReader
from pathlib import Path

from drills.history.errands.scene import Scene
from drills.history.testimony import Printed

_LOOK_SECONDS = 0.1


async def read_spools(scene: Scene) -> None:
    await asyncio.to_thread(_read, scene)


def _read(scene: Scene) -> None:
    folders = {host.name: Path(host.dir) for host in scene.nodes("host")}
    for printed in follow_spools(folders, _LOOK_SECONDS, scene.ending.is_set):
        scene.note(printed)


def follow_spools(hosts: dict[str, Path], pause: float, is_over: Callable[[], bool]) -> Iterator[Printed]:
    """Holds each file open, and so has its last lines even if its host has deleted it."""
    spools: dict[tuple[int, int], tuple[str, int, BufferedReader]] = {}
    numbers, seen = itertools.count(), set[bytes]()
    while not is_over():
        time.sleep(pause)
        for host, folder in hosts.items():
            with suppress(FileNotFoundError):
                for path in folder.glob("data/work/*/stdout"):
                    file = path.open("rb")
                    stat = os.fstat(file.fileno())
                    if (stat.st_dev, stat.st_ino) in spools:
                        file.close()
                    else:
                        spools[stat.st_dev, stat.st_ino] = host, next(numbers), file
        for name, number, file in spools.values():
            whole, newline, part = file.read().rpartition(b"\n")
            file.seek(-len(part), os.SEEK_CUR)
            # A later instance's file may begin with the lines that its origin carried.
            lines = (line.lstrip(b"\0") for line in (whole + newline).splitlines(keepends=True))
            if new := [line for line in lines if line not in seen]:
                seen.update(new)
                yield Printed(name, number, b"".join(new).decode())
    for _, _, file in spools.values():
        file.close()
