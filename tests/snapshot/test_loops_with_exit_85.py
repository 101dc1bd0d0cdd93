"""Under snapshots no exit with 85 is asked for, so a loop that remembers one does what it does anywhere."""

import asyncio

import pytest

from tests.runtime.test_hidden_exits import CASE, SUCCESS, loop
from tests.snapshot.test_snapshot_contract import MOVE
from tidepool.drivers.interface import Declined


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


WALK = """
if not os.path.exists("cases"):
    os.mkdir("cases")
    for n in range(60): open(f"cases/{n * 37 % 60}", "w").close()
first = int(open("index").read()) if os.path.exists("index") else 0
print(*os.listdir("cases")[first : first + 10], flush=True)
if first % 20: move()
open("index", "w").write(str(first + 10))
exit(85 if first < 50 else 0)
"""


async def test_a_folder_keeps_its_order_through_exits_and_lost_hosts(start, tmp_path, memory_path):
    """A tmpfs lists the newest file first, and a disk by a hash."""
    folders = (place / f"{n}" for n in range(100) for place in (memory_path, tmp_path, tmp_path / "job0"))
    (tmp_path / "job0").mkdir()
    job = await start(python=WALK, folders=folders)
    while await job.at_move():
        await job.restore(await job.save())
        job.go_on()
    result = await job.finish()
    assert (result.outcome, sorted(map(int, result.stdout.split()))) == (SUCCESS, list(range(60)))


async def test_a_job_that_exits_all_the_time_is_saved_and_restored_exactly(exact):
    script = "echo >>n; wc -l <n; ulimit -n; nice; trap -p; ls /dev/fd | xargs; sleep 0.02"
    result = await exact(f"{script}; [ $(wc -l <n) = 60 ] || exit 85", may_decline=True, gap=0.05)
    assert result.files["n"] == b"\n" * 60


async def test_a_new_start_leaves_process_1_the_first_victim_of_a_lack_of_memory(start):
    scores = "cat /proc/self/oom_score_adj /proc/1/oom_score_adj | xargs"
    job = await start(f"{scores}; echo >>n; [ $(wc -l <n) = 3 ] && exit; {MOVE}; exit 85")
    await job.at_move()
    job.go_on()
    await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    first, *later = (await job.finish()).stdout.splitlines()
    assert int(first.split()[0]) < 1000 and later == [first] * 2


@pytest.mark.parametrize(("writing", "code"), [(">>", 0), (">", 1)])
async def test_what_outlives_an_exit_with_85_is_saved_and_its_log_is_still_watched(start, writing, code):
    await_end = f"until grep -q zombie /proc/$$/status; do sleep 0.01; done; sleep 0.5; {MOVE}; echo early"
    job = await start(f"exec {writing}log; [ -e again ] && exec echo late; : >again; ({await_end}) & exit 85")
    await job.at_move()
    for _ in range(2):
        await job.restore(await job.save())
        await asyncio.sleep(0.5)
    job.go_on()
    result = await job.finish()
    assert (result.outcome.exit_code, "emptied" in result.outcome.detail) == (code, bool(code))
    assert result.files["log"] == b"early\n" * (not code) + b"late\n"


async def test_a_job_is_not_saved_while_an_exit_with_85_is_hidden(start):
    job = await start(f"sh -c 'exit 85' | cat; {MOVE}")
    await job.at_move()
    with pytest.raises(Declined, match="exited with 85"):
        await job.save()
