"""A host that cannot write a capture to its disk keeps it in memory, until another host has it."""

import pytest

from tests.site.test_site_reboots import reboot, repeated, seeing_signals, with_an_old_save
from tidepool.model.host_messages import Due


@pytest.mark.parametrize("is_saving", [False, True])
def test_a_reboot_of_all_repeats_nothing_though_a_save_was_in_flight(is_saving):
    job = with_an_old_save(pool := seeing_signals())
    runner, run = pool.runner(job), pool.starts(job)[0]
    for machine in pool.machines.values():
        if machine is not runner:
            reboot(pool, machine, 100.0)
    pool.run(5)
    if is_saving:
        runner.agent.tell(Due(job, run.epoch, 10**6, 0.0, 600.0))
        pool.run(0.5)
    runner.agent.keep = fail_to_write
    reboot(pool, runner, 100.0)
    assert repeated(pool, job, 300) == 0


async def fail_to_write(key, state):
    return None


def test_a_peer_that_cannot_write_the_only_draft_keeps_it_and_passes_it_on():
    job = with_an_old_save(pool := seeing_signals())
    pool.until(lambda: pool.status(job).draft_age_seconds < 5, 2000)
    draft, runner = pool.oracle.records[job].draft, pool.runner(job)
    for machine in pool.machines.values():
        if machine is not runner and (job, draft) in machine.agent.in_memory:
            machine.agent.keep = fail_to_write
    runner.kill()
    pool.until(lambda: len(pool.starts(job)) == 2, 100)
    assert pool.starts(job)[1].origin == draft
