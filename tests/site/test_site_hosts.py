import pytest
from msgspec.structs import replace

from drills.chaos.disk import Disk
from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.machine import Machine
from drills.chaos.program import Program
from drills.chaos.worker import Worker
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tidepool.host.core.capacity import is_worth_telling
from tidepool.host.core.events import Wake
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import Room
from tidepool.model.job import Cause
from tidepool.model.spec import Bundle, Resources
from tidepool.model.views import ReleaseRequest

SHORT = Program(steps=5)


def benched(pool):
    return [name for name in pool.machines if pool.host(name).state == "benched"]


@pytest.mark.parametrize("trouble", [Cause.HOST_FAULT, Cause.CANNOT_START])
def test_a_host_that_fails_every_start_is_benched_and_tried_again_later(trouble):
    pool = Pool()
    broken = pool.machines["north-a1"]
    broken.trouble, broken.has_been_broken = trouble, True
    array = pool.submit(SHORT, array=12)
    pool.until(lambda: benched(pool) == [broken.node])
    pool.finish(array)

    broken.trouble = None
    pool.until(lambda: not benched(pool))
    array = pool.submit(SHORT, array=4)
    pool.finish(array)
    assert broken in [pool.runner(f"{array}.{task}") for task in range(4)]


def test_a_job_that_starts_nowhere_fails_and_benches_no_host():
    pool = Pool()
    job = pool.submit(Program(starts=False))
    pool.until_state(job, "failed")
    assert "could not start" in pool.status(job).reason
    assert len({run.machine for run in pool.starts(job)}) == 3
    assert not benched(pool)


async def lost(worker):
    raise TidepoolError(Code.NOT_FOUND, "No broker has an intact copy.")


@pytest.mark.parametrize("why", ["drained", "cut off"])
def test_a_running_job_that_could_start_nowhere_else_is_not_held_and_benches_no_host(why, monkeypatch):
    pool = Pool(grid("north", 4, 3))
    job = pool.saved_job(Program(steps=10, lingers=True, safe_every=10))
    monkeypatch.setattr(Worker, "_prepare", lost)
    runner = pool.runner(job).node
    drain(pool, runner) if why == "drained" else pool.cut([runner])
    for _ in range(120):
        pool.run(1)
        assert not benched(pool)
    pool.heal()
    pool.until_saved(job)
    assert pool.status(job).epoch == 1


def test_a_job_whose_inputs_are_lost_is_held_and_says_so(monkeypatch):
    pool = Pool()
    pool.oracle.inputs_are_lost = True
    with monkeypatch.context() as patch:
        patch.setattr(Worker, "_prepare", lost)
        job = pool.submit(SHORT)
        pool.run(20)
        assert pool.status(job).state == "queued"
        pool.until_state(job, "held", 20)
    assert "No broker has an intact copy" in pool.status(job).reason
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.finish(job)
    assert not benched(pool)


def test_a_host_whose_upload_is_refused_after_a_takeover_is_not_benched():
    pool = Pool()
    job = pool.saved_job(replace(LONG, safe_every=10))
    pool.run(1)
    stale = pool.runner(job)
    pool.cut([stale.node], ["north-site"])
    stale.pause()
    pool.until(lambda: pool.runner(job) is not stale)
    stale.resume()
    pool.until(lambda: "not the runner" in pool.starts(job)[0].mishap)
    pool.run(10)  # so that it comes back on a new connection, with that end in its hello
    pool.heal()
    pool.until(lambda: pool.host(stale.node).state.in_touch)
    assert not benched(pool)


def test_a_clone_is_refused_with_a_remedy_and_its_twin_is_undisturbed():
    pool = Pool()
    job = pool.saved_job()
    twin = pool.runner(job)
    pool.machines["clone"] = clone = Machine(pool, twin.desktop, "clone")
    clone.disk = twin.disk.image()
    clone.start()
    pool.until(lambda: "tidepool host join" in clone.agent.link.complaint, 30)
    pool.finish(job)
    assert [run.machine for run in pool.starts(job)] == [twin]


def test_a_job_waits_for_a_clone_s_copy_only_while_that_clone_is_there():
    pool = Pool()
    job = pool.saved_job()
    holders, key = pool.holders(job), (job, pool.oracle.records[job].checkpoint)
    pool.machines["clone"] = clone = Machine(pool, holders[0].desktop, "clone")
    clone.disk = holders[0].disk.image()
    clone.start()
    for machine in pool.machines.values():
        if machine is not clone and key in machine.disk.written:
            machine.corrupt(key)
    runner = pool.runner(job)
    runner.replace_disk(Disk())
    runner.start()
    pool.until_state(job, "stranded")
    pool.run(200)
    assert pool.status(job).state == "stranded"
    clone.kill()
    pool.until_state(job, "held")


