"""Two ways in which a job once stayed unprotected for as long as it lived."""

from dataclasses import replace

from msgspec import structs

from drills.chaos.disk import Disk
from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import Pool
from tidepool.model.host_messages import ANY_RATE, Transfer
from tidepool.model.job import Checkpoint


def test_a_campus_lifts_the_limit_that_its_last_controller_put_on_a_transfer():
    pool = Pool((*grid("north", 1, 1), *grid("south", 1, 1)))
    south = pool.controllers["south-site"].core._campuses["south"]
    source, target = south.state.named(("north-a1", "south-a1"))
    order = Transfer("1", "t", Checkpoint(1, 1, "root"), source.peer, target.peer, 100 * MIB, 8192)
    south._remote.admit(structs.replace(order, wanted_rate=MIB), target, "north")
    south._remote.answer()
    assert [each.report.allowed for each in south.state.to_broker] == [ANY_RATE]


def test_a_job_that_waits_for_a_host_is_repaired_on_the_one_that_it_lost():
    first, *others = grid("north", 3, 1)
    pool = Pool((replace(first, labels=("gpu",)), *others))
    job = pool.saved_job(labels=("gpu",))
    runner, (holder, _) = pool.runner(job), pool.holders(job)
    runner.power_off()
    runner.desktop, runner.disk = first, Disk()
    pool.run(30)
    runner.start()
    holder.power_off()
    pool.until(lambda: any(key[0] == job for key in runner.disk.written), 300)
    assert pool.status(job).state == "restoring"
