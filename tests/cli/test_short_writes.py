"""A command that exits with 0 has written all of its answer."""

import os
import resource
import subprocess

import pytest


@pytest.mark.parametrize("command", [("logs",), ("status", "--json")])
def test_a_short_write_is_an_error_even_without_buffers(pool, tidepool, tmp_path, command):
    job = tidepool("submit", "--", "seq", "1000", config=pool.client_file).stdout.strip()
    tidepool("wait", job, config=pool.client_file)
    with (tmp_path / "answer").open("wb") as file:
        done = tidepool(
            *command,
            job,
            check=False,
            env=os.environ | {"TIDEPOOL_CONFIG": str(pool.client_file), "PYTHONUNBUFFERED": "1"},
            capture_output=False,
            stdout=file,
            stderr=subprocess.PIPE,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (200, 200)),
        )
    assert (done.returncode, done.stderr) == (1, "Error: Cannot write the output: File too large.\n")
