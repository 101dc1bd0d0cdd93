"""A sweep's table, read from a CSV or TSV file as spreadsheets save them. Every value stays text."""

import csv
import io
import logging
import math
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from difflib import get_close_matches
from itertools import islice, tee
from pathlib import Path

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import MAX_ARRAY
from tidepool.model.rows import Row, formatted_column, may_be_a_column, names_in

MAX_FILE_BYTES = 256 << 20
SEPARATORS = ",\t;"
MOST_TITLE_ROWS = 20
_OWN_SEPARATOR = re.compile(r'"?sep=([^"\r\n])"?[\r\n]')  # a first line that Excel obeys
_AS_DISPLAYED = re.compile(  # 1,5 or 1.234,5 or 1 200 or (3), a typographic minus, and a formula's errors
    r"[-+]?[\d.]+[,\xa0\u202f]\d[\d.,\xa0\u202f]*([eE][-+]?\d+)?|\([\d.,]+\)|\u2212[\d.,]+"
    r"|#(N/A|[A-Z/0]+[!?])"
)
_COMMENT = re.compile(r"#(?![0-9a-fA-F]{6,8}$)")  # and not a colour
TOTAL = re.compile(r"(grand )?totals?:?", re.IGNORECASE)

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Table:
    rows: list[Row]
    places: list[str]  # of each row, for messages
    name: str = "The table"

    @classmethod
    def of(cls, rows: Iterable[Mapping[str, object]]) -> "Table":
        texts = [{str(name): str(value) for name, value in row.items() if value is not None} for row in rows]
        return cls(texts, [f"Row {number}" for number in range(1, len(texts) + 1)])

    @classmethod
    def of_tasks(cls, count: int) -> "Table":
        return cls.of({"task": task} for task in range(count))

    def __iter__(self) -> Iterator[tuple[str, Row]]:
        return zip(self.places, self.rows, strict=True)

    def number_rows(self, templates: Iterable[str]) -> None:
        """`{task}` is the job's number in its array, unless a column has that name."""
        if any("task" in names_in(each) for each in templates) and not any("task" in r for r in self.rows):
            for task, row in enumerate(self.rows):
                row["task"] = str(task)

    def require_columns(self, templates: Iterable[str]) -> list[str]:
        """Returns those that are used. What else stands in braces must not look like a column's name."""
        if not 0 < len(self.rows) <= MAX_ARRAY:
            raise _invalid(f"{self.name} needs a header and from 1 to {MAX_ARRAY:,} rows below it.")
        columns = list(dict.fromkeys(name for row in self.rows for name in row))
        names = dict.fromkeys(name for template in templates for name in names_in(template))
        for name in names:
            if column := formatted_column(name, columns):
                raise _invalid(
                    f"{{{name[:80]}}} has a format, but a value is only text. Write {{{column[:80]}}}, or "
                    f"add a column in that form. For the braces themselves, write {{{{{name[:80]}}}}}."
                )
            if name not in columns and (may_be_a_column(name) or _close(name, columns)):
                known = ", ".join(map(repr, columns[:30]))
                hint = f"Did you mean {{{close}}}? " if (close := _close(name, columns)) else ""
                raise _invalid(
                    f"{self.name} has no column {name[:80]!r}, only {known}. {hint}"
                    f"For the braces themselves, write {{{{{name[:80]}}}}}."
                )
        used = [name for name in names if name in columns]
        for place, row in self:
            for name in used:
                if name not in row or "\0" in row[name]:
                    raise _invalid(f"{place} has no text in the column {name!r}.")
        return used


def read_finished_table(path: Path | str, templates: Sequence[str]) -> Table:
    """One that is still being written is refused, as an input is."""
    from tidepool.files.sources import gather
    from tidepool.files.stillness import require_unchanged, watch_writers

    listed = list(gather([("table", Path(path).absolute())]).values()) if Path(path).is_file() else []
    table = read_table(path, templates)
    watch_writers(listed)
    require_unchanged(listed, folders=False)
    return table


def read_table(path: Path | str, templates: Sequence[str] = ()) -> Table:
    """The columns that `templates` name tell the header from any title above it, and so the separator too."""
    text = text_of(path)
    wanted = {name for template in templates for name in names_in(template)}
    separator, start = find_header(text, path, lambda cells: len(wanted.intersection(map(str.strip, cells))))
    below = ((line, cells) for line, cells in records(text, separator, path) if line >= start)
    _, header = next(below, (0, []))
    columns = _without_spare([name.strip() for name in header])
    for name, count in Counter(filter(None, columns)).items():
        if count > 1:
            raise _invalid(f"{path}, line {start}: {count} columns are called {name[:80]!r}. Rename them.")
    table = Table([], [], str(path))
    for line, cells in islice(below, MAX_ARRAY + 1):
        table.places.append(place := f"{path}, line {line} (row {len(table.rows) + 1})")
        if any(map(str.strip, cells[len(columns) :])):  # a note there cannot be told from a shifted value
            raise _invalid(
                f"{place} has more values than the header. Put quotes around one that has {separator!r}, "
                "or name every column."
            )
        if len(header) > 1 and _without_spare([cell.strip() for cell in cells]) == columns:
            raise _invalid(f"{place} repeats the header. Delete it.")
        table.rows.append({name: cell for name, cell in zip(columns, cells, strict=False) if name})
    _refuse_rows_that_are_no_jobs(table)
    table.number_rows(templates)
    used = table.require_columns(templates)
    if start > find_header(text, path, lambda _: 0)[1]:
        log.warning("%s: line %d is taken as the header, and all above it is left out.", path, start)
    for doubt in _doubts(table, used):
        log.warning("%s", doubt)
    return table


