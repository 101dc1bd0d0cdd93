"""Where the host can see that a job of files would lose or repeat work, it takes no safe point or success."""

from contextlib import suppress

import pytest

from tidepool.drivers.exit import sandbox
from tidepool.drivers.interface import Declined

OFFER = "cat $TIDEPOOL_SAFE_POINT"
UNTIL_DUE = "until [ -e $TIDEPOOL_DUE ]; do sleep 0.01; done"
PRELUDE = "import os, sys, time\nfrom tidepool import guest\n"


def still_open(why):
    return pytest.mark.xfail(strict=True, raises=(AssertionError, pytest.fail.Exception), reason=why)


async def test_it_does_not_succeed_by_leaving_with_0_when_it_is_asked(start):
    job = await start(f"{UNTIL_DUE}; exit 0; echo the rest")
    job.sandbox.set_due(True)
    assert not (await job.finish()).is_success


@pytest.mark.parametrize("offer", [OFFER, "python3 -c 'from tidepool import guest; guest.safe_point()'"])
@pytest.mark.parametrize(
    "after", ["sed s/a/b/", "tee -a log | gzip >>log.gz", "grep -c l", "sed -n '$p'", "sort"]
)
async def test_output_that_a_filter_may_hold_declines_the_offer(start, monkeypatch, offer, after):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 0.1)
    job = await start(f"(echo line; sleep 0.3; {offer}) | {after}")
    await job.reach_safe_point()
    with pytest.raises(Declined, match="output"):
        await job.sandbox.freeze()


REDIRECTED = f"{{ {OFFER}; }} >&$TIDEPOOL_FD <&$TIDEPOOL_FD"  # as a freeze may find any shell's offer


@pytest.mark.parametrize("shell", ["sh", "bash"])
async def test_also_while_the_shell_has_put_its_stdout_aside(start, monkeypatch, shell):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 0.1)
    job = await start(f"exec {shell} -c '(echo line; sleep 0.3; {REDIRECTED}; echo) | sed s/a/b/'")
    await job.reach_safe_point()
    with pytest.raises(Declined, match="goes through sed"):
        await job.sandbox.freeze()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="8603: it looks like the next case")
async def test_also_while_it_has_put_it_aside_for_a_file(start, monkeypatch):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 0.1)
    offer = "{ cat $TIDEPOOL_SAFE_POINT; } >/dev/null"
    job = await start(f"(echo line; sleep 0.3; {offer}; echo) | sed s/a/b/")
    await job.reach_safe_point()
    with pytest.raises(Declined):
        await job.sandbox.freeze()


async def test_a_filter_that_its_redirected_output_does_not_reach_declines_nothing(start):
    job = await start(f"({{ echo line; {OFFER}; }} >>log; echo summary) | sed s/a/b/")
    await job.reach_safe_point()
    assert await job.sandbox.freeze()


async def test_input_that_it_has_put_aside_is_no_output(start):
    job = await start(f"seq 9 | (echo line; sleep 0.3; {REDIRECTED}; cat) | cat")
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("line\n")


async def test_so_does_an_unfinished_line_in_grep(start, monkeypatch):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 0.1)
    job = await start(f"(printf 'line\\nhalf'; sleep 0.3; {OFFER}) | grep --line-buffered l")
    await job.reach_safe_point()
    with pytest.raises(Declined, match="output"):
        await job.sandbox.freeze()


UNSEEN = pytest.mark.xfail(strict=True, raises=Declined, reason="6305: it may hold an unfinished line")


@pytest.mark.parametrize(
    "after", ["grep -v x", "grep --line-buffered l | tr a b", pytest.param("sed s/a/b/", marks=UNSEEN)]
)
async def test_a_job_is_saved_behind_a_filter_that_works_line_by_line(start, monkeypatch, after):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 0.3)
    job = await start(f"while :; do echo line; {OFFER}; done | {after}")
    for lines in range(1, 30):
        await job.reach_safe_point()
        with suppress(*[Declined] * (lines < 29)):
            assert (await job.sandbox.freeze()).stdout == lines * len("line\n")
            return
        await job.sandbox.resume()


async def test_a_tee_is_waited_for(start, monkeypatch):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 60.0)
    job = await start(f"(echo line; {OFFER}) | (sleep 0.5; exec tee -a log)")
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("line\n")


