"""Plain text for a terminal. Whatever a user or a host wrote is shown, never interpreted."""

from collections.abc import Iterable, Sequence

import click


def printable(text: str) -> str:
    """The text with control characters spelt out, so that it can neither move the cursor nor fake a line."""
    if text.isprintable():
        return text
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)


def table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Aligned columns. None is shown as a dash."""
    cells = [list(headings), *([_cell(value) for value in row] for row in rows)]
    widths = [max(len(row[column]) for row in cells) for column in range(len(headings))]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def print_json(value: object) -> None:
    import msgspec

    click.echo(msgspec.json.format(msgspec.json.encode(value)))


def _cell(value: object) -> str:
    return "-" if value is None else printable(str(value))
