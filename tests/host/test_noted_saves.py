"""A holder can give back a save after a power cut at any moment."""

import asyncio

from msgspec.structs import replace

from tests.exits import EXIT_IF_DUE
from tests.host.test_host_agent import QUEUED, pool, transfer_order  # noqa: F401
from tidepool.checkpoint.store import CopyStore
from tidepool.host.servers.memory import Known, recall
from tidepool.model.host_messages import Due, Holding, News
from tidepool.model.job import Saved, Stamp
from tidepool.model.spec import JobSpec

# ruff: noqa: F811


async def test_the_next_save_is_noted_before_the_last_ones_copy_goes(pool, monkeypatch):
    def note_and_drop(store, job, checkpoint):
        if checkpoint in store.versions(job):
            noted.append(recall(pool.path / "b/data/known.json", Known, print).saves.get(job))
        drop(store, job, checkpoint)

    noted, drop = [], CopyStore.drop
    monkeypatch.setattr(CopyStore, "drop", note_and_drop)
    site = await pool.controller()
    runner, holder = await pool.start("a", site), await pool.start("b", site)
    script = f"while sleep 0.1; do date +%N >state; {EXIT_IF_DUE}; done"
    record = await runner.run(QUEUED, JobSpec(("sh", "-c", script), checkpoint="exit", checkpoint_every=0.2))
    for number in (1, 2):
        runner.channel.send(Due("7", 1, number, 0.0, 0.2))
        held = await runner.says(
            Holding,
            lambda held, n=number: held.instance.proposal and held.instance.proposal.checkpoint.number == n,
        )
        checkpoint = held.instance.proposal.checkpoint
        for end in (runner, holder):
            end.channel.send(
                transfer_order(f"t{number}", checkpoint, runner.peer, holder.peer, 1 << 20, 1 << 20)
            )
        await holder.says(Holding, lambda held, wanted=checkpoint: wanted in held.copies)
        record = replace(record, version=record.version + 1, saved=Saved(checkpoint, 1, 0.0))
        for end in (runner, holder):
            end.channel.send(News("7", record, Stamp(record.version, "term", "seal")))
    async with asyncio.timeout(30):
        while not noted:
            await asyncio.sleep(0.01)
    assert noted[0] and noted[0].saved.checkpoint == checkpoint
