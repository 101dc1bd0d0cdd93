"""Pipelines in a guest end as they do in a sandbox. Each case boots one, as in test_vm_endings.py."""

import lzma
import os

from tests.vm.test_vm_endings import RUNTIME, finish, prepare, pytestmark  # noqa: F401
from tidepool.model.job import Cause, Outcome

# ruff: noqa: F811

STEP = "sh -c 'echo line; [ -e again ] || { touch again; exit 85; }'"


async def test_a_filter_finishes_after_the_command(prepare):
    launch = await prepare(("bash", "-c", "exec > >(sleep 5; sort); echo result"))
    assert await finish(launch) == Outcome(Cause.EXITED, 0)
    assert launch.stdout.read_text() == "result\n"


async def test_filters_finish_before_each_new_start_and_leftovers_are_killed(prepare):
    launch = await prepare(("bash", "-c", f"exec > >(sort | xz >>sorted.xz); sleep 1000 & {STEP}"))
    assert await finish(launch) == Outcome(Cause.EXITED, 0)
    async with RUNTIME.job_files(launch) as files:
        assert lzma.decompress((files / "sorted.xz").read_bytes()) == b"line\nline\n"


async def test_tee_continues_its_log_after_exit_85(prepare):
    launch = await prepare(("bash", "-c", f"set -o pipefail; {STEP} | tee log; exit"))
    assert await finish(launch) == Outcome(Cause.EXITED, 0)
    async with RUNTIME.job_files(launch) as files:
        assert (files / "log").read_text() == "line\nline\n"
        assert sorted(os.listdir(files)) == ["again", "log"]


async def test_a_job_whose_next_start_empties_its_log_fails(prepare):
    step = STEP.replace("echo line", "ls")
    outcome = await finish(await prepare(f"touch input; {step} >log"))
    assert (outcome.exit_code, "emptied '/work/log'" in outcome.detail) == (1, True)


async def test_a_file_that_the_script_has_read_may_be_replaced(prepare):
    step = STEP.replace("echo line", "ls")
    launch = await prepare(f"touch input; {step} >part; code=$?; cat part >>log; exit $code")
    assert await finish(launch) == Outcome(Cause.EXITED, 0)


async def test_a_log_that_is_begun_anew_and_then_packed_fails_its_job(prepare):
    step = STEP.replace("echo line", "ls")
    outcome = await finish(await prepare(f"echo head >log; {step} >>log || exit; gzip log"))
    assert (outcome.exit_code, "emptied '/work/log'" in outcome.detail) == (1, True)
