import shutil
from pathlib import Path

import pytest


@pytest.mark.parametrize(("file", "left_out"), [("greet.sub", "line 5"), ("greet.sbatch", "line 4")])
def test_a_converted_example_runs(run, submit, tmp_path, file, left_out):
    shutil.copytree(Path(__file__).parents[2] / "examples" / "convert", tmp_path, dirs_exist_ok=True)
    assert "tidepool convert" in run("submit", file, check=False).stderr
    done = run("convert", file)
    assert left_out in done.stderr
    (tmp_path / "job.toml").write_text(done.stdout)
    run("wait", array := submit("job.toml"))
    assert run("logs", f"{array}.1").stdout == "Hello, south from job 1\n"


def test_each_job_of_an_array_keeps_the_result_with_its_number(run, submit, client, tmp_path):
    (tmp_path / "a.sub").write_text("shell = touch x $(Process)\ntransfer_output_files = $(Process)\nqueue 2")
    (tmp_path / "job.toml").write_text(run("convert", "a.sub").stdout)
    run("wait", array := submit("job.toml"))
    assert client.fetch(f"{array}.1", tmp_path) == ["1"]
