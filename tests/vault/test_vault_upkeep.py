"""One unreadable namespace, one slow broker or one long pause holds up nothing else."""

import asyncio
import errno
import os
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from tests.vault.test_vault_uplinks import DATA, Gate, place
from tidepool.broker.vault import catch_up, pack, service, upkeep
from tidepool.broker.vault.namespace import Namespace
from tidepool.client.vault import upload_inputs
from tidepool.files.results import pack_results

A_DAY = 86_400


@pytest.fixture
def unreadable(monkeypatch):
    """The paths in this set fail as on a bad disk. Modes would not stop root."""
    paths = set()

    def failing(real):
        def call(path, *arguments, **options):
            if path in paths:
                raise OSError(errno.EIO, "Input/output error")
            return real(path, *arguments, **options)

        return call

    monkeypatch.setattr(pack, "open", failing(open), raising=False)
    monkeypatch.setattr(os, "listdir", failing(os.listdir))
    return paths


def folder(vaults, broker, job):
    return vaults.path / broker / "users/ada/jobs" / job


async def printed(vaults, count):
    """That many new jobs, each with the receipt for its output."""
    host, jobs = vaults.host(via=["b1"]), [vaults.run_job() for _ in range(count)]
    return {job: (await vaults.print(host, job, job.encode()))[0] for job in jobs}


def jobs_on(vaults, broker, receipts):
    held = vaults.blobs(broker)
    return {job for job, receipt in receipts.items() if receipt.after.digest in held}


async def wipe(vaults, broker):
    await vaults.catch_up()
    await vaults.stop(broker, wipe=True)
    await vaults.start(broker)


@pytest.mark.parametrize("broker", ["b1", "b3"], ids=["the sender's", "the receiver's"])
@pytest.mark.parametrize("name", ["pack", ""], ids=["pack", "folder"])
async def test_catching_up_passes_unreadable_namespaces_and_owes_them(three, unreadable, broker, name):
    receipts = await printed(three, 12)
    await wipe(three, "b3")
    bad = list(receipts)[::3]
    unreadable.update(folder(three, broker, job) / part for job in bad for part in {name, "pack"})
    for _ in range(len(bad) + 1):
        await three.catch_up_once("b1")
    assert jobs_on(three, "b3", receipts) == set(receipts) - set(bad)
    assert "b3" in three.lagging("b1")
    unreadable.clear()
    await three.catch_up_once("b1")
    assert jobs_on(three, "b3", receipts) == set(receipts)
    assert not three.lagging("b1")


async def test_a_missed_write_goes_before_a_namespace_that_keeps_failing(three, unreadable):
    [bad] = await printed(three, 1)
    await three.catch_up()
    await three.stop("b3")
    await three.start("b3")
    unreadable.add(folder(three, "b3", bad) / "pack")
    await three.catch_up_once("b1")
    address, three.members["b3"] = three.members["b3"], "127.0.0.1:0"
    receipts = await printed(three, 8)
    await three.settle()
    three.members["b3"] = address
    await three.catch_up_once("b1")
    assert jobs_on(three, "b3", receipts) == set(receipts)
    assert three.lagging("b1") == ["b3"]


async def test_a_full_disk_is_sent_only_a_few_blobs_a_round(three):
    await printed(three, 12)
    await wipe(three, "b3")
    three.running["b3"].replicas.disk.reserve, methods = 1 << 60, []
    three.on_request = lambda request: methods.append(request.method)
    await three.catch_up_once("b1")
    assert methods.count("PUT") == catch_up.PUSHES_AT_ONCE
    assert three.lagging("b1") == ["b3"]


async def test_a_folder_of_namespaces_that_cannot_be_listed_keeps_every_peer_behind(three, unreadable):
    receipts = await printed(three, 2)
    await wipe(three, "b3")
    await three.stop("b1")
    await three.start("b1")
    unreadable.add(three.path / "b1/users/ada/inputs")
    for _ in range(2):
        await three.catch_up_once("b1")
        assert jobs_on(three, "b3", receipts) == set(receipts)
        assert three.lagging("b1") == ["b2", "b3"]


async def test_output_is_read_from_another_broker_when_the_pack_cannot_be_opened(three, unreadable):
    [(job, first)] = (await printed(three, 1)).items()
    [second] = await three.print(three.host(), job, b" and more", first.after)
    await three.catch_up()
    unreadable.add(folder(three, "b1", job) / "pack")
    assert await three.read("b1", job, second.after) == job.encode() + b" and more"


