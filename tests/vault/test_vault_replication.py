"""Three vaults, of which some are dead, paused, wiped, rotten or new."""

import asyncio
import random
import shutil
import time

import pytest

from tests.vault.conftest import TOKENS
from tidepool.broker.tasks import cancel_all
from tidepool.broker.vault import leader_client
from tidepool.broker.vault.duty_cycle import DutyCycle
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.peers import REQUESTS_PER_LANE
from tidepool.broker.vault.questions import AskVerdicts, Authenticate
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.service import OUTPUT_READS
from tidepool.broker.vault.upkeep import scrub
from tidepool.client.downloads import fetch_results
from tidepool.client.vault import upload_inputs
from tidepool.files import blobs
from tidepool.files.results import pack_results
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Head

NO_REST = DutyCycle(0, 0, 0)


def rot(file, at=-1):
    content = bytearray(file.read_bytes())
    content[at] ^= 1
    file.write_bytes(content)


def holders(vaults, digest):
    return {name for name in vaults.members if digest in vaults.blobs(name)}


@pytest.mark.usefixtures("either_way")
async def test_a_receipt_means_a_majority_has_the_segment(three):
    await three.stop("b3")
    job = three.run_job()
    [receipt] = await three.print(three.host(via=["b2"]), job, b"hello")
    assert holders(three, receipt.after.digest) == {"b1", "b2"}
    assert three.signer.made_segment(job, receipt)


@pytest.mark.usefixtures("either_way")
async def test_a_wiped_broker_fetches_a_chain_ahead_of_its_reader(three, monkeypatch):
    job, host, head = three.run_job(), three.host(via=["b1"]), None
    for number in range(40):
        head = (await three.print(host, job, b"%d," % number, head))[-1].after
    await three.stop("b3", wipe=True)
    await three.start("b3")
    steps, fetch_ahead = [], Replicas.fetch_ahead
    monkeypatch.setattr(Replicas, "fetch_ahead", lambda *args: steps.append(args) or fetch_ahead(*args))
    assert await three.read("b3", job, head) == b"".join(b"%d," % number for number in range(40))
    assert len(steps) < 10


async def test_a_minority_gives_no_receipt(three, tmp_path):
    job, host = three.run_job(), three.host(via=["b1"], patience=0)
    await three.stop("b2")
    await three.stop("b3")
    (tmp_path / "job").mkdir()
    for upload in (
        three.print(host, job, b"x"),
        host.upload_results(job, 1, pack_results(tmp_path / "job").packed),
    ):
        with pytest.raises(TidepoolError, match="Too few brokers") as refusal:
            await upload
        assert refusal.value.code is Code.UNAVAILABLE


async def test_results_that_one_broker_took_alone_are_sent_again_after_growth(one, tmp_path):
    (tmp_path / "job").mkdir()
    (tmp_path / "job/answer").write_text("42")
    job, host, packed = one.run_job(), one.host(via=["b1"]), pack_results(tmp_path / "job").packed
    await host.upload_results(job, 1, packed)
    await one.start("b2", "b3")
    one.end(job, results=await host.upload_results(job, 1, packed))
    await one.stop("b1", wipe=True)
    one.leader = "b2"
    await one.as_user(fetch_results, job, packed.bundle, tmp_path / "out")
    assert (tmp_path / "out/answer").read_text() == "42"


async def test_a_host_moves_on_from_a_paused_leader(three, tmp_path):
    job, host = three.run_job(), three.host()
    host.line._favourite = three.members["b1"]
    [first] = await three.print(host, job, b"one ")
    three.awake["b1"].clear()
    three.leader = "b3"
    [second] = await three.print(host, job, b"two", first.after)
    assert holders(three, second.after.digest) == {"b2", "b3"}
    assert await three.read("b2", job, second.after) == b"one two"
    (tmp_path / "job").mkdir()
    assert await host.upload_results(job, 1, pack_results(tmp_path / "job").packed)


@pytest.mark.parametrize("where", [0, -1], ids=["header", "content"])
@pytest.mark.usefixtures("either_way")
async def test_a_rotten_copy_is_never_served_and_is_replaced(three, where):
    job = three.run_job()
    [receipt] = await three.print(three.host(), job, b"precious")
    await three.settle()  # or a late copy and the catch-up may each store it
    await three.catch_up()
    good = three.blobs("b3")[receipt.after.digest].read_bytes()
    for name in ("b1", "b2"):
        rot(three.blobs(name)[receipt.after.digest], where)
    assert await three.read("b1", job, receipt.after) == b"precious"
    assert three.blobs("b1")[receipt.after.digest].read_bytes() == good


