"""Reads a TOML file into a msgspec struct. Every refusal names the file, the line and a remedy.

A struct may check itself in `__post_init__`, by raising `BadValue` or `ValueError`.
"""

import bisect
import io
import re
import tomllib
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

import msgspec
from msgspec import inspect

from tidepool.model.errors import Code, TidepoolError

MAX_FILE_BYTES = 1 << 20
_LONGEST_VALUE_LINES = 200  # bounds the search for a line; beyond it the number is approximate
# The parser's time and memory grow with the square of a dotted key's length.
_KEY_PART = r"""[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+"""
_DEEP_KEY = re.compile(rf"(?:^|[{{,\[])(?:{_KEY_PART}\.){{64}}", re.MULTILINE)

T = TypeVar("T")
Place: TypeAlias = tuple[str | int, ...]  # the keys and indexes that lead to a value

_TYPE_WORDS = {
    "str": "text in quotes",
    "int": "a whole number",
    "float": "a number",
    "bool": "true or false",
    "array": "a list in [brackets]",
    "object": "a table",
}


class BadValue(Exception):
    def __init__(self, place: Place, problem: str) -> None:
        super().__init__(problem)
        self.place = place


def read_toml(path: Path, kind: type[T]) -> T:
    return parse_toml(read_text(path), kind, str(path))


def read_text(path: Path) -> str:
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise TidepoolError(Code.INVALID, f"Cannot read {path}: {error.strerror}.") from None
    if len(content) > MAX_FILE_BYTES:
        raise TidepoolError(Code.TOO_LARGE, f"{path} is over 1 MB. Is it the right file?")
    try:
        return io.TextIOWrapper(io.BytesIO(content), "utf-8-sig").read()  # which takes any line ends
    except UnicodeDecodeError as error:
        line = content.count(b"\n", 0, error.start) + 1
        raise TidepoolError(
            Code.INVALID, f"{path}, line {line}: not UTF-8. Save the file as UTF-8."
        ) from None


def parse_toml(text: str, kind: type[T], source: str) -> T:
    """`source` is what messages call the text."""
    if deep := _DEEP_KEY.search(text):
        line = text.count("\n", 0, deep.end()) + 1
        raise TidepoolError(
            Code.INVALID, f"{source}, line {line}: a key has too many dots. Is it the right file?"
        )
    try:
        table = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise TidepoolError(Code.INVALID, f"{source}, {_syntax_problem(text, error)}") from None
    try:
        result: T = _read(table, inspect.type_info(kind), ())
        return result
    except BadValue as error:
        where = f"{source}, line {_line_of(text, error.place)}" if error.place else source
        raise TidepoolError(Code.INVALID, f"{where}: {error}") from None


def _read(value: Any, kind: inspect.Type, place: Place) -> Any:
    """Parses units and builds structs, innermost first. A struct checks its own plain values."""
    match kind, value:
        case inspect.Metadata(extra={"parse": parse}), _:
            if isinstance(value, list | dict | bool):
                raise BadValue(place, f"`{_key(place)}` must be {_TYPE_WORDS['str']}.")
            try:
                return parse(str(value))
            except TidepoolError as error:
                raise BadValue(place, f"`{_key(place)}`: {error}") from None
        case inspect.Metadata(type=inner), _:
            return _read(value, inner, place)
        case inspect.UnionType(types=(inner, inspect.NoneType())), _:
            return _read(value, inner, place)
        case inspect.EnumType(cls=choices), str() if value not in (names := [each.value for each in choices]):
            raise BadValue(place, f"`{_key(place)}` must be one of {', '.join(names)}, not {value[:40]!r}.")
        case _, dict() if _holds_tables(kind):
            raise BadValue(place, f"there may be several of `{_key(place)}`, so use [[double brackets]].")
        case inspect.CollectionType(item_type=inner), list():
            return [_read(item, inner, (*place, index)) for index, item in enumerate(value)]
        case inspect.DictType(value_type=inner), dict():
            return {key: _read(item, inner, (*place, key)) for key, item in value.items()}
        case inspect.StructType() as struct, dict():
            return _read_struct(value, struct, place)
    return value


