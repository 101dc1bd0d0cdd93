"""A mirror is called level only if it has every write that was acknowledged."""

import asyncio
import os
import signal
from types import SimpleNamespace

from tidepool.broker.ledger import checksum
from tidepool.broker.mirror.holder import Tip
from tidepool.broker.mirror.sender import History, Mirrors
from tidepool.broker.tasks import cancel_all, until


async def test_a_mirror_that_returns_is_not_level_until_it_has_what_it_missed():
    answering, steps, answers = {"broker2"}, asyncio.Queue(), asyncio.Queue()

    async def send(name, step):
        steps.put_nowait(step)
        return await answers.get()

    peers = SimpleNamespace(keep_mirrors=lambda: set(answering), brokers=lambda: {"broker2": "there"})
    ledger, line = SimpleNamespace(vacancy=None), SimpleNamespace(send=send)
    mirrors = Mirrors(ledger, None, History([]), line, peers, lambda: True, None)
    answering.clear()
    await mirrors.write(SimpleNamespace(write=asyncio.Queue().put), {checksum.KEY: b"1"})
    answering.add("broker2")
    assert not mirrors.level()
    sending = asyncio.create_task(mirrors.run())
    try:
        async with asyncio.timeout(60):
            assert (await steps.get()).writes == {checksum.KEY: b"1"}
            answers.put_nowait(Tip(b"1"))
            await until(mirrors.level)
    finally:
        await cancel_all([sending])


def test_a_broker_lags_whose_vault_answers_while_its_mirror_does_not(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    pool.eventually(lambda: not pool.status("broker1")["lagging_vaults"])
    [second] = pool.pool.select(["broker2"])
    os.kill(pool.pool.process(second).pid, signal.SIGSTOP)
    pool.submit(1, "broker1")
    assert "broker2" in pool.status("broker1")["lagging_vaults"]
