"""The rows of a sweep, and how `{column}` takes a row's value. A value is never read as anything but text."""

import re
from collections.abc import Iterator, Mapping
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