@pytest.mark.usefixtures("either_way")
async def test_scrubbing_repairs_what_nobody_reads(three):
    [receipt] = await three.print(three.host(), three.run_job(), b"precious")
    await three.settle()  # or a late copy and the catch-up may each store it
    await three.catch_up()
    file = three.blobs("b2")[receipt.after.digest]
    good = file.read_bytes()
    rot(file)
    await scrub(three.running["b2"].replicas, cycle=NO_REST)
    assert three.blobs("b2")[receipt.after.digest].read_bytes() == good


@pytest.mark.usefixtures("either_way")
async def test_loss_of_every_copy_is_an_error_and_not_short_output(one):
    job = one.run_job()
    [receipt] = await one.print(one.host(), job, b"precious")
    rot(one.blobs("b1")[receipt.after.digest])
    with pytest.raises(TidepoolError, match="No broker has an intact copy"):
        await one.read("b1", job, receipt.after)


async def test_an_empty_disk_says_unavailable_while_the_copies_are_away(three):
    job = three.run_job()
    [receipt] = await three.print(three.host(), job, b"precious")
    for name in ("b1", "b2", "b3"):
        await three.stop(name, wipe=name == "b1")
    await three.start("b1")
    with pytest.raises(TidepoolError) as refusal:
        await three.read("b1", job, receipt.after)
    assert refusal.value.code is Code.UNAVAILABLE


@pytest.mark.usefixtures("either_way")
async def test_a_pool_grows_to_three_and_replaces_its_first_broker(one, tmp_path):
    (tmp_path / "input").write_text("given")
    job = one.run_job(inputs=await one.as_user(upload_inputs, [("input", tmp_path / "input")]))
    await one.print(one.host(), job, b"early")
    everything = set(one.blobs("b1"))
    await one.start("b2", "b3")
    assert one.lagging("b1") == ["b2", "b3"]
    await one.catch_up()
    await one.stop("b1", wipe=True)
    del one.members["b1"]
    await one.start("b4")
    await one.catch_up()
    assert [set(one.blobs(name)) for name in ("b2", "b3", "b4")] == [everything] * 3


@pytest.mark.parametrize("is_being_filled", [True, False])
async def test_a_new_broker_passes_on_to_another_what_it_is_filled_with(one, tmp_path, is_being_filled):
    (tmp_path / "input").write_bytes(random.Random(1).randbytes(1 << 20))
    job = one.run_job(inputs=await one.as_user(upload_inputs, [("input", tmp_path / "input")]))
    await one.print(one.host(), job, b"early")
    await one.start("b2", "b3")
    await one.catch_up_once("b2")  # while it has nothing
    await one.running["b2"].fills({"b1", "b3"}, ["b1"] * is_being_filled)
    source = one.running["b1"]
    await source.catch_up.level(source.replicas, *source.peers.among({"b2": one.members["b2"]}))
    assert one.lagging("b2") == []
    await one.catch_up_once("b2")
    assert set(one.blobs("b3")) == (set(one.blobs("b1")) if is_being_filled else set())
    assert one.lagging("b1") == ["b3"]


@pytest.mark.parametrize("through", ["b1", "b3"])
@pytest.mark.usefixtures("either_way")
async def test_a_write_that_a_running_broker_missed_is_made_up(three, through):
    await three.catch_up()
    disk = three.running["b3"].replicas.disk
    disk.reserve = 1 << 60
    [receipt] = await three.print(three.host(via=[through]), three.run_job(), b"late")
    while not three.lagging("b1"):
        await three.catch_up_once("b1")
    disk.reserve = 0
    await three.catch_up()
    assert holders(three, receipt.after.digest) == {"b1", "b2", "b3"}


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.usefixtures("either_way")
async def test_no_receipted_byte_is_lost_while_one_broker_at_a_time_fails(three, seed):
    chance, job, host = random.Random(seed), three.run_job(), three.host()
    head, printed = Head(), b""

    async def print_and_read_back():
        nonlocal head, printed
        more = chance.randbytes(chance.randint(1, 2000))
        [receipt] = await three.print(host, job, more, head)
        head, printed = receipt.after, printed + more
        offset = chance.choice([0, chance.randrange(len(printed))])
        assert await three.read(chance.choice(sorted(three.running)), job, head, offset) == printed[offset:]

    for _ in range(5):
        victim, fault = chance.choice(sorted(three.members)), chance.choice(["down", "empty", "old", "rot"])
        disk, backup = three.path / victim, three.path / "backup"
        shutil.copytree(disk, backup, ignore=shutil.ignore_patterns(".writing-*"))
        await print_and_read_back()
        await three.stop(victim, wipe=fault in ("empty", "old"))
        three.leader = chance.choice(sorted(three.running))
        if fault == "old":
            backup.rename(disk)
        if fault == "rot":
            for file in three.blobs(victim).values():
                rot(file, chance.choice([0, -1]))
        shutil.rmtree(backup, ignore_errors=True)
        await print_and_read_back()
        await three.start(victim)
        await print_and_read_back()
        await three.collect()
        await scrub(three.running[victim].replicas, cycle=NO_REST)
        await three.catch_up()
    for name in ("b1", "b2"):
        await three.stop(name)
    assert await three.read("b3", job, head) == printed


