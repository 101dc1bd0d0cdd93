"""What shortens the pause: a head start on the job's large files."""

import errno
import mmap
import os
import random
import signal
import subprocess
import threading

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
    write_at,
)
from tidepool import process_tree
from tidepool.checkpoint import compare, head_start, sweeper

SEEDS = range(int(os.environ.get("TIDEPOOL_TEST_SEEDS", 25)) // 2)
SIZE = 5 * MIB + 1234


@pytest.fixture(autouse=True)
def small_files_count_as_large(monkeypatch, runner):
    for name in ("LARGE_FILE_BYTES", "MIN_BYTES", "BYTES_PER_SWEEPER"):
        monkeypatch.setattr(head_start, name, 2 * MIB)
    yield
    runner.cool(JOB)


@pytest.fixture
def state(work):
    (work / "state").write_bytes(noise(SIZE))
    return work / "state"


@pytest.fixture
def memory(state):
    with state.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        yield mapped


@pytest.fixture
def compared(monkeypatch):
    """How many blocks of large files each comparison covered."""
    counts, original = [], compare.Comparer.update_from_file

    def counting(self, blocks, *arguments):
        counts.append(len(blocks.positions))
        original(self, blocks, *arguments)

    monkeypatch.setattr(compare.Comparer, "update_from_file", counting)
    return counts


def sweepers():
    def is_sweeper(pid):
        with open(f"/proc/{pid}/cmdline") as file:
            return sweeper.__name__ in file.read()

    return [pid for pid in process_tree.children(os.getpid()) if is_sweeper(pid)]


def content(store, captured, number, scratch):
    return describe(restored(store, store.seal(captured, 1, number).checkpoint, scratch))


@pytest.mark.parametrize("warmed", [False, True])
def test_a_job_may_write_to_a_closed_file_as_soon_as_the_pause_is_over(runner, work, state, tmp_path, warmed):
    base = save(runner, work, 1)
    if warmed:
        runner.warm(JOB, base, work)
        assert sweepers()
    state.write_bytes(noise(SIZE, 1))
    expected, captured = describe(work), runner.begin_capture(JOB, work, base)
    subprocess.run(["truncate", "-s", "5", state], check=True)  # which opens with O_NONBLOCK
    assert content(runner, captured, 2, tmp_path) == expected


def test_a_mapped_file_is_captured_within_the_pause(runner, work, memory, tmp_path):
    expected, captured = describe(work), runner.begin_capture(JOB, work, None)
    memory[:5] = b"later"
    assert content(runner, captured, 1, tmp_path) == expected


def test_with_a_head_start_the_pause_compares_only_the_last_partial_block(
    runner, work, state, memory, tmp_path, compared
):
    memory[0] ^= 1
    base, before = save(runner, work, 1), state.stat()
    memory[MIB : 2 * MIB] = noise(MIB, 1)
    runner.warm(JOB, base, work)
    memory[0] ^= 1
    memory[MIB] ^= 1
    os.utime(state, ns=(before.st_atime_ns, before.st_mtime_ns))
    compared.clear()
    expected, captured = describe(work), runner.begin_capture(JOB, work, base)
    assert compared == [1]
    memory[:] = noise(SIZE, 2)
    assert content(runner, captured, 2, tmp_path) == expected
    assert sum(compared) == 3
    assert sweepers() == []


@pytest.mark.parametrize("seed", SEEDS)
def test_whatever_a_job_does_around_a_head_start_is_saved_exactly(runner, holder, work, tmp_path, seed):
    rng, files = random.Random(seed), {}

    def create(name):
        (work / name).unlink(missing_ok=True)
        (work / name).write_bytes(rng.randbytes(3 * MIB + rng.choice([0, 77])))
        files[object()] = os.open(work / name, os.O_RDWR)

    def edit():
        file = rng.choice(list(files.values()))
        size = rng.choice([1, PAGE, 9 * PAGE, 50 * PAGE])
        os.pwrite(file, rng.choice([rng.randbytes, bytes])(size), rng.randrange(3 * MIB + 20 * PAGE))

    def punch():
        with mmap.mmap(rng.choice(list(files.values())), 0) as mapped:
            mapped.madvise(mmap.MADV_REMOVE, rng.randrange(len(mapped) // PAGE) * PAGE, 40 * PAGE)

    def resize():
        file = rng.choice(list(files.values()))
        for _ in range(rng.choice([1, 2])):
            os.ftruncate(file, rng.randrange(2 * MIB, 4 * MIB))

    def swap():
        for old, new in ("ac", "ba", "cb"):
            (work / old).rename(work / new)

    def keep_editing():
        while not warmed.is_set():
            edit()

    create("a"), create("b")
    base = save(runner, work, 1)
    push(runner, holder, base)
    for number in (2, 3):
        warmed, job = threading.Event(), threading.Thread(target=keep_editing)
        for _ in range(5):
            edit()
        if seed % 2:
            job.start()
        runner.warm(JOB, base, work)
        warmed.set()
        if seed % 2:
            job.join()
        for change in rng.choices([edit, punch, resize, swap, lambda: create("a")], [8, 2, 1, 1, 1], k=6):
            change()
        expected, captured = describe(work), runner.begin_capture(JOB, work, base)
        for _ in range(5):
            edit()
        checkpoint = runner.seal(captured, 1, number).checkpoint
        push(runner, holder, checkpoint)
        for store in (runner, holder):
            store.drop(JOB, base)
            assert describe(restored(store, checkpoint, tmp_path)) == expected
        base = checkpoint
    for file in files.values():
        os.close(file)


@pytest.mark.parametrize("fate", [signal.SIGBUS, signal.SIGSTOP])
def test_the_pause_does_without_a_sweeper_that_dies_or_hangs(
    runner, work, memory, tmp_path, monkeypatch, fate
):
    base = save(runner, work, 1)
    memory[MIB] ^= 1
    runner.warm(JOB, base, work)
    monkeypatch.setattr(sweeper, "ANSWER_SECONDS", 0.05)
    os.kill(sweepers()[0], fate)
    memory[::MIB] = b"latest"
    assert content(runner, runner.begin_capture(JOB, work, base), 2, tmp_path) == describe(work)
    assert sweepers() == []


def test_staged_blocks_that_the_disk_has_lost_are_never_saved(runner, work, memory, monkeypatch):
    """After a failed write-back, an evicted page reads as zeros, and only a sync tells of it."""
    base, fsync = save(runner, work, 1), os.fsync
    runner.warm(JOB, base, work)
    memory[0] ^= 1
    captured = runner.begin_capture(JOB, work, base)
    _, staging, _ = captured._scan._early._shares[0]
    os.pwrite(staging, bytes(PAGE), 0)
    lost = os.dup(staging)

    def failing(descriptor):
        if os.path.sameopenfile(descriptor, lost):
            raise OSError(errno.EIO, "Input/output error")
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", failing)
    with open(lost, "rb"), pytest.raises(OSError, match="Input/output"):
        runner.seal(captured, 1, 2)


def test_a_file_cut_short_under_the_sweepers_kills_only_them(
    runner, work, state, memory, tmp_path, monkeypatch
):
    base, sweep = save(runner, work, 1), head_start.HeadStart.sweep

    def sweep_then_cut(self, still):
        sweep(self, still)
        os.truncate(state, PAGE)

    monkeypatch.setattr(head_start.HeadStart, "sweep", sweep_then_cut)
    runner.warm(JOB, base, work)
    assert sweepers() == []
    assert content(runner, runner.begin_capture(JOB, work, base), 2, tmp_path) == describe(work)


@pytest.mark.parametrize("damage", ["flipped", "lost"])
def test_a_head_start_from_a_damaged_base_is_still_exact(runner, holder, work, memory, tmp_path, damage):
    base, pages = save(runner, work, 1), tmp_path / "runner/jobs" / JOB / "pages"
    push(runner, holder, base)
    if damage == "flipped":
        flip(pages, 16 * PAGE)
    else:
        write_at(pages, 16 * PAGE, bytes(PAGE))
    runner.warm(JOB, base, work)
    memory[:PAGE] = bytes(PAGE)
    checkpoint = save(runner, work, 2, base)
    push(runner, holder, checkpoint)
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


def test_a_head_start_follows_no_link_and_opens_no_fifo(runner, work, state, memory, tmp_path):
    base = save(runner, work, 1)
    state.rename(tmp_path / "private")
    for replace in (lambda: state.symlink_to(tmp_path / "private"), lambda: os.mkfifo(state)):
        replace()
        runner.warm(JOB, base, work)
        assert sweepers() == []
        state.unlink()


def test_a_head_start_is_left_out_for_lack_of_room_and_leaves_nothing_when_cooled(
    runner, work, memory, tmp_path
):
    base = save(runner, work, 1)
    used, descriptors = runner.used(), os.listdir("/proc/self/fd")
    memory[:MIB] = noise(MIB, 1)
    runner.warm(JOB, base, work)
    assert sweepers() and runner.used() > used + SIZE
    runner.cool(JOB)
    assert (sweepers(), len(os.listdir("/proc/self/fd"))) == ([], len(descriptors))
    assert runner.used() <= used + PAGE

    runner.set_limit(used + 3 * MIB)
    runner.warm(JOB, base, work)
    assert sweepers() == []
    assert content(runner, runner.begin_capture(JOB, work, base), 2, tmp_path) == describe(work)
