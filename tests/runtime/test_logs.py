"""A new start of the command neither empties a log silently, nor doubles a file that the job makes anew."""

import asyncio
import os
import shutil
import subprocess
from functools import partial

import pytest

from tidepool.host.runtime.interface import SafePoint
from tidepool.host.runtime.safe_points import Declined
from tidepool.host.runtime.safe_points.logs import EARLIER
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
ROUND = "set -o pipefail; echo >>rounds; n=$(wc -l <rounds); "
AGAIN = "[ $n = 3 ] || exit 85"
OFFER = "cat $TIDEPOOL_SAFE_POINT"
FIRST = "[ $TIDEPOOL_CHECKPOINT = 0 ]"
# It leaves with 0 when it is asked, and is done in its third start.
LEAVER = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
print(sys.argv[1], flush=True)
open("ready" + sys.argv[1], "w")
while sys.argv[1] != "3" and not (sys.argv[2] == "look" and os.path.exists(os.environ["TIDEPOOL_DUE"])):
    time.sleep(0.01)
"""
WRAPPERS = {
    "signal": "trap 'kill $!' TERM; python3 -c \"$0\" $n wait {} & wait $! || wait $! || exit; wait; ",
    "look": 'python3 -c "$0" $n look {}; ',
}


def bash(script):
    return ["bash", "-c", script, LEAVER]


async def appears(path):
    async with asyncio.timeout(60):
        while not path.exists():
            await asyncio.sleep(0.01)


async def restored(start, tmp_path, script):
    """Saves the job at its first safe point, and finishes it from there."""
    job = await start(bash(script))
    await job.reach_safe_point()
    assert await job.sandbox.freeze()
    shutil.copytree(job.work, tmp_path / "saved")
    job = await start(bash(script), work=tmp_path / "saved", checkpoint=1)
    assert await job.finish() == SUCCESS, job.launch.stderr.read_text()
    return job


@pytest.mark.parametrize(
    ("script", "text"),
    [
        (f"seq 2 | tee log; {AGAIN}", "1\n2\n"),
        (f"echo $n | tee log; {AGAIN}", "3\n"),
        (f"seq $((3 - n)) | tee log; {AGAIN}", ""),
        (f"seq 2 | tee log | (cat; {AGAIN})", "1\n2\n"),
        (f"(echo $n; {AGAIN}) | tee log", "1\n2\n3\n"),
        (f"exec > >(tee log); echo $n; {AGAIN}", "1\n2\n3\n"),
        (f"([ $n != 1 ] || echo done) | tee log; {AGAIN}", "done\n"),
        (f"([ $n != 1 ] || echo one) | tee log; (echo $n; {AGAIN}) | tee log", "1\n2\n3\n"),
        (f"echo $n >log; {AGAIN}", "3\n"),
        ("seq $((n < 4)) | tee log; [ $n = 4 ] || exit 85", ""),
        (f"([ $n = 3 ] || echo $n; sleep 1.5) >log; {AGAIN}", ""),
        (f"touch part; cat part >>log; (echo $n; {AGAIN}) >part || exit; cat part >>log", "1\n2\n3\n"),
        (f"(seq $n; {AGAIN}) >log", "1\n2\n3\n"),
        (f"(echo $n; {AGAIN}) >part; code=$?; cat part >>log; exit $code", "1\n2\n3\n"),
        (f"[ $n = 1 ] || mv log log.$n; (echo $n; {AGAIN}) >log", "3\n"),
        (f"([ $n != 1 ] || echo warning >&2; {AGAIN}) 2>log", "warning\n"),
    ],
)
async def test_a_file_has_what_the_job_meant_after_exits_with_85(start, script, text):
    job = await start(bash(ROUND + script))
    assert await job.finish() == SUCCESS, job.launch.stderr.read_text()
    assert (job.work / "log").read_text() == text
    assert not [name for name in os.listdir(job.work) if name.startswith(".")]


@pytest.mark.parametrize(
    ("stages", "text"),
    [
        (f"({FIRST} && echo one; true) | tee log; {OFFER}", "one\n"),
        (f"({FIRST} && echo one && sleep 1; true) >log; {OFFER}", "one\n"),
        (f"echo $TIDEPOOL_CHECKPOINT | tee log; {OFFER}", "1\n"),
        (f"(echo $TIDEPOOL_CHECKPOINT; {OFFER}) | tee log", "0\n1\n"),
        (f"({FIRST} && echo one && {OFFER}; true) | tee log; echo two | tee log", "two\n"),
        (f"{FIRST} && echo stale >log; {OFFER}; true | tee log", ""),
    ],
)
async def test_a_file_has_what_the_job_meant_after_a_restore(start, tmp_path, stages, text):
    job = await restored(start, tmp_path, stages)
    assert {path.name: path.read_text() for path in job.work.iterdir()} == {"log": text}


async def test_the_job_never_sees_the_list_of_its_logs(start):
    job = await start(
        bash(f'echo | tee log; date=$(stat -c %y .); {OFFER}; ls -A; [ "$date" = "$(stat -c %y .)" ]')
    )
    await job.reach_safe_point()
    assert await job.sandbox.freeze()
    assert (await job.finish(), job.stdout) == (SUCCESS, "\nlog\n")


@pytest.mark.parametrize(("name", "text"), [(".log.tee", "1 1\n"), (".tidepool-tee", "/work/log\n")])
async def test_a_log_in_a_checkpoint_of_an_earlier_release_is_continued(start, tmp_path, name, text):
    (work := tmp_path / "saved").mkdir()
    (work / name).write_text(text)
    (work / "log").write_text("1\n")
    assert await (await start("echo 2 | tee log", work=work, checkpoint=1)).finish() == SUCCESS
    assert {path.name: path.read_text() for path in work.iterdir()} == {"log": "1\n2\n"}


QUIET = [">log", "2>log >&2", "| tee log >/dev/null", "| tee log | cat", "| /usr/bin/tee log", "| cat >log"]


@pytest.mark.parametrize("redirection", QUIET)
async def test_a_job_whose_own_exit_85_empties_its_log_fails_and_says_why(start, redirection):
    written = "until [ -s log -a log -nt rounds ] && grep -q $n log; do :; done"  # and it reads no earlier
    job = await start(bash(f"{ROUND}sleep 0.05; (echo $n; {written}; {AGAIN}) {redirection}"))
    outcome = await job.finish()
    assert (outcome.cause, outcome.exit_code, "emptied '/work/log'" in outcome.detail) == (
        Cause.EXITED,
        1,
        True,
    )


async def answer_requests(start, way, redirection):
    """Asks each start once its program has printed. Returns the job, its end and its count of safe points."""
    options = {"checkpoint_signal": "SIGTERM"} if way == "signal" else {}
    job = await start(bash(ROUND + WRAPPERS[way].format(redirection) + AGAIN), **options)

    async def ask():
        for number in "12":
            await appears(job.work / f"ready{number}")
            await asyncio.sleep(0.3)  # for a tee to open its file
            job.sandbox.set_due(True)
            while len((job.work / "rounds").read_text()) == int(number) and not saves[int(number) - 1 :]:
                await asyncio.sleep(0.001)
            job.sandbox.set_due(False)

    saves, asking = [], asyncio.create_task(ask())
    while isinstance(event := await job.sandbox.next_event(), SafePoint):
        saves.append(event)
        job.sandbox.set_due(False)
        await job.sandbox.resume()
    asking.cancel()
    return job, event, len(saves)


@pytest.mark.parametrize("way", WRAPPERS)
@pytest.mark.parametrize("redirection", [">log", "> >(tee log >/dev/null)"])
async def test_a_wrappers_exit_85_that_would_empty_a_log_is_never_saved(start, way, redirection):
    _, outcome, saves = await answer_requests(start, way, redirection)
    assert (outcome.cause, outcome.signal_after > 0, saves) == (Cause.LOST, True, 0)


@pytest.mark.parametrize(("way", "redirection"), [("signal", "> >(tee log)"), ("look", "| tee log")])
async def test_tee_goes_on_with_the_log_of_a_program_that_left_before_its_wrapper(start, way, redirection):
    job, outcome, saves = await answer_requests(start, way, redirection)
    assert (outcome, saves, (job.work / "log").read_text()) == (SUCCESS, 2, "1\n2\n3\n")


@pytest.mark.parametrize(
    ("script", "is_set_aside"),
    [
        ("echo head >log; {}", True),
        ("[ -e log ] || echo head >log; {}", False),
        (": >log; {} cat log >>all;", False),
        (": >log; {} mv log log.$n;", False),
    ],
)
async def test_the_log_to_which_a_program_appended_until_its_wrapper_stopped_it_is_watched(
    start, monkeypatch, script, is_set_aside
):
    monkeypatch.setitem(WRAPPERS, "signal", script.format(WRAPPERS["signal"]))
    job, outcome, saves = await answer_requests(start, "signal", ">>log")
    assert (outcome, saves, (job.work / EARLIER).exists()) == (SUCCESS, 2, is_set_aside)
    if is_set_aside:
        assert {"1", "2"} <= set((job.work / EARLIER).read_text().split("\n"))


async def test_a_list_that_the_programs_last_start_leaves_empty_stays_so(start, monkeypatch):
    own = "log = open('log', 'w'); sys.argv[1] == '3' or print(sys.argv[1], file=log,"
    monkeypatch.setitem(globals(), "LEAVER", LEAVER.replace("print(sys.argv[1],", own))
    job, outcome, _ = await answer_requests(start, "signal", "")
    assert (outcome, (job.work / "log").read_text()) == (SUCCESS, "")


async def test_and_the_lines_of_a_log_of_its_own_are_kept(start, monkeypatch):
    own = LEAVER.replace("print(sys.argv[1],", "log = open('log', 'w'); print(sys.argv[1], file=log,")
    monkeypatch.setitem(globals(), "LEAVER", own)
    job, outcome, _ = await answer_requests(start, "signal", "")
    assert (outcome, (job.work / EARLIER).exists()) == (SUCCESS, True)
    assert (job.work / EARLIER).read_text().split("\n")[1::2] == ["1", "2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1045: it looks like a finished round")
async def test_so_is_that_of_one_that_left_on_seeing_the_request(start, monkeypatch):
    monkeypatch.setitem(WRAPPERS, "look", "echo head >log; " + WRAPPERS["look"])
    assert (await answer_requests(start, "look", ">>log"))[1] != SUCCESS


@pytest.mark.parametrize("name", ["/dev/shm/case", "/dev/fd/3", "case"])
@pytest.mark.parametrize("before", ["", "echo false >/tmp/md5sum; chmod +x /tmp/md5sum; PATH=/tmp:$PATH; "])
async def test_tee_replaces_a_file_by_any_name(start, name, before):
    job = await start(bash(f"{before}exec 3>other; for n in 1 2; do echo $n | tee {name}; done; cat {name}"))
    assert (await job.finish(), job.stdout) == (SUCCESS, "1\n2\n2\n")


async def test_a_file_that_tee_writes_in_answer_to_a_request_is_replaced(start):
    ask = "[ $n = 3 ] || until [ -e $TIDEPOOL_DUE ]; do sleep 0.01; done"
    job = await start(bash(f"{ROUND}{ask}; echo $n | tee state; {AGAIN}"))
    job.sandbox.set_due(True)
    assert (await job.finish(), (job.work / "state").read_text()) == (SUCCESS, "3\n")


@pytest.mark.parametrize("redirection", [">out.$n", "| tee out"])
async def test_a_loop_that_leaves_between_cases_is_saved_with_each_cases_own_file(start, redirection):
    loop = f"""n=$(cat done || echo 0)
    while n=$((n + 1)); do
        (echo $n; touch began; sleep 0.6) {redirection}
        cat $(ls out* | tail -1) >>all; echo $n >done
        [ -e $TIDEPOOL_DUE ] && exit 85
        [ -e enough ] && exit 0
    done"""
    job = await start(bash(loop))
    await appears(job.work / "began")
    job.sandbox.set_due(True)
    assert await job.sandbox.next_event() == SafePoint(exited=True)
    job.sandbox.set_due(False)
    (job.work / "enough").touch()
    assert await job.finish() == SUCCESS
    cases = (job.work / "all").read_text().split()
    assert cases == [str(number + 1) for number in range(len(cases))]


def own_file(opening):
    source = f"{opening}; print(os.environ['TIDEPOOL_CHECKPOINT'], file=log, flush=True); guest.safe_point()"
    return f'python3 -c "import os; from tidepool import guest; {source}"'


@pytest.mark.parametrize(
    ("opening", "files"),
    [
        ("log = open('log', 'w')", {"log": "1\n", EARLIER: "==> log, before epoch 7 <==\n0\n"}),
        ("open('log', 'a+').close(); open('log').read(); log = open('log', 'w')", {"log": "1\n"}),
        ("log = open('log', 'a' if guest.resumed_from() else 'w')", {"log": "0\n1\n"}),
    ],
)
async def test_lines_that_a_program_empties_from_its_own_log_are_kept_beside_it(
    start, tmp_path, opening, files
):
    job = await restored(start, tmp_path, own_file(opening))
    assert {path.name: path.read_text() for path in job.work.iterdir()} == files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 214: the log itself lacks those lines")
async def test_a_log_that_its_program_opens_anew_is_whole_after_a_restore(start, tmp_path):
    job = await restored(start, tmp_path, own_file("log = open('log', 'w')"))
    assert (job.work / "log").read_text() == "0\n1\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 213: it looks like a file made anew")
async def test_a_wrappers_own_exit_85_does_not_silently_empty_its_programs_log(start):
    job = await start(bash(f"{ROUND}(echo $n) >log; {AGAIN}"))
    assert await job.finish() != SUCCESS or (job.work / "log").read_text() == "1\n2\n3\n"


BY_SIGNAL = {  # each program notes that it is ready, and ends once the host has signalled
    "stop file": ("trap 'touch stop' TERM; rm -f stop; {program} | tee log & wait || wait", "1\n2\n"),
    "between rounds": ("trap : TERM; {program} | tee log", "2\n"),
}
STOPPER = """
import os, signal, sys, time
if sys.argv[2] == "between rounds": signal.signal(signal.SIGTERM, print)
print(sys.argv[1], flush=True)
open("ready", "w")
while sys.argv[1] == "1" and not os.path.exists("stop"): time.sleep(0.01)
"""


@pytest.mark.parametrize("way", BY_SIGNAL)
async def test_a_signal_cuts_a_tee_short_only_if_the_script_can_pass_it_on(start, way):
    script, text = BY_SIGNAL[way]
    script = ROUND + script.format(program=f'python3 -c "$0" $n "{way}"') + "; [ $n = 2 ] || exit 85"
    job = await start(["bash", "-c", script, STOPPER], checkpoint_signal="SIGTERM")
    await appears(job.work / "ready")
    await asyncio.sleep(0.3)  # for tee to open its file
    job.sandbox.set_due(True)
    while not job.sandbox._signalled:
        await asyncio.sleep(0.01)
    if way == "between rounds":
        (job.work / "stop").touch()
    assert await job.sandbox.next_event() == SafePoint(exited=True)
    job.sandbox.set_due(False)
    assert (await job.finish(), (job.work / "log").read_text()) == (SUCCESS, text)


async def test_nor_is_a_log_emptied_that_its_program_flushes_only_as_it_leaves(start, monkeypatch):
    monkeypatch.setitem(globals(), "LEAVER", LEAVER.replace(", flush=True", ""))
    _, outcome, saves = await answer_requests(start, "signal", ">log")
    assert (outcome.cause, saves) == (Cause.LOST, 0)


async def test_a_running_job_never_sees_its_earlier_lines_and_later_checkpoints_keep_them(start, tmp_path):
    script = own_file("log = open('log', 'w')") + "; ls -A"
    for number in range(3):
        job = await start(bash(script), work=tmp_path / str(number) if number else None, checkpoint=number)
        await job.reach_safe_point()
        assert await job.sandbox.freeze()
        shutil.copytree(job.work, tmp_path / str(number + 1))
        assert (await job.finish(), job.stdout) == (SUCCESS, "log\n")
    assert (job.work / EARLIER).read_text().split("\n")[1::2] == ["0", "1"]


async def test_output_that_a_parent_collects_in_a_temporary_file_is_not_saved(start):
    child = f"subprocess.run('echo line; {OFFER}', shell=True, stdout=tempfile.TemporaryFile())"
    job = await start(["python3", "-c", f"import subprocess, tempfile; {child}"])
    await job.reach_safe_point()
    with pytest.raises(Declined, match="temporary file"):
        await job.sandbox.freeze()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 827: it looks like a finished stage")
async def test_a_file_stays_empty_that_a_much_briefer_run_leaves_so(start):
    job = await start(bash(f"{ROUND}([ $n = 2 ] || (echo $n; sleep 1.5)) >log; [ $n = 2 ] || exit 85"))
    assert (await job.finish(), (job.work / "log").read_text()) == (SUCCESS, "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1055: it looks like a finished stage")
async def test_and_so_does_one_whose_tee_is_given_nothing_in_later_rounds(start):
    job = await start(bash(f"{ROUND}([ $n != 1 ] || echo problem) | tee log; {AGAIN}; [ ! -s log ]"))
    assert await job.finish() == SUCCESS


@pytest.mark.skipif(os.geteuid(), reason="needs root, to mount a disk")
async def test_a_script_may_read_its_log_on_a_disk_that_keeps_no_access_times(start, tmp_path):
    (work := tmp_path / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "noatime,size=8m", "none", work], check=True)
    try:
        job = await start(bash(f"{ROUND}(echo $n; {AGAIN}) >part; code=$?; cat part >>log; exit $code"), work)
        assert (await job.finish(), (work / "log").read_text()) == (SUCCESS, "1\n2\n3\n")
    finally:
        subprocess.run(["umount", "--lazy", work], check=True)


STEP = f"(echo step $TIDEPOOL_CHECKPOINT; {OFFER} >/dev/null)"


async def after_a_restore(start, tmp_path, script, is_saved_again):
    job = await start(bash(script))
    await job.reach_safe_point()
    assert await job.sandbox.freeze()
    shutil.copytree(job.work, tmp_path / "saved")
    job = await start(bash(script), work=tmp_path / "saved", checkpoint=1)
    if is_saved_again:
        await job.reach_safe_point()
        await job.sandbox.freeze()
        await job.sandbox.resume()
    return job, await job.finish()


@pytest.mark.parametrize("is_saved_again", [False, True])
@pytest.mark.parametrize(
    "script",
    [
        f"echo head >log; {STEP} >>log",
        f": >log; {STEP} | tee -a log",
        f"echo head | tee log; {STEP} | tee -a log",
        f"echo head | tee log >/dev/null; {STEP} >>log",
        f"rm -f log; {STEP} >>log",
        f"echo head >log; exec >>log; {STEP}",
    ],
)
async def test_a_script_that_begins_anew_the_log_to_which_it_appends_fails(
    start, tmp_path, script, is_saved_again
):
    _, outcome = await after_a_restore(start, tmp_path, script, is_saved_again)
    assert (outcome.exit_code, "emptied '/work/log'" in outcome.detail) == (1, True)


@pytest.mark.parametrize("rest", ["sleep 3", "seq 200 400"])
async def test_even_if_it_then_reads_that_log_and_adds_to_it(start, tmp_path, rest):
    script = f"echo head >log; ({FIRST} && seq 99 && {OFFER} || {rest}) >>log; wc log >>log"
    _, outcome = await after_a_restore(start, tmp_path, script, False)
    assert (outcome.exit_code, "emptied '/work/log'" in outcome.detail) == (1, True)


@pytest.mark.parametrize("rework", ["sort -r -o log log", "tac log >new; mv new log"])
async def test_but_not_one_that_reworks_that_log_afterwards(start, rework):
    job = await start(bash(f"{ROUND}(echo $n; {AGAIN}) >>log || exit; {rework}; wc log"))
    assert (await job.finish(), (job.work / "log").read_text()) == (SUCCESS, "3\n2\n1\n")


async def test_nor_one_that_thins_it_out_after_more_work(start, tmp_path):
    work = f"({FIRST} && seq 5 && {OFFER} >/dev/null || (echo 6; sleep 3)) >>log"
    job, outcome = await after_a_restore(start, tmp_path, f"{work}; tail -n 2 log >t; cat t >log", False)
    assert (outcome, (job.work / "log").read_text()) == (SUCCESS, "5\n6\n")


async def test_nor_one_whose_program_flushes_only_just_before_that(start, tmp_path):
    work = f"({FIRST} && seq 5 && {OFFER} >/dev/null || (sleep 3; echo 6)) >>log"
    job, outcome = await after_a_restore(start, tmp_path, f"{work}; tail -n 2 log >t; cat t >log", False)
    assert (outcome, (job.work / "log").read_text()) == (SUCCESS, "5\n6\n")


LONGER = f"({FIRST} && seq 9 && {OFFER} >/dev/null || (seq 200 400; sleep 3)) >>log"


@pytest.mark.parametrize(
    "script",
    [
        f"echo head >log; {LONGER}; sort -o log log",
        f"echo head >log; {STEP} >>log; gzip log",
        f"echo head >log; {STEP} >>log; mv log result",
        f"echo head >log; {STEP} >>log; mv log result; echo next >log",
        f"echo head >log; {LONGER}; sort -o log log; gzip log",
        f"rm -f log; {LONGER}; gzip log",
    ],
)
async def test_it_fails_whatever_it_then_makes_of_the_log_that_it_has_emptied(start, tmp_path, script):
    _, outcome = await after_a_restore(start, tmp_path, script, False)
    assert (outcome.exit_code, "emptied '/work/log'" in outcome.detail) == (1, True)


@pytest.mark.parametrize(
    "script",
    [
        f"{STEP} >>log; gzip log",
        f"{STEP} >>log; mv log result; echo next >log",
        f"{STEP} >>log; sort -r -o log log; gzip log",
        f"{STEP} >>log; tail -n 1 log >t; cat t >log; mv log result",
        f"{LONGER}; echo next >log; gzip log",
        f"{LONGER}; rm log; {LONGER}; gzip log",
        f"cat log >old; : >log; {STEP} >>log; gzip log",
        f": >log; {STEP} >>log; rm log",
    ],
)
async def test_a_log_that_lost_nothing_of_use_may_be_moved_or_packed(start, tmp_path, script):
    assert (await after_a_restore(start, tmp_path, script, False))[1] == SUCCESS


async def save_at(job, count, folder):
    """Its safe points up to that one are all taken. Returns its end if that comes first."""
    job.sandbox.set_wanted(True)
    for _ in range(count):
        await job.sandbox.resume()
        if not isinstance(event := await job.sandbox.next_event(), SafePoint):
            return event
        if not await job.sandbox.freeze():
            return await job.finish()
    return shutil.copytree(job.work, folder)


@pytest.mark.parametrize("is_lost_between", [False, True])
@pytest.mark.parametrize(
    ("beginning", "code"),
    [("echo head >log", 1), ("[ -e log ] || echo head >log", 0), ("touch log; cat log >>old; : >log", 0)],
)
async def test_a_safe_point_on_the_way_to_the_log_does_not_end_its_watch(
    start, tmp_path, beginning, code, is_lost_between
):
    script = bash(f"{OFFER}; {beginning}; {STEP} >>log")
    job = await start(script, work=await save_at(await start(script), 2, tmp_path / "1"), checkpoint=1)
    saved = await save_at(job, 1, tmp_path / "2")
    job = await start(script, work=saved, checkpoint=2) if is_lost_between else job
    assert (await job.finish()).exit_code == code


async def test_a_log_that_was_continued_and_is_later_emptied_gets_no_lines_back(start, tmp_path):
    job, outcome = await after_a_restore(start, tmp_path, f"{STEP} >>log; : >log", True)
    assert (outcome, (job.work / "log").read_text()) == (SUCCESS, "")


async def test_one_that_begins_it_anew_after_exit_85_fails_too(start):
    outcome = await (await start(bash(f"{ROUND}echo head >log; (echo $n; {AGAIN}) >>log"))).finish()
    assert (outcome.exit_code, "emptied '/work/log'" in outcome.detail) == (1, True)


@pytest.mark.parametrize(
    ("script", "files"),
    [
        (f"[ -e log ] || echo head >log; {STEP} >>log", {"log": "head\nstep 0\nstep 1\n"}),
        (f"[ ! -e log ] || mv log old; {STEP} >>log", {"old": "step 0\n", "log": "step 1\n"}),
        (f"cat log >old; : >log; {STEP} >>log", {"old": "step 0\n", "log": "step 1\n"}),
        (f"{STEP} >>log; echo done >log", {"log": "done\n"}),
        (f"{STEP} >>log; rm log", {}),
        (f"[ -e log ] || echo head | tee log; {STEP} | tee -a log", {"log": "head\nstep 0\nstep 1\n"}),
        (f"[ -e log ] || echo head | tee log; {STEP} >>log; echo next | tee log", {"log": "next\n"}),
        (f"exec 200>>lock; echo $TIDEPOOL_CHECKPOINT >lock; {STEP}", {"lock": "1\n"}),
    ],
)
async def test_one_that_keeps_those_lines_or_is_done_with_them_succeeds(start, tmp_path, script, files):
    job, outcome = await after_a_restore(start, tmp_path, script, True)
    assert (outcome, {path.name: path.read_text() for path in job.work.iterdir()}) == (SUCCESS, files)


ROUNDS = {
    "in the background": (
        [
            "bash",
            "-c",
            ": >>round; sleep 0.1; trap : TERM; (wc -l <round; sleep 2) | tee log & until wait; do :; done; "
            "sleep 0.1; [ -s round ] || { echo 1 >round; exit 85; }",
        ],
        "1\n",
    ),
    "behind Python, with a stop file": (
        [
            "python3",
            "-c",
            """import os, signal, subprocess
