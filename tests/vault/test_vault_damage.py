"""Damage that no broker can mend costs only itself, and parts that are shared stay shared."""

import errno
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import ANY

import pytest

from tidepool import linux
from tidepool.broker.backup.files import Need, Reader
from tidepool.broker.backup.restore import _salvage
from tidepool.broker.vault import write_log
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.broker.vault.questions import CollectionVerdict
from tidepool.broker.vault.upkeep import mend, scrub
from tidepool.files import blobs, segments
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Gap, Head, Output, Stream
from tidepool.model.views import Role

LINES = [b"line %d\n" % number * 9 for number in range(6)]
FIRST, SECOND = Namespace.of_job("ada", "1"), Namespace.of_job("ada", "2")


async def print_lines(vaults):
    job, host, receipts = vaults.run_job(), vaults.host(via=["b1"]), []
    for line in LINES:
        receipts += await vaults.print(host, job, line, receipts[-1].after if receipts else None)
    await vaults.settle()
    return job, receipts


def flip(stored, at):
    content = bytearray(stored.read_bytes())
    content[at] ^= 1
    stored.write_bytes(bytes(content))


async def read_around_losses(vaults, broker, job, head):
    offset, printed, losses = 0, b"", []
    while offset < head.length:
        try:
            part = await vaults.running[broker].output_part("ada", job, head, offset)
            offset, printed = offset + len(part), printed + part
        except TidepoolError as error:
            losses.append((offset, offset := error.next_offset))
    return printed, losses


async def test_a_segment_whose_content_has_rotted_costs_only_its_own_bytes(one, either_way):
    job, receipts = await print_lines(one)
    flip(one.blobs("b1")[receipts[4].after.digest], -1)
    expected = b"".join(LINES[:4] + LINES[5:]), [(receipts[4].before.length, receipts[4].after.length)]
    assert await read_around_losses(one, "b1", job, receipts[-1].after) == expected
    await one.start("b2")  # which has nothing, and must learn from the first what came before the loss
    assert await read_around_losses(one, "b2", job, receipts[-1].after) == expected


@pytest.mark.parametrize("at", [0, 10, 37, 60], ids=["size", "hash", "length before", "digest before"])
async def test_a_segment_whose_header_has_rotted_is_worked_out_again(one, either_way, at):
    job, receipts = await print_lines(one)
    flip(one.blobs("b1")[receipts[3].after.digest], at)
    assert await read_around_losses(one, "b1", job, receipts[-1].after) == (b"".join(LINES), [])


async def test_the_output_after_a_segment_that_is_wholly_gone_is_read(one):
    job, receipts = await print_lines(one)
    one.blobs("b1")[receipts[3].after.digest].unlink()
    printed, losses = await read_around_losses(one, "b1", job, receipts[-1].after)
    assert printed.endswith(b"".join(LINES[4:]))
    assert losses[-1][1] == receipts[3].after.length


async def test_the_output_before_a_segment_that_is_wholly_gone_is_read(one):
    job, receipts = await print_lines(one)
    one.blobs("b1")[receipts[3].after.digest].unlink()
    expected = b"".join(LINES[:3] + LINES[4:]), [(receipts[3].before.length, receipts[3].after.length)]
    assert await read_around_losses(one, "b1", job, receipts[-1].after) == expected


def folder_of(vaults, job):
    return vaults.running["b1"].replicas.disk._folder(Namespace.of_job("ada", job)).path


async def test_a_scrub_gives_output_that_an_earlier_release_stored_its_links(one):
    job, receipts = await print_lines(one)
    (folder_of(one, job) / "links").unlink()
    await scrub(one.running["b1"].replicas)
    one.blobs("b1")[receipts[3].after.digest].unlink()
    printed, _ = await read_around_losses(one, "b1", job, receipts[-1].after)
    assert printed == b"".join(LINES[:3] + LINES[4:])


@pytest.mark.parametrize("has_links", [True, False])
@pytest.mark.parametrize(("line", "at"), [(4, -1), (3, 10), (0, 10)], ids=["content", "header", "first"])
async def test_what_can_be_worked_out_of_damage_reaches_a_new_broker_unasked(one, line, at, has_links):
    job, receipts = await print_lines(one)
    flip(one.blobs("b1")[receipts[line].after.digest], at)
    if not has_links:
        (folder_of(one, job) / "links").unlink()
    await one.start("b2")
    old = one.running["b1"]
    await old.catch_up.level(old.replicas, *old.peers.current())
    assert old.catch_up.is_level("b2")
    shutil.rmtree(folder_of(one, job))
    printed, _ = await read_around_losses(one, "b2", job, receipts[-1].after)
    assert printed == b"".join(LINES[:4] + LINES[5:] if at < 0 else LINES)


