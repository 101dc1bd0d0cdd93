"""A write that the host refused is noticed, though it leaves no trace. `drills.desktop` has a real quota."""

import asyncio
import os
import subprocess

import pytest
from msgspec.structs import replace

from tidepool.drivers.sandbox.guards import host_disk, space, usage
from tidepool.model.job import Cause, Outcome

MIB = 1 << 20
WAIT = "printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD"


async def test_an_fallocate_above_the_limit_holds_the_job_and_takes_nothing(start):
    job = await start("fallocate -l 1000T big; rm big")
    assert (await job.finish()).cause is Cause.DISK_LIMIT
    assert (job.work / "big").stat().st_blocks == 0


async def test_one_that_fits_or_punches_a_hole_is_carried_out(start):
    job = await start("fallocate -l 70MiB big && fallocate -p -l 5GiB big && wc -c <big", disk=100 * MIB)
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), f"{70 * MIB}\n")


@pytest.mark.parametrize("kind", [0, 1], ids=["user", "group"])
@pytest.mark.parametrize(
    "quota",
    [(1 << 20, 0, 1000 * MIB, 0, 0, 9), (0, 1 << 20, 1000 * MIB, 0, 0, 9), (0, 0, 0, 5000, 0, 4000)],
    ids=["hard", "soft", "inodes"],
)
async def test_a_job_near_a_quota_is_lost(start, tmp_path, monkeypatch, kind, quota):
    job = await start(WAIT, disk=10 * MIB)
    disk = host_disk.HostDisk(tmp_path)
    job.sandbox = disk.guard(job.sandbox, job.launch)
    await job.reach_safe_point()
    monkeypatch.setattr(space, "_quota", lambda folder, asked, owner: quota if asked == kind else None)
    assert (await job.finish()).cause is Cause.LOST
    assert space.Space.of(tmp_path).beyond(1) < 0


@pytest.mark.parametrize("share, cause", [(1.0, Cause.LOST), (0.5, Cause.EXITED)])
async def test_xfs_that_was_filled_between_two_looks_loses_the_job(
    start, mount, tmp_path, monkeypatch, share, cause
):
    with (tmp_path / "image").open("wb") as image:
        image.truncate(2 << 30)
    if subprocess.run(["sh", "-c", 'PATH=$PATH:/usr/sbin mkfs.xfs -q "$0"', image.name]).returncode:
        pytest.skip("needs mkfs.xfs")
    folder = mount(tmp_path / "xfs", "-o", "loop", image.name)
    monkeypatch.setattr(host_disk, "SAMPLE_SECONDS", (60, 60))
    job = await start(WAIT, disk=10 * MIB)
    job.sandbox = host_disk.HostDisk(folder).guard(job.sandbox, job.launch)
    await job.reach_safe_point()
    with (folder / "owners").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, int(share * (space.Space.of(folder).free - 8 * MIB)))
        file.truncate(0)
    assert (await job.finish()).cause is cause


def growing_up_to(job, most):
    """As a host does."""
    loop = asyncio.get_running_loop()

    def is_spared(outcome):
        if outcome.used <= most:
            loop.call_soon_threadsafe(setattr, job.launch, "limits", replace(job.launch.limits, disk=most))
        return True

    job.launch.is_spared = is_spared


@pytest.mark.parametrize(("most", "cause"), [(400, Cause.EXITED), (200, Cause.DISK_LIMIT)])
async def test_an_fallocate_gets_what_the_host_gives_and_not_what_max_disk_allows(start, most, cause):
    job = await start("fallocate -l 300MiB big", disk=100 * MIB, max_disk=1 << 40)
    growing_up_to(job, most * MIB)
    assert (await job.finish()).cause is cause
    assert bool((job.work / "big").stat().st_blocks) == (cause is Cause.EXITED)


@pytest.mark.parametrize(
    ("before", "after", "cause"), [(100, 400, Cause.EXITED), (400, 100, Cause.DISK_LIMIT)]
)
async def test_and_is_held_to_a_limit_that_has_been_edited(start, before, after, cause):
    job = await start(f"{WAIT}; fallocate -l 300MiB big; rm big", disk=before * MIB)
    await job.reach_safe_point()
    job.launch.limits = replace(job.launch.limits, disk=after * MIB)
    assert (await job.finish()).cause is cause


@pytest.mark.parametrize(("spare", "made"), [(0, 1), (1 << 40, 2)])
async def test_several_take_no_room_that_is_another_jobs(start, spare, made):
    job = await start("for i in 1 2 3 4; do fallocate -l 70MiB big$i; done", disk=100 * MIB)
    job.launch.use.spare_disk = lambda: spare
    assert (await job.finish()).cause is Cause.DISK_LIMIT
    assert sum(bool(path.stat().st_blocks) for path in job.work.iterdir()) == made


async def test_what_a_file_has_or_the_job_has_freed_does_not_count_twice(start):
    again = "touch big; fallocate -n -l 70MiB big; fallocate -n -l 70MiB big; fallocate -l 80MiB big; rm big"
    job = await start(f"set -e; for i in 1 2 3; do {again}; done", disk=100 * MIB)
    assert await job.finish() == Outcome(Cause.EXITED, 0)


@pytest.mark.parametrize("prelude, flag", [("truncate -s 1G big", ""), ("touch big", "-n")])
async def test_nor_do_blocks_elsewhere_in_the_file_excuse_a_call(start, prelude, flag):
    pieces = f"for at in 0 1 2 3 4 5; do fallocate {flag} -o ${{at}}00MiB -l 90MiB big; done"
    job = await start(f"{prelude}; {pieces}", disk=100 * MIB)
    assert (await job.finish()).cause is Cause.DISK_LIMIT
    assert (job.work / "big").stat().st_blocks * 512 < 100 * MIB


@pytest.fixture
def xfs(mount, tmp_path):
    subprocess.run(["truncate", "-s", "1G", image := tmp_path / "image"], check=True)
    if subprocess.run(["sh", "-c", 'PATH=$PATH:/usr/sbin mkfs.xfs -q "$0"', image]).returncode:
        pytest.skip("needs mkfs.xfs")
    folder = mount(tmp_path / "xfs", "-o", "loop", image)
    for name in "ab":
        (folder / name).mkdir()
    return folder


async def test_nor_does_what_xfs_has_added_unasked(start, xfs):
    grow = "exec 3>log; head -c 35MiB /dev/zero >&3; stat -c %b log"
    job = await start(f"{grow}; {WAIT}; fallocate -l 70MiB big", work=xfs / "a", disk=110 * MIB)
    await job.reach_safe_point()
    assert usage.check_disk("bwrap", job.launch, []) is None  # as a sample does in time
    assert await job.finish() == Outcome(Cause.EXITED, 0)
    assert int(job.stdout) * 512 > 40 * MIB


async def test_a_job_that_takes_a_neighbours_room_in_small_steps_goes_first(start, xfs):
    disk = host_disk.HostDisk(xfs)
    his = await start(f"{WAIT}; echo done", work=xfs / "a", disk=500 * MIB)
    hers = await start(
        f"for i in $(seq 12); do fallocate -l 50MiB $i; done; {WAIT}", work=xfs / "b", disk=MIB
    )
    hers.launch.is_spared = lambda _: True
    for job in his, hers:
        await job.reach_safe_point()
    for job in hers, his:
        job.sandbox = disk.guard(job.sandbox, job.launch)
    assert await his.finish() == Outcome(Cause.EXITED, 0)
    assert (await hers.finish()).cause is Cause.DISK_LIMIT