is_first = not os.path.exists("halt")
signal.signal(signal.SIGTERM, lambda *_: open("halt", "w"))
subprocess.run("(echo $(ls | grep -c halt); until [ -e halt ]; do sleep 0.01; done) | tee log", shell=True)
exit(85 * is_first)""",
        ],
        "0\n1\n",
    ),
    "behind Python, with a stop file in a new folder": (
        [
            "python3",
            "-c",
            """import os, signal, subprocess
is_first = not os.path.exists("out")
signal.signal(signal.SIGTERM, lambda *_: (os.mkdir("out"), open("out/STOP", "w")))
subprocess.run("(ls | grep -c out; until [ -e out/STOP ]; do sleep 0.01; done) | tee log", shell=True)
exit(85 * is_first)""",
        ],
        "0\n1\n",
    ),
    "behind a shell that removes its stop file": (
        bash("""touch count; sleep 0.1; trap 'touch stop' TERM
(wc -l <count; until [ -e stop -o -s count ]; do sleep 0.01; done) | tee log & until wait; do :; done
sleep 0.1; rm -f stop; [ -s count ] || { echo >count; exit 85; }"""),
        "0\n1\n",
    ),
    "behind Python, beside a result whose name is like a stop file's": (
        [
            "python3",
            "-c",
            """import os, signal, subprocess
