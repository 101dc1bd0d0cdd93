"""`tidepool check`, on jobs that resume well and badly."""

import os
import shlex

import pytest

from tests.exits import EXIT_IF_DUE
from tidepool.drivers.sandbox import memory_folders

LOAD = "n=$(cat n 2>/dev/null || echo 0)"
WITHIN = "--within=24s"  # of the clock. A resumed run gets an eighth, so these jobs keep off the disk.
WHEN_DUE = 'if [ -e "$TIDEPOOL_DUE" ]; then echo $n > n; exit 85; fi'


def counting(step, start=LOAD, until=12, save="echo $n > n", leave=EXIT_IF_DUE, end=":"):
    return f"{start}; while [ $n -lt {until} ]; do n=$((n+1)); {step}; {save}; {leave}; done; {end}"


def behind(script, stage):
    return f"exec bash -o pipefail -c {shlex.quote(f'({script}) | {stage}')}"


@pytest.fixture
def check(tmp_path, memory_path, tidepool):
    def run(script, *flags, more="", kind="exit"):
        more += f'\ncheckpoint = "{kind}"'
        (tmp_path / "run.sh").write_text(script)
        (tmp_path / "job.toml").write_text(f'command = ["sh", "run.sh"]\ninputs = ["run.sh"]\n{more}')
        (scratch := (memory_path if WITHIN in flags else tmp_path) / "scratch").mkdir()
        environment = os.environ | {"TMPDIR": str(scratch)}
        done = tidepool("check", tmp_path / "job.toml", *flags, check=False, env=environment)
        assert not list(scratch.iterdir())
        return done.returncode, done.stdout + done.stderr

    return run


JOBS = {
    "good": (
        counting("echo $n; head -c 9000 /dev/zero >> zeros"),
        0,
        "12 lines of stdout and 2 results match",
    ),
    "exit 85": (f"{LOAD}; [ $n = 4 ] && exit; echo $n; echo $((n+1)) > n; exit 85", 0, "resumes properly"),
    "saves when due": (counting("echo $n", save=WHEN_DUE, leave=":"), 0, "to be its state"),
    "and is far quicker once it has begun": (
        counting("echo $n", f"[ -e n ] || sleep 3; {LOAD}", save=WHEN_DUE, leave=":"),
        0,
        "to be its state",
    ),
    "forgets a sum": (counting("s=$((s+n))", end="echo $s > sum"), 1, "These results differ: 'sum'."),
    "leaves with 0 when a save is due": (
        counting("echo $n; sleep 0.1", save=WHEN_DUE.replace("85", "0"), leave=":", until=20),
        1,
        "did not exit with 85 before it ended",
    ),
    "repeats itself": (counting("echo $n", start="n=0"), 1, "resumes wrongly"),
    "cannot restart": (counting("echo $n", start=f"mkdir out || exit 3; {LOAD}"), 1, "fails after a restore"),
    "a filter that buffers": (behind(counting("echo $n"), "sed s/a/b/"), 0, "resumes properly"),
    "a log that it appends to": (counting("echo $n | tee -a log"), 0, "resumes properly"),
    "a log that tee empties": (behind(counting("echo $n"), "tee log"), 1, "resumes wrongly"),
    "a lock": (counting("echo $n", start=f"mkdir run.lock || exit 3; {LOAD}"), 1, "brings back 'run.lock'"),
    "never exits": ("echo done", 1, "did not exit with 85 before it ended"),
    "fails anyway": ("echo oops >&2; exit 2", 1, "left alone: it exits with code 2.\n  oops"),
    "random": (counting("cat /proc/sys/kernel/random/uuid"), 4, "not deterministic"),
    "quiet": (
        counting(":", leave="exit 85", end="echo $n > result"),
        0,
        "0 lines of stdout and 2 results match",
    ),
    "never reads its state": (counting(":", start="n=0"), 4, "may have started over"),
    "starts over after a stage that prints": (
        counting("sleep 0.05", start="[ -e mesh ] || { echo meshed; touch mesh; }; n=0", until=60),
        4,
        "may have started over",
    ),
    "starts over": (counting(":", start="n=0", save=":", end="echo $n"), 4, "can only have started over"),
}


@pytest.mark.parametrize("job", JOBS)
def test_a_job_gets_the_verdict_that_it_deserves(check, job):
    script, code, words = JOBS[job]
    exit_code, said = check(script)
    assert (exit_code, words in said) == (code, True), said


