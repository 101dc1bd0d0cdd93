import subprocess
import sys
from pathlib import Path


def test_moving_the_only_broker_under_load_and_kills_loses_nothing(tmp_path):
    options = ["move-one", "--seed", "1", "--length", "20", "--no-backlog", "--folder", tmp_path]
    command = [sys.executable, "-m", "drills.procedures", *options]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "KILL" in done.stdout and "Passed move-one" in done.stdout
