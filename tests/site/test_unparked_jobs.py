"""A host that cannot park a job at a reboot of all stays, and hands it over once the others are back."""

import pytest

from tests.site.test_site_reboots import reboot, repeated, seeing_signals, with_an_old_save
from tidepool.model.host_messages import Due


@pytest.mark.parametrize("is_saving", [False, True])
def test_it_repeats_nothing_though_a_save_was_in_flight(is_saving):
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
