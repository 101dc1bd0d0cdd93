"""Under snapshots no exit with 85 is asked for, so a loop that remembers one does what it does anywhere."""

import pytest

from tests.runtime.test_hidden_exits import CASE, SUCCESS, loop


@pytest.mark.parametrize("log", ["", ">>log", ">>$case.log"])
async def test_a_loop_over_separate_cases_may_pass_the_code_on_at_its_end(start, log):
    job = await start(loop(f"sleep 0.05; {CASE} $case /dev/null {log}"))
    assert (await job.finish()).outcome == SUCCESS
    assert [(job.work / case).read_text() for case in "abc"] == ["\n\n\n"] * 3


@pytest.mark.parametrize(
    "body",
    [
        f"{CASE} $case a",
        f"cp a copy; sleep 0.05; {CASE} $case /dev/null",
        f"grep -q a log; {CASE} $case /dev/null >>log",
        f"found=$({CASE} $case /dev/null)",
        f"cd /tmp; {CASE} $case a",
    ],
)
async def test_but_not_if_a_later_case_may_build_on_an_earlier_one(start, body):
    outcome = (await (await start(loop(body))).finish()).outcome
    assert (outcome.exit_code, "pipefail" in outcome.detail) == (1, True)
