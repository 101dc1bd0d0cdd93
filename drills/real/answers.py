"""Decides whether a job's output and results are right."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from drills.jobs import standard
from drills.record import Answer, Json
from drills.scenario import JobClass
from drills.trace import Task

_CHECK_SECONDS = 120


class WrongAnswer(Exception):
    pass


def check_standard(
    job: str, kind: JobClass, task: Task, folder: Path, instances: list[Json], cutoff: float
) -> Answer:
    """`folder` has `stdout` and `results/`. Work that was done after `cutoff` is not counted."""
    lines, chain = unbroken((folder / "stdout").read_text(errors="replace"))
    resumed_from = {each["epoch"]: each["resumed_from"] for each in instances if not each["on_trial"]}
    starts: dict[int, float] = {}
    done = in_time = 0
    for number, line in enumerate(lines, 1):
        epoch = 0 if kind.checkpoint == "snapshot" else int(line["epoch"])
        if line.get("job", job) != job:
            raise WrongAnswer(f"line {number} is from another job")
        if line["kind"] == "start":
            if epoch <= max(starts, default=0):
                raise WrongAnswer(f"line {number} is from an epoch that had its turn")
            if resumed_from.get(epoch) != int(line["checkpoint"]):
                raise WrongAnswer(f"line {number} is from an instance that the history does not show")
            starts[epoch] = float(line["time"])
        else:
            done += 1
            in_time += float(line["time"]) <= cutoff
        if int(line["step"]) != done or epoch != max(starts, default=0):
            raise WrongAnswer(f"line {number} is out of order")
    steps = 1 if kind.computes else standard.steps_in(task.length, kind.step)
    if done != steps:
        raise WrongAnswer(f"the output has {done} steps of {steps}")
    result = folder / "results" / standard.RESULT
    if not result.is_file() or result.read_bytes() != standard.result_of(chain, kind.result_size):
        raise WrongAnswer("the result does not follow from the output")
    return Answer(job, "", starts, task.length * in_time / steps)


def check_program(job: str, kind: JobClass, folder: Path) -> Answer:
    with tempfile.TemporaryDirectory() as scratch, (folder / "stdout").open("rb") as output:
        for source in map(Path, kind.inputs):
            (shutil.copytree if source.is_dir() else shutil.copy)(source, Path(scratch) / source.name)
        if (folder / "results").exists():
            shutil.copytree(folder / "results", scratch, symlinks=True, dirs_exist_ok=True)
        done = subprocess.run(
            kind.check, cwd=scratch, stdin=output, capture_output=True, timeout=_CHECK_SECONDS
        )
    if done.returncode:
        said = (done.stdout + done.stderr).decode(errors="replace").strip()[-500:]
        raise WrongAnswer(f"its check exited with {done.returncode}: {said}")
    return Answer(job, "")


def unbroken(output: str) -> tuple[list[dict[str, str]], str]:
    """Each line's facts, and the head of the chain."""
    lines, chain = [], ""
    for number, line in enumerate(output.splitlines(keepends=True), 1):
        text = line.rpartition(" ")[0]
        chain = standard.link(chain, text)
        if line != f"{text} {chain}\n":
            raise WrongAnswer(f"the chain breaks at line {number}")
        lines.append(dict(fact.split("=") for fact in f"kind={text}".split()))
    return lines, chain
