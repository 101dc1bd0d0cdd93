"""The client where Linux's calls are missing. This only imitates such systems."""

import os
import subprocess
import sys

import pytest

from tests.files.test_bundles import write
from tidepool.client import TidepoolError
from tidepool.files.environments import packed_software, unreachable_paths

LIKE_MACOS = """import os, sys, time, tidepool.client, tidepool.cli.options
del os.O_PATH, time.CLOCK_BOOTTIME
sys.platform = "darwin"
"""
LIKE_WINDOWS = """import os, sys, tidepool.files.system as system, tidepool.files.windows
system.disk, sys.modules["fcntl"] = tidepool.files.windows, None
sys.platform = "darwin"
"""
JOB = r"""#!/bin/sh
mkdir out; cp in/sub/a out/copy; touch 'a:b' '..\up' nul.txt dot.; ln -s out/copy link
"""


@pytest.mark.parametrize("system", [LIKE_MACOS, LIKE_WINDOWS], ids=["macOS", "Windows"])
def test_inputs_go_and_results_come(shared_pool, client, tmp_path, system):
    def tidepool(*words):
        command = [sys.executable, "-c", system + "from tidepool.__main__ import main; main()", *words]
        env = os.environ | {"TIDEPOOL_CONFIG": str(shared_pool.client_file)}
        return subprocess.run(command, env=env, cwd=tmp_path, capture_output=True, text=True, timeout=120)

    write(tmp_path, {"in/sub/a": b"a\r\n\x1ab", "run": JOB.encode()})
    (tmp_path / "run").chmod(0o755 if system is LIKE_MACOS else 0o644)
    sent = tidepool("submit", "-i", "in", "-i", "run", "--", "./run")
    assert sent.returncode == 0, sent.stderr
    client.wait(job := sent.stdout.strip(), timeout=120)
    fetched = tidepool("fetch", job, "results")
    assert (tmp_path / "results/out/copy").read_bytes() == b"a\r\n\x1ab"
    if system is LIKE_MACOS:
        assert (fetched.returncode, len(os.listdir(tmp_path / "results"))) == (0, 6)
    else:
        assert "cannot hold 5 results" in fetched.stderr
        assert os.listdir(tmp_path / "results") == ["out"]


@pytest.mark.parametrize("files", [{"bin/python": b"\xcf\xfa\xed\xfe"}, {"python.exe": b"MZ\x90\0"}])
def test_an_environment_for_another_system_is_refused(tmp_path, files):
    with pytest.raises(TidepoolError, match="jobs run on Linux"), packed_software(write(tmp_path, files)):
        pass


def test_an_editable_install_is_named(tmp_path):
    finder = b"import sys\nMAPPING: dict[str, str] = {'mine': '/home/me/mine'}\n"
    write(tmp_path, {"lib/python3.11/site-packages/__editable___mine_1_finder.py": finder})
    [warning] = unreachable_paths(tmp_path)
    assert "'/home/me/mine'" in warning


def test_a_script_without_its_first_line_is_named(run, tmp_path):
    write(tmp_path, {"run": b"echo 1\n"})
    (tmp_path / "run").chmod(0o755)
    assert "no #! line" in run("submit", "-i", "run", "--", "./run").stderr
