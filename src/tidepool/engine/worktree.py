"""For developers: CRIU's source with our edits in it, and the way from changes there back to edits."""

import json
import re
from collections.abc import Iterable, Iterator
from dataclasses import asdict, replace
from difflib import SequenceMatcher
from itertools import takewhile
from pathlib import Path

from tidepool.engine import editing, source
from tidepool.engine.editing import Edit

APPLIED = "applied-edits.json"  # what the tree holds, as the checkout may move on meanwhile
SOURCES = ("Makefile*", "*.c", "*.h", "*.S", "*.tbl", "*.proto")


def unpack(tree: Path) -> None:
    source.unpack(tree)
    topics = editing.topics()
    for file, text in editing.edited_files(source.pristine(), topics).items():
        (tree / file).write_text(text)
    (tree / editing.HEADERS).unlink(missing_ok=True)
    (tree / editing.HEADERS).symlink_to(editing.FOLDER)
    _note(tree, topics)


def save(tree: Path, topic: str) -> Path:
    """Makes the topic of all changes in the tree that belong to no other."""
    applied = json.loads((tree / APPLIED).read_text())
    topics = {name: [Edit(**edit) for edit in edits] for name, edits in applied.items() if name != topic}
    if _bare(Edit(**edit) for edit in applied.get(topic, [])) != _bare(editing.topics().get(topic, [])):
        raise ValueError(f"{topic}.toml has changed since {tree} was unpacked. Unpack another tree.")
    reasons = {(edit.file, edit.line): edit.why for edit in editing.topics().get(topic, [])}
    pristine, found = source.pristine(), []
    for path in sorted(path for each in SOURCES for path in pristine.rglob(each) if not path.is_symlink()):
        file = str(path.relative_to(pristine))
        if path.read_bytes() != (tree / file).read_bytes():
            others = [edit for edits in topics.values() for edit in edits if edit.file == file]
            found += differences(file, path.read_text(), others, (tree / file).read_text())
    topics[topic] = [replace(edit, why=reasons.get((edit.file, edit.line), "")) for edit in found]
    saved = editing.FOLDER / f"{topic}.toml"
    heading = saved.read_text().partition("[[edit]]")[0] if saved.exists() else ""
    saved.write_text(heading + "\n".join(map(as_toml, topics[topic])))
    _note(tree, topics)
    return saved


def _bare(edits: Iterable[Edit]) -> list[Edit]:
    return [replace(edit, why="") for edit in edits]


def _note(tree: Path, topics: dict[str, list[Edit]]) -> None:
    (tree / APPLIED).write_text(json.dumps(topics, default=asdict, sort_keys=True))


def as_toml(edit: Edit) -> str:
    lines = [f"why = {json.dumps(edit.why)}", f'file = "{edit.file}"']
    lines += [f"{key} = {value}" for key in ("line", "column", "remove") if (value := getattr(edit, key))]
    if edit.insert:
        lines.append(
            "insert = " + (f"'''\n{edit.insert}'''" if "\n" in edit.insert else json.dumps(edit.insert))
        )
    return "\n".join(["[[edit]]", *lines, ""])


def differences(file: str, unchanged: str, others: list[Edit], wanted: str) -> list[Edit]:
    pieces = editing.pieces(unchanged, others)
    found = []
    for start, remove, insert in _changes("".join(piece for _, piece in pieces), wanted):
        for offset, piece in pieces:
            if offset is not None and 0 <= start <= len(piece) - remove:
                *above, left = unchanged[: offset + start].split("\n")
                found.append(
                    Edit(
                        why="", file=file, line=len(above) + 1, column=len(left), remove=remove, insert=insert
                    )
                )
                break
            start -= len(piece)
        else:
            raise ValueError(f"This change to {file} is inside another topic's edit: {insert[:200]!r}")
    return found


def _changes(old: str, new: str) -> Iterator[tuple[int, int, str]]:
    """Offset, characters removed and text inserted. Of a changed line, only the words that differ count."""
    olds, news = (re.findall(r".*\n|.+", text) for text in (old, new))
    for kind, a, b, c, d in SequenceMatcher(None, olds, news, autojunk=False).get_opcodes():
        if kind != "equal":
            gone, come = (re.findall(r"\w+|\W", "".join(lines)) for lines in (olds[a:b], news[c:d]))
            head = _common(gone, come)
            tail = _common(gone[head:][::-1], come[head:][::-1])
            removed, inserted = ("".join(words[head : len(words) - tail]) for words in (gone, come))
            yield len("".join(olds[:a] + gone[:head])), len(removed), inserted


def _common(these: list[str], those: list[str]) -> int:
    return len(list(takewhile(lambda pair: pair[0] == pair[1], zip(these, those, strict=False))))
