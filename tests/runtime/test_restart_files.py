"""A program that writes restart files on its own timer is saved just as it finishes a set of them."""

import asyncio
import os
import re
from contextlib import suppress

import pytest

from tidepool.host.runtime.interface import SafePoint
from tidepool.host.runtime.safe_points import Declined
from tidepool.host.runtime.safe_points.restart_sets import RestartSets
from tidepool.model.job import Cause, Outcome
from tidepool.model.restart_files import pattern_of

SUCCESS = Outcome(Cause.EXITED, 0)
PROGRAM = """
import mmap, os, shutil, sys, time
def put(name, pause=0):
    with open(name, "w") as file:
        file.write("half "); file.flush(); time.sleep(pause); file.write(str(step))
for step in range(1, 10**6):
    time.sleep(0.4)
    print("before", step)
    {save}
    print("after", step)
"""
# How it saves, its globs, and the files that must be of one step.
WAYS = {
    "by closing": ("put('state.cpt', 0.01)", ["*.cpt"], ["state.cpt"]),
    "by renaming": ("put('tmp'); os.replace('tmp', 'state.cpt')", ["*.cpt"], ["state.cpt"]),
    "by renaming before it closes": (
        "file = open('tmp', 'w'); file.write('half '); file.flush(); os.replace('tmp', 'state.cpt'); "
        "file.write(str(step)); file.close()",
        ["*.cpt"],
        ["state.cpt"],
    ),
    "from /tmp": ("put('/tmp/t'); shutil.move('/tmp/t', 'state.cpt')", ["state.cpt"], ["state.cpt"]),
    "keeping the one before": (
        "put(f'step{step}.cpt'); step > 1 and os.rename('state.cpt', 'state_prev.cpt'); "
        "os.rename(f'step{step}.cpt', 'state.cpt')",
        ["*.cpt"],
        ["state.cpt"],
    ),
    "through one temporary name": (
        "put('t.cpt'); os.rename('t.cpt', 'a.cpt'); put('t.cpt'); "
        "time.sleep(0.03); os.rename('t.cpt', 'b.cpt')",
        ["*.cpt"],
        ["a.cpt", "b.cpt"],
    ),
    "a set under one glob": (
        "put('a.cpt'); put('b.cpt'); put('c.cpt')",
        ["*.cpt"],
        ["a.cpt", "b.cpt", "c.cpt"],
    ),
    "two globs, far apart": ("put('a.pt'); time.sleep(0.4); put('b.js')", ["*.pt", "*.js"], ["a.pt", "b.js"]),
    "in a folder": ("os.makedirs('d/e', exist_ok=True); put('d/e/a'); put('d/b')", ["d"], ["d/e/a", "d/b"]),
}


def program(save):
    return ["python3", "-c", PROGRAM.format(save=save)]


def files_in(work):
    return {str(path.relative_to(work)): path.read_text() for path in work.rglob("*") if path.is_file()}


async def checkpoints(job, count):
    """The output and the files of captures that came to count, as a host would have them."""
    job.sandbox.set_wanted(True)
    taken = []
    async with asyncio.timeout(120):
        while len(good := [seen for seen, then in taken if then.done() and not then.exception()]) < count:
            point = await job.sandbox.next_event()
            assert isinstance(point, SafePoint), job.launch.stderr.read_text()
            try:
                positions = await job.sandbox.freeze()
            except Declined:
                positions = None
            if positions:
                seen = job.stdout[: positions.stdout], files_in(job.work)
                if await job.sandbox.stayed_frozen():
                    taken.append((seen, point.follow_up()))
            await job.sandbox.resume()
    return good


@pytest.mark.parametrize("way", WAYS)
async def test_the_output_and_every_file_of_a_set_are_of_one_step(start, way):
    save, globs, names = WAYS[way]
    for output, files in await checkpoints(await start(program(save), restart_files=tuple(globs)), 2):
        word, step = output.split()[-2:]
        assert word == "before"
        assert [files.get(name) for name in names] == [f"half {step}"] * len(names)


async def test_files_that_alternate_are_each_a_checkpoint(start):
    job = await start(program("put('ab'[step % 2] + '.restart')"), restart_files=("*.restart",))
    found = await checkpoints(job, 3)
    for output, files in found:
        step = int(output.split()[-1])
        assert files["ab"[step % 2] + ".restart"] == f"half {step}"
    assert len({int(output.split()[-1]) % 2 for output, _ in found}) == 2


