"""What one vault takes, gives, refuses and deletes."""

import os
import random
from contextlib import contextmanager

import pytest

from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.client.downloads import fetch_results
from tidepool.client.vault import upload_inputs
from tidepool.files import blobs
from tidepool.files.blobs import PART_BYTES, BlobFolder
from tidepool.files.pack import pack_inputs
from tidepool.files.results import pack_results
from tidepool.files.unpack import unpack
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Gap, Head, Output, Stream
from tidepool.model.views import Role, UserRequest
from tidepool.net.brokers import exchange
from tidepool.net.identity import tls_name

MB = 1 << 20
DATA = random.Random(0).randbytes(2 * PART_BYTES + 5)


@contextmanager
def refused(code):
    with pytest.raises(TidepoolError) as refusal:
        yield
    assert refusal.value.code is code, refusal.value


def request(transport, *arguments):
    return transport.request(*arguments).body


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "files").mkdir()
    (tmp_path / "files/data").write_bytes(DATA)
    (tmp_path / "files/script").write_text("one")
    return tmp_path / "files"


async def test_inputs_reach_the_host_and_results_reach_the_user(one, folder, tmp_path):
    bundle = await one.as_user(upload_inputs, [(".", folder)])
    job, host, cache = one.run_job(inputs=bundle), one.host(), BlobFolder(tmp_path / "cache")
    await host.download_inputs(job, bundle, cache)
    index = unpack(bundle, cache.get, tmp_path / "job")
    assert (tmp_path / "job/data").read_bytes() == DATA

    (tmp_path / "job/answer").write_bytes(DATA[::-1])
    one.end(job, results=await host.upload_results(job, 1, pack_results(tmp_path / "job", (), index).packed))
    assert await one.as_user(fetch_results, job, one.record(job).results, tmp_path / "out") == ["answer"]
    assert [file.read_bytes() for file in (tmp_path / "out").iterdir()] == [DATA[::-1]]


async def test_only_what_the_vault_lacks_is_sent(one, folder):
    await one.as_user(upload_inputs, [(".", folder)])
    one.puts = 0
    await one.as_user(upload_inputs, [(".", folder)])
    assert one.puts == 1  # the offer
    (folder / "script").write_text("two")
    one.puts = 0
    await one.as_user(upload_inputs, [(".", folder)])
    assert one.puts == 4  # two offers, the index and the script


async def test_a_part_that_rotted_in_an_earlier_upload_is_sent_again(one, folder, tmp_path):
    await one.as_user(upload_inputs, [(".", folder)])
    largest = max(one.blobs("b1").values(), key=lambda file: file.stat().st_size)
    largest.write_bytes(largest.read_bytes()[:-9] + b"rot, rot!")
    (folder / "script").write_text("two")
    bundle, cache = await one.as_user(upload_inputs, [(".", folder)]), BlobFolder(tmp_path / "cache")
    await one.host().download_inputs(one.run_job(inputs=bundle), bundle, cache)
    unpack(bundle, cache.get, tmp_path / "job")
    assert (tmp_path / "job/data").read_bytes() == DATA


async def test_a_broken_fetch_resumes(one, folder, tmp_path):
    job, packed = one.run_job(), pack_results(folder).packed
    one.end(job, results=await one.host().upload_results(job, 1, packed))

    def interrupt(done, total):
        if done:
            raise InterruptedError

    with refused(Code.INVALID):
        await one.as_user(fetch_results, job, packed.bundle, tmp_path / "out", interrupt)
    one.blobs("b1")[packed.manifest.data[0].digest].unlink()
    await one.as_user(fetch_results, job, packed.bundle, tmp_path / "out")
    assert (tmp_path / "out/data").read_bytes() == DATA
    assert sorted(file.name for file in (tmp_path / "out").iterdir()) == ["data", "script"]


async def test_a_nearby_host_that_lies_is_dropped(one, folder, tmp_path):
    bundle = await one.as_user(upload_inputs, [(".", folder)])
    cache, asked = BlobFolder(tmp_path / "cache"), []

    async def nearby(digest):
        asked.append(digest)
        return blobs.encode(b"something else")[1]

    await one.host().download_inputs(one.run_job(inputs=bundle), bundle, cache, nearby=nearby)
    unpack(bundle, cache.get, tmp_path / "job")
    assert (asked, (tmp_path / "job/data").read_bytes()) == ([bundle.digest], DATA)


async def test_a_job_cannot_name_inputs_that_lack_a_part(one, folder):
    packed = pack_inputs([(".", folder)])
    digest = packed.bundle.digest
    await one.as_user(request, "PUT", f"/vault/inputs/{digest}", packed.blob(digest))
    with refused(Code.INVALID):
        one.run_job(inputs=packed.bundle)


