"""Files that a checkpoint has beside its directory's, as a snapshot has its memory."""

import os
import random
from contextlib import ExitStack

import numpy as np
import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    describe,
    flip,
    noise,
    push,
    restored,
    save,
    sealed_into,
    tracker_of,
)
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import UNLIMITED, Tracker
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.restore.bundled import BundledFiles, unless_virtual
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.tables.spans import pages_of
from tidepool.checkpoint.virtual_files import Extract
from tidepool.files.items import inside
from tidepool.files.pack import pack_whole
from tidepool.files.unpack import unpack
from tidepool.model.errors import TidepoolError


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def state(work):
    """Its folders and links lie on both sides of the virtual ones."""
    for folder in ("a", "image", "tmp", "work"):
        (work / folder).mkdir()
        (work / folder / "file").write_bytes(noise(70_000, folder))
    for source in ("a", "image", "tmp"):
        os.link(work / source / "file", work / "work" / source)
    return work


def file_of(stack, content):
    stack.callback(os.close, descriptor := os.memfd_create("virtual_files"))
    os.write(descriptor, content)
    return descriptor


def content_of(virtual_files, name, start=0, stop=None):
    whole = bytearray(virtual_files.sizes[name])
    for offset, run in virtual_files.runs(name, start, stop):
        whole[offset : offset + len(run)] = run
    return bytes(whole)


def laid_out(store, checkpoint, directory, stack):
    pinned = PinnedFiles(stack.enter_context(store.pages(JOB, checkpoint)))
    pinned.lay_out(directory)
    return pinned


def carry(store, state, extracts, number=1, base=None, limits=UNLIMITED):
    capture = tracker_of(store, state).capture(base, limits)
    capture.add_virtual_files(extracts)
    return sealed_into(store, capture, number)