async def test_a_second_broker_holds_nothing_up_until_the_ledger_is_replicated(one):
    job = one.run_job()
    await one.start("b2")
    await one.stop("b2")
    [receipt] = await one.print(one.host(via=["b1"], patience=0), job, b"x")
    assert holders(one, receipt.after.digest) == {"b1"}


@pytest.mark.usefixtures("either_way")
async def test_a_broker_on_an_old_disk_does_not_call_a_blob_lost_that_a_newer_broker_has(three, tmp_path):
    job = three.run_job()
    [receipt] = await three.print(three.host(via=["b1"]), job, b"hello")
    await three.catch_up()
    for lacking in ("b1", "b2"):
        three.blobs(lacking)[receipt.after.digest].unlink()
    three.rosters["b2"] = {name: three.members[name] for name in ("b1", "b2")}
    await three.running["b2"].leader_client.ask(AskVerdicts(()))  # as every read begins with a question
    assert await three.read("b2", job, receipt.after) == b"hello"


@pytest.mark.usefixtures("either_way")
async def test_a_wiped_broker_is_counted_only_for_what_it_has_synced_since(three):
    await three.stop("b3")
    job, vault = three.run_job(), three.running["b1"]
    [receipt] = await three.print(three.host(via=["b1"]), job, b"hello")
    await three.stop("b2", wipe=True)
    await three.start("b2", "b3")
    namespace, digests = Namespace.of_job("ada", job), [receipt.after.digest]
    assert await vault.replicas.not_on_majority(namespace, digests, three.members) == digests
    await three.stop("b1")
    with pytest.raises(TidepoolError) as caught:
        await three.read("b2", job, receipt.after)
    assert caught.value.code is Code.UNAVAILABLE  # though a majority lacks it


async def test_a_write_that_reaches_a_stopping_broker_is_refused_plainly(three):
    [peer] = three.running["b1"].peers.among({"b2": three.members["b2"]})
    await three.running["b2"].replicas.close()
    with pytest.raises(TidepoolError, match="stopping"):
        await peer.put(Namespace.of_job("ada", "1"), *blobs.encode(b"late"))


async def test_requests_that_are_given_up_keep_their_connections(three):
    """Or a slow broker would be made slower by a handshake for each."""
    peers = three.running["b1"].peers
    [peer], connections = peers.among({"b2": three.members["b2"]}), set()
    three.on_request = lambda request: connections.add(request.transport)
    for _ in range(3):
        three.awake["b2"].clear()
        askers = [asyncio.create_task(peer.post("run", None, str)) for _ in range(2 * REQUESTS_PER_LANE)]
        while three.waiting < REQUESTS_PER_LANE:
            await asyncio.sleep(0.01)
        await cancel_all(askers)
        three.awake["b2"].set()
        await peer.post("run", None, str)
    assert len(connections) == REQUESTS_PER_LANE


async def test_a_crowd_of_questions_waits_its_turn_and_is_answered(three):
    follower, question = three.running["b2"].leader_client, Authenticate(TOKENS["ada"])
    await follower.ask(question)
    asking, most, answer = 0, 0, three.running["b1"].leader_client.answer

    async def slowly(question):
        nonlocal asking, most
        asking += 1
        most = max(most, asking)
        await asyncio.sleep(0.01)
        asking -= 1
        return await answer(question)

    three.running["b1"].leader_client.answer = slowly
    await asyncio.gather(*(follower.ask(question) for _ in range(10 * leader_client.QUESTIONS_AT_ONCE)))
    assert 1 < most <= leader_client.QUESTIONS_AT_ONCE


