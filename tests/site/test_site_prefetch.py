"""A job's holders get its software before they need it."""

from drills.chaos.agent import Agent
from drills.chaos.layout import MIB, grid
from drills.chaos.process import sleep
from drills.chaos.program import digest_of
from tests.chaos.scripted import Pool
from tidepool.model.host_messages import Stocked
from tidepool.model.spec import Bundle

SOFTWARE = Bundle(digest_of("software"), 600 * MIB)


def job_with_software(pool):
    pool.call(
        lambda core: core.storage.finish_inputs(
            "ada", SOFTWARE.digest, core.storage.open_inputs("ada", SOFTWARE)
        )
    )
    return pool.saved_job(software=SOFTWARE, disk=SOFTWARE.size)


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
