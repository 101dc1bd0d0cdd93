"""The rows of a sweep, and how `{column}` takes a row's value. A value is never read as anything but text."""

import re
from collections.abc import Collection, Iterator, Mapping
from typing import TypeAlias

from msgspec.structs import replace

from tidepool.model import globs
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import MAX_SPEC_BYTES, check_spec
from tidepool.model.spec import JobSpec

Row: TypeAlias = dict[str, str]

PAGE_ROWS = 250  # in each part of a table's bundle

# `{{name}}` stands for `{name}` itself, and `${name}` is left to the shell.
_BRACES = re.compile(r"\{\{([^{}]+)\}\}|(?<!\$)\{([^{}]+)\}")
is_name = re.compile(r"[^\W\d][\w-]*").fullmatch
_FORMATTED = re.compile(
    r"([^:!]+)(?=[:!].)(?:![rsa])?(?::(?:.?[<>=^])?[-+#]?\d*[,_]?(?:\.\d+)?[bdeEfFgGosxX%]?)?"
)
_HEADING = re.compile(r"(?!(?:printf?|exit|next|getline|return)\b|.*\.\.)[\w%#][\w .%#°/^?()\[\]-]*(?<! )")


def may_be_a_column(text: str) -> bool:
    """As `dose (mg)` or `2020` may. A range, a count of repeats or a program for awk may not."""
    return bool(is_name(text) or (_HEADING.fullmatch(text) and not re.fullmatch("[0-9]{1,3}", text)))


def formatted_column(text: str, columns: Collection[str]) -> str | None:
    """The `alpha` of `alpha:.2f`, as Python would format it."""
    found = _FORMATTED.fullmatch(text)
    return found[1] if found and text not in columns and found[1] in (*columns, "task") else None


def as_sent(template: str, columns: Collection[str]) -> str:
    """`filled` leaves such braces alone unless they name a column, so their doubling is undone beforehand."""

    def single(found: re.Match[str]) -> str:
        is_kept = not found[1] or found[1] in columns or is_name(found[1]) or not may_be_a_column(found[1])
        is_kept = is_kept and not formatted_column(found[1] or "", columns)
        return found[0] if is_kept else found[0][1:-1]

    return _BRACES.sub(single, template)


def spec_as_sent(spec: JobSpec, columns: Collection[str]) -> JobSpec:
    return replace(
        spec,
        command=tuple(as_sent(word, columns) for word in spec.command),
        env={name: as_sent(value, columns) for name, value in spec.env.items()},
        results=tuple(as_sent(each, columns) for each in spec.results),
    )


def names_in(template: str) -> Iterator[str]:
    """All that stands in single braces, be it a column or a program for awk."""
    return (found[2] for found in _BRACES.finditer(template) if found[2])


def filled(template: str, row: Mapping[str, str]) -> str:
    def value(found: re.Match[str]) -> str:
        if escaped := found[1]:
            return found[0][1:-1] if escaped in row or is_name(escaped) else found[0]
        return row.get(found[2], found[0])

    return _BRACES.sub(value, template)


def spec_for(spec: JobSpec, row: Row) -> JobSpec:
    """Raises if the row's values make it one that could not have been submitted."""
    paths = (each.path + each.name for each in spec.excerpts)
    templates = (*spec.command, *spec.env.values(), *spec.results, *paths)
    if sum(len(row.get(name, "")) for each in templates for name in names_in(each)) > MAX_SPEC_BYTES:
        raise TidepoolError(Code.INVALID, "The row's values are too long. Put them in input files.")
    literal = {name: globs.literal(value) for name, value in row.items()} if spec.results else row
    own = replace(
        spec,
        command=tuple(filled(word, row) for word in spec.command),
        env={name: filled(value, row) for name, value in spec.env.items()},
        results=tuple(filled(each, literal) for each in spec.results),
        excerpts=tuple(
            replace(each, path=filled(each.path, row), name=filled(each.name, row)) for each in spec.excerpts
        ),
    )
    check_spec(JobSpec(own.command, results=own.results, env=own.env))
    return own


def filled_command(command: tuple[str, ...], row: Row | None) -> tuple[str, ...]:
    """To show. A row that makes no valid command fails its job, which says why."""
    try:
        return spec_for(JobSpec(command), row).command if row else command
    except TidepoolError:
        return command
