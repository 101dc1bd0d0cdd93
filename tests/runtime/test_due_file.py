"""TIDEPOOL_DUE exists while a checkpoint is wanted."""

import asyncio
import os
import subprocess

import pytest

from tidepool.drivers.interface import SafePoint
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
UNTIL_DUE = "until [ -e $TIDEPOOL_DUE ]; do sleep 0.01; done"
OFFER = "printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD"


@pytest.mark.parametrize(("answer", "code"), [(":", 0), (":", 3), (OFFER, 0), (OFFER, 3)])
async def test_any_exit_but_85_is_final(start, answer, code):
    job = await start(f"{UNTIL_DUE}; {answer}; exit {code}")
    job.sandbox.set_due(True)
    assert await job.finish() == Outcome(Cause.EXITED, code)


@pytest.mark.parametrize("hiding", ["| tee -a log", "; echo tidied"])
async def test_a_job_fails_that_hides_its_answer_of_85(start, hiding):
    job = await start(f"({UNTIL_DUE}; exit 85) {hiding}")
    job.sandbox.set_due(True)
    assert ((outcome := await job.finish()).exit_code, "pipefail" in outcome.detail) == (1, True)


async def test_the_path_is_gone_once_the_checkpoint_is_taken(start):
    job = await start(f"[ -e again ] || {{ {UNTIL_DUE}; touch again; exit 85; }}; [ ! -e $TIDEPOOL_DUE ]")
    job.sandbox.set_due(True)
    assert await job.sandbox.next_event() == SafePoint(exited=True)
    job.sandbox.set_due(False)
    assert await job.finish() == SUCCESS


@pytest.mark.parametrize("reader", ["cp -a {} {}.copy", "ls -lR {}", "tar -c {}", "ls -lLR {}"])
async def test_a_backup_of_the_hosts_folder_is_no_look(start, reader):
    job = await start("touch began; until [ -e go ]; do sleep 0.01; done")
    job.sandbox.set_due(True)
    while not (job.work / "began").exists():
        await asyncio.sleep(0.01)
    subprocess.run([word.format(job.work.parent) for word in reader.split()], capture_output=True)
    assert not job.launch.looks.stamp()
    (job.work / "go").touch()
    assert await job.finish() == SUCCESS


@pytest.fixture
def noatime(tmp_path):
    if os.geteuid() or subprocess.run(["mount", "-t", "tmpfs", "-o", "noatime", "x", tmp_path]).returncode:
        pytest.skip("needs to mount")
    yield
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


async def test_looks_are_seen_on_a_disk_that_keeps_no_access_times(noatime, start):
    job = await start(f"{OFFER}; [ -e $TIDEPOOL_DUE ]; {OFFER}")
    for has_looked in (False, True):
        await job.reach_safe_point()
        assert bool(job.launch.looks.stamp()) == has_looked
        await job.sandbox.resume()


async def test_a_job_cannot_keep_files_beside_the_links(start):
    job = await start("cd /run/tidepool/looks; ! touch a && chmod 755 . && touch a && sleep 600")
    assert (await job.finish()).cause is Cause.TOO_LARGE


@pytest.mark.parametrize(
    ("writing", "log"), [("| tee", ""), (">", ""), ("| tee -a", "1\n2\n"), (">>", "1\n2\n")]
)
async def test_a_new_start_that_empties_a_log_fails_the_job(start, writing, log):
    step = "echo >>n; n=$(wc -l <n); [ $n = 3 ] || { echo $n; exit 85; }"
    job = await start(["bash", "-c", f"set -o pipefail; ({step}) {writing} log"])
    assert ((await job.finish()).is_success, (job.work / "log").read_text()) == (bool(log), log)
    assert sorted(os.listdir(job.work)) == ["log", "n"]