def _without_spare(cells: list[str]) -> list[str]:
    return cells[: max((at + 1 for at, cell in enumerate(cells) if cell), default=0)]


def find_header(text: str, path: Path | str, score: Callable[[list[str]], int]) -> tuple[str, int]:
    """The separator and the line whose cells score best, or else the first line."""
    own = _OWN_SEPARATOR.match(text)
    candidates = (
        (score(cells), -line, len(cells), separator)
        for separator in (own[1] if own else SEPARATORS)
        for line, cells in islice(records(text, separator, path, strict=False), bool(own), MOST_TITLE_ROWS)
    )
    _, above, _, separator = max(candidates, key=lambda each: each[:3], default=(0, 0, 0, ","))
    return separator, -above


def _refuse_rows_that_are_no_jobs(table: Table) -> None:
    """To skip one would be a guess too."""
    firsts = [next(iter(row.values()), "") for row in table.rows]
    comments = [
        at for at, cell in enumerate(firsts) if _COMMENT.match(cell) and not _AS_DISPLAYED.match(cell)
    ]
    if 0 < len(comments) < len(firsts):
        advice = "Delete it, or put another column first if it is a job."
        raise _invalid(f"{table.places[comments[0]]} starts with #, as a comment does. {advice}")
    if len(firsts) > 2 and TOTAL.fullmatch(firsts[-1]):
        for name in table.rows[-1]:
            with suppress(KeyError, ValueError, OverflowError):
                *parts, total = (float(row[name]) for row in table.rows)
                if total and math.isclose(math.fsum(parts), total):
                    raise _invalid(f"{table.places[-1]} is the total of {name!r}. Delete it, or rename it.")


def _doubts(table: Table, used: list[str]) -> Iterator[str]:
    """The first of each kind in each column. Any of them may be meant."""
    if not used:
        yield f"No column of {table.name} is used. Name one in braces in the command, as in {{column}}."
    for name in used:
        for place, _ in islice((each for each in table if not each[1][name]), 1):
            yield f"{place} has nothing in {name!r}. If it is no job, delete it."
        for place, row in islice((each for each in table if _AS_DISPLAYED.fullmatch(each[1][name])), 1):
            yield f"{place}: the job gets {row[name]!r} as it stands, which few programs take for a number."
    if TOTAL.fullmatch(next(iter(table.rows[-1].values()), "")):
        yield f"{table.places[-1]} looks like a total. If it is no job, delete it."


def text_of(path: Path | str) -> str:
    try:
        with open(path, "rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
        if len(content) > MAX_FILE_BYTES:
            raise TidepoolError(
                Code.TOO_LARGE, f"{path} is over {MAX_FILE_BYTES >> 20} MB. Is it the right file?"
            )
        return re.sub("(?<![^\r\n])\ufeff", "", content.decode())  # each file of a `cat` may have a mark
    except OSError as error:
        raise _invalid(f"Cannot read {path}: {error.strerror}.") from None
    except UnicodeDecodeError as error:
        line = content.count(b"\n", 0, error.start) + 1
        raise _invalid(f'{path}, line {line}: not UTF-8. Save the sheet as "CSV UTF-8".') from None


def records(
    text: str, separator: str, path: Path | str, strict: bool = True
) -> Iterator[tuple[int, list[str]]]:
    """Those that are not blank, each with the line that it starts on. Only quotes keep outer spaces."""
    lines, again = tee(io.TextIOWrapper(io.BytesIO(text.encode()), "utf-8"))  # a quarter of a `StringIO`
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=strict)
    cell = re.compile(rf'(?: *("(?:[^"]|"")*+"))?[^{re.escape(separator)}]*.?', re.DOTALL)
    line = 1
    try:
        for cells in reader:
            written = "".join(islice(again, reader.line_num + 1 - line))
            if any(map(str.strip, cells)):
                quoted = zip(cells, cell.findall(written), strict=False)
                yield line, [each if is_quoted else each.strip(" \xa0") for each, is_quoted in quoted]
            line = reader.line_num + 1
    except csv.Error as error:
        if strict:
            raise _invalid(f"{path}, line {line}: {error}. Check its quotes.") from None


def _close(name: str, columns: list[str]) -> str:
    folded = {column.casefold(): column for column in columns}
    return next((folded[each] for each in get_close_matches(name[:200].casefold(), folded, 1, 0.8)), "")


def _invalid(message: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, message)
