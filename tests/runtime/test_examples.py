"""Each example that saves itself is killed after an exit with 85, and resumed from a copy."""

import shutil
import tomllib
from pathlib import Path

from tidepool.model.job import Cause, Outcome

EXAMPLES = Path(__file__).parents[2] / "examples"
SUCCESS = Outcome(Cause.EXITED, 0)


async def start_example(start, folder, name, sizes):
    """Starts the job file's command with smaller numbers."""
    command = tomllib.loads((EXAMPLES / name / "job.toml").read_text())["command"]
    for large, small in sizes.items():
        command = [word.replace(large, small) for word in command]
    return await start(command, work=shutil.copytree(EXAMPLES / name, folder))


async def interrupt_and_resume(start, job, folder):
    job.sandbox.set_due(True)
    await job.reach_safe_point()
    positions = await job.sandbox.freeze()
    shutil.copytree(job.work, folder)
    await job.sandbox.kill()
    resumed = await start(job.launch.spec.command, work=folder, checkpoint=1)
    assert await resumed.finish() == SUCCESS
    return job.stdout[: positions.stdout] + resumed.stdout


async def test_the_heat_plate_is_the_same_after_a_restore(start, tmp_path):
    sizes = {"1024": "16", "5000": "1000"}
    whole = await start_example(start, tmp_path / "whole", "heat", sizes)
    assert await whole.finish() == SUCCESS
    job = await start_example(start, tmp_path / "cut", "heat", sizes)
    assert await interrupt_and_resume(start, job, tmp_path / "copy") == whole.stdout
    assert whole.stdout.endswith("step 1000 mean 25.000000000\n")  # one hot edge of four
    assert (tmp_path / "copy" / "plate.bin").read_bytes() == (whole.work / "plate.bin").read_bytes()


async def test_collatz_finds_the_known_records_across_exits_and_a_restore(start, tmp_path):
    job = await start_example(start, tmp_path / "cut", "collatz", {"100000": "100", "2000": "30"})
    output = await interrupt_and_resume(start, job, tmp_path / "copy")
    assert [int(line.split()[0]) for line in output.splitlines()] == [
        1,
        2,
        3,
        6,
        7,
        9,
        18,
        25,
        27,
        54,
        73,
        97,
    ]
