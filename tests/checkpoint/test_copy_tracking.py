"""A runner keeps fingerprints and not a copy. Whatever a job does, its holders must get exactly its files."""

import gc
import mmap
import os
import random
import shutil
import threading
import time
import tracemalloc
import weakref
from contextlib import closing
from pathlib import Path

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    attempt,
    describe,
    flip,
    lend,
    new_store,
    noise,
    push,
    restored,
    tracker_of,
    write_at,
)
from tests.checkpoint.test_copy_properties import change, some_content
from tidepool.checkpoint.capture import blocks, head_start, mappings, outlook, scan, tracker
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.disk.pages import punch_hole
from tidepool.checkpoint.errors import BadCopy, NoCopy, NoRoom
from tidepool.checkpoint.exchange import Receiver, Sender
from tidepool.checkpoint.transfer import Bounds
from tidepool.model.host_messages import TransferFault

SEEDS = int(os.environ.get("TIDEPOOL_TEST_SEEDS", 25))
BLOCK = 16 * PAGE
SIZE = 4 * MIB


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch):
    monkeypatch.setattr(outlook, "SMALL_BYTES", 0)


@pytest.fixture
def base(runner, holder, work):
    """Saved, and so no longer held by the runner."""
    (work / "state").write_bytes(noise(SIZE))
    checkpoint = lend(runner, work, 1, None, Limits(SIZE)).checkpoint
    push(runner, holder, checkpoint)
    runner.drop(JOB, checkpoint)
    return checkpoint


