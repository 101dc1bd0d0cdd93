"""A snapshot that any release took still restores.

A stored one would fit only one class of CPU, so each release is taken from git and makes one on this machine.
"""

import os
import re
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest

from drills.platforms.jobs import travel
from drills.platforms.worker import Host
from tests.snapshot.released_jobs import JOBS
from tidepool.engine import building
from tidepool.model.job import Cause, Outcome

ROOT = Path(__file__).parents[2]
FIRST_WITH_SNAPSHOTS = (0, 5)
RELEASES = {  # the commit of each
    "0.5.0": "4a366ebd1f41e26c9fb48ee3cd167239833677d1",
    "0.5.1": "7b7da0f584dfd3e42bbee929f4915e4bb31e8864",
    "0.6.0": "1bfa6f5efd0148486ab9f7e585d4c3a3a63a557d",
}


@contextmanager
def host_of(checkout):
    options = {"cwd": checkout, "env": os.environ | {"PYTHONPATH": str(checkout / "src")}}
    built = subprocess.check_output([sys.executable, "-m", "tidepool.engine"], text=True, **options)
    assert built.startswith(str(checkout))
    command = [sys.executable, "-m", "drills.platforms.worker"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options) as worker:
        yield Host(worker)


def test_every_release_before_the_one_in_the_making_is_listed():
    _, *earlier = re.findall(r"^## (\d+\.\d+\.\d+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert {each for each in earlier if tuple(map(int, each.split("."))) >= FIRST_WITH_SNAPSHOTS} <= {
        *RELEASES
    }


@pytest.mark.parametrize("release", RELEASES)
def test_a_releases_snapshot_is_restored_and_saved_again(release, tmp_path):
    files = subprocess.check_output(["git", "archive", RELEASES[release], "src", "drills"], cwd=ROOT)
    subprocess.run(["tar", "-x"], input=files, cwd=tmp_path, check=True)
    with host_of(tmp_path) as old, host_of(ROOT) as new:
        assert not new.platform.lacks(old.platform)
        if release.startswith("0.5"):  # it would ignore the record of locks in doubt
            assert old.platform.lacks(new.platform)
        troubles = {name: travel(job, [old, old, new, new]) for name, job in JOBS.items()}
    assert {name: trouble for name, trouble in troubles.items() if trouble[0]} == {}


async def test_a_job_that_holds_another_releases_shim_is_restored(start, tmp_path, monkeypatch):
    source = (building.HERE / "shim.c").read_text()
    flags = source.partition("// cc:")[2].partition("\n")[0].split()
    source += "".join(f"EXPORT void that_release_had_{number}(void) {{}}" for number in range(9))
    command = ["gcc", *flags, f"-I{building.HERE}", "-xc", "-", "-o", tmp_path / "shim"]
    subprocess.run(command, input=source, text=True, check=True)
    job = await start(python="before = os.stat('.').st_ino; move(); assert os.stat('.').st_ino == before")
    await job.at_move()
    with monkeypatch.context() as patch:
        ours = building.program
        patch.setattr(
            building, "program", lambda name="criu": tmp_path / name if name == "shim" else ours(name)
        )
        await job.restore(await job.save())
        saved = await job.save()
    await job.restore(saved)
    job.go_on()
    assert (await job.finish()).outcome == Outcome(Cause.EXITED, 0)
