"""Mistakes in a job that can be seen before it is queued, and that a host could only report obscurely."""

import os
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

from tidepool.client.inputs import CONTENTS, as_file_name, input_sources
from tidepool.client.job_file import JobFile

_SHELLS = ("sh", "bash", "dash", "zsh")
_FIRST_LINE_BYTES = 4096


def lint(job: JobFile) -> Iterator[str]:
    """Each with its remedy. They are warnings, since an odd job may mean it."""
    for variable in job.env:
        if variable in JobFile.__struct_fields__:
            yield f"`{variable}` is taken as a variable. If it is a setting, move it above the line [env]."
    if job.software is not None:
        from tidepool.files.environments import unreachable_paths

        yield from unreachable_paths(Path(job.software))
    program, *arguments = map(str, job.command or ("",))
    if program in _SHELLS and arguments and (script := _input_at(job, arguments[0])):
        yield from _line_ends(script)
    elif file := _input_at(job, program):
        yield from _of_own_program(program, file)
    elif " " in program and not arguments:
        yield f'{program!r} is taken as one program\'s name. Give each word apart: ["python3", "run.py"].'
    elif program.startswith("./"):
        yield f"{program} is not among the inputs, and the job sees no other files of yours. Add it."


def _of_own_program(program: str, file: Path) -> Iterator[str]:
    if "/" not in program:
        yield f"{program} is looked for on the host. To run the input of that name, write ./{program}."
    if not os.access(file, os.X_OK):
        yield f"{program} is not executable. Run: chmod +x {file}"
    yield from _line_ends(file, start=b"#!")


def _line_ends(script: Path, start: bytes = b"") -> Iterator[str]:
    with script.open("rb") as file:
        line = file.readline(_FIRST_LINE_BYTES)
    text = line.removeprefix(b"\xef\xbb\xbf")
    if text.startswith(start) and (text != line or line.endswith(b"\r\n")):
        yield f"{script.name} was saved in Windows's way, which a shell cannot read. Run: dos2unix {script}"


def _input_at(job: JobFile, path: str) -> Path | None:
    """The readable file that will be at `path` in the job's directory."""
    wanted = PurePosixPath(as_file_name(path))
    for name, source in input_sources(job.inputs):
        if not wanted.is_absolute() and (name == CONTENTS or wanted.parts[:1] == (name,)):
            file = source / wanted.relative_to(name)
            if os.path.isfile(file) and os.access(file, os.R_OK):
                return file
    return None
