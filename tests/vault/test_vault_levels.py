"""A vault says that the others are level only if stopping a broker would lose nothing."""

import asyncio
import random
import time

import pytest

from tests.vault.test_vault_replication import NO_REST, rot
from tidepool.broker.vault import catch_up, levels, replicas
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.upkeep import mend, scrub
from tidepool.client.vault import upload_inputs
from tidepool.files import blobs
from tidepool.model.errors import TidepoolError
from tidepool.model.views import UserRequest


@pytest.fixture
async def two(one):
    await one.start("b2")
    await one.catch_up()
    return one


async def lagging(vaults, broker, briefly=False, since=None):
    """It asks `briefly` if a broker will never answer."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(levels, "ANSWER_SECONDS", 0.2 if briefly else 30)
        return (await vaults.running[broker].health(time.monotonic() - since if since else 0))[0]


def hold_back_copies(vault, trouble=""):
    """Until the event is set. With `trouble`, they then fail."""
    arrived, store = asyncio.Event(), vault.replicas.copier.store

    async def slowly(write):
        await arrived.wait()
        return trouble or await store(write)

    vault.replicas.copier.store = slowly
    return arrived


async def test_a_copy_that_has_only_just_set_out_counts(two):
    arrived = hold_back_copies(two.running["b2"])
    await two.print(two.host(via=["b1"]), two.run_job(), b"acknowledged")
    assert await lagging(two, "b1", briefly=True) == ["b2"]
    arrived.set()
    assert await lagging(two, "b1") == []


@pytest.mark.parametrize("trouble", ["", "It is not keeping up."])
@pytest.mark.parametrize(("has_three", "still_lagging"), [(True, []), (False, ["b2"])])
async def test_a_later_write_counts_only_if_one_disk_has_it(two, has_three, still_lagging, trouble):
    vaults, slow = two, "b2"
    if has_three:
        await vaults.start("b3")
    await vaults.catch_up()
    arrived = hold_back_copies(vaults.running[slow], trouble)
    long_ago = time.monotonic() - 60
    await vaults.print(vaults.host(via=["b1"]), vaults.run_job(), b"later")
    if trouble:
        arrived.set()
        await vaults.settle()
    assert await lagging(vaults, "b1", briefly=True) == [slow]
    assert await lagging(vaults, "b1", briefly=bool(still_lagging), since=long_ago) == still_lagging
    arrived.set()


async def test_a_broker_that_was_wiped_a_moment_ago_lags(two):
    await two.stop("b2", wipe=True)
    await two.start("b2")
    assert await lagging(two, "b1") == ["b2"]


async def test_borrowed_parts_reach_a_broker_that_has_no_vote(two, tmp_path):
    (tmp_path / "large").write_bytes(random.Random(1).randbytes(blobs.PART_BYTES))
    for version in ("first", "second"):
        (tmp_path / "script").write_text(version)
        await two.as_user(upload_inputs, [(name, tmp_path / name) for name in ("large", "script")])
        await two.settle()
        await two.catch_up()
    held = [
        {file.relative_to(two.path / name) for file in two.path.glob(f"{name}/users/*/*/*/*")}
        for name in two.running
    ]
    assert held[0] == held[1]


async def test_no_write_counts_on_a_broker_that_is_leaving(two):
    job, host = two.run_job(), two.host(via=["b1"], patience=0)
    assert await two.running["b1"].hand_over_everywhere("b1") == []
    await two.stop("b2")
    with pytest.raises(TidepoolError, match="Too few brokers"):
        await two.print(host, job, b"only on the one that is leaving")
    assert await two.running["b1"].hand_over_everywhere("b1") == ["b2"]


@pytest.mark.parametrize("finder", ["scrub", "peer"])
async def test_damage_is_owed_until_it_is_mended(three, either_way, finder):
    job = three.run_job()
    [receipt] = await three.print(three.host(via=["b1"]), job, b"precious")
    await three.settle()
    await three.catch_up()
    digest, replicas = receipt.after.digest, three.running["b1"].replicas
    await asyncio.to_thread(replicas.disk.get, Namespace.of_job("ada", job), digest)
    rot(three.blobs("b1")[digest])
    addresses = three.members.copy()
    three.members.update(b2="127.0.0.1:0", b3="127.0.0.1:0")
    replicas.peers.named_by_leader = {}  # by which it would still reach them
    if finder == "scrub":
        await scrub(replicas, cycle=NO_REST)
    else:
        [peer] = three.running["b2"].peers.among({"b1": addresses["b1"]})
        with pytest.raises(TidepoolError):
            await peer.get(Namespace.of_job("ada", job), digest)
    await mend(replicas)
    three.members.update(addresses)
    assert await lagging(three, "b1") == ["b1"]
    await mend(replicas)
    assert blobs.decode(digest, three.blobs("b1")[digest].read_bytes()) == b"precious"
    assert await three.running["b1"].health() == ([], [])


async def test_a_file_that_no_broker_has_is_named_until_its_job_is_removed(caplog, one):
    job = one.run_job()
    [receipt] = await one.print(one.host(), job, random.Random(1).randbytes(100_000))
    one.end(job, [receipt])
    rot(one.blobs("b1")[receipt.after.digest])
    await scrub(one.running["b1"].replicas, cycle=NO_REST)
    lag, [warning] = await one.running["b1"].health()
    assert not lag
    assert "part of 1 of" in warning and "ada" not in warning
    assert f"ada/jobs/{job}" in caplog.text
    one.core.control.remove("ada", job)
    await one.collect()
    assert await one.running["b1"].health() == ([], [])


async def test_a_new_broker_is_not_sent_what_another_has_sent_it_meanwhile(two, tmp_path, monkeypatch):
    for number in range(6):
        (tmp_path / "input").write_bytes(random.Random(number).randbytes(1 << 20))
        await two.as_user(upload_inputs, [("input", tmp_path / "input")])
    await two.settle()
    await two.start("b3")
    far, near, send, sent = two.running["b1"], two.running["b2"], catch_up._send, []

    async def overtaken(replicas, *rest):
        if replicas is far.replicas:
            await two.catch_up_once("b2")
            two.on_request = lambda request: sent.append(request.content_length or 0)
        await send(replicas, *rest)

    monkeypatch.setattr(catch_up, "_send", overtaken)
    await two.catch_up_once("b1")
    assert far.catch_up.is_level("b3") and near.catch_up.is_level("b3")
    assert sent and max(sent) < 1 << 19


@pytest.mark.parametrize("trouble", ["", "Its disk has failed."])
async def test_an_offer_waits_for_the_second_broker_as_a_write_does(two, tmp_path, trouble):
    (tmp_path / "data").write_text("precious")
    inputs = [("data", tmp_path / "data")]
    await two.as_user(upload_inputs, inputs)
    await two.settle()
    await two.stop("b2", wipe=True)
    await two.start("b2")
    await two.running["b1"].fills({"b2"})
    await two.running["b2"].fills({"b1"})
    hold_back_copies(two.running["b2"], trouble).set()
    await two.as_user(upload_inputs, inputs)
    assert set(two.blobs("b2")) == (set() if trouble else set(two.blobs("b1")))


async def test_an_offer_waits_again_for_a_broker_that_once_failed_to_store(two, tmp_path, monkeypatch):
    (tmp_path / "data").write_text("precious")
    inputs, copier = [("data", tmp_path / "data")], two.running["b2"].replicas.copier
    await two.running["b1"].fills({"b2"})
    await two.running["b2"].fills({"b1"})
    hold_back_copies(two.running["b2"], "Its disk has failed.").set()
    await two.as_user(upload_inputs, inputs)
    del copier.store
    monkeypatch.setattr(replicas, "FAILURE_SECONDS", 0.0)
    await two.as_user(upload_inputs, inputs)
    assert set(two.blobs("b2")) == set(two.blobs("b1"))


async def test_a_later_write_that_cannot_be_caught_up_does_not_count(two):
    await two.start("b3")
    await two.catch_up()
    hold_back_copies(two.running["b2"], "It is not keeping up.").set()
    long_ago = time.monotonic() - 60
    await two.print(two.host(via=["b1"]), two.run_job(), b"later")
    await two.settle()
    for _ in range(2):
        await two.catch_up_once("b1")
        assert await lagging(two, "b1", since=long_ago) == []
        assert await lagging(two, "b1", since=time.monotonic()) == ["b2"]


async def test_older_debts_are_paid_first_and_count_until_then(two, monkeypatch):
    await two.start("b3")
    await two.catch_up()
    hold_back_copies(two.running["b2"], "It is not keeping up.").set()
    host, jobs = two.host(via=["b1"]), [two.run_job() for _ in range(4)]
    for job in jobs:
        await two.print(host, job, job.encode())
        await two.settle()
        if job == jobs[0]:
            asked_at = time.monotonic()
    assert await lagging(two, "b1", since=asked_at) == ["b2"]
    del two.running["b2"].replicas.copier.store
    push, is_stuck = catch_up._push_some, asyncio.Event()

    async def stall_the_later_ones(replicas, peer, some):
        if some.namespace.name != jobs[0]:
            is_stuck.set()
            await asyncio.Event().wait()
        await push(replicas, peer, some)

    monkeypatch.setattr(catch_up, "_push_some", stall_the_later_ones)
    monkeypatch.setattr(catch_up, "PUSHES_AT_ONCE", 1)
    catching_up = asyncio.create_task(two.catch_up_once("b1"))
    await is_stuck.wait()
    assert await lagging(two, "b1", since=asked_at) == []
    assert await lagging(two, "b1", since=time.monotonic()) == ["b2"]
    catching_up.cancel()


@pytest.mark.parametrize("revokes", [False, True])
async def test_no_broker_may_go_while_it_has_the_only_sound_copy(two, revokes):
    [receipt] = await two.print(two.host(via=["b1"]), job := two.run_job(), b"precious")
    await two.settle()
    await two.catch_up()
    await asyncio.to_thread(
        two.running["b2"].replicas.disk.get, Namespace.of_job("ada", job), receipt.after.digest
    )
    rot(two.blobs("b2")[receipt.after.digest])
    two.core.accounts.set_user(UserRequest("root", admin=True))
    two.core.accounts.add_token("root", "root-token")
    stays, since = two.running["b2"], time.monotonic()
    while await (
        two.running["b1"].hand_over_everywhere("b1")
        if revokes
        else stays.has_yet_to_read("root-token", time.monotonic() - since)
    ):
        assert time.monotonic() < since + 60
    assert stays.replicas.disk.get(Namespace.of_job("ada", job), receipt.after.digest)


async def test_files_are_verified_though_the_leader_is_slower_than_each_caller(two, monkeypatch):
    vault, since = two.running["b2"], time.monotonic()
    monkeypatch.setattr(vault, "ask", lambda _: asyncio.sleep(0.3))
    async with asyncio.timeout(60):
        while True:
            asking = asyncio.create_task(vault.has_yet_to_read("root", time.monotonic() - since))
            await asyncio.sleep(0.05)
            if not (asking.cancel() or asking.result()):
                break
