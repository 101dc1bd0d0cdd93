"""HTCondor's submit language: statements, macros, and the jobs that each `queue` makes."""

import glob
import os
import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from tidepool.client.convert.conversion import NO_EQUIVALENT, Conversion
from tidepool.config.reader import read_text
from tidepool.model.limits import MAX_ARRAY, MAX_SPEC_BYTES

_ASSIGNMENT = re.compile(r"(\+?[\w.]+)\s*=\s*(.*)")
_QUEUE = re.compile(
    r"queue\b\s*(?P<count>[0-9]+\b|\$\(.*?\))?(?:(?P<names>[\w\s,]*?)\b(?P<how>in|from|matching)\b\s*"
    r"(?:(?P<only>files|dirs)\s+)?"
    r"(?:\[(?P<slice>(?:-?[0-9]+)?(?::(?:-?[0-9]+)?)(?::[1-9][0-9]*)?)\])?\s*(?P<items>.*))?",
    re.IGNORECASE,
)
_MACRO = re.compile(r"\$(\$|[A-Za-z_]*)\(([^()]*(?:\([^()]*\)[^()]*)*)\)")
_SEPARATOR = re.compile(r"\s*,\s*|\s+")
_DEEPEST = 16  # macros within macros


class Statement(NamedTuple):
    line: int
    value: str


@dataclass
class Queue:
    """One `queue` statement, with the definitions that stand at it."""

    conversion: Conversion
    line: int
    statements: dict[str, Statement]
    jobs: list[dict[str, str]] = field(default_factory=list)  # the variables of each
    used: set[str] = field(default_factory=set)  # as macros

    def value(self, key: str, variables: Mapping[str, str], depth: int = 0) -> str:
        if key in variables:
            return self.expand(Statement(self.line, variables[key]), variables, depth)
        return self.expand(self.statements[key], variables, depth) if key in self.statements else ""

    def expand(self, statement: Statement, variables: Mapping[str, str], depth: int = 0) -> str:
        def replacement(macro: re.Match[str]) -> str:
            function, inside = macro[1].upper(), self.expand(Statement(line, macro[2]), variables, depth + 1)
            name, *extra = (each.strip() for each in re.split("[:,]", inside, maxsplit=1))
            self.used.add(key := name.lower())
            if function == "ENV":
                self.conversion.remark(line, f"{macro[0]!r} has the value that it has here and now.")
                return os.environ.get(name, "".join(extra))
            if key in variables or key in self.statements:
                plain = self.value(key, variables, depth + 1) or ("" if function else "".join(extra))
                if (value := _applied(function, plain, *extra)) is not None:
                    return value
            elif not function:
                if extra or key == "dollar":
                    return extra[0] if extra else "$"
                value = "0" if key in ("cluster", "clusterid") else ""
                self.conversion.remark(line, f"{macro[0]!r} is not known here, and became {value!r}.")
                return value
            if "\0" not in "".join(variables.values()):  # or it may work for real values
                self.conversion.remark(line, f"Its ${macro[1]}() was left as it is.")
            return macro[0]

        line = statement.line
        if depth > _DEEPEST or len(text := _MACRO.sub(replacement, statement.value)) > MAX_SPEC_BYTES:
            raise self.conversion.refusal(line, "Its macros never end.")
        return text


def read_queues(conversion: Conversion) -> list[Queue]:
    lines, statements, queues = _logical_lines(conversion.lines), dict[str, Statement](), list[Queue]()
    for number, text in lines:
        if assignment := _ASSIGNMENT.fullmatch(text):
            key = re.sub(r"^my\.", "+", assignment[1].lower())
            earlier = statements[key].value if key in statements else ""
            parts = re.split(rf"\$\({re.escape(key)}\)", assignment[2], flags=re.IGNORECASE)
            statements[key] = Statement(number, earlier.join(parts))
        elif statement := _QUEUE.fullmatch(re.sub(r"\s+#.*", "", text)):
            queue = Queue(conversion, number, dict(statements))
            _add_jobs(queue, statement, lines, first=sum(len(each.jobs) for each in queues))
            queues.append(queue)
        elif re.match(r"(if|elif|else|endif|include|queue)\b", text, re.IGNORECASE):
            raise conversion.refusal(number, "It cannot be followed here. Write out the lines that apply.")
        else:
            conversion.remark(number, NO_EQUIVALENT)
    if not queues:
        raise conversion.refusal(len(conversion.lines), "The file ends without a `queue` of its own.")
    for each in statements.values():
        if each.line > queues[-1].line:
            conversion.remark(each.line, "No `queue` follows it.")
    return queues