@pytest.mark.skipif(not memory_folders.size(), reason="/dev/shm cannot hold a job's directory")
@pytest.mark.parametrize(("listing", "code"), [("ls -U cases", 1), ("ls cases", 0)])
def test_a_job_that_counts_on_the_order_of_a_folder_is_caught(check, listing, code):
    start = f"[ -d cases ] || {{ mkdir cases; (cd cases; touch $(seq 30)); }}; {LOAD}"
    step = f"{listing} | sed -n ${{n}}p >>seen; sleep 0.05"
    script = counting(step, start, until=30, leave="exit 85", end="sort seen")
    exit_code, said = check(script, more='disk = "10MB"\nresults = ["n"]')
    assert (exit_code, "sort the names" in said) == (code, bool(code)), said


def test_a_mapped_state_counts_as_disk_wherever_the_job_is_restored(check):
    touch = "import mmap, time; m = mmap.mmap(3, 0); sum(m[::4096]); time.sleep(1.2)"
    start = f"[ -e big ] || head -c 120M /dev/zero >big; {LOAD}"
    script = counting(f"echo $n; python3 -c '{touch}' 3<>big", start, until=3)
    exit_code, said = check(script, more='memory = "60MB"\ndisk = "200MB"\nresults = ["n"]')
    assert exit_code == 0, said


def test_a_long_job_is_checked_as_far_as_it_gets_with_its_software(check, tmp_path):
    (tmp_path / "tools").mkdir()
    (tmp_path / "tools/word").write_text("step\n")
    script = counting("cat /software/word || exit 9; echo $n; sleep 0.02", until=10**9)
    exit_code, said = check(script, WITHIN, more='software = "tools"')
    assert exit_code == 4, said
    for words in (
        "checkpoint 2: pause",
        "delta",
        "as far as it ran",
        "results and later output were not checked",
    ):
        assert words in said


@pytest.mark.parametrize(("own", "code"), [(10, 0), (0, 1)])
def test_success_codes_count(check, own, code):
    exit_code, said = check(counting("echo $n", end=f"exit {own}"), more="success_codes = [10]")
    assert exit_code == code, said


def test_the_job_keeps_the_priority_of_whoever_checks_it(check):
    exit_code, said = check("echo nice $(nice). >&2; exit 2")
    assert (exit_code, f"nice {os.nice(0)}." in said) == (1, True), said


LONG = counting("echo $n; sleep 0.02", until=10**9)
SLIPS = {
    "a redirection": (f"({LONG}) >out.txt", "it begins 'out.txt' again"),
    "a log of its own": (
        ": >log; " + LONG.replace("echo $n;", "echo $n; echo $n >>log;"),
        "it begins 'log' again",
    ),
    "a pid file": (f"[ -e run.pid ] && exit; echo $$ >run.pid; ({LONG}) >>out", "brings back 'run.pid'"),
}


@pytest.mark.parametrize("slip", SLIPS)
def test_a_wrappers_slip_is_found_though_the_job_is_too_long_to_have_results(check, slip):
    script, words = SLIPS[slip]
    exit_code, said = check(script, WITHIN)
    assert (exit_code, words in said) == (1, True), said


@pytest.mark.parametrize(
    ("start", "more", "is_doubted"),
    [(": >log", "", True), (":", "", False), (": >log", 'results = ["n"]', False)],
)
def test_a_log_is_not_passed_by_a_check_that_missed_its_third_save(check, start, more, is_doubted):
    step = "echo $n; echo $n >>log; sleep 0.02"
    script = counting(step, f"{start}; {LOAD}", until=10**9, leave=f"[ $n != 3 ] || {EXIT_IF_DUE}")
    exit_code, said = check(script, WITHIN, more=more)
    assert (exit_code, "whether it begins 'log' again" in said) == (4, start != ":"), said
    assert ("does not show that it resumes" in said) == is_doubted, said


def test_a_full_disk_here_is_not_blamed_on_the_job(tmp_path, tidepool, mount):
    small = mount(tmp_path / "small", "-t", "tmpfs", "-o", "size=40m", "small")
    (tmp_path / "job.toml").write_text('command = ["fallocate", "-l", "60M", "big"]')
    done = tidepool("check", tmp_path / "job.toml", check=False, env=os.environ | {"TMPDIR": str(small)})
    assert (done.returncode, "disk was full" in done.stdout) == (4, True), done.stdout