async def test_only_the_parts_that_were_offered_are_taken(one, folder):
    bundle = await one.as_user(upload_inputs, [(".", folder)])
    before, (digest, blob) = one.blobs("b1"), blobs.encode(b"uncharged")
    with refused(Code.NOT_FOUND):
        await one.as_user(request, "PUT", f"/vault/inputs/{bundle.digest}/{digest}", blob)
    with refused(Code.INVALID):
        await one.as_user(request, "PUT", f"/vault/inputs/{digest}", blob)
    assert one.blobs("b1") == before


@pytest.mark.parametrize("other", [b"two", b"tw", b"twoo"])
async def test_a_gap_is_not_filled_from_another_history(one, other):
    job, host, vault = one.run_job(), one.host(), one.running["b1"]
    [ours], [theirs] = await one.print(host, job, b"one"), await one.print(host, job, other)
    [later] = await one.print(host, job, b"three", theirs.after)
    for before in (Head(), theirs.after):
        await vault.require_join("ada", job, Gap(Stream.STDOUT, before, later.after))
    with refused(Code.NOT_FOUND):
        await vault.require_join("ada", job, Gap(Stream.STDOUT, ours.after, later.after))


async def test_output_is_read_from_any_offset(one):
    job, host, chance = one.run_job(), one.host(), random.Random(1)
    receipts, content = await one.print(host, job, DATA), DATA
    for _ in range(80):
        more = chance.randbytes(chance.randint(1, 9))
        receipts += await one.print(host, job, more, receipts[-1].after)
        content += more
    one.end(job, receipts)
    head = one.record(job).output.stdout
    for offset in [
        *range(len(content) + 1, len(DATA) - 9, -7),
        len(content),
        PART_BYTES,
        1,
        0,
        len(DATA) + 3,
    ]:
        assert await one.read("b1", job, head, offset) == content[offset:]


async def test_a_stale_instance_is_refused_and_what_it_left_is_never_served(one, folder):
    job = one.run_job()
    [stale] = await one.print(one.host("h1"), job, b"stale")
    one.give(job, "h2")
    with refused(Code.FORBIDDEN):
        await one.print(one.host("h1"), job, b"more", stale.after)
    one.give(job, "h1")
    with refused(Code.CONFLICT):
        await one.print(one.host("h1"), job, b"more", stale.after)

    host = one.host("h1")
    receipts = await one.print(host, job, b"true", epoch=3)
    one.end(job, receipts, await host.upload_results(job, 3, pack_results(folder, ["script"]).packed))
    with refused(Code.NOT_FOUND):
        await one.as_user(request, "GET", f"/vault/jobs/{job}/results/{stale.after.digest}")


async def test_nobody_reads_what_is_not_theirs(one, folder, tmp_path):
    bundle = await one.as_user(upload_inputs, [(".", folder)])
    job, packed = one.run_job(inputs=bundle), pack_results(folder).packed
    with refused(Code.FORBIDDEN):
        await one.host("stranger").download_inputs(job, bundle, BlobFolder(tmp_path / "cache"))
    one.end(job, results=await one.host().upload_results(job, 1, packed))
    for user, code in (("bob", Code.NOT_FOUND), ("wrong-token", Code.UNAUTHENTICATED)):
        with refused(code):
            await one.as_user(fetch_results, job, packed.bundle, tmp_path / "out", user=user)

    path = f"/vault/peer/blobs/ada/jobs/{job}/{packed.bundle.digest}"
    for role, name in ((Role.HOST, "h1"), (Role.BROKER, "retired")):
        session = one.session(role, name)
        with pytest.raises(TidepoolError):
            await exchange(session, one.members["b1"], tls_name(Role.BROKER), "GET", path, None, 10, MB)


async def test_inputs_and_results_over_quota_are_refused_before_they_are_sent(one, folder):
    one.core.accounts.set_user(UserRequest("ada", quota=MB))
    with refused(Code.OVER_QUOTA):
        await one.as_user(upload_inputs, [(".", folder)])
    job, host = one.run_job(), one.host()
    with refused(Code.OVER_QUOTA):
        await host.upload_results(job, 1, pack_results(folder).packed)
    with refused(Code.OVER_QUOTA):
        small = pack_results(folder, ["script"]).packed
        await host.upload_results(job, 1, small, uploaded=Output(Head(MB, "0" * 64)))
    assert (one.puts, one.blobs("b1")) == (3, {})


async def test_output_may_pass_the_quota_by_the_disk_limit_and_no_more(one):
    one.core.accounts.set_user(UserRequest("ada", quota=MB))
    job, host = one.run_job(disk=2 * MB), one.host()
    [receipt] = await one.print(host, job, DATA[: 3 * MB])
    with refused(Code.OVER_QUOTA):
        await one.print(host, job, b"!", receipt.after)


