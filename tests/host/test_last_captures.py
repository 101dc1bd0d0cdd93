"""What a last capture needs of the agent: its own output, the proposal before it, and its note."""

import asyncio
import errno
import os
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from tests.checkpoint.copy_helpers import new_store, tracker_of
from tests.exits import exit_after
from tests.host.test_host_agent import QUEUED, SPEC, pool, transfer_order  # noqa: F401
from tests.host.test_host_parts import append
from tidepool.checkpoint import extra
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.drivers.interface import OutputPositions
from tidepool.files import segments
from tidepool.host import parking
from tidepool.host.agent import Agent
from tidepool.host.core import departure, effects, events, stops
from tidepool.host.instance import saving
from tidepool.host.instance.output import PutOff, Spool
from tidepool.host.instance.saving import SaveAttempt
from tidepool.host.instance.uploads import Uploads
from tidepool.host.instance.worker import Worker
from tidepool.host.lending import owner
from tidepool.host.parking import Note, Parking
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code
from tidepool.model.host_messages import ANY_RATE, Ahead, Holding, SetResultRate
from tidepool.model.job import Head, Output, Proposal, SaveCost, SegmentReceipt, Stream, chain

pytestmark = pytest.mark.timeout(60)


class Vault(VaultClient):
    def __init__(self):
        pass

    async def upload_segment(self, job, epoch, stream, after, blob, uploaded, pacer):
        await pacer.pay(len(blob))
        return SegmentReceipt(stream, segments.ends_of(after.digest, blob)[0], after, "seal")


async def test_a_retaken_capture_is_never_sealed_with_the_first_ones_output(monkeypatch):
    place = MagicMock(require_sound_mounts=AsyncMock())
    heads = Output(Head(3, "a" * 64)), ()
    place.spool.upload = AsyncMock(side_effect=[heads, PutOff(Code.UNAVAILABLE, "It could not wait.")])
    monkeypatch.setattr(SaveAttempt, "_seal", seal := AsyncMock())
    save = SaveAttempt(place, MagicMock(), effects.Capture("7", "t", 1, 1, None, Output(), 0.0))
    for length in (3, 6):
        save.discard()
        save._taken = MagicMock(), OutputPositions(length, 0)
        await save.upload()
    await save.finish(SaveCost())
    assert not seal.called and isinstance(place.services.tell.call_args.args[0], events.CaptureFailed)


@pytest.mark.parametrize("way", ["carried", "uploaded", "parked"])
async def test_no_capture_gets_output_from_after_its_safe_point(tmp_path, way):
    spool = Spool("7", tmp_path, Output(), Vault())
    spool.let_carry(way != "uploaded")
    safe_point = append(spool, b"one")
    await spool.upload(1, append(spool, b"two"), Output())
    with pytest.raises(PutOff):
        if way == "parked":
            spool.foresee(safe_point, Output())
        else:
            await spool.upload(1, safe_point, Output())


async def test_a_pile_that_waits_in_line_takes_no_output_from_after_a_later_capture(tmp_path):
    spool = Spool("7", tmp_path, Output(), Vault())
    worker = MagicMock(place=MagicMock(spool=spool), _taking=asyncio.Lock())
    async with spool.turn:
        append(spool, b"one")
        pile = asyncio.create_task(Worker._upload_pile(worker, effects.UploadOutput("7", "t", 1, Output())))
        await asyncio.sleep(0)
        safe_point = append(spool, b"two")
        append(spool, b"three")
    await pile
    assert (await spool.upload(1, safe_point, Output()))[0].stdout.length == 6


async def test_carried_output_leaves_the_jobs_disk(tmp_path):
    spool = Spool("7", tmp_path, Output(), Vault())
    spool.let_carry(True)
    await spool.upload(1, append(spool, b"x" * (4 << 20)), Output())
    assert spool.carried and spool.path(Stream.STDOUT).stat().st_blocks * 512 < 1 << 20


def park(tmp_path, carried, rest, number=1, place=None, ahead=None):
    store = place._store if place else new_store(tmp_path / "copies")
    (folder := tmp_path / f"work{number}" / "state").mkdir(parents=True)
    spool = Spool("7", folder.parent, Output(), Vault())
    spool.let_carry(True)
    spool.carry(append(spool, carried))
    unsent = spool.foresee(append(spool, rest), Output())
    covered = extra.encode(unsent.after, None, spool.carried)
    source, sealed = tracker_of(store, folder).capture(None).seal(1, number, covered)
    proposal = Proposal(sealed.checkpoint, unsent.after, (), 1, 1, 0.0, 0.0, carries_output=bool(carried))
    place = place or Parking(tmp_path, store, lambda job: ahead)
    place.park("7", source, Note(proposal, unsent.before, None), spool, unsent)
    return place


async def test_a_parked_jobs_receipts_lead_all_the_way_though_its_capture_carries_the_start(tmp_path):
    place = park(tmp_path, b"carried", b"too much to carry")
    proposal = (await place.hand_in("7", place.recall()["7"], Vault(), Uploads())).parked.proposal
    assert chain(Output(), proposal.receipts, proposal.output)[1] == proposal.output


@pytest.mark.parametrize("code", [errno.EIO, errno.EMFILE])
@pytest.mark.parametrize("failures", [1, 100])
def test_a_read_error_deletes_no_note(tmp_path, monkeypatch, code, failures):
    place, read, left = park(tmp_path, b"", b"unsent"), Path.read_bytes, [failures]

    def flaky(path):
        left[0] -= 1
        if left[0] >= 0:
            raise OSError(code, "no")
        return read(path)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", flaky)
        assert bool(place.recall()) == (failures == 1)
    assert place.recall() and (tmp_path / "parked/7/stdout").read_bytes() == b"unsent"