@pytest.mark.parametrize("shell", ["sh", "bash"])
@pytest.mark.parametrize("save", ["echo $n >state", "/bin/echo $n >state", "echo $n >new; mv new state"])
async def test_a_script_is_held_as_its_file_is_finished(start, shell, save):
    script = f"for n in $(seq 9999); do sleep 0.2; echo $n; {save}; echo after; done"
    for output, files in await checkpoints(await start([shell, "-c", script], restart_files=("state",)), 2):
        assert output.endswith(files["state"]) and files["state"].strip().isdigit()


@pytest.mark.parametrize("lag", ["0", "0.02"])
async def test_ranks_are_each_held_at_their_last_file_until_all_have_finished(start, lag):
    ranks = """
import multiprocessing, time
def run(rank):
    for step in range(1, 10**6):
        time.sleep(0.4); together.wait(); time.sleep(LAG * rank)
        for name in [f"{rank}.cpt", "meta.cpt"][: 1 + (rank == 0)]:
            with open(name, "w") as file: file.write(str(step))
        print(step)
together = multiprocessing.Barrier(3)
for rank in range(3): multiprocessing.Process(target=run, args=[rank]).start()
"""
    job = await start(["python3", "-c", ranks.replace("LAG", lag)], restart_files=("*.cpt",))
    for output, files in await checkpoints(job, 2):
        [step] = set(files.values())
        assert len(files) == 4
        assert step not in output.replace("\n", " ").split()


@pytest.mark.parametrize(
    "hold", ["open('b.cpt', 'w')", "mmap.mmap(os.open('b.cpt', os.O_RDWR), 0); os.closerange(3, 999)"]
)
async def test_nothing_is_saved_while_another_restart_file_can_still_be_written(start, tmp_path, hold):
    (work := tmp_path / "inputs").mkdir()
    (work / "b.cpt").write_text("old")
    job = await start(program(f"held = {hold}; put('a.cpt')"), work=work, restart_files=("*.cpt",))
    await job.reach_safe_point()
    with pytest.raises(Declined, match=r"'b\.cpt' is still open for writing"):
        await job.sandbox.freeze()


async def test_what_c_has_printed_is_flushed_line_by_line(start):
    step = 'print n; print n > "state"; close("state"); for (i = 0; i < 2e6; i++);'
    script = f"BEGIN {{ for (n = 1; ; n++) {{ {step} }} }}"
    for output, files in await checkpoints(await start(["awk", script], restart_files=("state",)), 1):
        assert output.endswith(files["state"])


CALLS = """
import errno, fcntl, os, stat, subprocess
def outcome(call, *arguments, **options):
    try: call(*arguments, **options); return "ok"
    except OSError as error: return errno.errorcode[error.errno]
os.umask(0o027); os.mkdir("d"); folder = os.open("d", os.O_RDONLY)
os.mkfifo("fifo.cpt"); os.symlink("to", "l.cpt")
made = os.open("a.cpt", os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o666, dir_fd=folder)
print(os.write(made, b"a"), oct(os.fstat(made).st_mode),
      os.get_inheritable(made), fcntl.fcntl(made, fcntl.F_GETFL))
print(outcome(os.open, "d/a.cpt", os.O_WRONLY | os.O_CREAT | os.O_EXCL),
      outcome(os.close, made), outcome(os.close, made))
print([outcome(open, name, "w")
       for name in ("no/a.cpt", "d/a.cpt/", "l.cpt", "", "x" * 300 + ".cpt", "/usr/a.cpt")])
print(outcome(os.open, "fifo.cpt", os.O_WRONLY | os.O_NONBLOCK), outcome(os.rename, "no", "b.cpt"))
print(outcome(os.rename, "a.cpt", "../b.cpt", src_dir_fd=folder, dst_dir_fd=folder),
      outcome(os.rename, "b.cpt", "d"))
print(outcome(os.rename, "d/", "e.cpt/"), sorted(os.listdir()))
subprocess.run("for n in $(seq 300); do echo $n | cat | cat >>all; done; wc -l all", shell=True)
"""


async def test_the_jobs_calls_have_the_results_that_they_have_without_the_key(start):
    plain, watched = [
        await start(["python3", "-uc", CALLS], restart_files=globs) for globs in ((), ("*.cpt",))
    ]
    assert await plain.finish() == await watched.finish() == SUCCESS
    assert watched.stdout == plain.stdout


