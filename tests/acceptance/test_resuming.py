"""Saved work outlasts its job: `fetch --checkpoint` and `rerun --resume`."""

import os
import shutil
import stat
import time

import pytest

from tests.exits import exit_after
from tidepool.client import Code, TidepoolError

# It is nearly always in the middle of writing `state`, and exits with 85 only when a save is due.
COUNTER = """
import os, sys, time
from tidepool import guest
if not os.path.exists("state"):
    open("first", "w").write("made by " + os.environ["TIDEPOOL_JOB"])
    open("state", "w").write("0 0")
step = int(open("state").read().split()[1])
if not os.path.exists("/tmp/started"):
    print("from", step, os.environ["TIDEPOOL_CHECKPOINT"], flush=True)
    os.mkdir("/tmp/started")
while open("first").read().split()[-1] == os.environ["TIDEPOOL_JOB"]:
    step += 1
    with open("state", "w") as state:
        print(step, end=" ", file=state, flush=True)
        time.sleep(0.02)
        print(step, file=state)
    if guest.due():
        sys.exit(85)
"""
ODD_FILES = """
list() { find . -mindepth 1 -printf '%p %y %m %T@ %l %n\\n' | sort; du -k sparse; cksum sparse; }
[ "$TIDEPOOL_CHECKPOINT" = 0 ] || { list; exit; }
[ -e given ] || { echo later > later; exec sleep 600; }
rm given; mkdir -m 1750 shared; mkfifo -m 640 shared/pipe
echo a > shared/a; ln shared/a hard; ln -s /nowhere soft
truncate -s 1G sparse; echo end >> sparse; chmod 400 sparse; touch -h -d @1234.5 soft hard; mkdir -m 500 shut
list
exit 85
"""


def step_in(folder):
    first, second = (folder / "state").read_text().split()
    assert first == second
    return int(first)


def test_a_job_is_saved_just_before_its_time_limit_and_goes_on_from_there(up, tmp_path):
    world = up()
    job = world.submit(
        "--checkpoint=exit",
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
        "--checkpoint=exit",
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
    job = world.submit("--checkpoint=exit", "--array=4", "--checkpoint-every=1s", "--", "python3", "-c", code)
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
    script = f"{exit_after('head -c 2M /dev/urandom > big')}; sleep 600"
    job = world.submit("--checkpoint=exit", "--", "bash", "-c", script)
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


def test_a_job_that_exits_with_85_finds_its_folders_in_the_same_order_after_a_restore(up):
    world = up()
    script = "[ -d d ] || { mkdir d; touch $(seq -f d/%g 50 | shuf); ls -U d; exit 85; }; "
    script += "[ $TIDEPOOL_EPOCH = 1 ] || exec ls -U d; sleep 0.3; exit 85"
    flags = ("--checkpoint=files", "--checkpoint-every=1s", "--memory=99MB", "--disk=9MB")
    job = world.submit(*flags, "--", "sh", "-c", script)
    world.local("kill", world.status(job, lambda view: view.output_bytes).host)
    world.run("wait", job)
    assert (names := world.run("logs", job).stdout.split())[:50] == names[50:]
