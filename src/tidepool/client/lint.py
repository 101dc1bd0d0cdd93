"""Mistakes in a job that can be seen before it is queued, and that a host could only report obscurely."""

import glob
import os
import re
from collections.abc import Callable, Iterator, Sequence
from fnmatch import fnmatchcase
from functools import cache, partial
from itertools import islice, pairwise
from pathlib import Path, PurePosixPath

from tidepool.client.inputs import as_file_name, input_sources, is_in_pool, templates_of
from tidepool.client.job_file import JobFile
from tidepool.model.job_paths import WORK
from tidepool.model.rows import Row, formatted_column, names_in
from tidepool.model.spec import CONTENTS, EXIT

_SHELL = re.compile(r"(?:^|[\s/])(?:ba|da|k|z|c|tc)?sh(?!\S)")
_WORD = re.compile(r"[^\s\"'`;&|()<>=]+")
_OPTION = re.compile(r"(?<=\s)-\w*o +[a-z]+(?=\s)|(?<=\s)-[\w-]*")  # as in `bash -eo pipefail run`
_SHELL_SYNTAX = re.compile(r"[^\w@%+=:,./-]")
_EXIT_85 = re.compile(r"(?:exit|-eq|-ne|=) 85\b")
_EMPTYING_TEE = re.compile(r"\|&?\s*(tee +(?!-|/dev/|>)[^\s;|&)]+)")
_COMPUTED = re.compile(r"\$\{[^}]*\}|\$\w+|\[\*\]")  # a variable, or a star that has been escaped
_MOST_MATCHES = 200
_MARK = "\ufeff"
_SCRIPT_BYTES = 64 << 10


def lint(job: JobFile, rows: Sequence[Row] = ()) -> Iterator[str]:
    """Each with its remedy. They are warnings, since an odd job may mean it."""
    if rows:
        yield from _of_values_in_scripts(job, rows)
        job = job.for_row(rows[0])
    elif job.array and any(map(_names_the_task, templates_of(job.spec(), ()))):
        yield "{task} is left as it is, since no input or result names it. Read $TIDEPOOL_TASK instead."
    for variable in job.env:
        if variable in JobFile.__struct_fields__:
            yield f"`{variable}` is taken as a variable. If it is a setting, move it above the line [env]."
    if job.software is not None and os.path.isdir(job.software):
        from tidepool.files.environments import unreachable_paths

        yield from unreachable_paths(Path(job.software))
    program, *arguments = map(str, job.command or ("",))
    files = [path for path in job.inputs if not is_in_pool(path) and os.path.exists(path)]
    input_at = cache(partial(_input_at, sources := input_sources(files)))
    texts = [" ".join([program, *arguments])]
    for script in _windows_scripts(texts, input_at, sources):
        yield f"{script.name} was saved in Windows's way, which a shell cannot read. Run: dos2unix {script}"
    text = "\n".join(texts)
    words = set(map(os.path.normpath, _WORD.findall(text)))
    for path in files:
        if os.path.normpath(path) in words and os.path.isfile(path) and not input_at(path):
            yield f"The job has {path} as {os.path.basename(path)}, without its folders. Call it that."
    if (job.checkpoint == EXIT or _EXIT_85.search(text)) and (tee := _EMPTYING_TEE.search(text)):
        yield f"`{tee[1][:60]}` empties its file at each start of the command. If it is a log, use `tee -a`."
    if file := input_at(program):
        yield from _of_own_program(program, file)
    elif " " in program and not arguments:
        yield f'{program!r} is taken as one program\'s name. Give each word apart: ["python3", "run.py"].'
    elif program.startswith("./") and len(files) == len(job.inputs):
        yield f"{program} is not among the inputs, and the job sees no other files of yours. Add it."


def _names_the_task(template: str) -> bool:
    return any(name == "task" or formatted_column(name, ()) for name in names_in(template))