@pytest.mark.skipif(not os.environ.get("TIDEPOOL_TEST_IMAGE"), reason="TIDEPOOL_TEST_IMAGE names no image")
def test_a_vm_resumes_unchanged(check):
    script = "for i in $(seq 60); do t=$((t+i)); echo $t; sleep 0.3; done; echo $t > total"
    code, said = check(
        script,
        more=f'runtime = "vm"\nmemory = "256MB"\nimage = "{os.environ["TIDEPOOL_TEST_IMAGE"]}"',
        kind="snapshot",
    )
    assert (code, "60 lines of stdout and 1 result match" in said) == (0, True), said


OWN = """exec python3 -c '
import os, time
from tidepool import guest
n = int(open("n").read()) if os.path.exists("n") else 0
log = open("log", "a", buffering={buffering})
def write(folder):
    with open(f"{{folder}}/n", "w") as file: file.write(str(n))
while n < 40:
    time.sleep(0.05); n += 1
    print(n); print(n, file=log)
    {save}
'"""
OWN_SAVES = {
    "restart files": (-1, 'write(".")', "snapshot", 0),
    "in the background": (-1, "guest.save_in_background(write)", "files", 0),
    "then an exit": (1, "guest.save_in_background(write) and exit(85)", "exit", 0),
    "an unflushed file": (-1, "guest.save_in_background(write) and os._exit(85)", "exit", 1),
}


@pytest.mark.parametrize("job", OWN_SAVES)
def test_jobs_that_were_written_for_0_4_are_tried(check, job):
    buffering, save, kind, code = OWN_SAVES[job]
    keys = 'restart_files = ["n"]\ncheckpoint_signal = "SIGUSR1"' if kind == "snapshot" else ""
    exit_code, said = check(OWN.format(buffering=buffering, save=save), more=keys, kind=kind)
    assert (exit_code, ("wrongly" if code else "resumes properly") in said) == (code, True), said


def test_an_exit_with_85_that_a_pipeline_hides_is_named(check):
    save = 'if [ -e "$TIDEPOOL_DUE" ]; then echo $n > n; exit 85; fi'
    exit_code, said = check(f"({counting('echo $n; sleep 0.05', save=save, leave=':')}) | tee -a log")
    assert (exit_code, "pipefail" in said) == (1, True), said


def test_a_later_stage_that_could_not_resume_from_its_files_does_from_a_snapshot(check):
    later = "m=0; while [ $m -lt 40 ]; do echo $((m=m+1)); sleep 0.05; done"
    exit_code, said = check(counting("echo $n; sleep 0.02", end=later), kind="snapshot")
    assert (exit_code, "52 lines of stdout" in said) == (0, True), said


LATER_STAGES = {
    "the last keeps a sum in memory": ("[ $n -lt 46 ] || s=$((s+n))", LOAD, "resumes wrongly"),
    "an early one does": (
        "[ $n -lt 5 ] || s=$((s+n)); [ $n = 20 ] && echo $s; [ $n -lt 20 ] || s=",
        LOAD,
        "wrongly",
    ),
    "the last cannot start again": (":", f"{LOAD}; [ $n -lt 40 ] || exit 3", "fails after a restore"),
    "nor can it, and every start but the first is slow": (
        ":",
        f"{LOAD}; [ $n = 0 ] || sleep 1; [ $n -lt 40 ] || exit 3",
        "fails after a restore",
    ),
}


@pytest.mark.parametrize("stage", LATER_STAGES)
def test_a_short_job_of_whose_stages_one_cannot_resume_does_not_pass(check, stage):
    step, start, words = LATER_STAGES[stage]
    exit_code, said = check(counting(f"sleep 0.05; echo $n; {step}", start, until=60, end="echo $s"))
    assert (exit_code, words in said) == (1, True), said


@pytest.mark.parametrize("step", ["echo $n", ":"], ids=["printing", "silent"])
def test_nor_does_one_whose_unsound_stage_is_brief(check, step):
    start = f"{LOAD}; [ $n != 9 ] || exit 3"
    exit_code, said = check(counting(f"{step}; [ $n -lt 14 ] || sleep 1", start, until=18))
    assert (exit_code, "fails after a restore" in said) == (1, True), said


def test_a_forgotten_monitor_is_caught(check):
    code, text = check("sleep 500 &", "--within=32s", kind="snapshot")
    assert code == 1 and "left sleep running" in text and 'leftovers = "kill"' in text
