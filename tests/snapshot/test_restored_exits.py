"""After a restore no signal calls an exit's handover off for good: the shim has every call restarted."""

import subprocess

from tests.runtime.test_hidden_exits import TIMED

SCRIPT = ": >waiting; while [ -e waiting ]; do sleep 0.01; done; for n in {1..50}; do ./timed; echo $?; done"


async def test_signals_hide_no_exit_85(start, tmp_path):
    subprocess.run(["gcc", "-xc", "-", "-o", tmp_path / "timed"], input=TIMED.encode(), check=True)
    job = await start(f"{SCRIPT} | sort -u", inputs={"timed": (tmp_path / "timed").read_bytes()})
    await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    result = await job.finish()
    assert (result.stdout, result.outcome.exit_code, "pipefail" in result.outcome.detail) == ("85\n", 1, True)
