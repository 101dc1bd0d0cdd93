"""Saved work outlasts its job: `fetch --checkpoint` and `rerun --resume`."""

import os
import shutil
import stat
import time

import pytest

from tidepool.client import Code, TidepoolError

# It is nearly always in the middle of writing `state`, and offers a safe point only when one is due.
COUNTER = """
import os, sys, time
from tidepool import guest
if not os.path.exists("state"):
    open("first", "w").write("made by " + os.environ["TIDEPOOL_JOB"])
    open("state", "w").write("0 0")
step = int(open("state").read().split()[1])
print("from", step, os.environ["TIDEPOOL_CHECKPOINT"], flush=True)
while open("first").read().split()[-1] == os.environ["TIDEPOOL_JOB"]:
    step += 1
    with open("state", "w") as state:
        print(step, end=" ", file=state, flush=True)
        time.sleep(0.02)
        print(step, file=state)
    if guest.due():
        guest.safe_point()
"""
ODD_FILES = """
list() { find . -mindepth 1 -printf '%p %y %m %T@ %l %n\\n' | sort; du -k sparse; cksum sparse; }
[ "$TIDEPOOL_CHECKPOINT" = 0 ] || { list; exit; }
rm given; mkdir -m 1750 shared; mkfifo -m 640 shared/pipe
echo a > shared/a; ln shared/a hard; ln -s /nowhere soft
truncate -s 1G sparse; echo end >> sparse; chmod 400 sparse; touch -h -d @1234.5 soft hard; mkdir -m 500 shut
list
printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD
echo later > later; exec sleep 600
"""


def step_in(folder):
    first, second = (folder / "state").read_text().split()
    assert first == second
    return int(first)


def test_a_job_is_saved_just_before_its_time_limit_and_goes_on_from_there(up, tmp_path):
    world = up()
    job = world.submit(
        "--checkpoint=files",
        *("--checkpoint-every", "1h", "--time-limit", "4s", "--", "python3", "-c"),
        COUNTER.replace("if guest.due():", "if guest.due() or step == 1:"),
    )
    assert world.run("wait", job, check=False).returncode == 1
    said = world.run("fetch", job, tmp_path / "results").stderr
    assert "--checkpoint" in said and not (tmp_path / "results" / "state").exists()
    assert "torn" in world.run("fetch", "--partial", job, tmp_path / "partial").stderr
    assert (tmp_path / "partial" / "first").exists()
    world.run("fetch", "--checkpoint", job, tmp_path / "saved")
    step, number = step_in(tmp_path / "saved"), world.status(job).saved_checkpoint
    assert step > 1

    # The vault has it by now, so it outlasts every desktop's disk, and then the job that saved it.
    world.until(lambda: not list(world.path.glob("nodes/*/data/*/jobs/*")))
    world.local("kill", *world.hosts)
    new = world.run("rerun", job, "--resume", "--time-limit", "1h", "--key", "k").stdout.strip()
    assert world.run("rerun", job, "--resume", "--time-limit", "1h", "--key", "k").stdout.strip() == new
    world.run("remove", job)
    assert world.run("rerun", job, "--resume", "--time-limit", "1h", "--key", "k").stdout.strip() == new
    world.local("kill", "broker1")
    world.local("start", "broker1", *world.hosts)
    world.run("wait", new)
    assert world.run("logs", new).stdout == f"from {step} {number}\n"
    assert world.status(new).time_limit == 3600
    world.run("fetch", new, tmp_path / "final")
    assert (tmp_path / "final" / "first").read_text() == f"made by {job}"
    world.run("remove", new)
    assert world.client.me().used == 0


def test_a_resumed_job_sees_exactly_the_checkpoint_of_a_running_held_or_cancelled_one(up, tmp_path):
    world = up()
    for name in ("given", "untouched"):
        (tmp_path / name).write_text(name)
    job = world.submit(
        "--checkpoint=files",
        "-i",
        tmp_path / "given",
        "-i",
        tmp_path / "untouched",
        "--",
        "bash",
        "-c",
        ODD_FILES,
    )
    world.saved(job)
    listing = world.run("logs", job).stdout
    for change in ("status", "hold", "cancel"):
        world.run(change, job)
        new = world.client.rerun(job, resume=True, memory=100 << 20)
        assert world.client.wait(new).needs.memory == 100 << 20
        assert world.run("logs", new).stdout == listing
        world.client.fetch_checkpoint(job, saved := tmp_path / change)
        assert stat.S_ISFIFO((saved / "shared" / "pipe").stat().st_mode)
        assert sorted(os.listdir(saved)) == ["hard", "shared", "shut", "soft", "sparse", "untouched"]
    assert "untouched" not in (results := world.client.fetch(new, tmp_path / "results")) and "hard" in results
    with pytest.raises(TidepoolError, match="succeeded") as refusal:
        world.client.rerun(new, resume=True)
    assert refusal.value.code is Code.CONFLICT


