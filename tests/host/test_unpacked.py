"""Software that jobs share is checked again and again."""

import os
import subprocess
import sys
import time

import pytest

from tidepool.checkpoint.file_systems import promises_direct_reads
from tidepool.files.pack import pack_inputs, pack_whole
from tidepool.host.inputs import unpacked
from tidepool.host.inputs.direct_reads import others_reads
from tidepool.host.inputs.known_files import LEAST_BYTES
from tidepool.host.inputs.unpacked import Unpacked


def test_a_large_file_with_two_names_passes_every_check_until_it_rots(tmp_path, monkeypatch):
    (source := tmp_path / "source").mkdir()
    (source / "perl").write_bytes(os.urandom(LEAST_BYTES))
    os.link(source / "perl", source / "perl5.40")
    packed = pack_inputs([(".", source)])
    monkeypatch.setattr(Unpacked, "_stamps_now", lambda _: b"")  # rot changes no time
    files = Unpacked(packed.bundle, packed.blob, tmp_path / "files")
    for _ in range(3):
        files.check(time.monotonic())
        assert not files.is_damaged
    with (files.folder / "perl5.40").open("r+b") as file:
        file.write(b"rotten bytes")
    files.check(time.monotonic())
    assert files.is_damaged


def unpack_table(folder, size):
    (folder / "table").write_bytes(b"x" * size)
    packed = pack_inputs([("table", folder / "table")])
    return Unpacked(packed.bundle, packed.blob, folder / "files")


def test_a_bit_that_flips_in_the_page_cache_of_a_very_large_file_is_seen(tmp_path, monkeypatch):
    monkeypatch.setattr(Unpacked, "_stamps_now", lambda _: b"")
    files = unpack_table(tmp_path, 16 * 2**20)
    files.check(time.monotonic(), is_in_use=True)
    assert not files.is_damaged
    with (files.folder / "table").open("r+b") as file:
        os.pwrite(file.fileno(), b"y", 9 * 2**20)
    files.check(time.monotonic(), is_in_use=True)
    assert files.is_damaged


@pytest.mark.parametrize(("counts", "readings"), [("aaa", 0), ("abb", 1), ("abc", 2), ([None] * 3, 2)])
def test_the_disk_is_read_unless_nobody_else_has_read_one(tmp_path, monkeypatch, counts, readings):
    counts, read = iter(counts), []
    monkeypatch.setattr(unpacked, "others_reads", lambda _: next(counts))
    monkeypatch.setattr(unpacked, "is_cached_as_on_disk", lambda *given: not read.append(given))
    files = unpack_table(tmp_path, 1)
    for _ in range(2):
        files.compare_with_disk(time.monotonic())
    assert len(read) == readings


def test_one_sector_that_another_process_reads_is_noticed(tmp_path):
    (tmp_path / "table").write_bytes(os.urandom(4096))
    for _ in range(2):  # from an even count and an odd one
        before = others_reads(tmp_path)
        dd = subprocess.run(["dd", "if=table", "of=/dev/null", "iflag=direct", "count=1"], cwd=tmp_path)
        with (tmp_path / "table").open() as file:
            if dd.returncode or not (before and promises_direct_reads(file.fileno())):
                pytest.skip("this folder has no such reads, or is always compared")
        assert others_reads(tmp_path) != before


@pytest.mark.parametrize("name", ["lock", "folder"])
def test_rot_is_seen_beside_what_its_owner_may_not_read(tmp_path, monkeypatch, name):
    (tmp_path / "source/folder").mkdir(parents=True)
    for each in "folder/numbers", "lock":
        (tmp_path / "source" / each).write_text("1000")
    (tmp_path / "source" / name).chmod(0o100)
    packed = pack_whole(tmp_path / "source")
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    monkeypatch.setattr(Unpacked, "_stamps_now", lambda _: b"")
    files = Unpacked(packed.bundle, packed.blob, tmp_path / "files")
    files.check(time.monotonic())
    assert not files.is_damaged
    (files.folder / "folder/numbers").write_text("9000")
    files.check(time.monotonic())
    assert files.is_damaged


