"""Uploads and downloads on a real pool: what they show, and what a cut costs."""

import os
import pty
import random
import subprocess
import sys
from contextlib import suppress

import pytest

from tidepool.client import Client, JobSpec
from tidepool.files.blobs import PART_BYTES

DATA = random.Random(1).randbytes(10 * PART_BYTES)


def cut_after_a_part(done, total):
    if done:
        raise KeyboardInterrupt


def shown_on_a_terminal(pool, *arguments):
    ours, theirs = pty.openpty()
    environment = os.environ | {"TIDEPOOL_CONFIG": str(pool.client_file), "TERM": "xterm"}
    command = [sys.executable, "-m", "tidepool.cli", *map(str, arguments)]
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=theirs) as process:
        os.close(theirs)
        shown = b""
        with open(ours, "rb", buffering=0) as terminal, suppress(OSError):  # which is how it ends
            while data := terminal.read(4096):
                shown += data
    assert process.returncode == 0, shown
    return shown.decode()


def test_a_cut_upload_and_a_cut_download_go_on_from_where_they_were(start_pool, tmp_path):
    pool, data, out = start_pool(labs=1), tmp_path / "data", tmp_path / "out"
    data.write_bytes(DATA)
    with Client(pool.client_file) as client:

        def cut_and_repeat(transfer):
            with pytest.raises(KeyboardInterrupt):
                transfer(cut_after_a_part)
            pool.kill("broker1")
            pool.start("broker1")
            steps = []
            outcome = transfer(lambda done, total: steps.append(done / total))
            assert 0 < steps[0] < 1 == steps[-1] and steps == sorted(steps)
            return outcome

        spec = JobSpec(("mv", "data", "copy"))
        job = cut_and_repeat(lambda progress: client.submit(spec, inputs=[data], progress=progress))
        client.wait(job)
        cut_and_repeat(lambda progress: client.fetch(job, out, progress=progress))
    assert {file.name: file.read_bytes() == DATA for file in out.iterdir()} == {"copy": True}
    assert "Uploading" in shown_on_a_terminal(pool, "submit", "-i", out / "copy", "--", "true")
    assert "40.0/40.0 MiB" in shown_on_a_terminal(pool, "fetch", job, tmp_path / "again")