async def test_nor_does_one_give_up_a_parked_jobs_output(tmp_path, monkeypatch):
    place, path = park(tmp_path, b"", b"unsent"), tmp_path / "parked/7/stdout"
    monkeypatch.setattr(parking, "HAND_IN_AGAIN_SECONDS", (0.0, 0.0), raising=False)
    monkeypatch.setattr(parking.log, "warning", lambda *_: (tmp_path / "away").rename(path))
    path.rename(tmp_path / "away")
    assert isinstance(await place.hand_in("7", place.recall()["7"], Vault(), Uploads()), events.Parked)


def test_a_note_keeps_the_line_that_the_ledger_has_yet_to_hear_of(tmp_path):
    ahead = Ahead(bytes(range(256)), "seal")
    assert park(tmp_path, b"", b"", ahead=ahead).recall()["7"].ahead == ahead


def test_forgetting_an_earlier_capture_leaves_the_note_of_a_later_one(tmp_path):
    place = park(tmp_path, b"", b"first")
    first = place.recall()["7"].proposal.checkpoint
    park(tmp_path, b"", b"second", 2, place).forget("7", first)
    assert place.recall()["7"].proposal.checkpoint.number == 2


ANSWERS = "[ -e once ] || { : >once; exit 85; }; until [ -e $TIDEPOOL_DUE ]; do sleep 0.05; done; exit 85"


async def test_a_last_capture_that_is_short_of_memory_leaves_the_open_proposal_alone(pool, monkeypatch):  # noqa: F811
    host = await pool.start("a", await pool.controller())
    await host.run(QUEUED, replace(SPEC, command=("sh", "-c", ANSWERS)))
    first = (await host.says(Holding, lambda held: held.instance.proposal)).instance.proposal
    monkeypatch.setattr(Tracker, "is_crowded", lambda *_: True)
    pool.agents["a"].cancel()
    held = await host.says(Holding, lambda held: held.parked or held.instance.ending)
    assert held.parked and held.parked.follows == first.checkpoint
    monkeypatch.setattr(departure, "LONGEST_LEAVING_SECONDS", 0.0)
    await asyncio.wait([pool.agents.pop("a")])


async def test_a_capture_does_not_count_as_parked_without_its_note(pool, monkeypatch):  # noqa: F811
    tried, tell = asyncio.Queue(), Agent.tell

    def watched(agent, event):
        tell(agent, event)
        if isinstance(event, events.Persisted):
            tried.put_nowait(agent._core.may_leave(agent._now() + 60, is_heard=False))

    monkeypatch.setattr(Agent, "tell", watched)
    host = await pool.start("a", await pool.controller())
    await host.run(QUEUED, replace(SPEC, command=("sh", "-c", ANSWERS)))
    await host.says(Holding, lambda held: held.instance.proposal)
    (pool.path / "a/data/parked").touch()
    pool.agents["a"].cancel()
    may_leave = await asyncio.wait_for(tried.get(), 30)
    monkeypatch.setattr(departure, "LONGEST_LEAVING_SECONDS", 0.0)
    await asyncio.wait([pool.agents.pop("a")])
    assert not may_leave


async def test_a_parked_jobs_output_goes_at_the_rate_that_is_granted(pool, monkeypatch):  # noqa: F811
    monkeypatch.setattr(VaultClient, "upload_segment", Vault.upload_segment)
    monkeypatch.setattr("tidepool.host.instance.uploads.UNGRANTED_RATE", 1)
    site, data = await pool.controller(), pool.path / "a/data"
    await pool.start("a", site)
    await pool.stop("a")
    park(data, b"", os.urandom(4 << 20))
    host = await pool.start("a", site)
    if not host.hello.holdings[0].uploading:
        await host.says(Holding, lambda held: held.uploading)
    host.channel.send(SetResultRate("7", ANY_RATE))
    await host.says(Holding, lambda held: held.parked.proposal)


async def test_a_reclaimed_jobs_large_capture_can_be_sent_from_the_disk(pool, monkeypatch):  # noqa: F811
    monkeypatch.setattr(stops, "SPILL_SECONDS", stops.RECLAIM_SECONDS)
    site, spilled, spill = await pool.controller(), asyncio.Queue(), saving.spill

    async def watched(place, tracker):
        before = tracker.held.memory_bytes
        spilled.put_nowait((before, is_so := await spill(place, tracker), tracker.held.memory_bytes))
        return is_so

    monkeypatch.setattr("tidepool.host.instance.worker.spill", watched)
    runner, holder = await pool.start("a", site), await pool.start("b", site)
    script = f"{exit_after('head -c 80M /dev/urandom >state')}; sleep 600"
    await runner.run(QUEUED, replace(SPEC, command=("sh", "-c", script)))
    proposal = (await runner.says(Holding, lambda held: held.instance.proposal)).instance.proposal
    owner.reclaim(pool.path / "a")
    before, is_so, after = await asyncio.wait_for(spilled.get(), 30)
    assert (before >= 80 << 20, is_so, after) == (True, True, 0)
    for end in (runner, holder):
        end.channel.send(transfer_order("t", proposal.checkpoint, runner.peer, holder.peer, 2**27, 2**40))
    await holder.says(Holding, lambda held: proposal.checkpoint in held.copies)
