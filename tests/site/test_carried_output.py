"""Any host that has a capture can hand in the output that it carries (rule 18)."""

from drills.chaos.layout import grid
from tests.site.test_site_alone import cut_off, on_north
from tests.site.test_site_drafts import record
from tests.site.test_site_reboots import reboot
from tidepool.host.core.events import PassedLimit
from tidepool.model.host_messages import InstanceReport, Phase
from tidepool.model.job import Cause, Outcome
from tidepool.site.job import Job


def test_a_job_that_passes_a_limit_in_an_outage_is_held_with_all_its_work():
    pool, job = on_north(grid("north", 4, 1), imitates_snapshots=True)
    cut_off(pool)
    pool.run(100)
    (run := pool.starts(job)[-1]).mishap = "it passed its limit"
    passed = Outcome(Cause.MEMORY_LIMIT, used=record(pool, job).needs.memory + 1)
    run.machine.agent.tell(PassedLimit(job, run.ticket, passed))
    pool.run(2000)
    pool.heal()
    pool.until(lambda: record(pool, job).state == "held", 60)
    assert pool.oracle.output(record(pool, job)) == run.lines


def test_a_lost_jobs_draft_is_saved_with_its_output_though_no_host_can_run_it():
    pool, job = on_north(grid("north", 4, 1), imitates_snapshots=True)
    others = [pool.saved_job() for _ in range(3)]
    cut_off(pool)
    pool.run(100)
    (run := pool.starts(job)[-1]).machine.power_off()
    pool.run(30)
    pool.heal()
    pool.until(lambda: len(pool.oracle.output(record(pool, job))) >= len(run.lines) - 6, 100)
    assert [len(pool.starts(each)) for each in (job, *others)] == [1] * 4


def test_a_trial_that_only_its_campus_knew_of_outlasts_a_reboot_of_that_whole_campus():
    pool, job = on_north(grid("north", 4, 2), imitates_snapshots=True)
    cut_off(pool)
    pool.run(60)
    (lost := pool.starts(job)[-1].machine).power_off()
    pool.run(300)
    trial = pool.starts(job)[1]
    for machine in pool.machines.values():
        if machine is not lost:
            reboot(pool, machine, 60.0)
    pool.run(30)
    (controller := pool.controllers["north-site"]).process.kill()
    controller.start()
    pool.run(60)
    pool.heal()
    pool.until(lambda: record(pool, job).epoch > trial.epoch, 400)
    assert pool.oracle.output(record(pool, job))[: len(trial.lines)] == trial.lines


def test_that_draft_is_saved_though_its_host_has_an_instance_of_another_line(monkeypatch):
    pool, job = on_north(grid("north", 4, 1), imitates_snapshots=True)
    for _ in range(3):
        pool.saved_job()
    cut_off(pool)
    pool.run(100)
    lost = (run := pool.starts(job)[-1]).machine
    lost.kill()
    lost.lend(False)
    lost.start()
    stray, instance_on = InstanceReport("stray", Phase.FINISHING, None, 1999, 1.0), Job.instance_on

    def with_stray(known, host):
        return stray if (known.id, host.name) == (job, lost.node) else instance_on(known, host)

    monkeypatch.setattr(Job, "instance_on", with_stray)
    pool.run(30)
    pool.heal()
    pool.until(lambda: len(pool.oracle.output(record(pool, job))) >= len(run.lines) - 6, 100)
