"""One job's trouble ends at that job, and an agent whose core has failed stops."""

import asyncio
import threading

import pytest
from msgspec.structs import replace

from tests.exits import exit_after
from tests.host.test_host_agent import QUEUED, SPEC, pool, saved_on, transfer_order  # noqa: F401
from tidepool.checkpoint import transfer
from tidepool.checkpoint.capture.tracker import Capture, Tracker
from tidepool.checkpoint.store import CopyStore
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.vm.sandbox import _read_ending
from tidepool.host.core import HostCore
from tidepool.host.core.instance import Instance
from tidepool.host.instance.cost import CostMeter
from tidepool.host.mishaps import CoreFailed
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import UNEXPECTED
from tidepool.model.host_messages import Holding, Phase, Prepare, TransferFailed, Vitals
from tidepool.model.job import Cause, Head, ResultsReceipt, SegmentReceipt
from tidepool.model.spec import JobSpec

# ruff: noqa: F811
pytestmark = pytest.mark.timeout(90)
MIB = 2**20


def fail(*_, **__):
    raise ZeroDivisionError("the job's secret")


@pytest.mark.parametrize(
    "then",
    ["true", "[ -e again ] && sleep 600; : >again; head -c 6000000 /dev/zero; exit 85"],
    ids=["ends", "prints"],
)
async def test_later_output_waits_for_the_upload_of_a_capture(pool, monkeypatch, then):
    overtaken = threading.Event()

    def slow_measure(*_):
        overtaken.wait(2.0)
        return 0.0

    async def upload_output(self, job, epoch, stream, before, file, start, end, uploaded, seen, pacer):
        seen(file.read_bytes()[start:end])
        if end > 2:
            asyncio.get_running_loop().call_later(0.2, overtaken.set)
        return [SegmentReceipt(stream, before, Head(end, "a" * 64), "seal")]

    async def upload_results(self, job, epoch, packed, uploaded, pacer):
        return ResultsReceipt(packed.bundle, "seal")

    monkeypatch.setattr(CostMeter, "shared_cpu", slow_measure)
    monkeypatch.setattr(VaultClient, "upload_output", upload_output)
    monkeypatch.setattr(VaultClient, "upload_results", upload_results)
    host = await pool.start("a", await pool.controller())
    spec = JobSpec(
        ("sh", "-c", f"{exit_after('sleep 0.5; echo a')}; echo b; {then}"), checkpoint="exit", disk=20 * MIB
    )
    await host.run(replace(QUEUED, needs=spec.needs), spec)
    held = await host.says(Holding, lambda held: held.in_memory or held.instance.ending)
    assert held.instance.ending is None or held.instance.ending.outcome.is_success
    assert await asyncio.to_thread(overtaken.wait, 30)
    await asyncio.sleep(0.3)
    assert not pool.agents["a"].done()
    assert held.instance.proposal is None or held.instance.proposal.output.stdout.length == 2


@pytest.mark.parametrize(
    "step", [(ProcessRuntime, "start"), (Tracker, "capture"), (Capture, "seal"), (CostMeter, "safe_point")]
)
async def test_an_unexpected_error_costs_only_that_instance(pool, monkeypatch, caplog, step):
    host = await pool.start("a", await pool.controller())
    with monkeypatch.context() as patch:
        patch.setattr(*step, fail)
        await host.run(QUEUED)
        await host.says(Vitals, lambda vitals: vitals.errors == 1)
        outcome = (await host.reaches(Phase.ENDED)).ending.outcome
    assert outcome.cause is Cause.HOST_FAULT
    assert "ZeroDivisionError" in outcome.detail and "secret" not in outcome.detail
    assert UNEXPECTED in caplog.text
    host.channel.send(Prepare("8", replace(QUEUED, id="8"), SPEC))
    await host.reaches(Phase.READY)


async def test_an_unexpected_error_in_a_transfer_costs_only_that_transfer(pool, monkeypatch):
    site = await pool.controller()
    runner, holder = await pool.start("a", site), await pool.start("b", site)
    await runner.run(QUEUED)
    proposal = (await runner.says(Holding, lambda held: held.instance.proposal)).instance.proposal

    def order(name):
        for end in (runner, holder):
            end.channel.send(
                transfer_order(name, proposal.checkpoint, runner.peer, holder.peer, proposal.size, MIB)
            )

    with monkeypatch.context() as patch:
        patch.setattr(transfer, "receive", fail)
        order("first")
        await holder.says(TransferFailed)
    order("second")
    await holder.says(Holding, lambda held: proposal.checkpoint in held.copies)


async def test_a_copy_that_trips_its_check_does_not_keep_an_agent_from_starting(pool, monkeypatch):
    site = await pool.controller()
    await saved_on(await pool.start("a", site), await pool.start("b", site))
    await pool.stop("b")
    monkeypatch.setattr(CopyStore, "verify", fail)
    async with asyncio.timeout(30):
        hello = (await pool.start("b", site)).hello
    assert (hello.holdings, hello.vitals.errors) == ((), 1)


async def test_an_agent_stops_if_its_core_fails_on_a_workers_news(pool, monkeypatch):
    monkeypatch.setattr(HostCore, "_progress", fail)
    host = await pool.start("a", await pool.controller())
    host.channel.send(Prepare("7", QUEUED, SPEC))
    with pytest.raises(ExceptionGroup) as raised:
        await asyncio.wait_for(pool.agents.pop("a"), 30)
    assert raised.group_contains(CoreFailed)


def test_a_guests_ending_that_is_not_text_is_no_ending(tmp_path):
    (tmp_path / "ending").write_bytes(b'["exited", 0, "\xff\xfe"]')
    assert _read_ending(tmp_path) is None


@pytest.mark.xfail(strict=True, raises=ExceptionGroup, reason="105: its shared core may be half changed")
async def test_an_agent_outlives_an_error_in_what_its_jobs_share(pool, monkeypatch):
    monkeypatch.setattr(HostCore, "_progress", fail)
    host = await pool.start("a", await pool.controller())
    host.channel.send(Prepare("7", QUEUED, SPEC))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(pool.agents.pop("a"), 30)


@pytest.mark.parametrize("step", ["prepared", "advance"])
async def test_an_error_in_the_cores_work_for_one_instance_ends_only_that(pool, monkeypatch, step):
    real = getattr(Instance, step)
    monkeypatch.setattr(
        Instance, step, lambda it, *rest: (fail if it.allotment.has_directory else real)(it, *rest)
    )
    host = await pool.start("a", await pool.controller())
    host.channel.send(Prepare("7", QUEUED, SPEC))
    async with asyncio.timeout(30):
        held = await host.says(Holding, lambda held: held.instance and held.instance.ending)
    assert held.instance.ending.outcome.cause is Cause.HOST_FAULT
    assert not pool.agents["a"].done()