def test_an_array_that_is_cancelled_while_its_hosts_are_away_resumes_from_the_last_copy(up, tmp_path):
    world = up(labs=["slots = 1"] * 3)
    code = COUNTER.replace("step = int", 'if os.environ["TIDEPOOL_TASK"] == "3":\n    sys.exit()\nstep = int')
    job = world.submit(
        "--checkpoint=files", "--array=4", "--checkpoint-every=1s", "--", "python3", "-c", code
    )
    for task in range(3):
        world.saved(f"{job}.{task}")
    world.local("kill", *world.hosts)
    world.run("cancel", job)
    for task in range(3):
        folders = [world.node(host) / f"data/copies/jobs/{job}.{task}" for host in world.hosts]
        _, other = (folder for folder in folders if any(folder.glob("*.version")))
        shutil.rmtree(other)
    world.local("start", *world.hosts)
    world.run("fetch", "--checkpoint", job, tmp_path / "saved")
    steps = [step_in(tmp_path / "saved" / f"{job}.{task}") for task in range(3)]
    new = world.run("rerun", job, "--resume").stdout.strip()
    assert world.client.wait(new).counts == {"succeeded": 4}
    assert [int(world.run("logs", f"{new}.{task}").stdout.split()[1]) for task in range(3)] == steps


def test_a_checkpoint_that_passes_the_quota_stays_on_its_holders_until_there_is_room(up, tmp_path):
    world = up()
    user = world.client.me().name
    world.client.admin.set_user(user, quota=1 << 20)
    script = "head -c 2M /dev/urandom > big; printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD; sleep 600"
    job = world.submit("--checkpoint=files", "--", "bash", "-c", script)
    world.saved(job)
    world.run("cancel", job)
    assert "quota" in world.run("fetch", "--checkpoint", job, tmp_path / "out", check=False).stderr
    world.client.admin.set_user(user, quota=5 << 19)
    world.run("fetch", "--checkpoint", job, tmp_path / "out")
    assert (tmp_path / "out" / "big").stat().st_size == 2 << 20 < world.client.me().used


def test_an_end_without_its_result_does_not_replace_the_checkpoint(up):
    world = up()
    script = "sleep 10"
    job = world.submit("--results=answer", "--checkpoint-every=1h", "--", "sh", "-c", script)
    world.status(job, lambda view: view.state == "running")
    world.run("save", job)
    host = world.status(job).host
    captures = world.log(host).count("captured checkpoint")
    world.local("kill", "broker1")
    world.until(lambda: ": stopped (" in world.log(host))
    time.sleep(23)
    world.local("start", "broker1")
    assert world.status(job, lambda view: view.is_over).state == "failed"
    assert world.log(host).count("captured checkpoint") == captures


STEPS = """
import os, sys, time
from tidepool import guest
step = int(open("state").read()) if os.path.exists("state") else 0
while step < 3:
    print(step := step + 1)
    while step == int(sys.argv[1]) and not guest.due(): time.sleep(0.01)
    if step == int(sys.argv[1]):
        open("state", "w").write(str(step))
        guest.safe_point()
        break
print("total", step)
"""


def test_a_job_that_ends_straight_after_a_save_does_all_its_work_once(up):
    """The first leaves early with 0, and the second is saved in its last step."""
    world = up()
    flags = ("--checkpoint=files", "--checkpoint-every=1s")
    for job in [world.submit(*flags, "--", "python3", "-c", STEPS, at) for at in (1, 3)]:
        world.run("wait", job)
        assert world.run("logs", job).stdout == "1\n2\n3\ntotal 3\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="204: a sound job's last step looks too")
def test_so_does_one_that_looks_again_on_its_way_out(up):
    world, source = up(), STEPS.replace("break", "guest.due(); break")
    job = world.submit("--checkpoint=files", "--checkpoint-every=1s", "--", "python3", "-c", source, 1)
    world.run("wait", job)
    assert world.run("logs", job).stdout == "1\n2\n3\ntotal 3\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="996: only a snapshot keeps a folder's order")
def test_a_job_of_files_finds_its_folders_in_the_same_order_after_a_restore(up):
    world = up()
    script = "[ -d d ] && exec ls -U d; mkdir d; touch $(seq -f d/%g 50 | shuf); ls -U d; "
    script += "while cat $TIDEPOOL_SAFE_POINT; do sleep 0.1; done"
    job = world.submit("--checkpoint=files", "--memory=99MB", "--disk=9MB", "--", "sh", "-c", script)
    world.local("kill", host := world.saved(job).host)
    world.local("start", host)
    world.run("wait", job)
    assert (names := world.run("logs", job).stdout.split())[:50] == names[50:]


ANSWER = "[ -e $TIDEPOOL_DUE ] && cat $TIDEPOOL_SAFE_POINT"
AWAITED = f"until {ANSWER}; do sleep 0.05; done"
LEAVERS = {
    "empty files": f"for n in 1 2; do [ -e $n ] || {{ : >$n; {AWAITED}; exit; }}; done",
    "a slow start": f"[ -e 1 ] || {{ : >1; {AWAITED}; exit; }}; sleep 8; {ANSWER} && exit",
}


@pytest.mark.parametrize("kind", LEAVERS)
def test_a_restored_job_that_leaves_with_no_changed_page_goes_back_too(up, kind):
    world, script = up(), f"{LEAVERS[kind]}; echo whole"
    job = world.submit("--checkpoint=files", "--checkpoint-every=1s", "--", "sh", "-c", script)
    world.run("wait", job)
    assert world.run("logs", job).stdout == "whole\n"


def test_the_start_that_a_doubted_end_repeats_does_not_fail_a_time_limit(up):
    world, script = up(), f"sleep 11; [ -e 1 ] || {{ : >1; {AWAITED}; }}"
    flags = ("--checkpoint=files", "--checkpoint-every=1s", "--time-limit=21s")
    world.run("wait", world.submit(*flags, "--", "sh", "-c", script))
