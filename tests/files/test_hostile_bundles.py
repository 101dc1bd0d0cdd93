"""Bundles and blobs that no honest packer would make."""

import errno
import random
import struct
from contextlib import suppress

import msgspec
import pytest
import zstandard
from blake3 import blake3

from tidepool.files import blobs, segments
from tidepool.files.blobs import PART_BYTES, BlobFolder, DamagedBlob
from tidepool.files.bundle import MAX_FILE_BYTES, BundleManifest, Entry, Kind, Part, parse_manifest
from tidepool.files.unpack import unpack
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Head
from tidepool.model.spec import Bundle


def forge(index, data=(), version=1):
    encoded = {content: blobs.encode(content) for content in {index, *data}}
    parts = [Part(encoded[content][0], len(content)) for content in (index, *data)]
    manifest = BundleManifest(version, tuple(parts[:1]), tuple(parts[1:]))
    digest, root = blobs.encode(msgspec.msgpack.encode(manifest))
    return Bundle(digest, manifest.size), dict([*encoded.values(), (digest, root)]).__getitem__


def file(path, **fields):
    return Entry(path, Kind.FILE, fields.pop("mode", 0o644), 0, **fields)


def link(path, target, kind=Kind.SYMLINK):
    return Entry(path, kind, 0o777, 0, target)


def mutate(original, chance):
    mutant = bytearray(original)
    for _ in range(chance.randint(1, 3)):
        at, span = chance.randrange(len(mutant)), chance.choice([0, 1, 1, 1, 1, 3])
        mutant[at : at + span] = chance.choice([chance.randbytes(span or 1), b"/", b"..", b"\0"])
    return bytes(mutant)


@pytest.mark.parametrize(
    "entries",
    [
        [file(b"../escape")],
        [file(b"/absolute")],
        [file(b"")],
        [file(b"a\0b")],
        [file(b"x" * 256)],
        [file(b"orphan/child")],
        [file(b"twice"), file(b"twice")],
        [link(b"out", b".."), file(b"out/escape")],
        [link(b"hard", b"../outside", Kind.HARD_LINK)],
        [link(b"soft", b".."), link(b"hard", b"soft", Kind.HARD_LINK), file(b"hard/escape")],
        [link(b"soft", b".."), link(b"hard", b"soft/outside", Kind.HARD_LINK)],
        [file(b"setuid", mode=0o4755)],
        [file(b"vast", size=MAX_FILE_BYTES + 1)],
        [file(b"dataless", size=5, extents=((0, 5),))],
    ],
)
def test_an_unsound_index_is_refused_before_anything_is_made(tmp_path, entries):
    with pytest.raises(TidepoolError, match="malformed"):
        unpack(*forge(msgspec.msgpack.encode(entries)), tmp_path / "target")
    assert not list(tmp_path.iterdir())


def test_a_second_name_for_a_symbolic_link_is_no_name_for_its_target(tmp_path):
    (tmp_path / "outside").write_text("secret")
    entries = [link(b"soft", b"../outside"), link(b"hard", b"soft", Kind.HARD_LINK)]
    unpack(*forge(msgspec.msgpack.encode(entries)), tmp_path / "target")
    assert (tmp_path / "target/hard").is_symlink() and (tmp_path / "outside").stat().st_nlink == 1


def test_a_bundle_cannot_understate_its_size(tmp_path):
    bundle, source = forge(msgspec.msgpack.encode([file(b"a", size=3, extents=((0, 3),))]), [b"abc"])
    with pytest.raises(TidepoolError, match="stated size"):
        unpack(Bundle(bundle.digest, 1), source, tmp_path)


def test_a_bundle_larger_than_the_free_disk_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda path: type("Usage", (), {"free": 1 << 30}))
    size = 1000 * PART_BYTES
    index = msgspec.msgpack.encode([file(b"a", size=size, extents=((0, size),))])
    with pytest.raises(OSError) as refusal:
        unpack(*forge(index, [b"x" * PART_BYTES] * 1000), tmp_path)
    assert (refusal.value.errno, list(tmp_path.iterdir())) == (errno.ENOSPC, [])


def test_a_later_format_is_refused(tmp_path):
    with pytest.raises(TidepoolError) as refusal:
        unpack(*forge(b"\x90", version=2), tmp_path)
    assert refusal.value.code is Code.UNKNOWN_FORMAT


@pytest.mark.parametrize("stated", [10, 32 << 20])
def test_a_blob_cannot_inflate_past_its_limit(stated):
    content = bytes(32 << 20)
    header = struct.pack("<I32sQ32s", stated, blake3(content).digest(), 0, b"")
    with pytest.raises(DamagedBlob):
        blobs.decode(blake3(header).hexdigest(), header + zstandard.compress(content))


def test_no_mutant_of_a_blob_decodes_to_other_content():
    chance, content = random.Random(1), b"tide and pool " * 50
    digest, blob = blobs.encode(content)
    for _ in range(5000):
        with suppress(DamagedBlob):
            assert blobs.decode(digest, mutate(blob, chance)) == content


def test_every_mutant_of_a_manifest_is_parsed_or_refused():
    chance, refused = random.Random(2), 0
    bundle, source = forge(b"\x90", [b"one", b"two"])
    content = blobs.decode(bundle.digest, source(bundle.digest))
    for _ in range(5000):
        try:
            assert parse_manifest(*blobs.encode(mutate(content, chance))).format == 1
        except TidepoolError:
            refused += 1
    assert 0 < refused < 5000


def test_no_mutant_of_an_index_reaches_outside_its_directory(tmp_path):
    chance, unpacked = random.Random(3), set()
    entries = [
        Entry(b"dir", Kind.DIRECTORY, 0o755, 0),
        link(b"dis", b"../"),
        file(b"dir/file", size=9, extents=((0, 1), (5, 2))),
        link(b"dir/hard", b"dir/file", Kind.HARD_LINK),
    ]
    for number in range(3000):
        with suppress(TidepoolError):
            index = mutate(msgspec.msgpack.encode(entries), chance)
            unpack(*forge(index, [b"abc"]), tmp_path / str(number))
            unpacked.add(str(number))
    assert unpacked
    assert {path.name for path in tmp_path.iterdir()} == unpacked


def test_a_folder_sets_a_damaged_blob_aside(tmp_path):
    folder, (digest, blob) = BlobFolder(tmp_path), blobs.encode(b"content")
    with pytest.raises(DamagedBlob):
        folder.put(digest, blob[:-1])
    folder.put(digest, blob)
    (tmp_path / digest).write_bytes(blob[:-1] + b"!")
    assert not folder.holds_intact(digest)
    assert not folder.has(digest)


def test_the_same_bytes_after_another_history_are_another_segment():
    one, _ = segments.extend(Head(), b"a")
    other, _ = segments.extend(Head(), b"b")
    head, blob = segments.extend(one, b"tail")
    assert head != segments.extend(other, b"tail")[0]
    assert segments.head_before(head, blob) == one
    with pytest.raises(TidepoolError):
        segments.head_before(Head(head.length + 1, head.digest), blob)