async def test_a_job_without_the_key_has_no_filter_of_ours(start):
    job = await start("grep Seccomp_filters /proc/self/status /proc/1/status; echo $LD_PRELOAD")
    assert await job.finish() == SUCCESS
    job_has, init_has = re.findall(r"\d+$", job.stdout, re.MULTILINE)
    assert job_has == init_has and ".so" not in job.stdout


@pytest.mark.parametrize(
    ("glob", "named", "others"),
    [
        ("*.cpt", ["a.cpt", "run/1/a.cpt", "a\n.cpt"], ["a.cpt.tmp", "acpt"]),
        ("./a.cpt", ["a.cpt"], ["run/a.cpt"]),
        ("out/**/r[0-3]?", ["out/r1x", "out/a/b/r3y"], ["r1x", "out/r4x", "out/r1"]),
        ("ckpt-*/", ["ckpt-5", "ckpt-5/model"], ["ckpt"]),
        ("a+(b[", ["a+(b["], ["aa(b["]),
    ],
)
def test_globs(glob, named, others):
    matches = re.compile(pattern_of([glob]), re.DOTALL).fullmatch
    assert [name for name in named + others if matches(os.fsencode(name))] == named


def confirmed(events):
    """Of (gap before, name): the places after which a checkpoint would count."""
    sets, found = RestartSets(1), []
    for place, (gap, name) in enumerate(events[:-1]):
        sets.passed(gap)
        if sets.finished(1, name.encode(), {0}, True) and events[place + 1][0] >= sets.quiet_seconds:
            found.append(place)
    return found


def test_a_set_whose_files_are_far_apart_is_not_split():
    assert confirmed([(900, "a"), (20, "b"), (20, "c")] * 3 + [(900, "a")]) == [2, 5, 8]


def test_a_stall_in_the_middle_of_a_set_does_not_pass_for_its_end():
    assert confirmed([(60, "a"), (1, "b"), (60, "a"), (200, "b"), (60, "a"), (1, "b"), (60, "a")]) == [1, 5]


@pytest.mark.parametrize("name", ["state", "step{}"])
def test_a_slow_start_does_not_hide_a_quick_rhythm(name):
    found = confirmed([(1 if step else 8, name.format(step)) for step in range(60)])
    assert found[-20:] == list(range(39, 59))
    assert "{" in name or len(found) >= 57


@pytest.mark.parametrize("save", ["echo a >state", "/bin/echo a >state", "echo a >new; mv new state"])
async def test_a_job_that_is_held_can_be_killed(start, save):
    job = await start(["bash", "-c", f"{save}; sleep 600"], restart_files=("state",))
    await job.reach_safe_point()
    await asyncio.wait_for(job.sandbox.kill(), 30)
    assert (await job.finish()).cause is Cause.LOST


async def test_a_file_whose_writer_crashed_is_not_finished(start):
    job = await start(["bash", "-c", "sh -c 'echo half; kill -9 $$' >state; true"], restart_files=("state",))
    job.sandbox.set_wanted(True)
    assert await job.sandbox.next_event() == SUCCESS


LINKED = (
    "mkdir -p out/a runs/b; ln -s a out/latest; ln -s /work/runs/b out/b; for n in $(seq 9999); do "
    "sleep 0.4; echo $n >out/a/state; sleep 0.02; echo $n >out/b/state; done"
)


async def is_saved_within(job, offers):
    job.sandbox.set_wanted(True)
    sequels = []
    for _ in range(offers):
        point = await job.sandbox.next_event()
        with suppress(Declined):
            await job.sandbox.freeze()
            sequels.append(point.follow_up())
        await job.sandbox.resume()
    return any(each.done() and not each.exception() for each in sequels)


async def test_a_set_is_not_saved_without_the_file_that_its_glob_reaches_through_a_link(start):
    job = await start(LINKED, restart_files=("out/*/state",))
    assert not await is_saved_within(job, 12)


async def test_but_it_is_if_a_glob_also_names_the_real_path(start):
    job = await start(LINKED, restart_files=("out/*/state", "runs/b/state"))
    for _, files in await checkpoints(job, 2):
        assert files["out/a/state"] == files["runs/b/state"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1067: only real paths are watched")
async def test_a_restart_file_behind_a_link_is_noticed(start):
    job = await start("mkdir run; ln -s run latest; echo 1 >latest/state", restart_files=("latest/state",))
    job.sandbox.set_wanted(True)
    assert isinstance(await job.sandbox.next_event(), SafePoint)
