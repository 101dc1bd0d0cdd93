"""Carries each package of which a job has a file open or mapped. See journal/bugs/2301.

As root: python -m pytest -s -p tests.snapshot.conftest experiments/whole_packages.py
"""

import ctypes
import os
import subprocess
import time
from pathlib import Path
from typing import Any

import msgspec
import pytest

from tidepool.drivers.snapshot import host_files, plan

NEW_MOUNTS = 0x20000
FIRST = 1 << 30  # past the engine's numbers
MAPPED = "/usr/lib/python3.11/this.py"  # its package has `_json`, which the job maps
UNMAPPED = "/usr/lib/python3/dist-packages/pkg_resources/extern/__init__.py"


def files_beside(paths: list[str]) -> set[str]:
    def dpkg(*words: str) -> list[str]:
        return subprocess.run(["dpkg-query", *words], capture_output=True, text=True).stdout.splitlines()

    owners = dpkg("-S", *paths, *(each.removeprefix("/usr") for each in paths))
    listed = map(os.path.realpath, dpkg("-L", *{line.split(": ")[0] for line in owners}))
    return {each for each in listed if each.startswith(("/usr/lib", "/usr/bin")) and os.path.isfile(each)}


@pytest.mark.parametrize("path", [MAPPED, UNMAPPED])
async def test_it(start: Any, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, path: str) -> None:
    def take(*arguments: Any, real: Any = host_files.HostFiles._take) -> Any:
        used = real(*arguments)
        more = files_beside([os.fsdecode(each) for each, _ in used.values()])
        print(len(more), "files,", sum(map(os.path.getsize, more)) >> 20, "MB")
        return used | {at: (each.encode(), os.open(each, 0)) for at, each in enumerate(more, FIRST)}

    def mounts(launch: Any, name: str, restores: bool, real: Any = plan.plan) -> Any:
        layout = real(launch, name, restores)
        if restores:
            content = (launch.directory / "image/host-files").read_bytes()
            for entry in msgspec.msgpack.decode(content, type=host_files.Record).used.values():
                copy = launch.scratch / f"control/host/{entry.digest}{entry.path.decode()}"
                if entry.path.startswith(b"/usr/") and copy.exists():
                    layout.read_only[entry.path.decode()] = copy
        return layout

    assert not ctypes.CDLL(None).unshare(NEW_MOUNTS)  # so that only this process sees the update
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    monkeypatch.setattr(host_files.HostFiles, "_take", take)
    monkeypatch.setattr(plan, "plan", mounts)
    read = f"open({path!r}).read()"
    job = await start(python=f"import json; loaded = {read}; move(); print({read} == loaded)")
    await job.at_move()
    began, saved = time.monotonic(), await job.save()
    print(f"saved in {time.monotonic() - began:.1f} s")
    (tmp_path / "new").write_text("updated")
    subprocess.run(["mount", "--bind", tmp_path / "new", path], check=True)
    await job.restore(saved)
    job.go_on()
    print(path, await job.finish())