async def test_so_is_another_process_that_offers(start, monkeypatch):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 60.0)
    slow = "guest.safe_point(); open('began', 'w'); time.sleep(1); print('step'); guest.safe_point()"
    script = f'python3 -c "$0" & until [ -e began ]; do sleep 0.01; done; {OFFER}; wait'
    job = await start(["sh", "-c", script, PRELUDE + slow])
    await job.reach_safe_point()
    await job.sandbox.resume()
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("step\n")


@still_open("217: it looks like an MPI rank that spins at a barrier")
async def test_a_worker_that_has_never_offered_is_not_saved_in_mid_step(start):
    job = await start(f"(: >began; while :; do :; done) & until [ -e began ]; do :; done; {OFFER}")
    await job.reach_safe_point()
    with pytest.raises(Declined):
        await job.sandbox.freeze()


async def test_a_save_in_the_background_waits_for_an_executors_task(start):
    source = """from concurrent.futures import ThreadPoolExecutor
while not guest.due(): time.sleep(0.01)
ThreadPoolExecutor(1).submit(lambda: (open("began", "w"), time.sleep(1), print("row")))
while not os.path.exists("began"): time.sleep(0.01)
guest.save_in_background(str)"""
    job = await start(["python3", "-c", PRELUDE + source])
    job.sandbox.set_due(True)
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("row\n")


@still_open("209: nothing shows whether a program wrote its state before it left")
async def test_an_exit_with_85_without_its_state_does_not_double_the_output(start):
    source = "print(1); guest.save_in_background(str)\n"
    source += "os.path.exists('left') or sys.exit(open('left', 'w') and 85)"
    job = await start(["python3", "-c", PRELUDE + source])
    assert not (await job.finish()).is_success or job.stdout == "1\n"


@pytest.mark.parametrize(
    "again",
    ["first --restart", pytest.param("--restart", marks=still_open("222: it looks like a later stage"))],
)
async def test_a_script_may_answer_85_with_other_arguments(start, again):
    solve = "sh -c '[ ${1:-$0} = --restart ] || exit 85; sleep 1'"
    assert (await (await start(f"{solve} first || {solve} {again}")).finish()).is_success


async def test_a_job_that_never_started_again_may_rewrite_its_output(start):
    job = await start(f"(echo b; echo a; {OFFER}) >out; sort -o out out")
    await job.reach_safe_point()
    assert await job.sandbox.freeze()
    assert (await job.finish()).is_success


@pytest.mark.parametrize(
    ("script", "is_whole"),
    [
        ("{} >out || exit; echo state | gzip >state.gz", False),
        ("{} | grep e >out", False),
        ("{} | grep -v PENDING | nl >out", False),
        ("{} | tail -1 >out", True),
        ("{} | grep late | gzip >out.gz; [ $? = 0 ] || exit 85", True),
        ("{} | gzip >out.gz", False),
        ("{} | awk 'END {{print NR}}' >out", True),
        ("gzip out; {} >out", True),
        ("tar -cJf old.tar.xz out; {} >out", True),
        ("python3 -m zipfile -c old.zip out; {} >out", True),
    ],
)
async def test_a_job_succeeds_only_if_its_earlier_lines_were_kept(start, script, is_whole):
    program = "sh -c '[ -e once ] && exec echo late; touch once; seq -f early%g 99; sleep 1; exit 85'"
    job = await start(["bash", "-o", "pipefail", "-c", script.format(program)])
    assert (await job.finish()).is_success == is_whole


async def test_another_case_is_no_new_start_though_it_has_a_flag_to_resume(start):
    solve = "sh -c '[ $0 = b ] || exit 85; sleep 1'"
    assert not (await (await start(f"{solve} a; {solve} b --resume")).finish()).is_success


async def test_a_state_may_be_an_empty_file_that_was_made_at_the_exit(start):
    source = "os.path.exists('a') and sys.exit()\nguest.save_in_background(str); open('a', 'w'); sys.exit(85)"
    assert (await (await start(["python3", "-c", PRELUDE + source])).finish()).is_success


@still_open("810: a message that waits may be one that a new start sends again")
async def test_a_job_is_not_saved_with_a_message_between_its_processes(start):
    job = await start(f"echo task | sleep 99 & sleep 0.3; {OFFER}")
    await job.reach_safe_point()
    with pytest.raises(Declined):
        await job.sandbox.freeze()