def test_a_host_that_is_back_at_once_after_a_power_cut_is_not_called_a_clone():
    pool = Pool()
    machine = pool.machines["north-a1"]
    machine.power_off()
    machine.start()
    pool.until(lambda: pool.host(machine.node).run == machine.agent.core.run, 10)
    assert not machine.agent.link.complaint


def test_a_wiped_holder_is_not_credited_and_its_copy_is_made_again():
    pool = Pool(grid("north", 3, 1))
    job = pool.saved_job()
    pool.call(lambda core: core.control.hold("ada", job))
    wiped = pool.holders(job)[0]
    wiped.replace_disk(Disk())
    wiped.start()
    key = (job, pool.oracle.records[job].checkpoint)
    pool.run(30)
    assert len(pool.holders(job)) >= 2
    assert set(pool.holders(job)) <= set(pool.oracle.keepers(key))


def test_a_host_that_cannot_be_dialled_runs_and_saves_jobs_and_holds_copies():
    hidden = Desktop("hidden", "north", "north-z", labels=("hidden",), dialable=False)
    pool = Pool((*grid("north", 3, 1), hidden))
    assert not pool.host("hidden").reason
    own, other = pool.saved_job(labels=("hidden",)), pool.saved_job()
    assert pool.status(own).host == "hidden"
    pool.holders(other)[0].power_off()
    pool.run(60)
    assert pool.machines["hidden"] in pool.holders(other)


def test_an_idle_pool_says_nothing_but_its_beats():
    pool = Pool((*grid("north", 1, 1), Desktop("hidden", "south", "south-a", dialable=False)))
    before = pool.traffic.messages
    pool.run(120)
    assert pool.traffic.messages == before


def test_a_revoked_host_is_replaced_and_forgotten():
    pool = Pool()
    job = pool.saved_job()
    revoked = pool.holders(job)[0]
    revoked.is_revoked = True
    pool.call(lambda core: core.members.revoke(revoked.node))
    pool.until_saved(job)
    assert revoked not in pool.holders(job)
    pool.finish(job)
    pool.until_clean()


def test_a_full_holder_is_passed_over_and_used_again_when_it_has_room():
    pool = Pool(grid("north", 3, 1))
    job = pool.saved_job()
    full = pool.holders(job)[0]
    full.disk.is_full = True
    pool.until(lambda: "at risk" in pool.status(job).reason)
    full.disk.is_full = False
    pool.until_saved(job, 40)
    assert full in pool.holders(job)


def test_a_holder_with_room_for_only_a_delta_goes_on_taking_them():
    big = replace(LONG, size=32 * MIB)
    tight = Desktop("tight", "north", "north-z", spare_disk=-80 * MIB)  # 48 MiB, and no room to run a job
    pool = Pool((*grid("north", 2, 1), tight))
    job = pool.saved_job(big)
    for _ in range(3):
        pool.until_saved(job, 10)


def test_a_job_that_ended_in_time_while_its_agent_was_paused_has_not_passed_its_limit():
    pool = Pool(grid("north", 1, 1))
    job = pool.submit(Program(steps=10, safe_every=0), time_limit=15.0)
    pool.until_state(job, "running")
    pool.run(1)
    agent = pool.runner(job).agent
    agent.process.pause()
    agent.process.run(agent.tell, Wake())  # its alarm is heard before the command's exit
    pool.run(30)
    agent.process.resume()
    pool.until_state(job, "succeeded", 30)


def test_jobs_that_share_inputs_start_side_by_side_on_one_host():
    pool = Pool((Desktop("big", "north", "north-a", slots=3),))
    inputs = Bundle("0" * 64, 4 * MIB)
    number = pool.call(lambda core: core.storage.open_inputs("ada", inputs))
    pool.call(lambda core: core.storage.finish_inputs("ada", inputs.digest, number))
    array = pool.submit(array=3, inputs=inputs)
    pool.until(lambda: pool.status(array).counts == {"running": 3}, 15)


def test_a_host_says_when_it_has_gained_the_disk_for_a_job():
    told, now = (Room(1, Resources(256 * MIB, disk * MIB, 1)) for disk in (194, 201))
    assert is_worth_telling(now, told)
