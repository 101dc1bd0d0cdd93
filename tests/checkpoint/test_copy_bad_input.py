"""Malformed manifests and messages are refused, and change nothing."""

import asyncio
import os
import random
from contextlib import nullcontext

import msgspec
import pytest
import zstandard
from blake3 import blake3

from tests.checkpoint.copy_helpers import (
    JOB,
    PAGE,
    attempt,
    describe,
    noise,
    pipe,
    push,
    restored,
    save,
    write_at,
)
from tidepool.checkpoint import transfer
from tidepool.checkpoint.disk.version import Table
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.pages import PageSource
from tidepool.checkpoint.restore.directory import restore
from tidepool.checkpoint.tables.entries import MAX_ENTRIES, Entry, Kind
from tidepool.checkpoint.tables.manifest import Document, Manifest
from tidepool.checkpoint.tree import remove_tree
from tidepool.checkpoint.wire import codec, messages
from tidepool.model.host_messages import TransferFault
from tidepool.model.job import Checkpoint

ROUNDS = 12 * int(os.environ.get("TIDEPOOL_TEST_SEEDS", 25))
TOP = Entry(0, b"", Kind.DIRECTORY, 0o700)
LINK = Entry(1, b"a", Kind.SYMLINK, target=b"../outside")
FULL_BLOCK = bytes(32) + b"\xff\xff"


def parse(encoded):
    return Manifest(encoded, JOB, Checkpoint(1, 1, blake3(encoded).hexdigest()))


def document(*entries, positions=b"", names=b"", job=JOB, version=1):
    return msgspec.msgpack.encode(Document(version, job, 1, 1, b"", [TOP, *entries], positions, names))


def mutate(rng, content):
    content = bytearray(content)
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(min(len(content), rng.choice([60, 10**9])) + 1)
        odd = [b"\0", b"\xff", b"/", b"\x01", b"\x7f", b"\xdd\xff\xff\xff\xff", b"\xcf" + b"\xff" * 8, b""]
        content[at : at + rng.choice([1, 1, 1, 1, 0, 9])] = rng.choice([*odd, *[rng.randbytes(1)] * 8])
    return bytes(content)


BAD_MANIFESTS = {
    "parent": document(Entry(1, b"..", Kind.DIRECTORY)),
    "path": document(Entry(1, b"../x", Kind.FILE)),
    "absolute path": document(Entry(1, b"/x", Kind.FILE)),
    "no name": document(Entry(1, b"", Kind.FILE)),
    "NUL": document(Entry(1, b"a\0", Kind.FILE)),
    "second top": document(TOP),
    "through a link": document(LINK, Entry(2, b"x", Kind.FILE)),
    "over a link": document(LINK, Entry(1, b"a", Kind.FILE)),
    "setuid": document(Entry(1, b"a", Kind.FILE, 0o4755)),
    "hard link to a directory": document(Entry(1, b"a", Kind.HARD_LINK, same_as=0)),
    "hard link ahead": document(Entry(1, b"a", Kind.HARD_LINK, same_as=2), Entry(1, b"b", Kind.FILE)),
    "endless file": document(Entry(1, b"a", Kind.FILE, size=2**60)),
    "blocks missing": document(Entry(1, b"a", Kind.FILE, size=PAGE, rows=1)),
    "past the end": document(
        Entry(1, b"a", Kind.FILE, size=PAGE, rows=1), positions=bytes(4), names=FULL_BLOCK
    ),
    "block twice": document(
        Entry(1, b"a", Kind.FILE, size=2**20, rows=2), positions=bytes(8), names=FULL_BLOCK * 2
    ),
    "too many": document(*(Entry(1, b"%06d" % n, Kind.FILE) for n in range(MAX_ENTRIES))),
    "another job": document(job="8"),
    "another format": document(version=2),
}


@pytest.mark.parametrize("fault", BAD_MANIFESTS)
def test_a_bad_manifest_is_refused(fault):
    assert len(parse(document(LINK)).entries) == 2
    with pytest.raises(BadCopy):
        parse(BAD_MANIFESTS[fault])


def test_a_mutated_manifest_is_refused_or_stays_inside_its_directory(runner, work, tmp_path):
    (work / "folder").mkdir()
    (work / "folder/file").touch()
    (work / "link").symlink_to("../outside")
    os.link(work / "folder/file", work / "same")
    (tmp_path / "box/outside").mkdir(parents=True)
    untouched, rng, accepted = describe(tmp_path / "box/outside"), random.Random(0), 0
    with runner.job_store(JOB).open(save(runner, work, 1)) as reader:
        original = reader.manifest.encoded
        for _ in range(10 * ROUNDS):
            try:
                reader.manifest, reader.table = parse(mutate(rng, original)), Table.blank(0)
            except BadCopy:
                continue
            accepted += 1
            restore(PageSource(reader, nullcontext), tmp_path / "box/out")
            remove_tree(tmp_path / "box/out")
    assert accepted > 20
    assert os.listdir(tmp_path / "box") == ["outside"]
    assert describe(tmp_path / "box/outside") == untouched