async def test_salvage_takes_what_leads_past_a_rotten_record_and_names_the_job(one, tmp_path):
    job, receipts = await print_lines(one)
    flip(one.blobs("b1")[receipts[4].after.digest], -1)
    new, namespace = Disk(tmp_path / "new"), Namespace.of_job("ada", job)
    assert _salvage(one.running["b1"].replicas.disk, new, SimpleNamespace(core=one.core), []) == [namespace]
    assert (
        segments.head_before(receipts[4].after, new.rescue(namespace, receipts[4].after)) == receipts[3].after
    )


async def test_the_collector_keeps_the_sound_segments_of_a_gap_that_has_lost_one(one):
    job, receipts = await print_lines(one)
    one.blobs("b1")[receipts[3].after.digest].unlink()
    (folder_of(one, job) / "links").unlink()
    kept, gap = set(one.blobs("b1")), Gap(Stream.STDOUT, Head(), receipts[-1].after)
    verdict = CollectionVerdict(final_output=Output(gap.after), gaps=(gap,))
    await one.running["b1"].collector._apply(Namespace.of_job("ada", job), verdict)
    assert set(one.blobs("b1")) == kept


def test_a_rotten_repeat_of_a_record_does_not_hide_the_sound_one(tmp_path):
    disk, (digest, blob) = Disk(tmp_path), blobs.encode(b"sent twice")
    for _ in range(2):
        disk.put(FIRST, digest, blob)
    assert disk.get(FIRST, digest) == blob
    flip(tmp_path / f"users/{FIRST}/pack", -1)
    assert disk.get(FIRST, digest) == blob


def log_two(disk):
    digest, blob = blobs.encode(b"acknowledged")
    assert disk.put_many([Write(each, {digest: blob}) for each in (FIRST, SECOND)]) == [None, None]
    return digest, blob


def test_a_write_back_that_failed_unheard_is_made_good_before_the_log_goes(tmp_path):
    digest, blob = log_two(disk := Disk(tmp_path))
    pack = tmp_path / f"users/{FIRST}/pack"
    pack.write_bytes(bytes(pack.stat().st_size))  # as it reads once its pages have left the cache
    list(disk.packer.empty_log())
    assert not list((tmp_path / "log").iterdir())
    assert Disk(tmp_path).get(FIRST, digest) == blob


def test_a_log_that_cannot_be_read_is_kept_until_it_can(tmp_path, monkeypatch):
    digest, blob = log_two(Disk(tmp_path))
    (tmp_path / f"users/{FIRST}/pack").write_bytes(b"")  # a power cut
    synced = []

    def unreadable(path, *arguments):
        file = open(path, *arguments)  # noqa: SIM115

        def read(_):
            raise OSError(errno.EIO, "Input/output error")

        file.read = read
        return file

    with monkeypatch.context() as patch:
        patch.setattr(write_log, "open", unreadable, raising=False)
        patch.setattr(linux, "sync_file_system", synced.append, raising=False)
        list((disk := Disk(tmp_path)).packer.empty_log())
    assert synced
    list(disk.packer.empty_log())
    assert disk.get(FIRST, digest) == blob


def test_a_part_that_arrives_for_many_uploads_is_stored_once_for_each_user(tmp_path):
    disk, (digest, blob) = Disk(tmp_path), blobs.encode(random.Random(1).randbytes(100_000))
    uploads = [Namespace.of_inputs(user, "0" * 64, number) for user in ("ada", "bob") for number in range(12)]
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda namespace: disk.put(namespace, digest, blob), [FIRST, *uploads]))
    files = list(tmp_path.glob("users/*/*/*/*"))
    assert (len(files), len({file.stat().st_ino for file in files})) == (25, 2)
    flip(tmp_path / f"users/{FIRST}/{digest}", -1)
    disk.put(SECOND, digest, blob)
    assert disk.get(SECOND, digest) == blob


async def test_a_gap_is_known_to_be_empty_while_a_broker_is_down(three, tmp_path):
    await three.stop("b3")
    gap = Gap(Stream.STDOUT, Head(), Head(10, "1" * 64))
    need, session = Need(FIRST, Output(gap.after), None, (gap,)), three.session(Role.BROKER, "b1")
    reader = Reader(Disk(tmp_path / "backup", 0), session, three.members, three.members)
    assert await reader.read([need, need._replace(gaps=())]) == {need._replace(gaps=()): ANY}
    assert reader.found[need].in_gaps
    await reader.aclose()
    with pytest.raises(TidepoolError, match="goes on at offset 10"):
        await three.running["b1"].output_part("ada", "1", gap.after, 0, in_gap=True)