@pytest.fixture
def many(tmp_path, monkeypatch):
    (tmp_path / "source/lib").mkdir(parents=True)
    for name in "abc":
        (tmp_path / "source/lib" / name).write_text(name)
    monkeypatch.setattr(unpacked, "LARGE_BYTES", 0)
    monkeypatch.setattr(unpacked, "others_reads", lambda _: None)
    monkeypatch.setattr(Unpacked, "_stamps_now", lambda _: b"")
    packed = pack_whole(tmp_path / "source")
    return Unpacked(packed.bundle, packed.blob, tmp_path / "files")


def read_at_a_capture(files):
    read = []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            unpacked, "is_cached_as_on_disk", lambda file, *_: not read.append(os.pread(file, 1, 0))
        )
        files.compare_with_disk(time.monotonic())
        files.check(time.monotonic(), is_in_use=True)
    return b"".join(sorted(read))


def test_a_capture_reads_only_what_has_been_open_since_the_last(many):
    (many.folder / "lib/a").read_text()
    with (many.folder / "lib/b").open():
        assert [read_at_a_capture(many) for _ in range(2)] == [b"ab", b"b"]
    assert [read_at_a_capture(many) for _ in range(2)] == [b"b", b""]
    assert not many.is_damaged
    (many.folder / "lib/a").write_text("x")
    assert read_at_a_capture(many) == b"x"
    assert many.is_damaged


@pytest.mark.parametrize(
    "hold", ["pass", "ctypes.CDLL(None).mmap(None, 1, 1, 1, file, None); os.close(file)"]
)
def test_a_held_file_is_read_though_the_kernel_merged_its_two_opens(many, hold):
    script = f"import ctypes, os; file = os.open('b', 0); open('b').close(); {hold}; print(); os.read(0, 1)"
    with many._opened._lock:
        job = subprocess.Popen([sys.executable, "-uc", script], cwd=many.folder / "lib", stdin=-1, stdout=-1)
        job.stdout.readline()
    with job:
        many.pids = lambda: [job.pid]
        assert all(b"b" in read_at_a_capture(many) for _ in range(2))


def test_so_is_one_that_the_job_knows_by_another_name(many, tmp_path):
    os.link(many.folder / "lib/b", tmp_path / "mounted")
    with (tmp_path / "mounted").open() as file:
        job = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    with job:
        many.pids = lambda: [job.pid]
        assert b"b" in read_at_a_capture(many)


def open_more_often_than_the_queue_holds(path):
    for number in range(20_000):
        path.read_text()
        os.listdir(path.parent)
        if number % 200 == 0:
            time.sleep(0.01)


def test_opens_between_two_captures_do_not_overflow_the_queue(many):
    open_more_often_than_the_queue_holds(many.folder / "lib/a")
    assert read_at_a_capture(many) == b"a"


def test_the_watches_outlive_an_overflow(many):
    with many._opened._lock:
        open_more_often_than_the_queue_holds(many.folder / "lib/a")
        (many.folder / "lib/c").read_text()
    assert b"c" in read_at_a_capture(many)
    assert b"c" not in read_at_a_capture(many)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2902: only the job has seen the wrong bytes")
def test_bytes_that_were_wrong_for_one_reading_are_noticed(tmp_path, monkeypatch):
    monkeypatch.setattr(Unpacked, "_stamps_now", lambda _: b"")
    files = unpack_table(tmp_path, 4096)
    with (files.folder / "table").open("r+b") as file:
        os.pwrite(file.fileno(), b"y", 0)
        read = subprocess.check_output(["head", "-c1", file.name])
        os.pwrite(file.fileno(), b"x", 0)
    files.compare_with_disk(time.monotonic())
    files.check(time.monotonic(), is_in_use=True)
    assert files.is_damaged == (read != b"x")