@pytest.fixture
def delta(runner, holder, work):
    """A base that the holder has, and a version after it with frames of more than one encoding."""
    (work / "a").write_bytes(noise(270 * PAGE))
    (work / "b").write_bytes(noise(40 * PAGE, 1))
    base = save(runner, work, 1)
    push(runner, holder, base)
    (work / "a").write_bytes(b"shift" + noise(270 * PAGE))
    write_at(work / "b", 99, b"x")
    return base, save(runner, work, 2, base)


def test_a_mutated_stream_gives_the_exact_copy_or_none(runner, holder, work, tmp_path, delta):
    base, checkpoint = delta
    rng, outcomes = random.Random(0), set()
    for _ in range(ROUNDS):
        _, _, fault = attempt(
            runner, holder, checkpoint, tamper=lambda sent: mutate(rng, sent) if rng.random() < 0.3 else sent
        )
        outcomes.add(fault)
        assert holder.versions(JOB) == ((base,) if fault else (base, checkpoint))
        assert fault or holder.verify(JOB, checkpoint)
        holder.drop(JOB, checkpoint)
        holder.arrivals.discard_all()
    assert {None, TransferFault.BAD_SOURCE} <= outcomes
    push(runner, holder, checkpoint)
    assert holder.verify(JOB, base)
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


def test_a_frame_with_any_field_wrong_gives_the_exact_copy_or_none(runner, holder, delta):
    base, checkpoint = delta
    rng, refused = random.Random(0), 0

    def tamper(sent):
        frame = messages.decode(sent[1:])
        if not isinstance(frame, messages.Frame):
            return sent
        field = rng.choice(["rows", "sources", "sent", "reference", "encoding"])
        value = rng.randrange(6)
        if field != "encoding":
            value, at = list(getattr(frame, field)), rng.randrange(len(frame.rows))
            value[at : at + rng.choice([0, 1, 1])] = rng.choice([[], [-1], [0], [1], [19], [20], [0xFFFF]])
        return b"." + messages.encode(msgspec.structs.replace(frame, **{field: value}))

    for _ in range(ROUNDS):
        fault = attempt(runner, holder, checkpoint, tamper=tamper)[2]
        refused += bool(fault)
        assert holder.verify(JOB, checkpoint) == (fault is None)
        holder.drop(JOB, checkpoint)
        holder.arrivals.discard_all()
    assert refused > ROUNDS / 2
    assert holder.verify(JOB, base)


def test_a_sender_survives_whatever_the_receiver_says(runner, delta):
    base, checkpoint = delta
    script = [
        messages.Have(1, (base,), takes_packs=True),
        messages.Want(codec.compress(b"\xff" * 3)),
        messages.Done(),
    ]
    rng, faults = random.Random(0), set()

    async def talk():
        near, far = pipe()
        for message in script:
            encoded = b"." + messages.encode(message)
            await far.send(mutate(rng, encoded) if rng.random() < 0.4 else encoded)
        far.close()
        try:
            await transfer.send(runner, JOB, checkpoint, near)
        except transfer.TransferError as error:
            return error.fault

    for _ in range(ROUNDS):
        faults.add(asyncio.run(talk()))
    assert faults == {None, TransferFault.BROKEN}
    assert runner.versions(JOB) == delta


def test_a_sender_that_leaves_blocks_out_is_refused(runner, holder, delta):
    end = b"." + messages.encode(messages.End())
    faults = attempt(runner, holder, delta[1], tamper=lambda sent: end if b"Frame" in sent[:9] else sent)
    assert (faults[2], holder.versions(JOB)) == (TransferFault.BAD_SOURCE, delta[:1])


async def test_an_endless_message_is_refused(holder):
    near, far = pipe()
    for _ in range(300):
        await far.send(b"+" * transfer.MAX_MESSAGE_BYTES)
    with pytest.raises(transfer.TransferError, match="too long"):
        await transfer.receive(holder, JOB, Checkpoint(1, 1, "0" * 64), near)


async def test_a_message_in_crumbs_is_refused(holder):
    near, far = pipe()
    await far.send(b"+" * (transfer.MIN_PIECE_BYTES - 1))
    with pytest.raises(transfer.TransferError, match="malformed piece"):
        await transfer.receive(holder, JOB, Checkpoint(1, 1, "0" * 64), near)


@pytest.mark.parametrize("declares_size", [True, False])
def test_a_payload_that_swells_is_refused(declares_size):
    payload = zstandard.ZstdCompressor(write_content_size=declares_size).compress(bytes(2**24))
    with pytest.raises(BadCopy):
        codec.decompress(payload, PAGE)
