from types import SimpleNamespace

from msgspec.structs import replace

from drills.chaos.layout import grid
from tests.chaos.scripted import LONG, Pool
from tidepool.site import backlog

MIB = 1 << 20


def test_when_every_checkpoint_falls_due_at_once_all_are_saved_and_no_host_is_doubted():
    pool = Pool(grid("north", 4, 6))
    heavy = replace(LONG, size=32 * MIB, delta_size=32 * MIB)
    array = pool.submit(heavy, array=20, checkpoint_every=1.0)
    jobs = [f"{array}.{task}" for task in range(20)]
    pool.until(lambda: all(pool.status(job).saved_checkpoint >= 3 for job in jobs))
    assert [len(pool.starts(job)) for job in jobs] == [1] * 20


def test_a_busy_controller_looks_first_at_jobs_that_stand_still_and_now_and_then_at_the_others():
    class Backlog(backlog.Backlog):
        def stands_still(self, job):
            return job.kind != "running"

    def jobs(kind, count):
        candidate = SimpleNamespace(asked_at=1.0) if kind == "prepared" else None
        job = SimpleNamespace(kind=kind, is_restore=kind != "new", run=SimpleNamespace(candidate=candidate))
        return [job] * count

    mixed = jobs("running", 3) + jobs("new", 2) + jobs("lost", 3) + jobs("prepared", 1)
    order = [job.kind for job in Backlog(None, None).in_turn(mixed)]
    assert order == ["prepared", *["lost"] * 3, "running", "new", "new", "running", "running"]
