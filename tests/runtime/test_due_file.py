"""The pool's own request for a checkpoint never ends a job, as a success or as a failure."""

import asyncio
import itertools
import os
import subprocess
import time
from types import SimpleNamespace

import pytest

from tidepool.host.runtime import due_file
from tidepool.host.runtime.interface import SafePoint
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
UNTIL_DUE = "until [ -e $TIDEPOOL_DUE ]; do sleep 0.01; done"
OFFER = "cat $TIDEPOOL_SAFE_POINT"


async def save(job):
    job.sandbox.set_due(True)
    assert isinstance(await job.sandbox.next_event(), SafePoint)
    job.sandbox.set_due(False)
    await job.sandbox.resume()


async def end_while_due(start, script):
    job = await start(script)
    job.sandbox.set_due(True)
    return await job.finish()


@pytest.mark.parametrize(
    "script",
    [
        f"({UNTIL_DUE}; exit 85) | tee -a log",
        f"({UNTIL_DUE}; exit 85); echo tidied",
        f"({UNTIL_DUE}; exit 85) || exit 1",
        f"{UNTIL_DUE}; exit 0",
        "[ -f /run/tidepool/due ]",
        "[ -L $TIDEPOOL_DUE ]",
        "python3 -c 'from tidepool import guest; assert guest.due()'",
    ],
)
async def test_an_end_after_seeing_a_checkpoint_due_goes_back(start, script):
    outcome = await end_while_due(start, script)
    assert (outcome.cause, "TIDEPOOL_DUE" in outcome.detail) == (Cause.LOST, True)
    assert outcome.signal_after >= 1


async def test_so_does_one_straight_after_its_first_answer(start):
    job = await start(f"{UNTIL_DUE}; {OFFER}")
    await save(job)
    assert (await job.finish()).signal_after


async def test_so_does_one_that_leaves_nested_loops_and_looks_in_each(start):
    job = await start(f"{UNTIL_DUE}; {OFFER}; for _ in 1 2; do [ -e $TIDEPOOL_DUE ]; done; exit 0")
    await save(job)
    assert (await job.finish()).signal_after


async def test_so_does_one_that_takes_hours_to_leave(start, monkeypatch):
    job, clock = await start(f"{UNTIL_DUE}; {OFFER}"), itertools.count(time.monotonic(), 3600)
    monkeypatch.setattr(due_file, "time", SimpleNamespace(monotonic=lambda: next(clock)))
    await save(job)
    assert (await job.finish()).signal_after


async def test_a_job_that_keeps_looking_after_its_only_answer_may_end(start):
    loop = "for _ in $(seq 30); do [ -e $TIDEPOOL_DUE ]; sleep 0.05; done"
    job = await start(f"{UNTIL_DUE}; {OFFER}; {loop}")
    await save(job)
    assert await job.finish() == SUCCESS


async def test_so_does_that_of_a_later_step_which_leaves_instead_of_offering(start):
    job = await start(f"{UNTIL_DUE}; {OFFER}; {UNTIL_DUE}")
    await save(job)
    job.sandbox.set_due(True)
    assert (await job.finish()).signal_after


async def test_a_job_that_has_looked_again_after_an_answer_may_end_after_another(start):
    job = await start(f"for _ in 1 2; do {UNTIL_DUE}; {OFFER}; done")
    await save(job)
    await save(job)
    assert await job.finish() == SUCCESS


@pytest.mark.parametrize("redirection", [">log", "2>log >&2", "| gzip >log"])
async def test_an_exit_85_that_was_asked_for_never_empties_a_log(start, redirection):
    script = f"set -o pipefail; (echo line; sleep 0.2; {UNTIL_DUE}; exit 85) {redirection}"
    job = await start(["bash", "-c", script])
    job.sandbox.set_due(True)
    assert isinstance(outcome := await job.sandbox.next_event(), Outcome)
    assert (outcome.cause, "/work/log" in outcome.detail, outcome.signal_after > 0) == (
        Cause.LOST,
        True,
        True,
    )


@pytest.mark.parametrize("script", [f"(echo; {UNTIL_DUE}; exit 85) >>log", "(echo; exit 85) >log"])
async def test_one_that_appends_or_was_not_asked_for_is_a_safe_point(start, script):
    job = await start(script)
    job.sandbox.set_due(True)
    assert await job.sandbox.next_event() == SafePoint(exited=True)


async def test_a_job_that_never_looks_ends_at_once(start):
    assert await end_while_due(start, f"{OFFER}; echo done") == SUCCESS


async def test_so_does_one_whose_last_look_found_nothing(start):
    job = await start("[ ! -e $TIDEPOOL_DUE ] && touch looked; until [ -e go ]; do sleep 0.01; done")
    while not (job.work / "looked").exists():
        await asyncio.sleep(0.01)
    job.sandbox.set_due(True)
    (job.work / "go").touch()
    assert await job.finish() == SUCCESS


@pytest.mark.parametrize("reader", ["cp -a {} {}.copy", "ls -lR {}", "tar -c {}", "ls -lLR {}"])
async def test_a_backup_of_the_hosts_folder_is_no_look(start, reader):
    job = await start("touch began; until [ -e go ]; do sleep 0.01; done")
    job.sandbox.set_due(True)
    while not (job.work / "began").exists():
        await asyncio.sleep(0.01)
    subprocess.run([word.format(job.work.parent) for word in reader.split()], capture_output=True)
    (job.work / "go").touch()
    assert await job.finish() == SUCCESS


@pytest.mark.parametrize(
    ("delay", "script", "is_asked"), [(1000, "[ ! -e $TIDEPOOL_DUE ]", False), (0.3, UNTIL_DUE, True)]
)
async def test_a_job_that_went_back_is_asked_only_after_its_delay(start, delay, script, is_asked):
    job = await start(script, signal_after=delay)
    job.sandbox.set_due(True)
    assert (await job.finish() != SUCCESS) == is_asked


@pytest.fixture
def noatime(tmp_path):
    if os.geteuid() or subprocess.run(["mount", "-t", "tmpfs", "-o", "noatime", "x", tmp_path]).returncode:
        pytest.skip("needs to mount")
    yield
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


async def test_looks_are_seen_on_a_disk_that_keeps_no_access_times(noatime, start):
    assert await end_while_due(start, "true") == SUCCESS
    job = await start(UNTIL_DUE)
    job.sandbox.set_due(True)
    assert (await job.finish()).signal_after


async def test_a_job_cannot_keep_files_beside_the_links(start):
    job = await start("cd /run/tidepool/looks; ! touch a && chmod 755 . && touch a && sleep 600")
    assert (await job.finish()).cause is Cause.TOO_LARGE


async def test_tee_goes_on_with_its_log_after_exit_85_and_leaves_nothing_else(start):
    step = "echo >>n; n=$(wc -l <n); echo $n; [ $n = 3 ] || exit 85"
    job = await start(["bash", "-c", f"set -o pipefail; [ -e n ] || echo old >log; ({step}) | tee log"])
    assert await job.finish() == SUCCESS
    assert job.stdout == (job.work / "log").read_text() == "1\n2\n3\n"
    assert sorted(os.listdir(job.work)) == ["log", "n"]
