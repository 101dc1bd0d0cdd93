"""Our changes to CRIU. An edit gives a position, as a patch would quote lines that are under the GPL."""

import tomllib
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).with_name("edits")
HEADERS = "include/tidepool"  # where CRIU's tree has the C files of FOLDER


@dataclass(frozen=True, kw_only=True)
class Edit:
    why: str
    file: str
    line: int  # of the unchanged file, from 1
    column: int = 0
    remove: int = 0  # characters
    insert: str = ""

    def offset(self, text: str) -> int:
        return len(text) - len(text.split("\n", self.line - 1)[-1]) + self.column


def topics() -> dict[str, list[Edit]]:
    return {
        path.stem: [Edit(**edit) for edit in tomllib.loads(path.read_text()).get("edit", [])]
        for path in sorted(FOLDER.glob("*.toml"))
    }


def pieces(text: str, edits: Iterable[Edit]) -> list[tuple[int | None, str]]:
    """The edited text. Each piece has its offset in the unchanged text, or None if it is ours."""
    done = 0
    found: list[tuple[int | None, str]] = []
    for edit in sorted(edits, key=lambda edit: (edit.line, edit.column, edit.remove)):
        if (offset := edit.offset(text)) < done:
            raise ValueError(f"Two edits overlap at {edit.file}:{edit.line}")
        found += [(done, text[done:offset]), (None, edit.insert)]
        done = offset + edit.remove
    return [*found, (done, text[done:])]


def edited_files(pristine: Path, by_topic: dict[str, list[Edit]]) -> dict[str, str]:
    by_file: dict[str, list[Edit]] = {}
    for edits in by_topic.values():
        for edit in edits:
            by_file.setdefault(edit.file, []).append(edit)
    return {
        file: "".join(piece for _, piece in pieces((pristine / file).read_text(), edits))
        for file, edits in by_file.items()
    }