async def test_with_no_leader_the_whole_crowd_is_sent_elsewhere_after_one_try(three, monkeypatch):
    monkeypatch.setattr(leader_client, "ASK_SECONDS", 0.1)
    three.leader, follower, tries = None, three.running["b2"].leader_client, []
    ask_any = follower._ask_any
    monkeypatch.setattr(follower, "_ask_any", lambda question: tries.append(question) or ask_any(question))
    crowd = [follower.ask(Authenticate("")) for _ in range(100)]
    refusals = await asyncio.gather(*crowd, return_exceptions=True)
    assert {refusal.code for refusal in refusals} == {Code.UNAVAILABLE}
    assert len(tries) == leader_client.QUESTIONS_AT_ONCE


async def test_a_vault_that_was_paused_does_not_blame_the_leader_and_keeps_its_crowd(three, monkeypatch):
    follower, question = three.running["b2"].leader_client, Authenticate(TOKENS["ada"])
    await follower.ask(question)
    monkeypatch.setattr(leader_client, "ASK_SECONDS", 1.0)
    three.awake["b1"].clear()
    crowd = asyncio.gather(*(follower.ask(question) for _ in range(100)))
    while not three.waiting:
        await asyncio.sleep(0.001)
    time.sleep(2.5)  # the whole process stands still
    monkeypatch.undo()
    three.awake["b1"].set()
    assert len(await crowd) == 100


async def test_readers_of_output_beyond_the_limit_are_refused_at_once_and_served_later(three):
    job = three.run_job()
    [receipt] = await three.print(three.host(via=["b1"]), job, b"hello")
    reads = [three.read("b1", job, receipt.after) for _ in range(OUTPUT_READS + 1)]
    *served, refused = await asyncio.gather(*reads, return_exceptions=True)
    assert (set(served), refused.code) == ({b"hello"}, Code.OVERLOADED)
    assert await three.read("b1", job, receipt.after) == b"hello"


async def test_a_paused_vault_is_not_level_while_a_write_to_it_hangs(three, monkeypatch):
    monkeypatch.setattr("tidepool.broker.vault.copier.OVERDUE_SECONDS", 0)
    await three.catch_up()
    vault = three.running["b1"]
    assert await vault.learn_brokers(three.members) == {"b2", "b3"}
    three.awake["b3"].clear()
    await three.print(three.host(via=["b1"]), three.run_job(), b"hello")
    assert await vault.learn_brokers(three.members) == {"b2"}


async def test_a_request_that_a_broker_took_before_losing_power_is_sent_again(one, monkeypatch):
    job, host = one.run_job(), one.host()
    exchange, lost = host.line._exchange, asyncio.Event()

    async def lose_the_first(*arguments):
        if not lost.is_set():
            lost.set()
            await asyncio.Future()  # no reset comes
        return await exchange(one.members["b1"], *arguments[1:])

    monkeypatch.setattr(host.line, "_exchange", lose_the_first)
    printing = asyncio.create_task(one.print(host, job, b"hello"))
    await lost.wait()
    await one.stop("b1")
    await one.start("b1")
    assert await asyncio.wait_for(printing, 50)


async def test_a_pack_that_cannot_be_opened_does_not_end_the_scrub(one, monkeypatch):
    for _ in range(2):
        await one.print(one.host(), one.run_job(), b"hello")
    replicas, tried = one.running["b1"].replicas, []

    def refuse(namespace):
        tried.append(namespace)
        raise PermissionError

    monkeypatch.setattr(replicas.disk, "damage_in_pack", refuse)
    await scrub(replicas, cycle=NO_REST)
    assert len(set(tried)) == 2


@pytest.mark.parametrize("scrub_between", [True, False])
async def test_scrubbing_repairs_a_pack_again_after_it_was_trimmed(three, scrub_between):
    job, known = three.run_job(), {}
    [receipt] = await three.print(three.host(), job, b"precious")
    three.end(job, [receipt])
    await three.catch_up()
    for _ in range(2):
        rot(three.blobs("b2")[receipt.after.digest])
        await scrub(three.running["b2"].replicas, known, NO_REST)
        assert holders(three, receipt.after.digest) == set(three.members)
        blobs.decode(receipt.after.digest, three.blobs("b2")[receipt.after.digest].read_bytes())
        await three.collect()
        if scrub_between:
            await scrub(three.running["b2"].replicas, known, NO_REST)
