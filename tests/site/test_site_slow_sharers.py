"""A start does not wait for inputs that crawl from one desktop."""

import asyncio
from types import SimpleNamespace

from drills.chaos.agent import Agent
from drills.chaos.layout import MIB, grid
from tests.site.test_site_networks import pool_of
from tests.site.test_site_waits import upload
from tidepool.host.inputs import shared_inputs
from tidepool.model.host_messages import Prepare


async def reports_of_a_crawl(order):
    async def receive():
        await asyncio.sleep(0.02)
        return pieces.pop()

    pieces, reports = [b"", b"slow"], []
    guest = shared_inputs.SharedInputs(None, None, None, reports.append, None)
    guest._visits[order.rendezvous] = visit = shared_inputs._Visit(set())
    visit.stream.set_result(SimpleNamespace(send=lambda _: asyncio.sleep(0), receive=receive))
    assert await guest.fetch(order, "bundle", "blob") == b"slow"
    return reports


def test_inputs_that_crawl_from_a_host_are_fetched_from_the_vault(monkeypatch):
    def hang_if_shared(agent, order):
        (shared.append((agent, order)) if isinstance(order, Prepare) and order.nearby else obey(agent, order))

    pool, shared, obey = pool_of(grid("north", 4, 1)), [], Agent.obey
    monkeypatch.setattr(shared_inputs, "MEASURED_SECONDS", 0.01, raising=False)
    monkeypatch.setattr(Agent, "obey", hang_if_shared)
    pool.saved_job(inputs=(inputs := upload(pool, 20 * MIB)))
    job = pool.submit(inputs=inputs)
    pool.until(lambda: shared)
    [(agent, order)] = shared
    [report] = asyncio.run(reports_of_a_crawl(order))
    agent.link.send(report)
    pool.until(lambda: any(each.job == job and each.from_vault for each in pool.oracle.orders.values()), 0.5)