is_first = not os.path.exists("early_stopping.json")
signal.signal(signal.SIGTERM, lambda *_: open("told", "w"))
work = "ls | grep -c early; until [ -e told ]; do sleep 0.01; done; sleep 1.1; echo 1 >early_stopping.json"
subprocess.run(f"({work}) | tee log stop.csv", shell=True)
exit(85 * is_first)""",
        ],
        "1\n",
    ),
    "behind Python, beside a heartbeat": (
        [
            "python3",
            "-c",
            """import os, signal, subprocess
is_first = not os.path.exists("beat")
signal.signal(signal.SIGTERM, lambda *_: 0)
subprocess.run("(ls | grep -c beat; sleep 1; touch beat) | tee log", shell=True)
exit(85 * is_first)""",
        ],
        "1\n",
    ),
}


@pytest.mark.parametrize("way", ROUNDS)
async def test_a_tee_is_cut_short_only_if_its_program_can_have_been_told(start, way):
    job = await start(ROUNDS[way][0], checkpoint_signal="SIGTERM")
    await appears(job.work / "log")
    await asyncio.sleep(0.1)  # which sets the log's making apart from the signal
    job.sandbox.set_due(True)
    assert await job.sandbox.next_event() == SafePoint(exited=True)
    job.sandbox.set_due(False)
    assert (await job.finish(), (job.work / "log").read_text()) == (SUCCESS, ROUNDS[way][1])


async def test_nor_is_output_saved_that_a_parent_keeps_for_a_worker_that_has_ended(start):
    parent = """import subprocess, tempfile
