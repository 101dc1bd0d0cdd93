"""The agent's use of cgroups, against a made-up tree: the kernel's side is not tested here."""

import os

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox import cgroups
from tidepool.model.job import Cause
from tidepool.model.spec import Resources

MIB = 1 << 20


@pytest.fixture
def unit(tmp_path, monkeypatch):
    """A delegated cgroup that holds only this process."""
    unit = tmp_path / "cgroup/unit"
    unit.mkdir(parents=True)
    (unit / "cgroup.controllers").write_text("cpuset cpu io memory pids\n")
    (unit / "cgroup.procs").write_text(f"{os.getpid()}\n")
    (unit / "delegated").touch()
    (tmp_path / "membership").write_text("0::/unit\n")
    monkeypatch.setattr(cgroups, "ROOT", unit.parent)
    monkeypatch.setattr(cgroups, "MEMBERSHIP", tmp_path / "membership")
    monkeypatch.setattr(os, "getxattr", lambda path, _: b"1" if (path / "delegated").exists() else b"0")
    return unit


@pytest.fixture
def jobs(unit, monkeypatch):
    make = cgroups.JobCgroup.make

    def make_as_the_kernel_does(cgroup):
        make(cgroup)
        (cgroup.path / "memory.events").write_text("max 0\noom 0\noom_kill 0\n")

    cgroups.claim()
    assert (unit / "agent/cgroup.procs").read_text() == str(os.getpid())
    cgroups.MEMBERSHIP.write_text("0::/unit/agent\n")
    monkeypatch.setattr(cgroups.JobCgroup, "make", make_as_the_kernel_does)
    return cgroups.claimed()


@pytest.mark.parametrize(
    "spoil",
    [
        lambda unit: (unit / "delegated").unlink(),
        lambda unit: (unit / "cgroup.procs").write_text(f"1\n{os.getpid()}\n"),
        lambda unit: (unit / "cgroup.controllers").write_text("memory pids\n"),
    ],
)
def test_a_cgroup_that_is_not_wholly_the_agents_is_left_alone(unit, spoil):
    spoil(unit)
    before = set(unit.iterdir())
    assert (cgroups.claim(), cgroups.claimed(), set(unit.iterdir())) == (False, None, before)


@pytest.mark.parametrize(("at_own_limit", "cause"), [(1, Cause.MEMORY_LIMIT), (0, Cause.LOST)])
async def test_a_job_starts_in_its_cgroup_which_says_whose_memory_ran_out(jobs, start, at_own_limit, cause):
    job = await start("printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD", memory=160 * MIB, cores=2)
    await job.reach_safe_point()
    (cgroup,) = (path for path in jobs.iterdir() if path.is_dir())
    limits = [(cgroup / name).read_text() for name in ("memory.max", "pids.max", "cpu.max")]
    assert limits == [str(234 * MIB), "3104", "200000 100000"]
    assert len(process_tree.tree(int((cgroup / "cgroup.procs").read_text()))) == 2
    (cgroup / "next").write_text(f"max 9\noom {at_own_limit}\noom_kill 1\n")
    (cgroup / "next").replace(cgroup / "memory.events")
    assert (await job.finish()).cause is cause


def test_a_job_borrows_only_the_lent_memory_that_the_others_leave(jobs):
    def take(**sizes):
        for path, size in (
            (large.path, sizes["large"]),
            (small.path, sizes["small"]),
            (jobs, sum(sizes.values())),
        ):
            (path / "memory.stat").write_text(f"anon {size * MIB}\nfile {1 << 40}\n")
        small.resize(160 * MIB)

    def limit(path):
        return int((path / "memory.max").read_text()) // MIB

    large, small = (cgroups.JobCgroup(jobs, Resources(size * MIB), 4096 * MIB) for size in (3200, 160))
    large.make()
    small.make()
    take(large=1000, small=100)
    assert (limit(small.path), limit(jobs)) == (3096 + 74, 4096 + 74 + 264)
    take(large=3000, small=100)
    assert limit(small.path) + 3000 < limit(jobs)  # so the kernel's victim is the one that is too large
    take(large=3200, small=1000)
    assert (limit(small.path), limit(jobs)) == (1000 + 74, 4096 + 74 + 264)  # it lives to be saved


async def test_memory_that_only_the_kernel_sees_counts(jobs, start):
    job = await start("printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD; sleep 60", memory=160 * MIB)
    await job.reach_safe_point()
    (cgroup,) = (path for path in jobs.iterdir() if path.is_dir())
    (cgroup / "memory.stat").write_text(f"shmem {1000 * MIB}\n")
    assert (await job.finish()).cause is Cause.MEMORY_LIMIT


def test_jobs_are_held_up_well_before_the_kernel_would_kill_one_for_a_borrower(jobs):
    large, small = (cgroups.JobCgroup(jobs, Resources(size * MIB), 600 * MIB) for size in (500, 50))
    large.make()
    small.make()
    assert [int((jobs / name).read_text()) // MIB for name in ("memory.high", "memory.max")] == [681, 762]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="9650: a borrower may hold what a neighbour takes in one call"
)
def test_a_borrower_leaves_a_neighbour_all_of_its_limit(jobs):
    large, small = (cgroups.JobCgroup(jobs, Resources(size * MIB), 600 * MIB) for size in (500, 50))
    large.make()
    small.make()
    together, borrowers = (int((path / "memory.max").read_text()) for path in (jobs, small.path))
    assert together - borrowers >= 500 * MIB
