"""Finds the sweep that gives each of a list of jobs exactly its own command, files and variables."""

import re
import shlex
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from tidepool.model.rows import Row, as_sent, filled, may_be_a_column, names_in

_MARKED = re.compile("\0([^\0]+)\0")
_TASK = "task"


@dataclass(frozen=True)
class Job:
    """What may differ between the jobs of a sweep."""

    command: list[str]
    inputs: list[str]
    results: list[str]
    env: dict[str, str]

    def texts(self) -> dict[str, str]:
        """Each under the name that a column of its own would have."""
        found: dict[str, str] = {}
        self.changed(found.setdefault)
        return found

    def changed(self, change: Callable[[str, str], str]) -> "Job":
        command, inputs, results = (
            [change(f"{kind}{number}", text) for number, text in enumerate(texts)]
            for kind, texts in (("word", self.command), ("input", self.inputs), ("result", self.results))
        )
        env = {name: change(f"env_{name}", value) for name, value in self.env.items()}
        return Job(command, inputs, results, env)


def marked(variable: str) -> str:
    """Stands for its value in a pattern."""
    return f"\0{variable}\0"


def sweep_of(
    jobs: Sequence[Job], variables: Sequence[Row], pattern: Job, counter: str
) -> dict[str, Any] | None:
    """A job file's settings, or None if the jobs differ in more than their texts.

    `pattern` is a job made with `marked` variables, of which `counter` is the job's number. It is only a
    guess: wherever it does not give every job's own text, that text gets a column.
    """
    if len({len(job.command) for job in jobs}) > 1:
        jobs = [replace(job, command=in_shell(job.command)) for job in jobs]
    texts = [job.texts() for job in jobs]
    if any(each.keys() != texts[0].keys() for each in texts):
        return None
    names = {} if any(_TASK in each for each in variables) else {counter: _TASK}
    rows = [{names.get(name, name): value for name, value in each.items()} for each in variables]
    guesses = pattern.texts()

    def template(place: str, first: str) -> str:
        for guess in (first, guesses.get(place, first)):
            found = _template(guess, names)
            if all(
                filled(as_sent(found, row), row) == own[place] for row, own in zip(rows, texts, strict=True)
            ):
                return found
        column = place + "_" * any(place in row for row in rows)
        for row, own in zip(rows, texts, strict=True):
            row[column] = own[place]
        return f"{{{column}}}"

    sweep = jobs[0].changed(template)
    columns = dict.fromkeys(
        name for text in sweep.texts().values() for name in names_in(text) if name in rows[0]
    )
    if not columns:
        return vars(jobs[0]) | {"array": len(jobs) if len(jobs) > 1 else None}
    if names and list(columns) == [_TASK]:
        if any(_TASK in names_in(path) for path in (*sweep.inputs, *sweep.results)):
            return vars(sweep) | {"array": len(jobs)}
        return vars(_numbered_by_shell(sweep)) | {"array": len(jobs)}
    return vars(sweep) | {"each": [{name: row.get(name, "") for name in columns} for row in rows]}


def in_shell(words: Sequence[str], redirection: str = "") -> list[str]:
    return ["sh", "-c", f"exec {shlex.join(words)}{redirection}"]


def escaped(text: str) -> str:
    """So that a sweep takes none of its braces for a column."""
    return re.sub(r"(?<!\$)\{([^{}]+)\}", lambda m: f"{{{m[0]}}}" if may_be_a_column(m[1]) else m[0], text)


def _template(text: str, names: Mapping[str, str]) -> str:
    return _MARKED.sub(lambda m: f"{{{names.get(m[1], m[1])}}}", escaped(text))


def _numbered_by_shell(sweep: Job) -> Job:
    """An array that names `{task}` in no path is not a sweep."""
    job = sweep.changed(lambda _, text: filled(as_sent(text, ()), {_TASK: "\0"}))
    varying = [f"{name}={value}" for name, value in job.env.items() if "\0" in value]
    words = (
        '"$TIDEPOOL_TASK"'.join(part and shlex.quote(part) for part in word.split("\0")) or "''"
        for word in (*["env"] * bool(varying), *varying, *job.command)
    )
    env = {name: value for name, value in job.env.items() if "\0" not in value}
    return replace(job, command=["sh", "-c", f"exec {' '.join(words)}"], env=env)