def _logical_lines(lines: list[str]) -> Iterator[Statement]:
    first, parts = 0, list[str]()
    for number, line in enumerate(map(str.strip, [*lines, ""]), 1):
        if not line.startswith("#"):
            first = first if parts else number
            parts.append(line.removesuffix("\\"))
            if not line.endswith("\\"):
                if text := "".join(parts).strip():
                    yield Statement(first, text)
                parts = []


def _add_jobs(queue: Queue, statement: re.Match[str], lines: Iterator[Statement], first: int) -> None:
    count = queue.expand(Statement(queue.line, statement["count"] or "1"), {})
    names = re.findall(r"\w+", (statement["names"] or "").lower()) or ["item"]
    items = list(enumerate(_items(queue, statement, lines) if statement["how"] else [""]))
    if statement["slice"]:
        items = items[slice(*(int(each) if each else None for each in statement["slice"].split(":")))]
    if not (re.fullmatch("[0-9]{1,9}", count) and 0 < int(count) * len(items) <= MAX_ARRAY - first):
        raise queue.conversion.refusal(queue.line, f"It must make from 1 to {MAX_ARRAY:,} jobs.")
    for row, item in items:
        values = _SEPARATOR.split(item, maxsplit=len(names) - 1) if len(names) > 1 else [item]
        own = dict.fromkeys(names, "") | dict(zip(names, values, strict=False))
        for step in range(int(count)):
            process = first + len(queue.jobs)
            numbers = {"process": process, "procid": process, "step": step, "row": row, "itemindex": row}
            queue.jobs.append({k: str(n) for k, n in numbers.items() if k not in queue.statements} | own)


def _items(queue: Queue, statement: re.Match[str], lines: Iterator[Statement]) -> list[str]:
    conversion, how = queue.conversion, statement["how"].lower()
    text, folder = queue.expand(Statement(queue.line, statement["items"]), {}), conversion.path.parent
    if text.startswith("("):
        while not (text.endswith(")") and (how != "from" or "\n" not in text or text.endswith("\n)"))):
            if not (more := next(lines, None)):
                raise conversion.refusal(queue.line, "Its list is never closed.")
            text += "\n" + more.value
        text = text[1:-1]
    elif how == "from":
        if text.endswith("|"):
            raise conversion.refusal(queue.line, "Save that command's output in a file, and name the file.")
        text = read_text(folder / text)
    items = [each.strip() for each in (text.split("\n") if how == "from" else _SEPARATOR.split(text))]
    if how != "matching":
        return list(filter(None, items))
    wanted = {"files": os.path.isfile, "dirs": os.path.isdir}.get((statement["only"] or "").lower())
    found = (path for pattern in items for path in sorted(glob.glob(pattern, root_dir=folder)))
    marked = (path.rstrip("/") + "/" * os.path.isdir(folder / path) for path in dict.fromkeys(found))
    return [path for path in marked if not wanted or wanted(folder / path)]


def _applied(function: str, value: str, form: str = "%d") -> str | None:
    """None for a function that is not known here, or a value that it cannot take."""
    if function == "INT" and re.fullmatch(r"%0?[0-9]?d", form):
        terms = value.replace(" ", "")
        if re.fullmatch(r"-?[0-9]{1,18}([-+][0-9]{1,18})*", terms):
            return form % sum(map(int, re.findall(r"-?[0-9]+", terms)))
    if re.fullmatch("F[PNX]+", function):
        folder, slash, name = value.rpartition("/")
        parts = zip("PNX", (folder + slash, *os.path.splitext(name)), strict=True)
        return "".join(part for letter, part in parts if letter in function)
    return None if function else value
