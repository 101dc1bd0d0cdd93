"""Pipelines in a guest should end as they do in a sandbox. Each case boots one, as in test_vm_endings.py."""

import pytest

from tests.vm.test_vm_endings import RUNTIME, finish, prepare, pytestmark  # noqa: F401

# ruff: noqa: F811


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 808: a guest's filters are killed")
async def test_a_filter_finishes_after_the_command(prepare):
    launch = await prepare(("bash", "-c", "exec > >(sleep 5; sort); echo result"))
    await finish(launch)
    assert launch.stdout.read_text() == "result\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 809: exit 85 empties a guest's log")
async def test_tee_continues_its_log_after_exit_85(prepare):
    step = "sh -c 'echo line; [ -e again ] || { touch again; exit 85; }'"
    launch = await prepare(("bash", "-c", f"set -o pipefail; {step} | tee log"))
    await finish(launch)
    async with RUNTIME.job_files(launch) as files:
        assert (files / "log").read_text() == "line\nline\n"
