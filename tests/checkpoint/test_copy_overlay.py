"""A background save's files are laid over a capture."""

import os

import pytest

from tests.checkpoint.copy_helpers import noise, push, restored, sealed_into, tracker_of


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
