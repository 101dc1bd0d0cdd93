"""A background save's files are laid over a capture."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.checkpoint.copy_helpers import MIB, noise, push, restored, sealed_into, tracker_of
from tidepool.checkpoint.capture import blocks, held


def fill(top, files):
    for name, content in files.items():
        (top / name).parent.mkdir(parents=True, exist_ok=True)
        (top / name).write_bytes(content)
    return top


@pytest.mark.parametrize("size", [200_000, 40 << 20])
def test_files_are_added_and_replaced_and_the_rest_is_as_it_was_in_the_pause(
    runner, holder, work, tmp_path, size
):
    kept = {"a/kept": noise(size), "a.b": b"beside", "z": b"last"}
    fill(work, kept | {"a/state": noise(size, 1)})
    os.link(work / "a/state", work / "link")
    base = None
    for number in (1, 2):
        laid = {"a/state": noise(size // 2, 5) + bytes([number]), "a/new/deep": b"new", "empty": b""}
        capture = tracker_of(runner, work).capture(base)
        fill(work, {"z": b"too late"})
        capture.overlay(fill(tmp_path / f"folder{number}", laid))
        base = sealed_into(runner, capture, number)
        push(runner, holder, base)
        top = restored(holder, base, tmp_path)
        found = {str(path.relative_to(top)): path.read_bytes() for path in top.rglob("*") if path.is_file()}
        assert found == kept | laid | {"link": noise(size, 1)}
        fill(work, kept)


def test_a_file_cannot_take_a_folders_place(runner, work, tmp_path):
    capture = tracker_of(runner, fill(work, {"a/b": b"b"})).capture(None)
    with pytest.raises(OSError, match="'a' is a folder on one side only"):
        capture.overlay(fill(tmp_path / "folder", {"a": b"a"}))


def test_any_thread_may_lay_files_over_a_capture_that_is_short_of_memory(runner, work, tmp_path, monkeypatch):
    """Both callers read, and then so does every one of the capture's own threads."""
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(held.MAX_THREADS))
    monkeypatch.setattr(blocks, "SCRATCH_PAGES", 64)
    monkeypatch.setattr(blocks, "_ALONE_PAGES", 600)
    all_began, go_on = threading.Event(), blocks.Readers._go_on
    threads = set()

    def meet(readers):
        if threading.current_thread().name.startswith("capture"):
            threads.add(threading.get_ident())
            all_began.set() if len(threads) == held.MAX_THREADS else all_began.wait(20)
        go_on(readers)

    monkeypatch.setattr(blocks.Readers, "_go_on", meet)
    capture = tracker_of(runner, fill(work, {"log": b"log"})).capture(None, held.Limits(0))
    laid = {"a": noise(2 * MIB), "b": noise(4 * MIB, 1)}
    with ThreadPoolExecutor() as other:
        other.submit(capture.overlay, fill(tmp_path / "folder", laid)).result()
    top = restored(runner, sealed_into(runner, capture, 1), tmp_path)
    assert all_began.is_set()
    assert {path.name: path.read_bytes() for path in top.iterdir()} == laid | {"log": b"log"}