def _of_values_in_scripts(job: JobFile, rows: Sequence[Row]) -> Iterator[str]:
    words = [str(word) for word in job.command or ()]
    for shell, option, script in zip(words, words[1:], words[2:], strict=False):
        if _SHELL.search(shell) and option.startswith("-") and "c" in option:
            used = set(names_in(script))
            for name in rows[0]:
                safely = f'Set VALUE={{{name}}} in `env`, and write "$VALUE".'
                if name in used and any(_SHELL_SYNTAX.search(row[name]) for row in rows):
                    yield f"{{{name}}} has values that {shell} would split or run. {safely}"
                elif f"${{{name}}}" in script and name not in (*used, *job.env):
                    yield f"${{{name}}} is a variable of {shell}, and not the column. Leave out the $."


def _of_own_program(program: str, file: Path) -> Iterator[str]:
    if "/" not in program:
        yield f"{program} is looked for on the host. To run the input of that name, write ./{program}."
    if not os.access(file, os.X_OK):
        yield f"{program} is not executable. Run: chmod +x {file}"
    elif not _is_a_program(file):
        yield f"{program} is no Linux program, and has no #! line. If it is a script, add one."


def _is_a_program(file: Path) -> bool:
    with file.open("rb") as reader:
        return reader.read(8).removeprefix(_MARK.encode()).startswith((b"#!", b"\x7fELF"))


def _windows_scripts(
    texts: list[str], input_at: Callable[[str], Path | None], sources: list[tuple[str, Path]]
) -> Iterator[Path]:
    """Among the inputs that the command names, and those that its shell scripts name in turn.

    `texts` has the command, and gains each such script.
    """
    judged = set()
    for text in texts:
        for before, word in _names_in_script(text, sources):
            if not (file := input_at(word)) or file in judged:
                continue
            with file.open("rb") as reader:
                content = reader.read(_SCRIPT_BYTES).decode(errors="replace")
            first_line = content.removeprefix(_MARK).partition("\n")[0]
            interpreter = first_line if first_line.startswith("#!") else ""
            if (
                file.suffix in (".sh", ".bash")
                or _SHELL.search(f"{before} {interpreter}")
                or before == "source"
            ):
                texts.append(judged_text := content.partition("\0")[0])  # an archive may follow a script
            elif interpreter and "/" in word and os.path.basename(before or "?") not in interpreter:
                judged_text = (
                    f"{interpreter}\n"  # which the kernel reads. Other languages take any line ends.
                )
            else:
                continue
            judged.add(file)
            if content.startswith(_MARK) or "\r\n" in judged_text:
                yield file


def _names_in_script(text: str, sources: list[tuple[str, Path]]) -> Iterator[tuple[str, str]]:
    """Each word, after the one before it. A script's name with a variable stands for the inputs that fit."""
    for before, word in dict.fromkeys(pairwise(["", *_WORD.findall(_OPTION.sub("", text))])):
        yield before, word
        pattern = os.path.normpath(_COMPUTED.sub("*", glob.escape(word.removeprefix(f"{WORK}/"))))
        is_run = _SHELL.search(before) or before == "source" or word.startswith("./")
        if "*" in pattern and re.search(r"\w", pattern) and (is_run or word.endswith((".sh", ".bash"))):
            yield from (
                (before, f"./{name}") for name in islice(_inputs_like(sources, pattern), _MOST_MATCHES)
            )
        elif pattern == "*" and is_run:  # which fits tables too, so each must show that it is a script
            yield from (("", name) for name in islice(_inputs_like(sources, pattern), _MOST_MATCHES))


def _inputs_like(sources: list[tuple[str, Path]], pattern: str) -> Iterator[str]:
    first, _, rest = pattern.partition("/")
    for name, source in sources if first not in ("", "..") else ():
        if name == CONTENTS:
            yield from glob.iglob(pattern, root_dir=source)
        elif fnmatchcase(name, first):
            yield from (f"{name}/{each}" for each in glob.iglob(rest, root_dir=source)) if rest else [name]


def _input_at(sources: list[tuple[str, Path]], path: str) -> Path | None:
    """The readable file that will be at `path` in the job's directory."""
    wanted = PurePosixPath(as_file_name(path.removeprefix(f"{WORK}/")))
    for name, source in sources:
        if not wanted.is_absolute() and (name == CONTENTS or wanted.parts[:1] == (name,)):
            file = source / wanted.relative_to(name)
            if os.path.isfile(file) and os.access(file, os.R_OK):
                return file
    return None
