"""Plain text for a terminal. Whatever a user or a host wrote is shown, never interpreted."""

import re
import time
from collections.abc import Iterable, Sequence

import click
import msgspec

JOIN_TOKEN = re.compile(r"tidepool1-[\w-]{60,}")


def without_tokens(message: str) -> str:
    """An error may quote an argument that was put in the wrong place."""
    return JOIN_TOKEN.sub("tidepool1-...", message)


def printable(text: str) -> str:
    """The text with control characters spelt out, so that it can neither move the cursor nor fake a line."""
    if text.isprintable():
        return text
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)


def utc(wall: float | None) -> str | None:
    return None if wall is None else time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(wall))


def note(message: str) -> None:
    """Tell the user something on stderr, which keeps stdout for the command's answer."""
    click.echo(printable(message), err=True)


def fields(rows: Iterable[tuple[str, object]]) -> str:
    """One labelled line for each value that is not empty."""
    return "\n".join(f"{label:<10} {_cell(value)}" for label, value in rows if value not in (None, ""))


def table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Aligned columns. An empty value is shown as a dash."""
    cells = [list(headings), *([_cell(value) for value in row] for row in rows)]
    widths = [max(len(row[column]) for row in cells) for column in range(len(headings))]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def print_json(value: object) -> None:
    """In ASCII, since JSON may otherwise hold raw characters that a terminal obeys."""
    import json

    click.echo(json.dumps(msgspec.to_builtins(value), indent=2))


def _cell(value: object) -> str:
    return "-" if value in (None, "") else printable(str(value))


def show_warnings() -> None:
    """Those that packing a user's files gives."""
    import logging

    logging.basicConfig(format="Warning: %(message)s")
