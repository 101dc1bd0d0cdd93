"""Broken hosts and labs cost time, and never a job. A broken job stops, and costs no host."""

from collections import Counter

import pytest

from drills.chaos.layout import Desktop, grid
from drills.chaos.program import Program
from drills.chaos.worker import Worker
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_hosts import SHORT, benched
from tidepool.model.job import Cause, Outcome


def lab(name, hosts):
    return tuple(Desktop(f"{name}{n}", name.split("-")[0], name) for n in range(hosts))


def spoil(pool, prefix, trouble):
    for name, machine in pool.machines.items():
        if name.startswith(prefix):
            machine.trouble, machine.has_been_broken = trouble, True


@pytest.fixture
def endings(monkeypatch):
    """By a host's name, how every program ends on it after half a second."""
    outcomes, execute = {}, Worker._execute

    async def execute_or_end(self):
        if outcome := outcomes.get(self._agent.machine.node):
            self._agent.machine.has_been_broken = self._agent.machine.has_been_broken or outcome.exit_code
            self._agent.process.after(0.5, self._exit, outcome)
        else:
            await execute(self)

    monkeypatch.setattr(Worker, "_execute", execute_or_end)
    return outcomes


@pytest.mark.parametrize("trouble", [Cause.HOST_FAULT, Cause.CANNOT_START])
@pytest.mark.parametrize("sound_labs", [1, 3])
def test_a_broken_lab_stops_no_job_and_is_quarantined(trouble, sound_labs):
    sound = (each for name in "bcd"[:sound_labs] for each in lab(f"north-{name}", 12 // sound_labs))
    pool = Pool((*lab("north-a", 20), *sound))
    spoil(pool, "north-a", trouble)
    jobs = []
    for _ in range(12):
        jobs.append(pool.submit())
        pool.run(2)
    pool.until(lambda: len(benched(pool)) == 20)
    assert all(pool.host(name).reason and name.startswith("north-a") for name in benched(pool))
    pool.finish(*jobs)


@pytest.mark.parametrize("trouble", [Cause.HOST_FAULT, Cause.CANNOT_START])
def test_a_job_outwaits_a_broken_lab_while_the_sound_one_is_busy(trouble):
    pool = Pool((*lab("north-a", 20), *lab("north-b", 1)))
    spoil(pool, "north-a", trouble)
    array = pool.submit(array=2)
    pool.run(600)
    assert pool.status(array).counts == {"running": 1, "queued": 1}
    pool.finish(array)


def test_a_job_leaves_a_broken_campus():
    pool = Pool((*grid("north", 8, 2), *grid("south", 1, 2)))
    spoil(pool, "north", Cause.HOST_FAULT)
    job = pool.submit()
    pool.until_state(job, "running", 20)
    assert pool.status(job).campus == "south"


@pytest.mark.parametrize("why", ["drained", "cut off"])
def test_faults_of_other_hosts_never_stop_a_live_runner(why):
    pool = Pool(grid("north", 4, 3))
    job = pool.saved_job(Program(steps=10, lingers=True, safe_every=10))
    runner = pool.runner(job)
    spoil(pool, "north", Cause.HOST_FAULT)
    drain(pool, runner.node) if why == "drained" else pool.cut([runner.node])
    pool.run(120)
    pool.heal()
    assert pool.oracle.records[job].runner.epoch == 1


@pytest.mark.parametrize("labs", [1, 2, 8])
def test_a_job_that_breaks_every_sandbox_is_held_and_quarantines_no_host(labs):
    pool = Pool(grid("north", labs, 8))
    spoil(pool, "north", Cause.HOST_FAULT)
    job = pool.submit()
    pool.until_state(job, "held")
    assert "could not be set up" in pool.status(job).reason
    assert not benched(pool)


@pytest.mark.parametrize("code", [127, 1])
def test_a_host_that_fails_every_program_is_found_out(endings, code):
    pool = Pool()
    endings["north-a1"] = Outcome(Cause.EXITED, code)
    array = pool.submit(SHORT, array=24)
    pool.until(lambda: benched(pool) == ["north-a1"])
    assert f"exited with code {code}" in pool.host("north-a1").reason
    pool.until(lambda: pool.status(array).is_over, 600)
    assert pool.status(array).counts == {"succeeded": 24}


def test_a_job_does_not_fail_on_the_word_of_a_host_that_it_has_just_been_moved_to(endings):
    pool = Pool(grid("north", 5, 1))
    job = pool.saved_job()
    endings[pool.holders(job)[0].node] = Outcome(Cause.EXITED, 1)
    bad, other = pool.holders(job)
    drain(pool, other.node)
    pool.runner(job).kill()
    pool.until(lambda: bad in [run.machine for run in pool.starts(job)])
    pool.finish(job)
    assert pool.status(job).retries_used == 0


def test_a_retry_goes_to_another_host():
    pool = Pool(grid("north", 3, 1))
    jobs = [pool.submit(Program(fail_chance=1.0), retries=2)]
    pool.until_state(jobs[0], "failed")
    assert len({run.machine for run in pool.starts(jobs[0])}) == 3


@pytest.mark.parametrize("code", [1, 127])
@pytest.mark.parametrize("labs", [1, 2, 4])
def test_jobs_that_fail_everywhere_fail_soon_and_quarantine_no_host(endings, labs, code):
    pool = Pool(grid("north", labs, 4))
    endings.update(dict.fromkeys(pool.machines, Outcome(Cause.EXITED, code)))
    array = pool.submit(SHORT, array=12)
    pool.until(lambda: benched(pool) or pool.status(array).is_over)
    assert pool.status(array).counts == {"failed": 12}
    assert not benched(pool)


def test_a_quick_failure_is_final_once_one_other_lab_has_seen_it():
    pool = Pool()
    job = pool.submit(Program(fail_chance=1.0))
    pool.until_state(job, "failed")
    assert len({run.machine.desktop.lab for run in pool.starts(job)}) == len(pool.starts(job)) == 2


@pytest.mark.parametrize("sound_hosts", [1, 2])
def test_a_failing_job_does_not_wait_for_the_word_of_a_broken_lab(sound_hosts):
    pool = Pool((*lab("north-a", 20), *lab("north-b", sound_hosts)))
    spoil(pool, "north-a", Cause.HOST_FAULT)
    pool.until_state(pool.submit(Program(fail_chance=1.0)), "failed")


FULL = Outcome(Cause.LOST, detail="the host's disk is full")


def test_a_job_that_fills_every_disk_backs_off_and_says_why(endings):
    pool = Pool()
    endings.update(dict.fromkeys(pool.machines, FULL))
    job = pool.submit(LONG)
    pool.run(180)
    assert max(Counter(run.machine for run in pool.starts(job)).values()) <= 8
    pool.until(lambda: pool.status(job).reason_code == "failed_on_hosts", 10)
    assert "disk is full" in pool.status(job).reason
    endings.clear()
    pool.finish(job)


def test_a_job_leaves_a_campus_of_full_hosts():
    pool = Pool((*grid("north", 4, 5), *grid("south", 1, 1)))
    for name, machine in pool.machines.items():
        machine.disk.is_full = name.startswith("north")
    job = pool.submit()
    pool.until_state(job, "running", 15)
    assert pool.status(job).campus == "south"


def test_status_names_the_ports_when_labs_cannot_reach_each_other():
    pool = Pool(grid("north", 3, 2))
    for name in "abc":
        pool.cut([f"north-{name}1", f"north-{name}2"], [m for m in pool.machines if m[6] != name])
    pool.barriers.hides_relays = True
    job = pool.submit()
    pool.until(lambda: "firewall" in pool.status(job).reason)
    assert pool.status(job).reason_code == "peers_unreachable"
    assert any(pool.host(name).address in pool.status(job).reason for name in pool.machines)
    pool.heal()
    pool.until_saved(job)
    pool.run(1)
    assert not pool.status(job).reason


def test_a_job_that_waits_for_a_restore_is_not_shown_on_its_dead_host():
    pool = Pool(grid("north", 3, 1))
    array = pool.submit(array=3)
    job = f"{array}.0"
    pool.until_saved(job)
    runner, (holder, other) = pool.runner(job), pool.holders(job)
    runner.power_off()
    holder.power_off()
    pool.run(30)
    before = pool.status(job)
    pool.run(60)
    view = pool.status(job)
    assert (view.state, view.host) == ("restoring", None)
    assert view.at_risk_seconds == before.at_risk_seconds < 15
    assert [each.host for each in view.holders if each.in_touch] == [other.node]
    assert pool.leader.reports.history("ada", job).instances[-1].lost_at


def test_a_job_that_every_host_refuses_does_not_keep_the_next_from_the_free_slot(monkeypatch):
    prepare = Worker._prepare

    async def refuse_the_first(self):
        return self._fail(Cause.NO_ROOM, "no room") if self.run.job == "1" else await prepare(self)

    monkeypatch.setattr(Worker, "_prepare", refuse_the_first)
    pool = Pool(grid("north", 1, 1))
    pool.submit()
    pool.until_state(pool.submit(), "running", 30)


def test_a_job_s_own_failures_elsewhere_are_no_evidence_that_it_cannot_start(endings):
    pool = Pool(grid("north", 2, 1))
    endings.update(dict.fromkeys(pool.machines, Outcome(Cause.EXITED, 1)))
    job = pool.submit(SHORT, retries=1)
    pool.until(lambda: pool.starts(job))
    first = pool.starts(job)[0].machine
    endings.clear()
    next(each for each in pool.machines.values() if each is not first).trouble = Cause.CANNOT_START
    for machine in pool.machines.values():
        machine.has_been_broken = True
    pool.finish(job)


def test_a_job_that_failed_once_on_the_only_sound_host_does_not_try_only_a_broken_lab(endings):
    pool = Pool((*lab("north-a", 20), *lab("north-b", 1)))
    spoil(pool, "north-a", Cause.CANNOT_START)
    endings["north-b0"] = Outcome(Cause.KILLED)
    job = pool.submit(SHORT)
    pool.until(lambda: any(run.machine.node == "north-b0" for run in pool.starts(job)))
    endings.clear()
    pool.until_state(job, "succeeded", 60)


def test_a_job_does_not_fail_on_the_one_broken_host_that_is_not_drained():
    pool = Pool(grid("north", 2, 1))
    spoil(pool, "north-a", Cause.CANNOT_START)
    drain(pool, "north-b1")
    job = pool.submit(SHORT)
    pool.run(120)
    drain(pool, "north-b1", False)
    pool.finish(job)


def test_a_job_that_starts_nowhere_fails_although_one_lab_can_never_try_it():
    pool = Pool(grid("north", 3, 2))
    spoil(pool, "north-c", Cause.HOST_FAULT)
    pool.until_state(pool.submit(Program(starts=False)), "failed", 240)


def test_a_job_that_cannot_start_does_not_wait_for_ever_for_the_word_of_a_broken_lab():
    pool = Pool((*lab("north-a", 20), *lab("north-b", 2)))
    spoil(pool, "north-a", Cause.HOST_FAULT)
    pool.until_state(pool.submit(Program(starts=False)), "failed", 600)


def test_a_job_that_cannot_start_soon_tries_a_host_that_has_been_mended():
    pool = Pool(lab("north-a", 3))
    mended, *others = pool.machines.values()
    spoil(pool, mended.node, Cause.HOST_FAULT)
    for each in others:
        each.lend(False)
    job = pool.submit(Program(starts=False))
    pool.until(lambda: sum(run.met_a_broken_host for run in pool.oracle.runs.values()) == 3, 3000)
    mended.trouble = None
    for each in others:
        each.lend(True)
    pool.until_state(job, "failed", 240)


def test_the_only_lab_that_suits_a_job_is_not_shunned_for_minutes():
    pool = Pool(lab("north-a", 3))
    for machine in pool.machines.values():
        machine.disk.is_full = True
    job = pool.submit(Program(starts=False))
    pool.until(lambda: len(pool.oracle.runs) >= 9, 500)
    for machine in pool.machines.values():
        machine.disk.is_full = False
    pool.until_state(job, "failed", 200)


def test_a_job_that_cannot_start_uses_its_retries_without_ever_longer_waits():
    pool = Pool(lab("north-a", 2))
    pool.until_state(pool.submit(Program(starts=False), retries=10), "failed", 120)


def test_a_job_soon_finds_the_one_sound_host_of_a_broken_lab():
    lab = [Desktop(f"north-z{number}", "north", "north-z") for number in range(20)]
    pool = Pool((*grid("north", 2, 1), *lab))
    machines = [pool.machines[each.name] for each in lab]
    for machine in machines:
        machine.lend(False)
    pool.run(1)
    for _ in range(2):
        pool.until_state(pool.submit(), "running")
    for machine in machines:
        machine.trouble, machine.has_been_broken = None if machine is machines[0] else Cause.HOST_FAULT, True
        machine.lend(True)
    pool.until_state(pool.submit(), "running", 60)
