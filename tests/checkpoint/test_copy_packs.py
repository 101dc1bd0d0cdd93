"""Pages are packed once, on their runner, and holders verify and keep the packs as they came."""

import ctypes
import random
import struct

import numpy as np
import pytest
from msgspec.structs import replace

from drills.history import disks
from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    describe,
    flip,
    lend,
    new_store,
    noise,
    push,
    restored,
    save,
    tracker_of,
    write_at,
)
from tests.checkpoint.test_copy_parts import exchange
from tidepool.checkpoint import packs
from tidepool.checkpoint.capture import native, outlook
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.disk.record import read_record
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.wire.messages import Encoding

KINDS = {  # with the codec that suits each, and the most of it that may be left
    "noise": (lambda rng, size: rng.bytes(size), 0, 1.001),
    "text": (
        lambda rng, size: b"".join(b"row %011d\n" % n for n in rng.integers(50, size=size // 16)),
        1,
        0.2,
    ),
    "weights": (lambda rng, size: rng.normal(size=size // 4).astype("<f4").tobytes(), 2, 0.86),
    "a wave": (lambda rng, size: np.sin(np.arange(size // 8) / 9e3 + rng.random()).tobytes(), 3, 0.6),
}


def content(kind, size, seed=0):
    return KINDS[kind][0](np.random.default_rng(seed), size)


def packed(octets):
    pages = np.frombuffer(octets, np.uint8).reshape(-1, PAGE)
    return packs.pack(pages, np.arange(len(pages)) // 16)


@pytest.fixture
def saves(runner, work, monkeypatch):
    """Captures of a state with pages of every kind, some of which change anywhere."""
    monkeypatch.setattr(outlook, "SMALL_BYTES", 0)
    (work / "state").write_bytes(b"".join(content(kind, MIB) for kind in KINDS))

    def each(rng):
        checkpoint = None
        for number in range(1, 99):
            yield (checkpoint := lend(runner, work, number, checkpoint).checkpoint)
            for page in rng.sample(range(1024), 200):
                write_at(
                    work / "state", page * PAGE, content(list(KINDS)[page // 256], PAGE, rng.getrandbits(32))
                )

    return each(random.Random(0))


@pytest.mark.parametrize("kind", KINDS)
def test_each_kind_of_page_gets_the_codec_that_suits_it(kind):
    result = packed(octets := content(kind, MIB))
    assert {struct.unpack_from("<20xH", each)[0] for each in result.each()} == {KINDS[kind][1]}
    assert len(result.content) < KINDS[kind][2] * MIB
    assert result.unpack().tobytes() == octets


def test_differences_of_every_width_come_back_here_and_in_the_second_reader():
    rng = np.random.default_rng(0)
    widths = np.repeat(np.resize(np.arange(65, dtype="<u8"), 32 * PAGE // 128), 16)
    bends = rng.integers(0, 2**64, len(widths), "<u8") >> 64 - widths
    octets = (bends >> 1 ^ -(bends & 1)).cumsum().cumsum().tobytes()
    (pack,) = (result := packed(octets)).each()
    assert struct.unpack_from("<20xH", pack) == (3,) and result.unpack().tobytes() == octets
    assert disks._summed(bytes(pack[24:]), len(bends)) == octets


@pytest.mark.parametrize("vectors", [0, 256, 512])
def test_every_loop_gives_the_digest_that_the_format_describes(vectors):
    native.calls().use_vectors(vectors)
    try:
        found = [each for kind in KINDS for each in packed(content(kind, 33 * PAGE)).each()]
    finally:
        native.calls().use_vectors(512)
    assert all(each[:16] == disks._fingerprints(disks._fingerprints(bytes(each[16:]))) for each in found)


def test_pages_that_do_not_unpack_as_they_were_are_never_sent(runner, holder, saves, monkeypatch):
    fields, kind = packs.packer(), ctypes.CFUNCTYPE(ctypes.c_size_t, *[ctypes.c_void_p] * 5)
    compress = kind(fields[0])

    @kind
    def faulty(context, out, *rest):
        size = compress(context, out, *rest)
        if size < MIB:
            ctypes.c_uint8.from_address(out + size // 2).value ^= 1
        return size

    broken = type(fields)(ctypes.cast(faulty, ctypes.c_void_p), *fields[1:])
    checkpoint = next(saves)
    monkeypatch.setattr(packs, "packer", lambda: broken)
    with pytest.raises(OSError, match="did not unpack"):
        exchange(runner, holder, checkpoint)
    assert holder.versions(JOB) == ()


@pytest.mark.parametrize("kind", KINDS)
def test_a_damaged_pack_fails_its_digest_and_is_harmless_to_unpack(kind):
    rng, sound = random.Random(0), packed(content(kind, 8 * PAGE))
    for _ in range(400):
        damaged = sound.content.copy()
        damaged[rng.randrange(rng.choice([80, len(damaged)]))] ^= rng.randrange(1, 256)
        with pytest.raises(BadCopy):
            sound._replace(content=damaged).check()
        try:
            assert sound._replace(content=damaged).unpack().shape == (8, PAGE)
        except BadCopy:
            continue


def test_holders_keep_and_pass_on_what_they_receive_without_opening_it(
    runner, holder, work, tmp_path, saves, monkeypatch
):
    second, sent = new_store(tmp_path / "second"), 0
    push(runner, holder, first := next(saves))
    push(holder, second, first)
    before = holder.written()
    with monkeypatch.context() as patch:
        patch.setattr(packs.Packs, "unpack", lambda *_: pytest.fail("a holder unpacked"))
        for _ in range(4):
            sent += push(runner, holder, checkpoint := next(saves))
            with patch.context() as onward:
                onward.setattr(packs, "pack", lambda *_: pytest.fail("it was packed again"))
                push(holder, second, checkpoint)
    assert holder.written() - before < 1.1 * sent < 4 * 200 * PAGE * 0.85
    assert describe(restored(second, checkpoint, tmp_path)) == describe(work)


@pytest.mark.parametrize("memory", [0, MIB // 2])
def test_pages_that_find_no_memory_are_packed_before_they_go_to_the_disk(
    runner, holder, work, tmp_path, saves, memory
):
    rng, follower, saved = random.Random(1), tracker_of(runner, work), None
    for number in range(1, 9):  # every third is saved, so the others take pages over from the one before
        checkpoint = lend(runner, work, number, saved, Limits(memory, 3 * MIB)).checkpoint
        assert number > 1 or 0 < follower.held.file_bytes < 0.72 * 4 * MIB
        push(runner, holder, checkpoint)
        assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)
        for each in runner.in_memory(JOB)[: None if number % 3 == 1 else -1]:
            runner.drop(JOB, each)
        saved = checkpoint if number % 3 == 1 else saved
        for page in rng.sample(range(1024), 300):
            write_at(work / "state", page * PAGE, content("text", PAGE, rng.getrandbits(32)))


def test_what_was_packed_for_the_disk_is_sent_as_it_is(runner, work):
    (work / "state").write_bytes(content("text", MIB))
    sealed, _ = (follower := tracker_of(runner, work)).capture(None, Limits(0)).seal(1, 1)
    with open(f"/proc/self/fd/{follower.held.pool.file}", "rb") as file:
        spilled = file.read()
    frames = sealed.whole(np.arange(len(sealed.manifest)))
    sent = [bytes(each) for frame in frames for each in packs.Packs.parse(frame.payload).each()]
    assert len(sent) == 16
    assert all(each[16:] in spilled for each in sent)  # after its digest


@pytest.mark.parametrize("at", [16, 22, 200])
def test_a_spilled_pack_that_the_disk_changes_is_never_sealed(runner, work, at):
    (work / "state").write_bytes(content("text", MIB))
    capture = (follower := tracker_of(runner, work)).capture(None, Limits(0))
    flip(f"/proc/self/fd/{follower.held.pool.file}", at)
    with pytest.raises(BadCopy):
        capture.seal(1, 1)


def test_room_goes_by_packed_size(runner, holder, work):
    (work / "state").write_bytes(content("text", 4 * MIB))
    holder.set_limit(MIB)
    holder.set_memory_limit(MIB)
    push(runner, holder, checkpoint := lend(runner, work, 1).checkpoint, in_memory=True)
    holder.persist(JOB, checkpoint)
    assert holder.sizes(JOB, checkpoint)[0] < MIB


@pytest.mark.parametrize("is_sealed", [True, False])
@pytest.mark.parametrize("fault", ["a bit", "other packs", "other order", "other sources"])
def test_a_wrong_frame_is_refused_and_costs_nothing_that_was_saved(
    runner, holder, work, tmp_path, saves, fault, is_sealed
):
    def damage(frame):
        count = sum(map(int.bit_count, frame.sent))
        change = {
            "a bit": {
                "payload": memoryview(
                    bytes(frame.payload[:-99]) + bytes([frame.payload[-99] ^ 1]) + bytes(frame.payload[-98:])
                )
            },
            "other packs": {"payload": packed(noise(count * PAGE)).content.data},
            "other order": {"picks": np.arange(count, dtype="<u2")[::-1].tobytes()},
            "other sources": {"sources": frame.sources[::-1]},
        }[fault]
        return replace(frame, seal=frame.seal * is_sealed, **change)

    push(runner, holder, first := next(saves))
    before = describe(work)
    with pytest.raises(BadCopy):
        exchange(runner, holder, next(saves), change_frame=damage)
    assert holder.versions(JOB) == (first,)
    assert describe(restored(holder, first, tmp_path)) == before


def test_an_xor_frame_on_a_rotten_base_is_not_vouched_for(runner, holder, work, tmp_path):
    (work / "state").write_bytes(content("weights", MIB))
    push(runner, holder, first := lend(runner, work, 1).checkpoint)
    for page in range(256):
        flip(work / "state", page * PAGE)
    flip(tmp_path / "holder/jobs" / JOB / "pages", 16 * PAGE + 5000)
    seen = set()
    with pytest.raises(NoCopy):
        second = lend(runner, work, 2, first).checkpoint
        exchange(runner, holder, second, change_frame=lambda frame: seen.add(frame.encoding) or frame)
    assert seen <= {Encoding.XOR, Encoding.XOR_SHUFFLE} and holder.versions(JOB) == ()


def test_a_host_of_0_5_1_is_sent_no_packs_and_its_frames_are_kept_packed(
    runner, holder, work, tmp_path, saves
):
    seen = set()
    for _ in range(3):
        exchange(
            runner,
            holder,
            checkpoint := next(saves),
            lambda have: replace(have, takes_packs=False),
            lambda frame: seen.add(frame.encoding) or frame,
        )
    assert seen <= {Encoding.PLAIN, Encoding.RAW} and holder.written() < 0.75 * (4 * MIB + 400 * PAGE)
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


def test_an_aged_copy_is_served_whole_and_the_second_reader_agrees(runner, holder, work, tmp_path, saves):
    push(runner, holder, checkpoint := next(saves))
    for _ in range(12):
        former, checkpoint = checkpoint, next(saves)
        push(runner, holder, checkpoint)
        holder.drop(JOB, former)
    push(holder, third := new_store(tmp_path / "third"), checkpoint)
    assert describe(restored(third, checkpoint, tmp_path)) == describe(work)
    (record,) = (tmp_path / "holder").glob("jobs/*/*.version")
    addresses, names = (
        disks._parts_of(record.read_bytes()[32:])[1],
        holder.manifest(JOB, checkpoint).names.tobytes(),
    )

    def read():
        return b"".join(disks._verified_blocks(record.with_name("pages"), names, addresses))

    assert read() == (work / "state").read_bytes()
    flip(record.with_name("pages"), int(packs.offsets(read_record(record)[1].addresses[40])[0]))  # a digest
    with pytest.raises(disks.Damage):
        read()
    assert not holder.verify(JOB, checkpoint)


def test_a_frame_that_a_holder_makes_anew_bears_no_seal(runner, holder, work, tmp_path):
    (work / "state").write_bytes(content("text", MIB))
    checkpoint, seals = save(runner, work, 1), []
    exchange(runner, holder, checkpoint, change_frame=lambda frame: seals.append(frame.seal) or frame)
    assert seals == [b""]
