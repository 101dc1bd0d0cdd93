"""What is saved stays protected and can be restored, whatever has become too large for the hosts."""

import pytest
from msgspec.structs import replace

from drills.chaos.agent import Agent
from drills.chaos.layout import SLOT, Desktop
from drills.chaos.program import Program, digest_of
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_waits import upload
from tidepool.host.core import events
from tidepool.host.core.events import DiskUsed
from tidepool.model.fleet import CampusPlan
from tidepool.model.host_messages import Ask, News, Persist
from tidepool.model.job import Cause, Outcome, Proposal
from tidepool.model.spec import Bundle

MIB = 2**20


def desktops(*spare_megabytes):
    return tuple(
        Desktop(f"north-{n}1", "north", f"north-{n}", spare_disk=spare * MIB)
        for n, spare in zip("abcdefg", spare_megabytes, strict=False)
    )


def grown(pool, job, megabytes):
    run = pool.starts(job)[-1]
    run.program = replace(run.program, size=megabytes * MIB, delta_size=megabytes * MIB)


@pytest.fixture
def outgrown(monkeypatch):
    """A real store refuses a version that does not fit, even beside another of the job."""
    monkeypatch.setattr(Agent, "has_room_for", lambda self, _, size: size <= self.core.store_bytes)
    labs = (
        Desktop("north-z1", "north", "north-z", spare_disk=4096 * MIB, labels=("big",)),
        *desktops(*[32] * 4),
    )
    pool = Pool(labs)
    job = pool.saved_job(labels=("big",))
    grown(pool, job, 1000)
    pool.run(60)
    return pool, job


def test_a_saved_checkpoint_is_repaired_while_newer_ones_fit_no_holder(outgrown):
    pool, job = outgrown
    number, lost = pool.status(job).saved_checkpoint, pool.holders(job)[0]
    lost.kill()
    pool.until(
        lambda: (
            sum(each.in_touch for each in pool.status(job).holders) >= 2 and lost not in pool.holders(job)
        ),
        45,
    )
    assert pool.status(job).saved_checkpoint == number


def test_a_job_is_saved_again_once_it_has_shrunk(outgrown):
    pool, job = outgrown
    assert "no two hosts" in pool.status(job).reason
    grown(pool, job, 8)
    pool.until_saved(job, 60)


def test_a_dear_capture_that_fits_nowhere_does_not_outlast_checkpoint_every(outgrown, monkeypatch):
    pool, job = outgrown
    monkeypatch.setattr("drills.chaos.worker.PAUSE_SECONDS", 4.0)
    pool.run(60)
    grown(pool, job, 8)
    pool.until_saved(job, 60)


def saved_on_small_hosts(size):
    """An imitated runner keeps its captures on its disk, so the first is a large one."""
    pool = Pool(desktops(2048, 16, 16, 16))
    _, *small = pool.machines.values()
    for machine in small:
        machine.kill()
    pool.run(10)
    job = pool.submit(replace(LONG, size=size))
    pool.until_state(job, "running")
    for machine in small:
        machine.start()
    pool.until_saved(job)
    pool.runner(job).kill()
    return pool, job


def test_a_job_whose_disk_and_copy_pass_what_any_host_lends_is_restored():
    pool, job = saved_on_small_hosts(40 * MIB)
    pool.finish(job)