class Job:
    """It changes one large file in ways that times, sizes, names and inodes do not show."""

    def __init__(self, rng, work):
        self.rng, self.work, self.past = rng, work, []
        (work / "other").mkdir()
        self.path = work / "state"
        self.path.write_bytes(rng.randbytes(rng.randrange(8 * BLOCK, 40 * BLOCK)))

    def step(self):
        before = self.path.stat()
        self.past.append(self.path.read_bytes())
        steps = [self.scatter] * 4 + [self.undo, self.swap, self.shift, self.punch, self.resize, self.rename]
        self.rng.choice([*steps, self.replace, self.copy, lambda: change(self.rng, self.work / "other")])()
        os.utime(self.path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def place(self, unit=1):
        return self.rng.randrange(self.path.stat().st_size // unit) * unit

    def scatter(self):
        with self.path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            for _ in range(self.rng.choice([1, 5, 300])):
                memory[self.place()] ^= 1 << self.rng.randrange(8)

    def undo(self):
        write_at(self.path, 0, self.rng.choice(self.past))

    def swap(self):
        unit, content = self.rng.choice([8, PAGE, BLOCK]), self.past[-1]
        one, other = self.place(unit), self.place(unit)
        write_at(self.path, one, content[other : other + unit])
        write_at(self.path, other, content[one : one + unit])

    def shift(self):
        at, content = self.place(), self.past[-1]
        added, removed = self.rng.choice([(1, 0), (100, 0), (PAGE, 0), (0, 3), (0, 5000), (70_000, 9)])
        write_at(self.path, at, self.rng.randbytes(added) + content[at + removed :])

    def punch(self):
        at, size = self.place(PAGE), self.rng.choice([PAGE, BLOCK, 30 * BLOCK])
        if self.rng.random() < 0.3:
            write_at(self.path, at, bytes(min(size, len(self.past[-1]) - at)))
        else:
            with self.path.open("r+b") as file:
                punch_hole(file.fileno(), at, size)

    def resize(self):
        os.truncate(self.path, max(self.place(), 2 * BLOCK))
        write_at(self.path, self.rng.randrange(2 * BLOCK, 50 * BLOCK), some_content(self.rng) + b"end")

    def rename(self):
        self.path = self.path.rename(self.work / self.rng.choice(["a", "state", "z"]))

    def replace(self):
        Path(shutil.copy(self.path, self.work / "new")).replace(self.path)

    def copy(self):
        (twin := self.work / self.rng.choice(["b", "y"])).unlink(missing_ok=True)
        self.rng.choice([shutil.copy, os.link])(self.path, twin)


@pytest.mark.parametrize("is_short", [False, True], ids=["plain", "head starts and moves"])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_whatever_a_job_does_every_holder_gets_exactly_its_files(work, tmp_path, seed, is_short, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(tracker, "_LEAST_OVERFLOW_BYTES", -(2**62))
    monkeypatch.setattr(tracker, "_CAPTURES_WITHOUT", 0)
    monkeypatch.setattr(head_start, "LEAST_ROWS", 1)
    monkeypatch.setattr(outlook, "SMALL_BYTES", rng.choice([0, 0, 2 * MIB, 2**40]))
    monkeypatch.setattr(mappings, "MIN_BYTES", rng.choice([BLOCK, BLOCK, 2**40]))
    monkeypatch.setattr(scan, "_NAMES_AT_ONCE", rng.choice([2, 2048]))
    monkeypatch.setattr(blocks, "TASK_PAGES", rng.choice([64, 2048]))
    monkeypatch.setattr(blocks, "_ALONE_PAGES", rng.choice([-1, 300]))
    runner, holder, peer = (new_store(tmp_path / name) for name in ("runner", "holder", "peer"))
    job, follower, saved, truths = Job(rng, work), Tracker(JOB, work, tmp_path), None, {}
    for number in range(1, 15):
        for _ in range(rng.randrange(4)):
            job.step()
        memory = Limits(rng.choice([0, 20 * PAGE, MIB, 2**40, 2**40]))
        if rng.random() < 0.15:
            follower.shrink()
        memory = memory._replace(spares_pause=not (is_short and rng.random() < 0.5))
        if is_short and rng.random() < 0.8:
            follower.start_ahead(Limits(0, rng.choice([MIB, 2**40])))
            for _ in range(rng.randrange(3)):
                job.step()
        if rng.random() < 0.15:  # the job did not stay stopped
            follower.capture(saved, memory).close()
            job.step()
        truth, capture = describe(work), follower.capture(None if rng.random() < 0.1 else saved, memory)
        job.step()
        snapshot, sealed = capture.seal(1, number)
        truths[sealed.checkpoint] = truth
        runner.lend(JOB, snapshot)
        del snapshot
        if is_short and rng.random() < 0.5:
            follower.shrink(rng.choice([0, MIB]))
        is_saved = saved is None or rng.random() < 0.4
        for store in [holder, peer] if is_saved else [peer] * (rng.random() < 0.8):
            checkpoint = rng.choice(runner.in_memory(JOB)[-2:]) if not is_saved else sealed.checkpoint
            push(runner, store, checkpoint)
            out = restored(store, checkpoint, tmp_path)
            assert describe(out) == truths[checkpoint]
            shutil.rmtree(out)
        if is_saved:
            saved = sealed.checkpoint
            for checkpoint in runner.in_memory(JOB):
                runner.drop(JOB, checkpoint)
        if is_saved and rng.random() < 0.2:  # it is restored on another host
            follower.close()
            shutil.rmtree(work)
            holder.materialise(JOB, saved, work)
            job.path = next(work / name for name in ("state", "a", "z") if (work / name).exists())
            follower = Tracker(JOB, work, tmp_path)
            follower.adopt(holder.manifest(JOB, saved))
    runner.drop_job(JOB)
    follower.close()
    assert follower.held.memory_bytes == os.fstat(follower.held.pool.file).st_size == 0


def test_only_changed_pages_are_held_and_sent(runner, holder, work, base):
    for page in range(0, SIZE // PAGE, 32):
        write_at(work / "state", page * PAGE, noise(PAGE, page + 1))
    snapshot, sealed = tracker_of(runner, work).capture(base).seal(1, 2)
    assert (sealed.base, sealed.changed, len(snapshot.holding.used)) == (base, 32 * PAGE, 32)
    runner.lend(JOB, snapshot)
    assert push(runner, holder, sealed.checkpoint) == pytest.approx(sealed.delta_size, abs=100)
    assert sealed.delta_size < 33 * PAGE
    assert runner.written() == runner.used() == 0


def test_a_host_without_the_base_is_told_so_and_a_whole_capture_serves_it(runner, work, base, tmp_path):
    stranger = new_store(tmp_path / "stranger")
    write_at(work / "state", 5, b"new")
    assert (
        attempt(runner, stranger, lend(runner, work, 2, base).checkpoint)[1:] == (TransferFault.NO_BASE,) * 2
    )
    whole = lend(runner, work, 3)
    push(runner, stranger, whole.checkpoint)
    assert (whole.base, describe(restored(stranger, whole.checkpoint, tmp_path))) == (None, describe(work))


def test_a_peer_with_the_last_draft_is_sent_only_what_has_changed_since(runner, holder, work, base):
    for number in (2, 3, 4):
        write_at(work / "state", number * 5 * BLOCK, noise(10 * PAGE, number))
        sealed = lend(runner, work, number, base)
        assert sealed.changed == (number - 1) * 10 * PAGE
        assert push(runner, holder, sealed.checkpoint) < 11 * PAGE


def test_a_restored_instance_sends_only_what_it_changes(runner, holder, base, tmp_path):
    again = restored(holder, base, tmp_path)
    tracker_of(runner, again).adopt(holder.manifest(JOB, base))
    write_at(again / "state", 77, b"more")
    sealed = lend(runner, again, 2, base)
    assert (sealed.base, sealed.changed) == (base, PAGE)


@pytest.mark.parametrize("when", ["before the seal", "after it"])
def test_a_held_page_that_the_disk_changes_is_never_saved(runner, holder, work, base, tmp_path, when):
    write_at(work / "state", 0, noise(4 * BLOCK, 1))
    follower = tracker_of(runner, work)
    capture, overflow = follower.capture(base, Limits(0)), f"/proc/self/fd/{follower.held.pool.file}"
    if when == "before the seal":
        flip(overflow, 5000)
        with pytest.raises(BadCopy):
            capture.seal(1, 2)
    else:
        snapshot, sealed = capture.seal(1, 2)
        runner.lend(JOB, snapshot)
        del snapshot
        flip(overflow, 5000)
        assert attempt(runner, holder, sealed.checkpoint)[1] is TransferFault.BAD_SOURCE
        assert runner.in_memory(JOB) == ()
    checkpoint = lend(runner, work, 3, base).checkpoint
    push(runner, holder, checkpoint)
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


def test_a_held_page_that_changes_in_memory_is_withdrawn_and_not_offered_for_ever(runner, holder, work, base):
    write_at(work / "state", 0, noise(4 * BLOCK, 1))
    follower = tracker_of(runner, work)
    checkpoint = lend(runner, work, 2, base, Limits(SIZE)).checkpoint
    follower.held._memory[int(follower.latest.holding().used[0]) * PAGE] ^= 1
    assert attempt(runner, holder, checkpoint)[1] is TransferFault.BAD_SOURCE
    assert runner.in_memory(JOB) == ()


def test_the_size_of_a_first_copy_follows_a_state_that_grows_with_other_content(runner, work):
    (work / "text").write_bytes(b"easy" * MIB)
    base = lend(runner, work, 1, None, Limits(SIZE)).checkpoint
    (work / "noise").write_bytes(noise(SIZE // 2))
    sealed = lend(runner, work, 2, base, Limits(SIZE))
    assert (sealed.base, sealed.size) == (base, pytest.approx(SIZE // 2, rel=0.05))


def test_pages_past_both_limits_are_refused_and_nothing_is_lost(runner, work, base):
    write_at(work / "state", 0, noise(SIZE, 1))
    follower = tracker_of(runner, work)
    with pytest.raises(NoRoom):
        follower.capture(base, Limits(MIB, MIB))
    assert follower.held.file_bytes == follower.held.memory_bytes == 0
    snapshot, sealed = follower.capture(base, Limits(MIB, SIZE - MIB)).seal(1, 2)
    assert (follower.held.memory_bytes, follower.held.file_bytes) == (MIB, SIZE - MIB)
    assert (sealed.changed, snapshot.is_whole) == (SIZE, True)


def test_a_state_that_changes_wholly_needs_memory_for_one_capture_and_not_two(runner, holder, work, base):
    follower = tracker_of(runner, work)
    for number in (2, 3, 4):
        write_at(work / "state", 0, noise(SIZE, number))
        assert follower.is_crowded(SIZE + MIB) == (number > 2)
        for checkpoint in follower.checkpoints():
            runner.drop(JOB, checkpoint)
        runner.lend(JOB, follower.capture(base, Limits(SIZE + MIB, 0)).seal(1, number)[0])
        push(runner, holder, *runner.in_memory(JOB))
        assert follower.held.memory_bytes == SIZE


def test_a_large_state_stays_in_memory_only_while_xor_pays(runner, holder, work, base):
    def save(number, changed_bytes):
        nonlocal base
        for page in range(0, SIZE // PAGE, 4):
            write_at(work / "state", page * PAGE, noise(changed_bytes, number * SIZE + page))
        base = lend(runner, work, number, base).checkpoint
        sent = push(runner, holder, base)
        runner.drop(JOB, base)
        return sent < SIZE // 40, tracker_of(runner, work).latest.kept is not None

    is_small, is_kept = zip(*(save(*each) for each in enumerate([PAGE, 8, 8, 8, PAGE], 2)), strict=True)
    assert (is_small, is_kept) == ((0, 0, 0, 1, 0), (0, 0, 1, 1, 0))
    tracker_of(runner, work).shrink()
    assert tracker_of(runner, work).held.memory_bytes == 0


def test_unsaved_pages_move_to_the_disk_while_they_are_sent(runner, holder, work, tmp_path, base):
    follower = tracker_of(runner, work)
    for number in range(2, 8):
        write_at(work / "state", 0, noise(SIZE, number))
        checkpoint = lend(runner, work, number, base, Limits(SIZE)).checkpoint
        assert (follower.held.memory_bytes, follower.held.file_bytes) == (SIZE, 0)
        (moving := threading.Timer(number / 500, follower.shrink, [MIB])).start()
        push(runner, holder, base := checkpoint)
        moving.join()
        assert (follower.held.memory_bytes, follower.held.file_bytes) == (MIB, SIZE - MIB)
        assert describe(restored(holder, base, tmp_path)) == describe(work)
        runner.drop(JOB, base)
        assert os.fstat(follower.held.pool.file).st_size == follower.held.file_bytes == 0


@pytest.mark.parametrize("replace", ["link", "link to its folder", "pipe", "folder", "nothing"])
def test_a_head_start_reads_only_files_of_the_directory(runner, work, tmp_path, replace, monkeypatch):
    monkeypatch.setattr(tracker, "_LEAST_OVERFLOW_BYTES", MIB)
    for seed, folder in enumerate((work / "in", outside := tmp_path / "outside")):
        folder.mkdir()
        (folder / "state").write_bytes(noise(SIZE, seed))
    lend(runner, work, 1, None, Limits(SIZE))
    (state := work / "in/state").unlink()
    {
        "link": lambda: state.symlink_to(outside / "state"),
        "link to its folder": lambda: (state.parent.rmdir(), state.parent.symlink_to(outside)),
        "pipe": lambda: os.mkfifo(state),
        "folder": state.mkdir,
        "nothing": lambda: None,
    }[replace]()
    (follower := tracker_of(runner, work)).start_ahead(Limits(0))
    assert (follower.head_start.slots.any(), follower.head_start.prints.any()) == (False, False)


def test_a_head_start_leaves_the_pause_only_what_has_changed_since(
    runner, holder, work, tmp_path, base, monkeypatch
):
    monkeypatch.setattr(tracker, "_LEAST_OVERFLOW_BYTES", MIB)
    follower, limits, used = tracker_of(runner, work), Limits(MIB), []
    for number, since in enumerate([0, MIB // 2, SIZE, 0], 2):
        write_at(work / "state", 0, noise(SIZE, number))
        follower.start_ahead(limits)
        early = follower.held.file_bytes
        write_at(work / "state", 0, noise(since, -1 - 9 * number))
        capture = follower.capture(base, limits)
        used.append((early, follower.held.pool.in_file.taken * PAGE))
        runner.lend(JOB, (sealed := capture.seal(1, number))[0])
        push(runner, holder, base := sealed[1].checkpoint)
        assert describe(restored(holder, base, tmp_path)) == describe(work)
        runner.drop(JOB, base)
        del sealed
        follower.shrink()
    # A head start that was in vain is not tried again at once.
    assert used == [(SIZE, 0), (SIZE, 0), (SIZE, SIZE - MIB), (0, SIZE - MIB)]


@pytest.mark.parametrize("spares_pause", [True, False])
def test_unchanged_pages_are_not_held(runner, work, base, spares_pause):
    for at in range(0, SIZE, BLOCK):
        flip(work / "state", at)
    (follower := tracker_of(runner, work)).outlook._xor_pays = False
    with follower.capture(base, Limits(spares_pause=spares_pause)):
        assert follower.held.pool.in_memory.taken * PAGE == SIZE // 16


def test_memory_that_is_given_back_is_not_sent(runner, holder, work, base):
    write_at(work / "state", 0, noise(SIZE, 1))
    checkpoint, held = lend(runner, work, 2, base, Limits(SIZE)).checkpoint, tracker_of(runner, work).held
    assert held.memory_bytes >= SIZE
    assert not tracker_of(runner, work).close(most_left=SIZE)
    assert held.memory_bytes == SIZE
    assert tracker_of(runner, work).close(most_left=MIB)
    assert held.memory_bytes == 0
    assert attempt(runner, holder, checkpoint)[1] is TransferFault.BAD_SOURCE


def test_a_capture_that_was_given_up_cannot_be_sealed(runner, work, base):
    (capture := tracker_of(runner, work).capture(base)).close()
    with pytest.raises(NoCopy):
        capture.seal(1, 2)


def test_every_thread_and_the_caller_may_read_at_once(runner, holder, work, tmp_path, monkeypatch):
    """A small file is read by the caller, and then each of the most threads takes a part of a large one."""
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    monkeypatch.setattr(blocks, "TASK_PAGES", 64)
    monkeypatch.setattr(blocks, "_ALONE_PAGES", 100)
    monkeypatch.setattr(scan, "_NAMES_AT_ONCE", 1)
    (work / "a").write_bytes(noise(BLOCK, 1))
    (work / "b").write_bytes(noise(blocks.MAX_THREADS * 2 * BLOCK))
    push(runner, holder, base := lend(runner, work, 1).checkpoint)
    tracker_of(runner, work).shrink()
    runner.drop(JOB, base)
    for path in work.iterdir():
        for at in range(0, path.stat().st_size, BLOCK):
            flip(path, at)
    scan_part, all_at_work = blocks.Readers._scan, threading.Barrier(blocks.MAX_THREADS, timeout=60)

    def together(*arguments):
        if threading.current_thread() is not threading.main_thread():
            all_at_work.wait()
        return scan_part(*arguments)

    monkeypatch.setattr(blocks.Readers, "_scan", together)
    push(runner, holder, checkpoint := lend(runner, work, 2, base, Limits(MIB)).checkpoint)
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


def test_an_interrupted_capture_stops_and_leaves_nothing(runner, work, base, monkeypatch):
    monkeypatch.setattr(blocks, "TASK_PAGES", 64)
    follower, scan_part, parts = tracker_of(runner, work), blocks.Readers._scan, []

    def interrupting(*arguments):
        parts.append(follower.interrupt())
        return scan_part(*arguments)

    monkeypatch.setattr(blocks.Readers, "_scan", interrupting)
    with pytest.raises(NoCopy):
        follower.capture(None)
    assert len(parts) <= blocks.MAX_THREADS  # of 32
    assert follower.held.memory_bytes == 0


def test_a_closed_sender_keeps_no_capture_in_memory(runner, holder, work):
    (work / "state").write_bytes(noise(SIZE))
    checkpoint = lend(runner, work, 1, None, Limits(SIZE)).checkpoint
    with closing(Sender(runner, JOB, checkpoint)) as sender:
        sender.offer((receiver := Receiver(holder, JOB, checkpoint, Bounds())).have())
    receiver.close(resumable=False)
    runner.drop(JOB, checkpoint)
    assert tracker_of(runner, work).held.memory_bytes == 0


def test_a_first_captures_memory_goes_when_it_is_saved_with_no_help_from_the_collector(runner, holder, work):
    (work / "state").write_bytes(noise(SIZE))
    gc.disable()
    try:
        push(runner, holder, checkpoint := lend(runner, work, 1, None, Limits(SIZE)).checkpoint)
        runner.drop(JOB, checkpoint)
        assert tracker_of(runner, work).held.memory_bytes == 0
    finally:
        gc.enable()


def is_mapped(path):
    return str(path) in Path("/proc/self/maps").read_text()


def test_a_mapped_file_that_is_cut_short_in_the_pause_is_only_an_error(runner, work, base, monkeypatch):
    read, follower = blocks.Readers.read, tracker_of(runner, work)
    follower.capture(base).close()
    assert is_mapped(work / "state")

    def cut_and_read(*arguments):
        os.truncate(work / "state", 3 * BLOCK + 5)
        return read(*arguments)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="changed while it was being read"):
        patch.setattr(blocks.Readers, "read", cut_and_read)
        follower.capture(base)
    assert lend(runner, work, 2, base).changed == PAGE


def test_a_deleted_file_is_let_go_before_the_next_capture(runner, work, base):
    follower = tracker_of(runner, work)
    follower.capture(base).close()
    mapping = weakref.ref(*follower.mappings._kept.values())
    (work / "state").unlink()
    while mapping() or is_mapped(work / "state"):
        time.sleep(0.01)


def test_a_file_that_is_new_at_each_capture_is_not_mapped(runner, work, base):
    Path(shutil.copy(work / "state", work / "new")).replace(work / "state")
    assert lend(runner, work, 2, base).changed == 0
    assert not is_mapped(work / "state")


def test_reading_a_file_in_memory_does_not_fill_its_holes(tmp_path):
    work = Path("/dev/shm") / f"tidepool-test-{os.getpid()}"
    work.mkdir()
    try:
        (work / "state").write_bytes(noise(SIZE))
        with (work / "state").open("r+b") as file:
            punch_hole(file.fileno(), PAGE, MIB)
        follower = Tracker(JOB, work, tmp_path)
        for number in (1, 2, 3):
            follower.capture(None).seal(1, number)
        assert is_mapped(work / "state")
        assert (work / "state").stat().st_blocks * 512 <= SIZE - MIB
    finally:
        shutil.rmtree(work)


def test_a_vast_sparse_file_takes_none_of_the_agents_addresses(runner, work):
    (work / "state").write_bytes(b"little")
    os.truncate(work / "state", 2**40)
    lend(runner, work, 2, lend(runner, work, 1).checkpoint)
    assert not is_mapped(work / "state")


def test_a_holding_that_is_collected_on_a_thread_that_frees_memory_hangs_nothing(runner, work, monkeypatch):
    (work / "state").write_bytes(noise(SIZE))
    follower = tracker_of(runner, work)
    snapshots = [follower.capture(None).seal(1, 1)[0]]

    def collect_on_a_helper(_work, _parts, threads):
        if threads == 1:
            return
        helper = threading.Thread(target=snapshots.clear, daemon=True)
        helper.start()
        helper.join(30)
        assert not helper.is_alive()

    monkeypatch.setattr("tidepool.checkpoint.capture.held.in_parallel", collect_on_a_helper)
    follower.close()
    assert not snapshots


def test_long_paths_cost_the_agent_no_memory_for_each_file_below_them(runner, work):
    (deep := work.joinpath(*["d" * 250] * 15)).mkdir(parents=True)
    for number in range(2000):
        (deep / str(number)).touch()
    follower = tracker_of(runner, work)
    tracemalloc.start()
    follower.capture(None).seal(1, 1)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 2000 * 1500


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_drafts_that_only_a_peer_keeps_are_exact_though_peers_die(runner, holder, work, tmp_path, seed):
    rng = random.Random(seed)
    job, peer, draft = Job(rng, work), None, None
    push(runner, holder, saved := lend(runner, work, 1, None, Limits(0)).checkpoint)
    runner.drop(JOB, saved)
    for number in range(2, 10):
        if not peer or rng.random() < 0.3:
            push(holder, peer := new_store(tmp_path / f"peer{number}"), saved)
            peer.set_memory_limit(2**40)
            draft = None
        job.step()
        draft = lend(runner, work, number, saved, Limits(rng.choice([0, MIB, 2**40])), draft).checkpoint
        push(runner, peer, draft, in_memory=True)
        if rng.random() < 0.8:
            runner.drop(JOB, draft)
        assert describe(restored(peer, draft, tmp_path)) == describe(work)
        if rng.random() < 0.2:
            push(peer, holder, saved := draft)


def test_a_runner_holds_one_step_after_a_draft_and_all_since_the_save_once_that_is_lost(
    runner, holder, work, tmp_path, base
):
    draft = None
    for number in (2, 3, 4):
        write_at(work / "state", number * BLOCK, noise(PAGE, number))
        sealed = lend(runner, work, number, base, Limits(SIZE), draft)
        assert (sealed.base, sealed.changed) == (draft or base, (number - 1) * PAGE)
        assert [len(each.holding.used) for each in tracker_of(runner, work).snapshots] == [1]
        assert sealed.step_size < 2 * PAGE and sealed.delta_size >= sealed.changed
        if draft:
            assert TransferFault.NO_BASE in attempt(runner, holder, sealed.checkpoint)
        runner.drop(JOB, draft := sealed.checkpoint)
        gc.collect()
    sealed = lend(runner, work, 5, base, Limits(SIZE))
    assert [len(each.holding.used) for each in tracker_of(runner, work).snapshots] == [3]
    push(runner, holder, sealed.checkpoint)
    assert describe(restored(holder, sealed.checkpoint, tmp_path)) == describe(work)
