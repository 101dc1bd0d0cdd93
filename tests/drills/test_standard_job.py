"""The standard job and its check, with this test standing in for the pool."""

import json
import os
import shutil
import subprocess
import sys

import pytest

from drills.jobs import standard
from drills.real.answers import WrongAnswer, check_standard
from drills.scenario import JobClass
from drills.trace import Task

KIND = JobClass("j", (0.06,), step=0.01, state=(1 << 16,), working_set=1 << 15, result_size=99)
TASK = Task(0.06, 1 << 16)
PLAN = {
    "tasks": [[TASK.length, TASK.state]],
    "step": KIND.step,
    "working_set": KIND.working_set,
    "change_time": 0.01,
    "input_checksum": 0,
    "result_size": KIND.result_size,
}


def run(work, epoch, checkpoint, is_due=False):
    """Returns its stdout and stderr."""
    work.mkdir(exist_ok=True)
    (work / standard.INPUT).touch()
    names = {"JOB": "7", "EPOCH": epoch, "CHECKPOINT": checkpoint, "DUE": work if is_due else ""}
    job = subprocess.run(
        [sys.executable, standard.__file__, json.dumps(PLAN)],
        cwd=work,
        env=os.environ | {f"TIDEPOOL_{name}": str(value) for name, value in names.items()},
        capture_output=True,
    )
    assert (job.returncode == standard.SAVED) == is_due
    return job.stdout, job.stderr


def check(folder, output, resumed_from=1):
    (folder / "stdout").write_bytes(output)
    history = [{"epoch": e, "resumed_from": c, "on_trial": False} for e, c in ((1, 0), (2, resumed_from))]
    return check_standard("7", KIND, TASK, folder, history, cutoff=float("inf"))


@pytest.fixture
def saved(tmp_path):
    """The output up to a checkpoint, whose state is in `results`."""
    return b"".join(run(tmp_path / "results", epoch=1, checkpoint=0, is_due=True)[0] for _ in range(2))


def test_a_resumed_job_passes(tmp_path, saved):
    answer = check(tmp_path, saved + run(tmp_path / "results", 2, 1)[0])
    assert list(answer.starts) == [1, 2]
    assert answer.worked == pytest.approx(TASK.length)


def test_output_that_a_stale_instance_added_fails(tmp_path, saved):
    shutil.copytree(tmp_path / "results", tmp_path / "stale")
    stale = run(tmp_path / "stale", 1, 0, is_due=True)[0]
    with pytest.raises(WrongAnswer, match="chain breaks"):
        check(tmp_path, saved + stale + run(tmp_path / "results", 2, 1)[0])


@pytest.mark.parametrize("kept", [[0, 1, 3, 4, 5, 6, 7], [0, 1, 1, 2, 3, 4, 5, 6, 7], [0, 1, 2, 3, 4, 5, 6]])
def test_a_gap_a_repeat_or_a_missing_end_fails(tmp_path, saved, kept):
    lines = (saved + run(tmp_path / "results", 2, 1)[0]).splitlines(keepends=True)
    assert len(lines) == 8
    with pytest.raises(WrongAnswer):
        check(tmp_path, b"".join(lines[number] for number in kept))


def test_a_resume_from_another_checkpoint_than_the_history_shows_fails(tmp_path, saved):
    with pytest.raises(WrongAnswer, match="history does not show"):
        check(tmp_path, saved + run(tmp_path / "results", 2, 1)[0], resumed_from=2)


def test_the_result_of_another_instance_fails(tmp_path, saved):
    shutil.copytree(tmp_path / "results", tmp_path / "twin")
    run(tmp_path / "results", 2, 1)
    with pytest.raises(WrongAnswer, match="result does not follow"):
        check(tmp_path, saved + run(tmp_path / "twin", 2, 1)[0])


def test_a_damaged_state_is_not_resumed(tmp_path, saved):
    file = tmp_path / "results" / standard.STATE
    content = bytearray(file.read_bytes())
    content[-1] ^= 1
    file.write_bytes(content)
    assert run(tmp_path / "results", 2, 1) == (b"", b"The state is not the one that step 2 left.\n")
