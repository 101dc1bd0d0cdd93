"""Where there are few hosts to choose from, a poor choice lasts."""

import pytest
from msgspec.structs import force_setattr, replace

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tidepool.host.core import events


def test_no_job_is_put_where_it_cannot_be_saved_while_other_hosts_have_slots():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n // 2}", 4) for n in range(3)))
    for _ in range(8):
        pool.saved_job()
    pool.until_state(pool.submit(), "running")


@pytest.mark.parametrize("share", [0.03, 0.08])
def test_a_job_is_restored_beside_a_copy_that_takes_a_little_of_its_disk(share):
    large = [
        Desktop(f"large{n}", "north", f"lab{n}", labels=("large",), spare_disk=n * 1000 * MIB) for n in (1, 2)
    ]
    pool = Pool((Desktop("small", "north", "lab0", labels=("small",)), *grid("north", 1, 1), *large))
    lent, first = large[0].offer.total.disk, pool.machines["large2"]
    first.kill()
    once = {"checkpoint": "exit", "checkpoint_every": 5000.0}
    pool.saved_job(replace(LONG, size=int(share * lent)), labels=("small",), **once)
    first.start()
    pool.run(20)
    job = pool.saved_job(
        replace(LONG, size=1000, delta_size=100), labels=("large",), disk=int(0.99 * lent), **once
    )
    first.kill()
    pool.until(lambda: pool.status(job).host == "large1", 30)


def test_a_drain_awaits_a_job_that_other_labs_could_resume_but_not_run():
    pool = Pool((*grid("north", 3, 1), Desktop("rare", "north", "graphics", labels=("blender",))))
    job = pool.saved_job(labels=("blender",))
    pool.call(lambda core: core.drainer.set("graphics", True))
    [view] = pool.leader.drainer.views()
    assert [each.jobs for each in view.stranded] == [(job,)]


def test_a_far_holders_loss_is_repaired_though_its_report_went_with_a_controller():
    pool = Pool((*grid("north", 2, 1), *(Desktop(f"far{n}", "south", f"south-{n}", 0) for n in range(2))))
    job = pool.saved_job(checkpoint_every=None)
    force_setattr(pool.starts(job)[0].program, "safe_every", 0)
    pool.run(30)
    far = next(each for each in pool.holders(job) if each.desktop.campus == "south")
    key, controller = (job, pool.oracle.records[job].checkpoint), pool.controllers["south-site"]
    controller.process.pause()
    del far.disk.written[key]
    far.agent.tell(events.CopyDamaged(*key))
    controller.process.kill()
    controller.start()
    pool.until(lambda: all(key in each.disk.written for each in pool.holders(job)), 330)