async def test_rot_that_is_found_under_one_name_of_a_shared_file_is_mended_under_all(one):
    digest, blob = blobs.encode(random.Random(1).randbytes(40_000))
    names = [Namespace.of_job("ada", str(number)) for number in range(1, 6)]
    await one.start("b2")
    for vault in one.running.values():
        for name in names:
            vault.replicas.disk.put(name, digest, blob)
    replicas = one.running["b1"].replicas
    flip(folder_of(one, "1") / digest, -1)
    assert await replicas.read(names[0], digest) == blob
    while replicas.disk.damaged:
        await mend(replicas)
    assert [(folder_of(one, name.name) / digest).read_bytes() == blob for name in names] == [True] * 5


async def test_a_part_is_not_mended_until_its_sound_copy_is_stored(one, monkeypatch):
    digest, blob = blobs.encode(random.Random(1).randbytes(40_000))
    await one.start("b2")
    for vault in one.running.values():
        vault.replicas.disk.put(FIRST, digest, blob)
    replicas, stored, real = one.running["b1"].replicas, folder_of(one, "1") / digest, Path.open

    def opening(path, *arguments, **options):
        if path == stored:
            raise OSError(errno.EIO, "Input/output error")
        return real(path, *arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", opening)
        patch.setattr(replicas.disk, "reserve", 1 << 60)
        assert await replicas.read(FIRST, digest) == blob
        await mend(replicas)
        assert replicas.disk.damaged
    await mend(replicas)
    assert not replicas.disk.damaged


def test_a_shared_part_that_arrives_twice_stays_shared(tmp_path):
    disk, (digest, blob) = Disk(tmp_path), blobs.encode(random.Random(1).randbytes(40_000))
    for namespace in (FIRST, SECOND, SECOND):
        disk.put(namespace, digest, blob)
    assert [file.stat().st_nlink for file in tmp_path.rglob(digest)] == [2, 2]


def test_reading_another_users_vault_of_an_earlier_release_leaves_it_as_it_was(tmp_path, monkeypatch):
    Disk(tmp_path)
    (tmp_path / "format.again").unlink()
    monkeypatch.setattr("os.geteuid", lambda: tmp_path.stat().st_uid + 1)
    Disk(tmp_path)
    assert not (tmp_path / "format.again").exists()


@pytest.mark.parametrize("what", ["an emptied pack", "a deleted pack", "a deleted blob", "a deleted folder"])
@pytest.mark.parametrize("then", ["nothing", "a write", "a trim"])
async def test_a_scrub_finds_and_mends(one, what, then):
    await one.start("b2")
    stored = dict(map(blobs.encode, (b"small", random.Random(1).randbytes(40_000))))
    for vault in one.running.values():
        vault.replicas.disk.put_many([Write(FIRST, stored)])
    replicas, folder = one.running["b1"].replicas, folder_of(one, FIRST.name)
    {
        "an emptied pack": lambda: (folder / "pack").write_bytes(b""),
        "a deleted pack": (folder / "pack").unlink,
        "a deleted blob": (folder / list(stored)[1]).unlink,
        "a deleted folder": lambda: shutil.rmtree(folder),
    }[what]()
    if then == "a write":
        replicas.disk.put(FIRST, *blobs.encode(random.Random(2).randbytes(500)))
    elif then == "a trim":
        replicas.disk.trim(FIRST, stored)
    await scrub(replicas)
    await mend(replicas)
    assert not replicas.disk.lacking(FIRST, stored)
    replicas.disk.trim(FIRST, list(stored)[:1])
    assert not replicas.disk.has_shrunk(FIRST)


async def test_a_backup_does_not_go_without_salvaged_output_whose_only_broker_is_down(three, tmp_path):
    head, blob = segments.extend(Head(), b"salvaged")
    disk = three.running["b3"].replicas.disk
    await three.stop("b3")
    disk.put(FIRST, head.digest, blob)
    need = Need(FIRST, Output(head), None, (Gap(Stream.STDOUT, Head(), head),))
    reader = Reader(
        Disk(tmp_path / "backup", 0), three.session(Role.BROKER, "b1"), three.members, three.members, "b3"
    )
    failed = await reader.read([need])
    await reader.aclose()
    assert failed or not reader.found[need].in_gaps


@pytest.mark.xfail(strict=True, raises=TidepoolError, reason="313: a lone broker has one copy of each file")
async def test_a_lone_brokers_file_outlasts_a_flipped_bit(one):
    digest, blob = blobs.encode(random.Random(1).randbytes(40_000))
    (replicas := one.running["b1"].replicas).disk.put(FIRST, digest, blob)
    flip(folder_of(one, "1") / digest, -1)
    assert await replicas.read(FIRST, digest) == blob
