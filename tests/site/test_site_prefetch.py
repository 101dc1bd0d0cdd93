"""A job's likely next runners get its software before they need it."""

import pytest

from drills.chaos.agent import Agent
from drills.chaos.layout import MIB, grid
from drills.chaos.process import sleep
from drills.chaos.program import Program, digest_of
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drafts import HEAVY, THIN, drafts_ahead, record
from tidepool.model.host_messages import STOCKING, Abort, Stocked
from tidepool.model.spec import Bundle

SOFTWARE = Bundle(digest_of("software"), 600 * MIB)


def uploaded(pool, bundle=SOFTWARE):
    pool.call(
        lambda core: core.storage.finish_inputs("ada", bundle.digest, core.storage.open_inputs("ada", bundle))
    )
    return {"software": bundle, "disk": SOFTWARE.size}


def job_with_software(pool):
    return pool.saved_job(**uploaded(pool))


def unsaved_job(pool, program=LONG):
    return pool.submit(program, checkpoint="snapshot", checkpoint_every=None, **uploaded(pool))


def test_a_fetch_that_the_runners_loss_broke_is_made_again_from_the_next_runner(monkeypatch):
    asked = []

    async def stock(agent, order):
        asked.append((agent, order.nearby[0].name))

    monkeypatch.setattr(Agent, "_stock", stock)
    job = job_with_software(pool := Pool(grid("north", 4, 2)))
    pool.until(lambda: asked)
    asked[0][0].link.send(Stocked(job, False))  # the holder notices before the controller does
    pool.run(0.05)
    (lost := pool.runner(job)).kill()
    pool.until(lambda: asked[-1][1] != lost.node, 60)


def test_a_holder_has_the_time_to_unpack_it(monkeypatch):
    stocked = set()

    async def stock(agent, order):
        seconds = SOFTWARE.size / order.input_rate + SOFTWARE.size / (15 * MIB)
        await sleep(min(seconds, order.stock_seconds))
        if has_arrived := seconds < order.stock_seconds:
            stocked.add(agent.machine)
        agent.link.send(Stocked(order.job, has_arrived))

    monkeypatch.setattr(Agent, "_stock", stock)
    job = job_with_software(pool := Pool())
    pool.until(lambda: stocked >= set(pool.holders(job)), 250)


@pytest.fixture
def stocked(monkeypatch):
    machines = []

    async def stock(agent, order):
        await sleep(order.spec.software.size / order.input_rate)
        machines.append(agent.machine)
        agent.link.send(Stocked(order.job, True))

    monkeypatch.setattr(Agent, "_stock", stock)
    return machines


@pytest.mark.parametrize("labs", [3, 4, 5, 6])
def test_a_job_that_is_lost_at_its_first_save_goes_to_a_holder_that_already_has_it(stocked, labs):
    job = unsaved_job(pool := Pool(grid("north", labs, 2), imitates_snapshots=True))
    pool.until_saved(job)
    [ready] = stocked
    assert ready in pool.holders(job)
    (lost := pool.runner(job)).kill()
    pool.until(lambda: pool.runner(job) is not lost)
    assert pool.runner(job) is ready


def test_the_peer_that_has_its_drafts_gets_it_too(stocked):
    pool = Pool(grid("north", 3, 3), THIN, link_fill=0.02)
    job = pool.saved_job(HEAVY, 2000, **uploaded(pool, Bundle(SOFTWARE.digest, 2 * MIB)))
    pool.until(lambda: drafts_ahead(pool, job) == 6, 2000)
    peers = {
        each for each in pool.machines.values() if (job, record(pool, job).draft) in each.agent.in_memory
    }
    [peer] = peers - {pool.runner(job), *pool.holders(job)}
    assert peer in stocked


def test_a_short_job_has_nothing_fetched_ahead(stocked):
    job = unsaved_job(pool := Pool(imitates_snapshots=True), Program(steps=3))
    pool.until_state(job, "succeeded")
    assert not stocked


def test_no_restore_waits_behind_a_fetch_from_a_runner_that_has_gone(monkeypatch):
    asked, aborted, obey = [], [], Agent.obey

    async def stock(agent, order):
        asked.append(agent)

    def obeying(agent, order):
        if isinstance(order, Abort) and order.id == STOCKING:
            aborted.append(agent)
        obey(agent, order)

    monkeypatch.setattr(Agent, "_stock", stock)
    monkeypatch.setattr(Agent, "obey", obeying)
    job = job_with_software(pool := Pool(grid("north", 4, 2)))
    pool.until(lambda: asked)
    pool.runner(job).kill()
    pool.until(lambda: aborted == asked[:1], 10)


def test_small_software_is_sent_ahead_too_and_only_once(stocked):
    pool = Pool()
    job = pool.saved_job(**uploaded(pool, Bundle(SOFTWARE.digest, 1000)))
    pool.run(60)
    assert sorted(each.node for each in stocked) == sorted(each.node for each in pool.holders(job))