first, second = tempfile.TemporaryFile(), tempfile.TemporaryFile()
subprocess.run(["echo", "done"], stdout=first)
subprocess.run("cat $TIDEPOOL_SAFE_POINT", shell=True, stdout=second)"""
    job = await start(["python3", "-c", parent])
    await job.reach_safe_point()
    with pytest.raises(Declined, match="temporary file"):
        await job.sandbox.freeze()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 975: it passes for one that was stopped")
async def test_nor_is_that_of_a_program_in_the_background_that_writes_files_and_finishes(start):
    command = [word.replace("sleep 2)", "touch made; sleep 2)") for word in ROUNDS["in the background"][0]]
    job = await start(command, checkpoint_signal="SIGTERM")
    await appears(job.work / "log")
    await asyncio.sleep(0.1)  # which sets the log's making apart from the signal
    job.sandbox.set_due(True)
    await job.sandbox.next_event()
    job.sandbox.set_due(False)
    assert (await job.finish(), (job.work / "log").read_text()) == (SUCCESS, "1\n")


async def test_nor_is_stdout_saved_that_a_script_collects_in_tmp(start):
    job = await start(f"out=$(mktemp); (echo row; {OFFER}) >$out; cat $out")
    await job.reach_safe_point()
    with pytest.raises(Declined, match="temporary file"):
        await job.sandbox.freeze()


async def test_a_list_of_logs_among_the_inputs_is_not_believed(start, tmp_path):
    (work := tmp_path / "inputs").mkdir()
    (work / "log").write_text("old\n")
    (work / ".tidepool-tee").write_text("/work/log\n")
    assert await (await start("echo new | tee log", work=work)).finish() == SUCCESS
    assert {path.name: path.read_text() for path in work.iterdir()} == {"log": "new\n"}


async def test_earlier_lines_take_no_more_than_a_quarter_of_the_jobs_disk(start, monkeypatch):
    table = "log = open('log', 'w'); print(sys.argv[1] * 3_000_000, file=log,"
    monkeypatch.setitem(globals(), "LEAVER", LEAVER.replace("print(sys.argv[1],", table))
    job, outcome, _ = await answer_requests(partial(start, disk=16 << 20), "signal", "")
    assert (outcome, 3_000_000 < (job.work / EARLIER).stat().st_size <= 4 << 20) == (SUCCESS, True)


# A stage that is saved once, in the way that $SAVE says. Each of its runs lasts long enough to be seen.
STAGE = """cat >/tmp/stage <<'END'
set -- ${1:-$STEP}; echo $1 $TIDEPOOL_CHECKPOINT; sleep 2
[ -e began.$1 ] || { touch began.$1; eval "$SAVE"; }
END
"""
SAVES = pytest.mark.parametrize("save", [f"{OFFER} >/dev/null", "exit 85"])


async def outcome_of_stages(start, tmp_path, save, stages):
    script = bash(f"export SAVE='{save}'; {STAGE}{stages}")
    saved = await save_at(await start(script), 1, tmp_path / "1")
    job = await start(script, work=saved, checkpoint=1)
    end = await save_at(job, 1, tmp_path / "2")
    return await job.finish() if end == tmp_path / "2" else end


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1100: it looks like a log begun anew")
@SAVES
async def test_a_loop_may_remove_each_cases_log_once_its_program_has_continued_it(start, tmp_path, save):
    loop = "for n in 1 2; do [ -e $n ] && continue; sh /tmp/stage $n >>log || exit; rm log; touch $n; done"
    assert await outcome_of_stages(start, tmp_path, save, loop) == SUCCESS


@SAVES
@pytest.mark.parametrize(
    "stages",
    [
        "touch began.mesh; sh /tmp/stage mesh >>log; rm log; sh /tmp/stage solve >>log",
        "touch began.mesh; sh /tmp/stage mesh | cat >>log; rm log; sh /tmp/stage solve | cat >>log",
        "touch began.mesh; (sh /tmp/stage mesh; true) >>log; rm log; (sh /tmp/stage solve; exit) >>log",
        "touch began.mesh; STEP=mesh sh /tmp/stage >>log; rm log; STEP=solve sh /tmp/stage >>log",
        "rm -f log; sh /tmp/stage solve >>log",
    ],
)
async def test_but_not_a_log_that_only_an_earlier_stage_has_added_to(start, tmp_path, save, stages):
    outcome = await outcome_of_stages(start, tmp_path, save, f"set -o pipefail; {stages}")
    assert (outcome.exit_code, "emptied '/work/log'" in outcome.detail) == (1, True)