def test_a_job_that_no_host_has_the_disk_to_restore_says_so():
    pool, job = saved_on_small_hosts(SLOT.disk * 3 // 4)
    pool.run(30)
    assert "a host that lends 192" in pool.status(job).reason


@pytest.mark.parametrize("checkpoint", ["exit", "snapshot"])
def test_a_checkpoint_that_no_host_could_restore_is_not_called_saved(monkeypatch, checkpoint):
    pool = Pool(desktops(16, 16, 16, 16), longest_interval_seconds=5.0)
    pool.until_state(job := pool.submit(checkpoint=checkpoint), "running")
    monkeypatch.setattr(pool.runner(job).agent, "has_room_for", lambda *_: True)  # as in its memory
    pool.until_saved(job)
    grown(pool, job, 96)
    pool.run(20)
    number = pool.status(job).saved_checkpoint
    pool.run(60)
    assert "no host lends the 192" in pool.status(job).reason
    assert pool.status(job).saved_checkpoint == number
    pool.runner(job).kill()
    pool.finish(job)


def test_a_failed_job_awaits_no_second_opinion_from_hosts_that_could_not_restore_it():
    pool, job = saved_on_small_hosts(SLOT.disk * 3 // 4)
    large = pool.machines["north-a1"]
    large.start()
    for _ in range(2000):
        pool.run(0.5)
        for worker in list(large.agent.workers.values()):
            if worker.run.is_executing:
                worker._exit(Outcome(Cause.EXITED, 1))
    assert pool.status(job).state == "failed"


def test_a_restored_job_gets_back_the_disk_that_its_hosts_own_copy_took():
    pool = Pool(desktops(2048, 16, 16, 16, 16))
    large, *small = pool.machines.values()
    for machine in small:
        machine.kill()
    pool.run(10)
    job = pool.submit(replace(LONG, size=40 * MIB), checkpoint_every=1000.0)
    pool.until_state(job, "running")
    for machine in small:
        machine.start()
    pool.until_saved(job)
    number, program = pool.status(job).saved_checkpoint, pool.starts(job)[-1].program
    for machine in small:
        machine.declines = True  # or a newer save would outlive that copy
    large.kill()
    pool.until(lambda: pool.status(job).epoch > 1 and pool.status(job).state == "running")
    pool.starts(job)[-1].program = replace(program, safe_every=0)
    pool.run(60)
    assert pool.status(job).saved_checkpoint == number and len(pool.holders(job)) == 2
    assert not [key for key in pool.runner(job).disk.written if key[1].number == number]


@pytest.mark.parametrize("kind", ["data", "software"])
def test_a_restore_whose_mounts_take_disk_goes_before_new_jobs(kind):
    runners = (Desktop(f"run{n}", "north", f"run-{n}", 2, 744 * MIB, labels=("run",)) for n in (1, 2))
    pool = Pool((*runners, *desktops(2048, 2048)))
    bundle = upload(pool, 200 * MIB)
    mounts = {"data": {"ref": bundle}} if kind == "data" else {"software": bundle}
    job = pool.saved_job(labels=("run",), disk=400 * MIB, checkpoint="exit", **mounts)
    lost = pool.runner(job)
    for steps in (7, 10):
        pool.submit(
            Program(steps=steps, safe_every=0), array=100, labels=("run",), disk=300 * MIB, checkpoint="exit"
        )
        pool.run(3)
    lost.kill()
    pool.until(lambda: pool.status(job).epoch > 1, 30)


def test_a_job_that_its_own_copy_cramps_waits_for_a_third_lab_and_says_so():
    pool = Pool(desktops(2048, 16, 16, 16))
    large, *small, third = pool.machines.values()
    for machine in (*small, third):
        machine.kill()
    pool.run(10)
    job = pool.submit(replace(LONG, size=40 * MIB), checkpoint_every=1000.0)
    pool.until_state(job, "running")
    for machine in small:
        machine.start()
    pool.until_saved(job)
    large.kill()
    pool.until(lambda: len(pool.starts(job)) == 2)
    run = pool.starts(job)[-1]
    run.mishap = "it needs the disk that its copy takes"
    run.machine.agent.tell(events.DiskUsed(job, run.ticket, SLOT.disk))
    pool.run(100)
    assert len(pool.starts(job)) == 2
    assert pool.status(job).reason.endswith("or a third lab to hold that copy.")
    third.start()
    pool.until(lambda: len(pool.starts(job)) == 3)
    pool.finish(job)


def test_a_job_that_cannot_be_saved_does_not_keep_new_jobs_off_a_campus_that_saves_afar():
    north = Desktop("north-a1", "north", "north-a", 3, 8192 * MIB, labels=("north",))
    south = (Desktop(f"south-{lab}1", "south", f"south-{lab}", spare_disk=64 * MIB) for lab in "abc")
    pool = Pool((north, *south), (CampusPlan("north", uplink=4 * MIB),))
    large = pool.submit(replace(LONG, size=1000 * MIB, delta_size=1000 * MIB), labels=("north",))
    pool.until(lambda: pool.status(large).reason_code == "no_second_lab")
    pool.saved_job(replace(LONG, size=MIB), labels=("north",))


@pytest.mark.parametrize("larger", [False, True])
def test_a_job_that_needs_the_disk_which_its_software_took_moves_to_a_larger_host_or_is_held(larger):
    pool = Pool(desktops(2048 if larger else 16, 16))
    (other := next(iter(pool.machines.values()))).kill()
    pool.run(10)
    software = Bundle(digest_of("software"), 30 * MIB)
    pool.call(
        lambda c: c.storage.finish_inputs("ada", software.digest, c.storage.open_inputs("ada", software))
    )
    job = pool.submit(software=software)
    pool.until(lambda: pool.starts(job))
    other.start()
    pool.run(10)
    [run] = pool.starts(job)
    run.mishap = "it needs the disk that its software takes"
    run.machine.agent.tell(events.DiskUsed(job, run.ticket, SLOT.disk))
    pool.run(30)
    view = pool.status(job)
    assert (view.state, view.host) == (("running", other.node) if larger else ("held", None))


def test_the_jobs_of_a_host_share_the_disk_that_is_set_aside_for_snapshots():
    pool = Pool((Desktop("many", "north", "north-a", 8, spare_disk=600 * MIB),))
    array = pool.submit(array=8, checkpoint="snapshot")
    pool.until(lambda: pool.status(array).counts == {"running": 8})


def test_a_copy_goes_only_to_hosts_with_room_for_it_uncompressed(monkeypatch):
    monkeypatch.setattr("drills.chaos.worker.Proposal", lambda *a, **k: Proposal(*a, **k, stored=100 * MIB))
    small = [Desktop(f"small{n}", "north", f"lab{n}", 0, spare_disk=50 * MIB) for n in range(12)]
    large = [Desktop(f"large{n}", "north", f"store{n}", 0) for n in range(2)]
    pool = Pool((Desktop("runner", "north", "north-a", 3), *small, *large))
    jobs = [pool.saved_job() for _ in range(3)]
    assert {holder.desktop for job in jobs for holder in pool.holders(job)} == set(large)


def test_a_report_that_crosses_the_order_to_give_up_a_copy_makes_its_host_no_holder(monkeypatch):
    def report_first(agent, order):
        if isinstance(order, News) and order.is_surplus:
            in_the_way.cleared_for = None
            obey(agent, Ask(order.job))
            agent.process.after(1.0, obey, agent, order)
        elif not (isinstance(order, News) and in_the_way.cleared_for is None):
            obey(agent, order)

    pool, obey = Pool(desktops(2048, 2048, 2048)), Agent.obey
    third = pool.runner(job := pool.saved_job())
    pool.call(lambda core: core.control.hold("ada", job))
    third.agent.obey(Persist(job, pool.oracle.records[job].checkpoint))
    pool.until(lambda: third in pool.holders(job))
    pool.until_state(pool.submit(replace(LONG, safe_every=0), checkpoint="exit"), "running")
    in_the_way = pool.controllers["north-site"].core._campuses["north"].host(third.node)
    in_the_way.cleared_for = "99"
    monkeypatch.setattr(Agent, "obey", report_first)
    pool.until(lambda: not third.disk.written, 600)
    assert len(pool.holders(job)) == 2 and third not in pool.holders(job)


def test_a_new_controller_names_no_host_that_the_last_one_told_to_give_up_its_copy(monkeypatch):
    def delay(agent, order):
        if agent is third.agent and isinstance(order, News) and (order.is_surplus or delayed):
            delayed.append(order)
        else:
            obey(agent, order)

    pool = Pool((*desktops(2048, 2048), Desktop("far", "south", "south-a", architecture="none")))
    third, obey, delayed = pool.machines["far"], Agent.obey, []
    job = pool.saved_job()
    assert third in pool.holders(job)
    pool.call(lambda core: core.control.hold("ada", job))
    pool.until_state(pool.submit(replace(LONG, safe_every=0), checkpoint="exit"), "running")
    monkeypatch.setattr(Agent, "obey", delay)
    controller = pool.controllers["north-site"]
    controller.core._campuses["north"].state.fleet.hosts["far"].cleared_for = "99"
    pool.until(lambda: delayed, 600)
    controller.process.kill()
    controller.start()
    pool.run(30)
    obey(third.agent, delayed[0])
    pool.until(lambda: not third.disk.written)
    assert len(pool.holders(job)) == 2 and third not in pool.holders(job)


@pytest.mark.parametrize("whose", ["its own", "another's"])
def test_a_copy_leaves_a_host_where_it_takes_the_room_for_a_snapshot(whose):
    stores = [Desktop(f"store{n}", "north", f"store{n}-lab", architecture="none") for n in range(2)]
    pool = Pool((*desktops(2048, 100), *stores), imitates_snapshots=True)
    roomy, small, _, last = pool.machines.values()
    last.kill()
    small.lend(False)
    pool.run(5)
    program = replace(LONG, size=48 * MIB)
    pool.until_state(job := pool.submit(program), "running")
    small.lend(True)
    pool.until_saved(job)
    pool.call(lambda core: core.control.hold("ada", job))
    roomy.kill()
    pool.run(30)
    if whose == "its own":
        pool.call(lambda core: core.control.release("ada", job))
    else:
        job = pool.submit(program)
    pool.until(lambda: any(run.machine is small for run in pool.starts(job)))
    small.agent.tell(DiskUsed(job, pool.starts(job)[-1].ticket, SLOT.disk))  # or it would borrow that
    grown(pool, job, 60)
    pool.run(60)
    assert pool.status(job).reason_code == "capture_failed"
    last.start()
    pool.until_saved(job)


def test_a_late_order_to_give_up_a_copy_costs_no_named_holder_its_copy(monkeypatch):
    def delay(agent, order):
        if agent is third.agent and isinstance(order, News) and (order.is_surplus or delayed):
            delayed.append(order)
        else:
            obey(agent, order)

    pool = Pool((*desktops(2048, 2048), Desktop("far", "south", "south-a", architecture="none")))
    third, obey, delayed = pool.machines["far"], Agent.obey, []
    job = pool.saved_job()
    assert third in pool.holders(job)
    pool.call(lambda core: core.control.hold("ada", job))
    pool.until_state(pool.submit(replace(LONG, safe_every=0), checkpoint="exit"), "running")
    monkeypatch.setattr(Agent, "obey", delay)
    controller = pool.controllers["north-site"]
    controller.core._campuses["north"].state.fleet.hosts["far"].cleared_for = "99"
    pool.until(lambda: delayed, 600)
    controller.core._campuses["north"].state.fleet.hosts["far"].cleared_for = None
    pool.machines["north-b1"].scrap()
    pool.run(60)
    obey(third.agent, delayed[0])
    pool.run(10)
    assert third in pool.holders(job) and third.disk.written
