"""A crowd's small requests share messages, and each still gets its own answer."""

import asyncio
import random

import msgspec
import pytest

from tests.vault.test_vault_service import refused
from tidepool.broker.vault import leader_client
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.broker.vault.questions import Several, WriteForJob
from tidepool.broker.vault.service import Vault
from tidepool.client.downloads import fetch_results
from tidepool.files import blobs
from tidepool.files.results import pack_results
from tidepool.host.servers import vault_line
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Head, Stream
from tidepool.net import ping

JOBS = 9


async def save_all(vault, jobs, epochs=None):
    async def save(job, epoch):
        grant, brokers = await vault.grant(WriteForJob("h1", job, epoch))
        return await vault.put_segment(grant, brokers, Stream.STDOUT, *blobs.encode(job.encode()), 0)

    return await asyncio.gather(*map(save, jobs, epochs or [1] * len(jobs)), return_exceptions=True)


def results(tmp_path, size=200_000):
    (tmp_path / "job").mkdir()
    (tmp_path / "job/answer").write_bytes(random.Random(0).randbytes(size))
    return pack_results(tmp_path / "job").packed


async def test_the_later_parts_of_a_transfer_wait_for_no_batch(three, monkeypatch):
    monkeypatch.setattr(leader_client, "TRANSFER_SECONDS", 3600)
    vault, question, asked = three.running["b1"], WriteForJob("h1", three.run_job(), 1), []
    answer = vault.leader_client.answer
    vault.leader_client.answer = lambda each: asked.append(each) or answer(each)
    grants = {(await vault.grant(question))[0] for _ in range(leader_client.TRANSFER_REPEATS + 1)}
    assert len(grants) == 1 and Several((question,)) in asked and question in asked


async def test_saves_that_come_together_share_a_question_and_a_message_to_each_broker(three):
    jobs, paths = [three.run_job() for _ in range(JOBS)], []
    await three.running["b2"].grant(WriteForJob("h1", jobs[0], 1))
    three.on_request = lambda request: paths.append(request.path)
    receipts = await save_all(three.running["b2"], jobs)
    await three.settle()
    assert sorted(paths) == ["/vault/peer/ask", "/vault/peer/blobs", "/vault/peer/blobs"]
    for name in three.running:
        assert three.blobs(name).keys() == {receipt.after.digest for receipt in receipts}


async def test_a_stale_instance_in_a_crowd_is_refused_alone(three):
    jobs = [three.run_job() for _ in range(JOBS)]
    stale, *receipts = await save_all(three.running["b2"], jobs, [2] + [1] * (JOBS - 1))
    await three.settle()
    assert stale.code is Code.CONFLICT
    assert all(map(three.signer.made_segment, jobs[1:], receipts))
    for name in three.running:
        assert three.blobs(name).keys() == {receipt.after.digest for receipt in receipts}


async def test_each_write_of_a_batch_needs_its_own_majority(three):
    jobs = [three.run_job() for _ in range(3)]
    for name, job in [("b1", jobs[0]), ("b3", jobs[0]), ("b3", jobs[1])]:
        (three.path / name / "users/ada/jobs" / job / "pack").mkdir(parents=True)
    short, *receipts = await save_all(three.running["b2"], jobs)
    assert "Too few brokers" in short.message
    assert all(map(three.signer.made_segment, jobs[1:], receipts))


async def test_a_write_that_waits_for_its_batch_fails_plainly_when_the_broker_stops(one):
    vault, write = one.running["b1"], Write(Namespace.of_job("ada", "1"), dict([blobs.encode(b"late")]))
    writing = asyncio.create_task(vault.replicas.write(write, one.members))
    await asyncio.sleep(0)
    await vault.close()
    with pytest.raises(TidepoolError, match="stopping"):
        await writing


async def test_small_results_take_one_request(three, tmp_path):
    job, packed = three.run_job(), results(tmp_path)
    three.end(job, results=await three.host(via=["b2"]).upload_results(job, 1, packed))
    assert three.puts == 1
    await three.settle()
    await three.stop("b2", wipe=True)
    await three.as_user(fetch_results, job, packed.bundle, tmp_path / "out")
    assert (tmp_path / "out/answer").read_bytes() == (tmp_path / "job/answer").read_bytes()


