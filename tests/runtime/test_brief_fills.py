"""Someone else fills the disk and frees it again, all between two of the agent's looks."""

import asyncio
import os
import shutil
import subprocess
from itertools import product

import pytest

from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox.guards import signal_watch
from tidepool.drivers.sandbox.guards.host_disk import HostDisk
from tidepool.model.spec import JobSpec


@pytest.mark.parametrize(
    ("kind", "is_filled"),
    list(product(["ext4", "btrfs", "tmpfs"], [True, False])),
)
async def test_a_write_that_a_brief_fill_of_the_disk_refused_is_noticed(
    mount, tmp_path, monkeypatch, kind, is_filled
):
    if not (signal_watch.is_available() and (kind == "tmpfs" or shutil.which(f"mkfs.{kind}"))):
        pytest.skip(f"it needs BPF and mkfs.{kind}")
    # That thread would now and then look just during the fill.
    monkeypatch.setattr(HostDisk, "_keep_sampling", lambda _: None)
    if kind == "tmpfs":
        disk = mount(tmp_path / "disk", "-t", "tmpfs", "-o", "size=400M", "none")
    else:
        subprocess.run(
            f"truncate -s 400M image && mkfs.{kind} -q image", shell=True, cwd=tmp_path, check=True
        )
        disk = mount(tmp_path / "disk", "-o", "loop", tmp_path / "image")
    (work := disk / "work").mkdir()
    for name in ("go", "tried"):
        os.mkfifo(work / name)
    script = "printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD; exec 3>result; cat go; seq 9999 >&3; cat tried"
    spec = JobSpec(("sh", "-c", script), disk=2**20, checkpoint="exit")
    launch = Launch(
        "7",
        0,
        1,
        0,
        spec,
        spec.needs,
        work,
        *(tmp_path / name for name in ("s", "out", "err")),
        makes_offers=True,
    )
    sandbox = HostDisk(disk).guard(await ProcessRuntime().start(launch), launch)
    await sandbox.next_event()
    await sandbox.resume()
    await asyncio.sleep(0.3)
    # The agent stands still meanwhile, as it does between two looks.
    fill = "for size in 64M 4M 256K 4K; do while fallocate -l $size other$((n += 1)); do :; done; done; "
    brief = f"{fill * is_filled} : >work/go; : >work/tried; rm -f other*; sync -f ."
    subprocess.run(["timeout", "60", "sh", "-c", brief], cwd=disk, check=True)
    outcome = await sandbox.next_event()
    await sandbox.kill()
    assert (work / "result").read_text().endswith("9999\n") is not is_filled
    assert outcome.is_success is not is_filled
