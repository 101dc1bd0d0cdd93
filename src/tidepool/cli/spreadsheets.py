"""CSV in which no cell can be taken for a formula."""

import csv
import io
import re
from collections.abc import Iterable, Sequence

import click

from tidepool.cli.text import printable

# Also after a semicolon, at which a spreadsheet of some countries would split the line.
_FORMULA = re.compile(r"(^|;)(?=[\s\"]*[-+=@])")

csv_option = click.option("--csv", "as_csv", is_flag=True, help="Print CSV, for a spreadsheet.")


def print_csv(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """In UTF-8, and if need be with the mark without which Excel would not read it so."""
    text = io.StringIO()
    safe = ([_as_text(cell) if isinstance(cell, str) else cell for cell in row] for row in rows)
    csv.writer(text, lineterminator="\n").writerows([headings, *safe])
    click.echo(text.getvalue().encode("utf-8" if text.getvalue().isascii() else "utf-8-sig"), nl=False)


def _as_text(cell: str) -> str:
    return _FORMULA.sub(r"\1'", printable(cell))