@pytest.mark.parametrize("seed", range(6))
def test_they_come_back_from_a_holder_and_from_an_export(runner, holder, state, tmp_path, stack, seed):
    rng, base = random.Random(seed), None
    source = bytearray(noise(4 * MIB, seed))
    for number in range(1, 5):
        for _ in range(20):
            source[rng.randrange(len(source))] ^= 1
        descriptor, extracts, expected = file_of(stack, source), {}, {}
        for index in rng.sample(range(5), rng.randrange(5)):
            name, start = f"{('host', 'memory')[index % 2]}/{index}", index * PAGE
            size = rng.choice([0, 5, 3 * MIB, 3 * MIB - 7])
            count = -(-size // PAGE)
            pages = sorted(rng.sample(range(count), rng.randint(0, count))) if index % 2 else None
            extracts[name] = Extract(
                descriptor, size, start, pages if pages is None else np.array(pages, int)
            )
            wanted = set(range(count) if pages is None else pages)
            parts = (source[start + n * PAGE :][:PAGE] if n in wanted else bytes(PAGE) for n in range(count))
            expected[name] = b"".join(parts)[:size]
        base = carry(
            runner, state, extracts, number, base, rng.choice([UNLIMITED, Limits(MIB, spares_pause=False)])
        )
        push(runner, holder, base)
        pinned = laid_out(holder, base, directory := tmp_path / f"back{number}", stack)
        assert describe(directory) == describe(state)
        packed = pack_whole(restored(holder, base, tmp_path))
        unpack(packed.bundle, packed.blob, unpacked := tmp_path / f"unpacked{number}", rename=unless_virtual)
        assert describe(unpacked).keys() == describe(state).keys()
        for virtual_files in (pinned, BundledFiles(packed.bundle, packed.blob)):
            assert {name: content_of(virtual_files, name) for name in virtual_files.sizes} == expected
            for name, content in expected.items():
                start, stop = sorted(rng.randint(0, len(content)) for _ in "ab")
                part = bytes(start) + content[start:stop] + bytes(len(content) - stop)
                assert content_of(virtual_files, name, start, stop) == part


def test_one_folder_of_an_export_has_the_files_that_were_first_named_in_another(state, tmp_path):
    packed = pack_whole(state)
    unpack(packed.bundle, packed.blob, tmp_path / "got", rename=inside("work"))
    assert describe(tmp_path / "got") | {".": None} == describe(state / "work") | {".": None}


@pytest.mark.parametrize("size", [2 * MIB, 70 * MIB])
def test_the_first_save_after_a_restore_is_a_delta(runner, state, tmp_path, stack, size):
    pages = np.flatnonzero(np.arange(size // PAGE) % 37)
    extracts = {"memory/1": Extract(descriptor := file_of(stack, noise(size)), 2**43, 0, pages)}
    saved = carry(runner, state, extracts)
    pinned = laid_out(runner, saved, tmp_path / "back", stack)
    tracker_of(runner, tmp_path / "back").adopt(pinned.manifest, None, pinned)
    os.pwrite(descriptor, b"changed", 5 * PAGE)
    capture = tracker_of(runner, tmp_path / "back").capture(saved)
    capture.add_virtual_files(extracts)
    assert capture.seal(2, 2)[1].changed == PAGE


@pytest.mark.parametrize("seed", range(3))
def test_pages_are_fingerprinted_as_a_restore_reads_them(runner, state, tmp_path, stack, seed):
    rng = np.random.default_rng(seed)
    pages = np.flatnonzero(rng.random(9 * MIB // PAGE) < 0.4)
    extracts = {"memory/1": Extract(file_of(stack, content := noise(9 * MIB)), 2**43, 0, pages)}
    (state / "odd").write_bytes(bytes(5 * PAGE) + noise(3 * MIB + 5))
    saved = carry(runner, state, extracts)
    source, follower = stack.enter_context(runner.pages(JOB, saved)), Tracker(JOB, state, tmp_path)
    adopt, got = follower.follow(source), np.zeros(len(content), np.uint8)

    def take(runs, given):
        got[pages_of(runs)] = given

    wanted = np.sort(rng.choice(len(content), 20, replace=False)).reshape(-1, 2)
    PinnedFiles(source).deliver("memory/1", wanted, take)
    expected = np.frombuffer(content, np.uint8) * np.isin(np.arange(len(content)) // PAGE, pages)
    assert np.array_equal(got[pages_of(wanted)], expected[pages_of(wanted)])
    source.read_rest()
    adopt()
    assert np.array_equal(follower.latest.imprint.anchors, tracker_of(runner, state).latest.imprint.anchors)
    os.pwrite(extracts["memory/1"].descriptor, b"changed", int(pages[5]) * PAGE)
    (capture := follower.capture(saved)).add_virtual_files(extracts)
    assert capture.seal(2, 2)[1].changed == PAGE


def test_adopting_finds_rot_in_the_memory(runner, work, tmp_path, stack):
    saved = carry(runner, work, {"memory/1": Extract(file_of(stack, noise(8 * MIB)), 8 * MIB)})
    flip(tmp_path / "runner/jobs" / JOB / "pages", 5 * MIB)
    pinned = laid_out(runner, saved, tmp_path / "back", stack)
    with pytest.raises(BadCopy):
        Tracker(JOB, tmp_path / "back", tmp_path).adopt(pinned.manifest, None, pinned)
    assert runner.versions(JOB) == ()


def test_a_candidates_memory_outlasts_its_copy(runner, work, tmp_path, stack):
    saved = carry(runner, work, {"memory/1": Extract(file_of(stack, noise(8 * MIB)), 8 * MIB)})
    pinned = laid_out(runner, saved, tmp_path / "back", stack)
    runner.drop(JOB, saved)
    carry(runner, work, {"memory/1": Extract(file_of(stack, noise(8 * MIB, 1)), 8 * MIB)}, 2)
    runner.drop_job(JOB)
    assert content_of(pinned, "memory/1") == noise(8 * MIB)


@pytest.mark.parametrize(
    "making",
    [
        "ln -s /etc memory",
        "mkdir -p host/deeper",
        "mkdir host; ln -s /etc/passwd host/a",
        "mkdir memory work; touch memory/a; ln memory/a work/a",
    ],
)
def test_anything_but_plain_files_among_them_is_refused(runner, work, tmp_path, stack, making):
    assert os.system(f"cd {work}; {making}") == 0
    with pytest.raises(TidepoolError, match="The snapshot is malformed"):
        laid_out(runner, save(runner, work, 1), tmp_path / "back", stack)
