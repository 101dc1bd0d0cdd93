"""The repository holds only our own changes to CRIU, and developers can get from a tree back to them."""

import re
import shutil

import pytest

from tidepool.engine import building, editing, source, worktree

LEAST_LENGTH = 50  # shorter lines, such as the heads of loops, are the same in anyone's C


def long_lines(text):
    return {line for line in re.sub(r"[ \t]", "", text).splitlines() if len(line) >= LEAST_LENGTH}


def test_no_edit_quotes_a_line_of_criu():
    theirs = set()
    for folder in ("compel", "criu", "include", "soccr"):
        for path in (source.pristine() / folder).rglob("*.[ch]"):
            theirs |= long_lines(path.read_text(errors="replace"))
    ours = [edit.insert for edits in editing.topics().values() for edit in edits]
    ours += [path.read_text() for path in editing.FOLDER.glob("*.[ch]")]
    assert len(theirs) > 10_000
    assert long_lines("\n".join(ours)) & theirs == set()


def test_every_edit_says_why():
    assert [edit for edits in editing.topics().values() for edit in edits if not edit.why] == []


def test_changes_in_a_tree_become_a_topic_of_their_own(tmp_path, monkeypatch):
    monkeypatch.setattr(editing, "FOLDER", shutil.copytree(editing.FOLDER, tmp_path / "edits"))
    others = editing.topics()
    worktree.unpack(tree := tmp_path / "tree")
    changed = (tree / "criu/seize.c").read_text().replace("= NR_ATTEMPTS,", "= 99,") + "/* ours */\n"
    (tree / "criu/seize.c").write_text(changed)
    worktree.save(tree, "new")
    topics = editing.topics()
    assert editing.edited_files(source.pristine(), topics)["criu/seize.c"] == changed
    assert [edit.insert for edit in topics.pop("new")] == ["99", "/* ours */\n"]
    assert topics == others


def test_another_source_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(source, "cache", lambda: tmp_path)
    (tmp_path / source.NAME).write_bytes(b"other")
    with pytest.raises(source.NoEngine, match="not the source that Tidepool pins"):
        source.archive()


def test_a_host_without_the_engine_names_the_fix_and_fetches_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(source, "cache", lambda: tmp_path / "cache")
    monkeypatch.setattr(building, "HERE", tmp_path)
    with pytest.raises(source.NoEngine, match=r"-m tidepool\.engine"):
        building.program.__wrapped__()
    assert not list(tmp_path.iterdir())
