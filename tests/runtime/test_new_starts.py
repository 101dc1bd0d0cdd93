"""Which new starts of a program answer its exit with 85, and which of them lose a log."""

import pytest

PRELUDE = "import os, sys, time\nfrom tidepool import guest\n"


def still_open(why):
    return pytest.mark.xfail(strict=True, raises=(AssertionError, pytest.fail.Exception), reason=why)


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