async def test_collection_passes_what_cannot_be_listed(one, unreadable):
    receipts = await printed(one, 4)
    for job in receipts:
        one.end(job)  # committing nothing
    bad = next(iter(receipts))
    unreadable.update([folder(one, "b1", bad), one.path / "b1/users/ada/inputs"])
    await one.collect()
    unreadable.clear()
    assert jobs_on(one, "b1", receipts) == {bad}


async def test_an_unreadable_upload_does_not_stop_the_next(one, unreadable, tmp_path):
    (tmp_path / "input").write_text("first")
    await one.as_user(upload_inputs, [("input", tmp_path / "input")])
    unreadable.update(one.path.glob("b1/users/ada/inputs/*"))
    disk = one.running["b1"].replicas.disk
    assert disk.vouch(Namespace.of_inputs("ada", "1" * 64, 9), ["1" * 64]) == ["1" * 64]


@asynccontextmanager
async def running(vault, monkeypatch):
    monkeypatch.setattr(vault.peers.uplinks, "keep_shares", lambda ask: asyncio.Event().wait())
    task = asyncio.create_task(vault.run())
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


async def test_filling_one_broker_does_not_hold_up_the_repair_of_another(three, monkeypatch):
    await three.print(three.host(via=["b1"]), three.run_job(), DATA)
    await wipe(three, "b3")
    gate = Gate(monkeypatch)
    gate.open.clear()
    place(three, b1="north", b2="north", b3="south")
    async with running(three.running["b1"], monkeypatch):
        await gate.asked.wait()
        await three.stop("b2")
        receipts = await printed(three, 1)
        await three.start("b2")
        async with asyncio.timeout(30):
            while not jobs_on(three, "b2", receipts):
                await asyncio.sleep(0.05)
        assert "b3" in three.lagging("b1")


def pausing(monkeypatch, module):
    """A day passes whenever that module looks at the clock. Gives what it then sleeps for."""
    days, rests = iter(range(10**6)), []

    async def sleep(seconds):
        rests.append(seconds)
        await asyncio.sleep(0)

    clocks = dict.fromkeys(("monotonic", "process_time"), lambda: next(days) * A_DAY)
    monkeypatch.setattr(module, "time", SimpleNamespace(**clocks))
    monkeypatch.setattr(module, "asyncio", SimpleNamespace(**{**vars(asyncio), "sleep": sleep}))
    return rests


async def test_a_pause_does_not_put_off_collection_for_long(one, monkeypatch):
    rests, vault = pausing(monkeypatch, service), one.running["b1"]
    rounds = asyncio.Queue()
    monkeypatch.setattr(vault.collector, "round", lambda: rounds.put(None))
    async with running(vault, monkeypatch):
        for _ in range(2):
            await rounds.get()
    assert max(rests) == 120


async def test_a_pause_does_not_put_off_scrubbing_for_long(one, monkeypatch):
    await printed(one, 1)
    rests = pausing(monkeypatch, upkeep)
    await upkeep.scrub(one.running["b1"].replicas)
    assert set(rests) == {10}


async def test_a_pause_does_not_put_off_the_next_full_comparison_for_long(three, monkeypatch):
    receipts, ahead = await printed(three, 1), 0
    await three.settle()
    monkeypatch.setattr(catch_up, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + ahead))

    def pause(request):
        nonlocal ahead
        ahead += A_DAY * request.path.endswith("compare")

    three.on_request = pause
    await three.catch_up_once("b1")
    (folder(three, "b3", *receipts) / "pack").unlink()
    ahead += 3600
    await three.catch_up_once("b1")
    assert jobs_on(three, "b3", receipts)


async def test_collection_does_not_wait_for_a_scrub_to_mend_a_rotten_result(three, tmp_path):
    (tmp_path / "job").mkdir()
    (tmp_path / "job/answer").write_text("42")
    job, host, packed = three.run_job(), three.host(), pack_results(tmp_path / "job").packed
    [stale] = await three.print(host, job, b"never committed")
    three.end(job, results=await host.upload_results(job, 1, packed))
    await three.settle()
    await three.catch_up()
    await three.stop("b3")
    three.blobs("b3")[part := next(iter(packed.manifest.parts))].unlink()
    await three.start("b3")
    await three.running["b3"].collector.round()
    assert part in three.blobs("b3") and stale.after.digest not in three.blobs("b3")