async def test_the_ledgers_reserve_of_disk_is_never_taken(one):
    job, disk = one.run_job(), one.running["b1"].replicas.disk
    disk.reserve = 1 << 60
    with pytest.raises(TidepoolError, match="disk is full"):
        await one.print(one.host(patience=0), job, b"x")
    disk.reserve = 0
    assert await one.print(one.host(), job, b"x")


@pytest.mark.usefixtures("either_way")
async def test_collection_spares_an_uncommitted_upload_until_the_job_is_over(one, folder):
    job, host, packed = one.run_job(), one.host(), pack_results(folder).packed
    [stale] = await one.print(host, job, b"never committed")
    receipts, results = await one.print(host, job, b"committed"), await host.upload_results(job, 1, packed)
    uploaded = set(one.blobs("b1"))
    one.pass_time(1e6)
    await one.collect()
    assert set(one.blobs("b1")) == uploaded
    one.end(job, receipts, results)
    await one.collect()
    assert set(one.blobs("b1")) == uploaded - {stale.after.digest}
    one.core.control.remove("ada", job)
    await one.collect()
    assert one.blobs("b1") == {}


async def test_inputs_go_with_their_last_job(one, folder):
    bundle = await one.as_user(upload_inputs, [(".", folder)])
    await one.collect()
    for job in [one.run_job(inputs=bundle) for _ in range(2)]:
        one.pass_time(1e6)
        await one.collect()
        assert len(one.blobs("b1")) == 6
        one.end(job)
        one.core.control.remove("ada", job)
    await one.collect()
    assert one.blobs("b1") == {}


async def test_a_late_delete_cannot_hit_the_same_inputs_uploaded_again(one, folder, tmp_path, monkeypatch):
    bundle = await one.as_user(upload_inputs, [(".", folder)])
    one.pass_time(1e6)
    disk, delayed = one.running["b1"].replicas.disk, []
    with monkeypatch.context() as patch:
        patch.setattr(disk, "remove", delayed.append)
        await one.collect()
    with refused(Code.INVALID):
        one.run_job(inputs=bundle)
    job = one.run_job(inputs=await one.as_user(upload_inputs, [(".", folder)]))
    [namespace] = delayed
    disk.remove(namespace)
    cache = BlobFolder(tmp_path / "cache")
    await one.host().download_inputs(job, bundle, cache)
    unpack(bundle, cache.get, tmp_path / "job")
    assert (tmp_path / "job/data").read_bytes() == DATA


async def test_a_namespace_that_the_ledger_never_heard_of_is_kept(one):
    digest, blob = blobs.encode(b"from a later ledger")
    for namespace in ("jobs/999", f"inputs/999-{digest}"):
        BlobFolder(one.path / "b1/users/ada" / namespace).put(digest, blob)
    await one.collect()
    assert len(list((one.path / "b1").rglob(digest))) == 2


def test_an_unknown_format_is_refused_with_nothing_touched(tmp_path):
    (tmp_path / "format").write_text("4\n")
    (tmp_path / "format.again").write_text("4\n4\n")
    with refused(Code.UNKNOWN_FORMAT):
        Disk(tmp_path)
    assert sorted(file.name for file in tmp_path.iterdir()) == ["format", "format.again"]


@pytest.mark.usefixtures("either_way")
async def test_a_segment_and_every_directory_above_it_are_synced_before_its_receipt(one, monkeypatch):
    synced, fsync = set(), os.fsync

    def note(descriptor):
        fsync(descriptor)
        synced.add(os.fstat(descriptor).st_ino)

    job = one.run_job()
    (one.path / "b1/users/ada/jobs" / job).mkdir(parents=True)  # as a crash may leave it: made, not synced
    monkeypatch.setattr(os, "fsync", note)
    [receipt] = await one.print(one.host(), job, b"precious")
    blob = one.blobs("b1")[receipt.after.digest]
    file = getattr(blob, "pack", blob)
    assert {path.stat().st_ino for path in (file, *file.parents[:4])} <= synced


async def test_a_trimmed_blob_that_another_broker_pushes_back_is_trimmed_again(one):
    job, host, disk = one.run_job(), one.host(), one.running["b1"].replicas.disk
    [stale] = await one.print(host, job, b"never committed")
    blob = one.blobs("b1")[stale.after.digest].read_bytes()
    one.end(job, await one.print(host, job, b"committed"))
    await one.collect()
    disk.put(Namespace.of_job("ada", job), stale.after.digest, blob)
    await one.collect()
    assert stale.after.digest not in one.blobs("b1")