@pytest.mark.parametrize("count", [0, 1, 2, 40])
async def test_small_results_are_kept_though_each_sparse_file_has_its_own_part(one, tmp_path, count):
    results(tmp_path, 100)
    for number in range(count):
        with (tmp_path / f"job/sparse{number}").open("wb") as file:
            file.seek(blobs.PART_BYTES)
            file.write(b"%d" % number)
    job, packed = one.run_job(), pack_results(tmp_path / "job").packed
    one.end(job, results=await one.host().upload_results(job, 1, packed))
    await one.as_user(fetch_results, job, packed.bundle, tmp_path / "out")
    for path in (tmp_path / "job").iterdir():
        assert (tmp_path / "out" / path.name).read_bytes() == path.read_bytes()


@pytest.mark.parametrize("fault", ["short", "extra", "damaged", "large", "not a map"])
async def test_small_results_get_a_receipt_only_if_they_are_whole(one, tmp_path, fault):
    job, packed = one.run_job(), results(tmp_path, 300_000 if fault == "large" else 100)
    given = {digest: packed.blob(digest) for digest in (packed.bundle.digest, *packed.manifest.parts)}
    data = packed.manifest.data[0].digest
    message = {
        "short": {digest: blob for digest, blob in given.items() if digest != data},
        "extra": given | dict([blobs.encode(b"uncharged")]),
        "damaged": given | {data: given[data][:-1] + b"!"},
        "large": given,
        "not a map": 7,
    }[fault]
    path = f"/vault/jobs/{job}/small-results/{packed.bundle.digest}?epoch=1&output=0"
    with refused(Code.TOO_LARGE if fault == "large" else Code.INVALID):
        await one.host().line.request("PUT", path, msgspec.msgpack.encode(message))
    assert not one.blobs("b1")


async def test_a_wiped_broker_gets_a_jobs_output_in_one_message(three):
    job, host, head, puts = three.run_job(), three.host(via=["b1"]), None, []
    for number in range(20):
        head = (await three.print(host, job, b"%d," % number, head))[-1].after
    await three.catch_up()
    await three.stop("b3", wipe=True)
    await three.start("b3")
    three.on_request = lambda request: puts.append(request.method == "PUT")
    await three.catch_up_once("b1")
    assert (sum(puts), len(three.blobs("b3"))) == (1, 20)


async def test_hosts_that_wait_at_a_busy_broker_make_no_handshakes_and_stay(three, monkeypatch):
    monkeypatch.setattr(vault_line, "PING_AFTER_SECONDS", 0.01)
    monkeypatch.setattr(vault_line, "HASTY_PING_SECONDS", 60)
    host, connections = three.host(), set()
    host.line._favourite, grant = three.members["b1"], Vault.grant

    def note(request):
        if "/peer/" not in request.path:
            connections.add(request.transport)

    async def slowly(*arguments):
        await three.pinged.wait()
        return await grant(*arguments)

    monkeypatch.setattr(Vault, "grant", slowly)
    three.on_request = note
    (spool := three.path / "spool").write_bytes(b"at once")
    jobs = [three.run_job() for _ in range(4)]
    await asyncio.gather(*(host.upload_output(job, 1, Stream.STDOUT, Head(), spool, 0, 7) for job in jobs))
    assert (len(connections), host.line._favourite) == (1, three.members["b1"])


async def test_a_host_leaves_a_paused_broker_for_one_that_knows_no_plain_pings(three, monkeypatch):
    monkeypatch.setattr(ping, "_is_ping", lambda _: False)
    job, host = three.run_job(), three.host()
    host.line._favourite = three.members["b3"]
    three.awake["b3"].clear()
    assert await three.print(host, job, b"hello")


async def test_when_the_brokers_wake_together_a_host_waits_for_its_own(three, monkeypatch):
    line, rounds = three.host().line, asyncio.Queue()
    others = iter([None, three.members["b2"], three.members["b2"]])
    monkeypatch.setattr(vault_line, "PING_AFTER_SECONDS", 0.001)
    monkeypatch.setattr(
        line, "_first_to_answer_besides", lambda _: rounds.put_nowait(1) or asyncio.sleep(0, next(others))
    )
    three.awake["b1"].clear()
    assert await line._until_another_is_livelier(three.members["b1"], 0.001) == three.members["b2"]
    assert rounds.qsize() == 3
