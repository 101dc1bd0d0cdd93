"""A holder writes each changed page about once, in bounded space, and keeps drafts off its disk."""

import fcntl
import os
import random
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pytest
import zstandard
from blake3 import blake3

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    attempt,
    describe,
    flip,
    new_store,
    noise,
    push,
    restored,
    save,
    write_at,
)
from tidepool.checkpoint import packs
from tidepool.checkpoint.disk import compaction, heap
from tidepool.checkpoint.disk.pages import IN_MEMORY
from tidepool.checkpoint.disk.record import read_record
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.exchange import Bounds
from tidepool.model.host_messages import TransferFault

SIZE = 4 * MIB


@pytest.fixture
def saves(runner, holder, work):
    """`saves(pages)` changes so many pages anywhere, and gives the holder a new version."""
    rng, names = random.Random(0), []
    (work / "state").write_bytes(noise(SIZE))

    def next_save(pages, in_memory=False, among=SIZE // PAGE):
        for page in rng.sample(range(among), pages):
            write_at(work / "state", page * PAGE, rng.randbytes(PAGE))
        names.append(save(runner, work, len(names) + 1, names[-1] if names else None))
        push(runner, holder, names[-1], in_memory)
        return names[-1]

    holder.set_memory_limit(SIZE + 16 * PAGE)
    return next_save


@pytest.fixture
def small_zones(monkeypatch):
    monkeypatch.setattr(heap, "ZONE_GROUPS", 2)
    monkeypatch.setattr(packs, "MOST_PAGES", 4)  # an eighth of a zone, as it really is
    monkeypatch.setattr(compaction, "SLACK_BYTES", 0)


def counting_writes(monkeypatch, path):
    sizes, pwrite = [], os.pwrite

    def counted(descriptor, content, offset):
        if os.readlink(f"/proc/self/fd/{descriptor}") == str(path):
            sizes.append(len(content))
        return pwrite(descriptor, content, offset)

    monkeypatch.setattr(os, "pwrite", counted)
    return sizes


def test_changes_that_fall_anywhere_are_written_little_more_than_once_in_bounded_space(
    small_zones, saves, holder, work, tmp_path, monkeypatch
):
    base = saves(0)
    written = counting_writes(monkeypatch, tmp_path / "holder/jobs" / JOB / "pages")
    monkeypatch.setattr(heap, "punch_hole", lambda *_: pytest.fail("it punched a hole"))
    for _ in range(60):
        former, base = base, saves(128)
        holder.drop(JOB, former)
        assert holder.used() < 2.8 * SIZE  # a zone seldom ends where a pack does
    assert 1 < sum(written) / (60 * 128 * PAGE) < 1.25
    assert holder.verify(JOB, base)
    assert describe(restored(holder, base, tmp_path)) == describe(work)


def test_compaction_gives_rot_no_clean_sum(small_zones, saves, holder, tmp_path, monkeypatch):
    first, second = saves(0), saves(1000)
    (record,) = (tmp_path / "holder").glob("jobs/*/1-2-*")
    first_live = int(read_record(record)[1].addresses.min())
    flip(record.with_name("pages"), (first_live >> 26) * packs.UNIT + first_live % 128 * PAGE + 100)
    monkeypatch.setattr(compaction, "START_AT", 1)
    monkeypatch.setattr(compaction, "STOP_AT", 1)
    holder.drop(JOB, first)
    assert second not in holder.versions(JOB)


def test_rot_in_a_dead_pack_withdraws_nothing(saves, holder, work, tmp_path):
    first, old = saves(0), (work / "state").read_bytes()[:PAGE]
    second, pages = saves(32, among=32), tmp_path / "holder/jobs" / JOB / "pages"
    holder.drop(JOB, first)
    flip(pages, pages.read_bytes().index(old))
    assert holder.verify(JOB, second)


def test_dead_space_makes_way_for_a_copy_and_for_a_lower_limit(saves, holder):
    first, second = saves(0), saves(512, among=512)
    holder.drop(JOB, first)
    assert holder.used() > 1.45 * SIZE > 1.05 * SIZE > holder.sizes(JOB, second)[0]
    holder.set_limit(int(1.6 * SIZE))
    third = saves(512, among=512)
    holder.drop(JOB, second)
    holder.set_limit(SIZE)
    assert holder.needs_trim()
    holder.trim()
    assert holder.used() < 1.05 * SIZE
    assert holder.verify(JOB, third) and not holder.needs_trim()


def test_dead_pages_in_live_packs_never_use_up_the_room_for_a_save(saves, holder, work, tmp_path):
    base = saves(0)
    holder.set_limit(int(1.8 * SIZE))
    for _ in range(40):
        former, base = base, saves(64)
        holder.drop(JOB, former)
    assert describe(restored(holder, base, tmp_path)) == describe(work)


def test_drafts_write_nothing_and_saving_the_last_writes_each_page_once(
    saves, holder, work, tmp_path, monkeypatch
):
    drafts = [saves(0)]
    written = counting_writes(monkeypatch, tmp_path / "holder/jobs" / JOB / "pages")
    for _ in range(12):
        drafts.append(saves(100, in_memory=True, among=200))
        holder.drop(JOB, drafts[-2])
        assert holder.memory_used() < 4 * 200 * PAGE
    assert (holder.versions(JOB), holder.in_memory(JOB), written) == ((), (drafts[-1],), [])
    holder.persist(JOB, drafts[-1])
    assert (holder.versions(JOB), holder.in_memory(JOB), holder.memory_used()) == ((drafts[-1],), (), 0)
    assert sum(written) <= 1.1 * 200 * PAGE
    assert describe(restored(new_store(tmp_path / "holder"), drafts[-1], tmp_path)) == describe(work)


def test_a_draft_that_is_given_up_while_it_is_written_frees_its_memory_at_once(
    saves, holder, work, tmp_path, monkeypatch
):
    base, before = saves(0), describe(work)
    draft, written, pwrite = saves(900, in_memory=True), [], os.pwrite

    def reclaim(descriptor, content, offset):
        holder.set_memory_limit(0)
        holder.drop(JOB, draft)
        written.append(len(content))
        return pwrite(descriptor, content, offset)

    monkeypatch.setattr(os, "pwrite", reclaim)
    with pytest.raises(NoCopy):
        holder.persist(JOB, draft)
    monkeypatch.undo()
    holder.trim()
    assert (holder.versions(JOB), holder.memory_used()) == ((base,), 0) and sum(written) < 900 * PAGE
    assert describe(restored(holder, base, tmp_path)) == before


def test_a_save_that_builds_on_a_draft_is_wholly_on_the_disk(saves, holder, work, tmp_path):
    saves(0)
    saves(50, in_memory=True)
    saved = saves(50)
    assert describe(restored(new_store(tmp_path / "holder"), saved, tmp_path)) == describe(work)


def test_a_transfer_to_the_disk_of_a_draft_that_is_here_sends_nothing(saves, runner, holder):
    draft = saves(0, in_memory=True)
    assert push(runner, holder, draft) == 0
    assert holder.versions(JOB) == (draft,)


def test_drafts_keep_to_their_memory_and_give_it_back(saves, runner, holder, work):
    first, draft = saves(0), saves(512, in_memory=True)
    (work / "state").write_bytes(noise(SIZE, 1))
    large = save(runner, work, 3, draft)
    assert attempt(runner, holder, large, Bounds(in_memory=True))[1:] == (TransferFault.FULL,) * 2
    assert holder.memory_used() == pytest.approx(SIZE // 2, rel=0.01)
    holder.set_memory_limit(0)
    holder.trim()
    assert (holder.memory_used(), holder.in_memory(JOB), holder.versions(JOB)) == (0, (), (first,))
    with pytest.raises(NoCopy):
        holder.persist(JOB, draft)


def test_a_broken_save_that_built_on_a_draft_does_not_keep_its_memory(saves, runner, holder, work):
    draft = saves(0, in_memory=True)
    write_at(work / "state", 0, noise(SIZE // 2, 1))
    assert attempt(runner, holder, save(runner, work, 2, draft), budget=MIB)[2] is TransferFault.BROKEN
    holder.set_memory_limit(0)
    holder.trim()
    assert holder.memory_used() == 0


@pytest.mark.parametrize("version", [1, 2])
def test_a_copy_of_an_earlier_format_opens_and_is_built_on(saves, runner, work, tmp_path, version):
    first, before = saves(0), describe(work)
    (record,) = (tmp_path / "holder").glob("jobs/*/*.version")
    record.with_name("pages").write_bytes(bytes(16 * PAGE) + (work / "state").read_bytes())
    slots = np.arange(16, 16 + SIZE // PAGE, dtype="<u4")
    steps = zstandard.compress(np.diff(slots, prepend=np.uint32(0)).tobytes())
    table = [slots.tobytes(), (slots[::16] // 16).tobytes()] if version == 1 else [steps]
    body = msgspec.msgpack.encode([read_record(record)[0], *table])
    record.write_bytes(blake3(body).digest() + body)
    (tmp_path / "holder/format").write_text(f"{version}\n")
    (tmp_path / "holder/format.again").unlink()
    upgraded = new_store(tmp_path / "holder")
    assert describe(restored(upgraded, first, tmp_path)) == before
    write_at(work / "state", 5, b"later")
    second = save(runner, work, 2, first)
    assert push(runner, upgraded, second) < 2 * PAGE
    assert describe(restored(upgraded, second, tmp_path)) == describe(work)
    assert (tmp_path / "holder/format").read_text() == "3\n"
    push(upgraded, third := new_store(tmp_path / "third"), second)
    assert describe(restored(third, second, tmp_path)) == describe(work)


@pytest.mark.parametrize("is_crowded", [False, True])
def test_a_crowded_host_writes_large_deltas_past_the_cache(
    saves, holder, work, tmp_path, monkeypatch, is_crowded
):
    try:
        os.close(os.open(tmp_path / "holder/format", os.O_DIRECT))
    except OSError:
        pytest.skip("this file system has no disk behind its cache")
    direct, pwrite = [], os.pwrite

    def noted(descriptor, content, offset):
        direct.append(len(content) * bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT))
        return pwrite(descriptor, content, offset)

    monkeypatch.setattr(os, "pwrite", noted)
    monkeypatch.setattr("tidepool.checkpoint.exchange.SMALL_COPY_BYTES", MIB)
    monkeypatch.setattr("tests.checkpoint.copy_helpers.Bounds", partial(Bounds, is_crowded=is_crowded))
    names = [saves(0)]
    assert not sum(direct)
    names.append(saves(900))
    for pages in (1024, 1020, 30, 1024):  # the zones are used again, in and out of the cache
        holder.drop(JOB, names[-2])
        names.append(saves(pages))
        assert describe(restored(holder, names[-1], tmp_path)) == describe(work)
    assert sum(direct) > 2.5 * SIZE if is_crowded else not sum(direct)


def test_a_draft_with_a_wrong_page_is_never_saved_or_restored(saves, runner, holder, work, tmp_path):
    first = saves(0)
    write_at(work / "state", PAGE, content := noise(PAGE, 5))
    draft = save(runner, work, 2, first)
    wrong = attempt(
        runner,
        holder,
        draft,
        Bounds(in_memory=True),
        tamper=lambda sent: sent.replace(content[:64], bytes(64)),
    )
    assert wrong[1:] == (TransferFault.BAD_SOURCE,) * 2
    for use in (holder.persist, lambda _, name: restored(holder, name, tmp_path)):
        push(runner, holder, draft, in_memory=True)
        memory = Path(f"/proc/self/fd/{holder.job_store(JOB)._heaps._memory}")
        flip(memory, memory.read_bytes().rindex(content))
        with pytest.raises((NoCopy, BadCopy)):
            use(JOB, draft)
        assert (holder.versions(JOB), holder.in_memory(JOB)) == ((first,), ())


@pytest.mark.parametrize("seed", range(10))
def test_any_slots_are_read_as_they_are(tmp_path, seed):
    rng = np.random.default_rng(seed)
    (tmp_path / "pages").touch()
    file, count = heap.Heaps(tmp_path / "pages").open(), 3000
    pages = rng.integers(0, 256, (2 * count, PAGE), np.uint8)
    slots = np.concatenate([np.arange(count), np.arange(count) + IN_MEMORY]).astype(np.uint32)
    file.write(0, pages[:count].reshape(-1))
    file.write(IN_MEMORY, pages[count:].reshape(-1))
    pages[0] = 0
    for step in (1, 2, 5, 40):
        some = (np.cumsum(rng.integers(0, step + 1, 2500)) + rng.integers(count)) % len(slots)
        some = rng.permutation(some) if seed % 2 else some
        assert np.array_equal(file.read(slots[some]), pages[some])
    for beyond in ([5, count], range(count - 99, count + 1)):
        with pytest.raises(BadCopy):
            file.read(np.array(beyond))
    file.close()
