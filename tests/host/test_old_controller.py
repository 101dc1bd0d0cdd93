"""A controller of 0.4.0 cannot save a newer host's snapshots, so that host must run nothing for it."""

from tests.host.test_host_agent import QUEUED, SPEC, pool  # noqa: F401
from tidepool.model.host_messages import Holding, Prepare, Vitals, Welcome
from tidepool.model.job import Cause

# ruff: noqa: F811

OLD, NEW = Welcome(5, (), ()), Welcome(5, (), (), can_save=True)


async def test_a_host_takes_no_job_until_its_controller_can_save_it(pool):
    site = await pool.controller()
    site.first_message = OLD
    host = await pool.start("a", site)
    host.channel.send(Prepare("7", QUEUED, SPEC))
    assert "must be upgraded" in (await host.says(Vitals, lambda vitals: not vitals.fit)).reason
    assert (await host.says(Holding)).instance.ending.outcome.cause is Cause.NO_ROOM
    host.channel.send(NEW)
    assert not (await host.says(Vitals, lambda vitals: vitals.fit)).reason


async def test_a_running_job_is_given_up_when_an_old_controller_takes_over(pool):
    host = await pool.start("a", await pool.controller())
    await host.run(QUEUED)
    host.channel.send(OLD)
    held = await host.says(Holding, lambda held: held.instance.ending)
    assert held.instance.ending.outcome.cause is Cause.LOST