def _read_struct(table: dict[str, Any], kind: inspect.StructType, place: Place) -> Any:
    fields = {field.encode_name: field for field in kind.fields}
    for key in table:
        if key not in fields:
            from difflib import get_close_matches

            close = get_close_matches(key.lower().replace("-", "_"), fields, n=1)
            advice = f"Did you mean `{close[0]}`?" if close else f"The keys here are {', '.join(fields)}."
            raise BadValue((*place, key), f"unknown key `{key[:60]}`. {advice}")
    for key, field in fields.items():
        if field.required and key not in table:
            opening = f"[[{key}]]" if _holds_tables(field.type) else f"{key} ="
            raise BadValue(place, f"`{key}` is missing. Add a line that begins `{opening}`.")
    values = {key: _read(value, fields[key].type, (*place, key)) for key, value in table.items()}
    try:
        return msgspec.convert(values, kind.cls)
    except BadValue as error:
        raise BadValue((*place, *error.place), str(error)) from None
    except msgspec.ValidationError as error:
        problem, _, path = str(error).partition(" - at `$")
        inside = [key or int(index) for key, index in re.findall(r"\.(\w+)|\[(\d+)\]", path)]
        subject = f"`{_key(tuple(inside))}`: " if inside else ""
        raise BadValue((*place, *inside), subject + _in_plain_words(problem)) from None


def _holds_tables(kind: inspect.Type) -> bool:
    return isinstance(kind, inspect.CollectionType) and isinstance(kind.item_type, inspect.StructType)


def _in_plain_words(problem: str) -> str:
    problem = re.sub(r"`(\w+)(?: \| null)?`", lambda match: _TYPE_WORDS.get(match[1], match[0]), problem)
    return problem.replace("Expected", "expected").replace(", got", ", not").rstrip(".") + "."


def _key(place: Place) -> str:
    return next(step for step in reversed(place) if isinstance(step, str))


def _syntax_problem(text: str, error: Exception) -> str:
    lines = text.rstrip().split("\n")
    found = re.search(r"at line (\d+)", str(error))
    number = min(int(found[1]), len(lines)) if found else _valid_prefix(lines, len(lines))[0] + 1
    line = lines[min(number, len(lines)) - 1].strip()
    if "token" in line:  # people pass such messages on
        line = re.sub(r"[\w-]{16,}", "...", line)
    problem = re.sub(r" \(at .*\)$", "", str(error))
    if "overwrite" in problem or "twice" in problem:
        advice = "Give each key only once."
    elif line.startswith("```"):
        advice = "Remove the lines of ``` that came with it."
    elif (bare := re.fullmatch(r"([\w-]+) *= *([\w./:-][\w./: -]*)", line)) and line.isprintable():
        advice = f'Put text in quotes: {bare[1]} = "{bare[2][:80]}"'
    elif re.search("[\u2018\u2019\u201c\u201d]", line):
        advice = 'Use straight quotes (").'
    elif not line.replace("\t", " ").isprintable():
        advice = "It has an invisible character, perhaps from pasting. Type the line again."
    elif "\\" in line:
        advice = "Put text that has backslashes in 'single quotes'."
    else:
        advice = 'Write key = "text", key = 2 or key = ["a", "b"], and close every quote and bracket.'
    return f"line {number}: not valid TOML ({problem}): {line[:80]!r}. {advice}"


def _line_of(text: str, place: Place) -> int:
    """The parser keeps no positions, so find the shortest beginning of the file that has the value."""
    lines = text.split("\n")

    def has_value(count: int) -> bool:
        value: Any = _valid_prefix(lines, count)[1]
        try:
            for step in place:
                value = value[step]
        except LookupError:
            return False
        return True

    last_line = bisect.bisect_left(range(len(lines)), True, key=has_value)
    return _valid_prefix(lines, last_line - 1)[0] + 1


def _valid_prefix(lines: list[str], count: int) -> tuple[int, dict[str, Any]]:
    """The most lines, up to `count`, that are whole TOML, and what they hold."""
    for length in range(count, max(count - _LONGEST_VALUE_LINES, 0), -1):
        try:
            return length, tomllib.loads("\n".join(lines[:length]) + "\n")
        except (ValueError, RecursionError):
            continue
    return max(count - _LONGEST_VALUE_LINES, 0), {}
