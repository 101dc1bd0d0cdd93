"""What shortens the pause: a head start on the job's files, and sweepers."""

import mmap
import os
import random
import signal
import subprocess
import threading
import tracemalloc
from contextlib import suppress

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
from tidepool.checkpoint.capture import compare, crew, head_start, survey, sweeper
from tidepool.checkpoint.errors import BadCopy

SEEDS = range(int(os.environ.get("TIDEPOOL_TEST_SEEDS", 25)) // 2)
SIZE = 5 * MIB + 1234


@pytest.fixture(autouse=True)
def small_files_count_as_large(monkeypatch, runner):
    for module, name in (
        (survey, "LARGE_FILE_BYTES"),
        (head_start, "MIN_BYTES"),
        (crew, "BYTES_PER_SWEEPER"),
    ):
        monkeypatch.setattr(module, name, 2 * MIB)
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
    """How many blocks each comparison in the agent covered."""
    counts = []

    def counting(original):
        return lambda self, blocks, *more: (
            counts.append(len(blocks.positions)),
            original(self, blocks, *more),
        )

    for name in ("update_from_file", "update_from_pages"):
        monkeypatch.setattr(compare.Comparer, name, counting(getattr(compare.Comparer, name)))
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


def test_with_a_head_start_the_pause_compares_nothing(runner, work, state, memory, tmp_path, compared):
    memory[0] ^= 1
    base, before = save(runner, work, 1), state.stat()
    memory[MIB : 2 * MIB] = noise(MIB, 1)
    runner.warm(JOB, base, work)
    memory[0] ^= 1
    memory[MIB] ^= 1
    os.utime(state, ns=(before.st_atime_ns, before.st_mtime_ns))
    compared.clear()
    expected, captured = describe(work), runner.begin_capture(JOB, work, base)
    assert compared == []
    memory[:] = noise(SIZE, 2)
    assert content(runner, captured, 2, tmp_path) == expected
    assert sum(compared) == 2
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
    monkeypatch.setattr(crew, "ANSWER_SECONDS", 0.05)
    os.kill(sweepers()[0], fate)
    memory[::MIB] = b"latest"
    assert content(runner, runner.begin_capture(JOB, work, base), 2, tmp_path) == describe(work)
    assert sweepers() == []


@pytest.mark.parametrize("left", [bytes(PAGE), b"?"], ids=["zeros", "one wrong byte"])
def test_staged_blocks_that_the_disk_has_lost_are_never_saved(runner, work, memory, left):
    """After a failed write-back, an evicted page reads as zeros."""
    base = save(runner, work, 1)
    runner.warm(JOB, base, work)
    memory[0] = 0
    captured = runner.begin_capture(JOB, work, base)
    os.pwrite(captured._scan._early.crew._members[0].staging, left, 0)
    with pytest.raises(OSError, match="Input/output"):
        runner.seal(captured, 1, 2)
    assert runner.versions(JOB) == (base,)


def test_a_moved_block_that_rots_in_the_base_after_the_pause_is_never_saved(runner, work, memory, tmp_path):
    base = save(runner, work, 1)
    runner.warm(JOB, base, work)
    memory[MIB : 2 * MIB] = memory[:MIB]
    captured = runner.begin_capture(JOB, work, base)
    flip(tmp_path / "runner/jobs" / JOB / "pages", 16 * PAGE)
    with pytest.raises(BadCopy):
        runner.seal(captured, 1, 2)
    assert runner.versions(JOB) == ()


@pytest.mark.parametrize("rotten", ["in the early copy", "in the base"])
def test_a_block_copied_early_that_rots_before_the_pause_is_never_saved(
    runner, work, memory, tmp_path, rotten
):
    """A job's next safe point may be hours away. The block has one new page, and fifteen of the base's."""
    base, pages = save(runner, work, 1), tmp_path / "runner/jobs" / JOB / "pages"
    memory[:PAGE] = noise(PAGE, 1)
    runner.warm(JOB, base, work)
    page = memory[:PAGE] if rotten == "in the early copy" else memory[PAGE : 2 * PAGE]
    flip(pages, pages.read_bytes().index(page))
    assert content(runner, runner.capture(JOB, work, base), 2, tmp_path) == describe(work)


@pytest.mark.parametrize("is_first", [False, True])
def test_a_head_start_on_a_former_instances_directory_is_not_used(runner, work, state, tmp_path, is_first):
    base = None if is_first else save(runner, work, 1)
    runner.warm(JOB, base, work)
    (successor := tmp_path / "successor").mkdir()
    (successor / "state").write_bytes(noise(SIZE, 1))
    assert content(runner, runner.begin_capture(JOB, successor, base), 2, tmp_path) == describe(successor)


def test_a_sweeper_that_dies_of_a_file_cut_short_takes_only_the_head_start_along(
    runner, work, state, memory, tmp_path, monkeypatch
):
    base, tag_blocks = save(runner, work, 1), crew.Crew._tag_blocks

    def cut_under_a_read(self, files, still):
        os.truncate(state, PAGE)
        os.kill(sweepers()[0], signal.SIGBUS)
        tag_blocks(self, files, still)

    monkeypatch.setattr(crew.Crew, "_tag_blocks", cut_under_a_read)
    runner.warm(JOB, base, work)
    assert (state.stat().st_size, sweepers()) == (PAGE, [])
    assert content(runner, runner.begin_capture(JOB, work, base), 2, tmp_path) == describe(work)


def test_long_paths_cost_the_agent_no_memory_for_each_file_below_them(runner, work, state):
    os.truncate(state, 5 * MIB)  # a partial block would be compared, in a buffer of 4 MB
    (deep := work.joinpath(*["d" * 250] * 15)).mkdir(parents=True)
    for number in range(2000):
        (deep / str(number)).touch()
    runner.warm(JOB, None, work)
    captured = runner.begin_capture(JOB, work, None)
    tracemalloc.start()
    captured.settle()
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    captured.close()
    assert peak < 2000 * 1500


def test_a_file_cut_short_under_the_sweepers_spoils_nothing(
    runner, work, state, memory, tmp_path, monkeypatch
):
    base, tag_blocks = save(runner, work, 1), crew.Crew._tag_blocks
    cuts = [None, PAGE]  # the second sweep is sent to blocks that it has mapped, and that are gone

    def cut_then_tag(self, files, still):
        if cuts and (size := cuts.pop(0)):
            os.truncate(state, size)
        tag_blocks(self, files, still)

    monkeypatch.setattr(crew.Crew, "_tag_blocks", cut_then_tag)
    runner.warm(JOB, base, work)
    assert state.stat().st_size == PAGE
    assert content(runner, runner.begin_capture(JOB, work, base), 2, tmp_path) == describe(work)
    assert sweepers() == []


@pytest.mark.parametrize("warmed", [False, True])
def test_a_first_capture_compares_nothing_in_its_pause(
    runner, work, memory, tmp_path, compared, monkeypatch, warmed
):
    monkeypatch.setattr(head_start, "MIN_BYTES_IN_A_PAUSE", 2 * MIB)
    if warmed:
        runner.warm(JOB, None, work)
    memory[MIB] ^= 1
    compared.clear()
    expected, captured = describe(work), runner.begin_capture(JOB, work, None)
    assert compared == []
    memory[:] = noise(SIZE, 1)
    assert content(runner, captured, 1, tmp_path) == expected
    assert sum(compared) == (2 if warmed else SIZE // (16 * PAGE) + 1)


@pytest.mark.parametrize("name", ["state", "state.2"])
def test_of_a_file_written_anew_only_the_changed_blocks_are_compared(
    runner, work, state, tmp_path, compared, name
):
    base = save(runner, work, 1)
    runner.warm(JOB, base, work)
    (work / "new").write_bytes(b"changed" + noise(SIZE)[7:])
    state.unlink()
    (work / "new").rename(work / name)
    compared.clear()
    assert content(runner, runner.begin_capture(JOB, work, base), 2, tmp_path) == describe(work)
    assert compared == [1]


def test_of_many_small_files_only_the_changed_are_compared_whatever_their_times(
    runner, work, tmp_path, compared
):
    for number in range(200):
        (work / str(number)).write_bytes(noise(100 + number, number))
    base = save(runner, work, 1)
    with (work / "7").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[0] ^= 1
        runner.warm(JOB, base, work)
        mapped[1] ^= 1  # the page is dirty already, so no time moves
        compared.clear()
        expected, captured = describe(work), runner.begin_capture(JOB, work, base)
        mapped[2] ^= 1
    assert content(runner, captured, 2, tmp_path) == expected
    assert compared == [1]


class Vandal:
    """Changes a tree in every way that a job can."""

    SIZES = (0, 1, PAGE - 1, PAGE, 16 * PAGE, 16 * PAGE + 1, 50 * PAGE, 2 * MIB, 2 * MIB + 5)
    NAMES = ("a", "a.b", "a b", "b", "\x01", "é", "\udcff", "\uffff", "z")

    def __init__(self, top, seed):
        self.top, self.rng = top, random.Random(seed)

    def act(self, times):
        changes = [self.write] * 4 + [self.edit] * 4 + [self.rearrange] * 5
        for change in self.rng.choices(changes, k=times):
            found = [self.top, *sorted(self.top.rglob("*"))]
            real = [path for path in found if not path.is_symlink()]
            fresh = self.rng.choice([path for path in real if path.is_dir()]) / self.rng.choice(self.NAMES)
            files = [path for path in real if path.is_file()]
            with suppress(OSError):
                (change if files else self.write)(
                    fresh, files and self.rng.choice(files), self.rng.choice(found)
                )

    def write(self, fresh, file, anything):
        size = self.rng.choice(self.SIZES)
        old = file.read_bytes() if file else b""
        contents = [self.rng.randbytes(size), bytes(size), b"x" * size, old, old + b"\0", old[16 * PAGE :]]
        (self.top / "new").write_bytes(self.rng.choice(contents))
        (self.top / "new").replace(fresh)

    def edit(self, fresh, file, anything):
        before = file.stat()
        if self.rng.random() < 0.3:
            os.truncate(file, self.rng.choice(self.SIZES))
        else:
            write_at(file, self.rng.randrange(before.st_size + 1), self.rng.choice([b"!", bytes(2 * PAGE)]))
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))

    def rearrange(self, fresh, file, anything):
        ways = [
            fresh.mkdir,
            fresh.mkdir,
            file.unlink,
            lambda: file.chmod(0o750),
            lambda: os.link(file, fresh),
        ]
        ways += [
            lambda: fresh.symlink_to("nowhere"),
            lambda: os.mkfifo(fresh),
            lambda: anything.rename(fresh),
        ]
        self.rng.choice(ways)()


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_whatever_a_job_does_to_its_tree_is_saved_exactly(runner, holder, work, state, tmp_path, seed):
    vandal, base = Vandal(work, seed), None
    for number in (1, 2):
        vandal.act(30)
        job = threading.Thread(target=vandal.act, args=[60 * (seed % 4)])
        job.start()
        runner.warm(JOB, base, work)
        job.join()
        vandal.act(15)
        expected, captured = describe(work), runner.begin_capture(JOB, work, base)
        vandal.act(15)
        checkpoint = runner.seal(captured, 1, number).checkpoint
        push(runner, holder, checkpoint)
        for store in (runner, holder):
            if base:
                store.drop(JOB, base)
            assert describe(restored(store, checkpoint, tmp_path)) == expected
        base = checkpoint


@pytest.mark.parametrize("obstacle", ["deep", "grown", "many sparse"])
def test_what_sweepers_cannot_do_the_agent_does(
    runner, work, state, tmp_path, compared, monkeypatch, obstacle
):
    monkeypatch.setattr(survey, "MAX_LARGE_FILES", 3)
    base = save(runner, work, 1)
    runner.warm(JOB, base, work)
    if obstacle == "deep":
        work.joinpath(*"d" * (survey.MAX_DEPTH + 1)).mkdir(parents=True)
    for number in range(12 * (obstacle == "grown")):
        (work / str(number)).write_bytes(noise(MIB, number + 1))
    for number in range(3 * (obstacle == "many sparse")):
        (work / str(number)).touch()
        os.truncate(work / str(number), MIB)
    compared.clear()
    captured = runner.begin_capture(JOB, work, base)
    assert compared and sweepers() == []
    assert content(runner, captured, 2, tmp_path) == describe(work)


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
