"""Hosts vanish, sleep, rot and are shut down. A job's output is still one history."""

import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from tests.acceptance.twins import both_ways
from tests.acceptance.unchanged import tell
from tests.live_folders import found_in
from tidepool import process_tree

EXAMPLES = Path(__file__).parents[2] / "examples"
SITE = "campus1-site"


def rot(world, host, job):
    pages = world.node(host) / "data/copies/jobs" / job / "pages"
    with pages.open("r+b") as file:
        file.write(b"?" * pages.stat().st_size)


@pytest.mark.parametrize("exits", [False, True])
@both_ways
def test_a_woken_instance_commits_nothing_and_is_stopped(up, exits):
    world = up(labs=4)
    job = world.record(ONE_SAVE=1) if exits else world.record()  # or a refused save ends it first
    stale = world.saved(job)
    world.local("pause", stale.host)
    successor = world.restored(job, stale)
    if exits:  # before any controller can tell it of the takeover
        world.tell_to_finish(job, stale.host)
        world.local("pause", SITE)
        world.local("resume", stale.host)
        world.until(lambda: "stopped (exited)" in world.log(stale.host))
        world.local("resume", SITE)
    else:
        world.local("resume", stale.host)
    world.until(lambda: not found_in(world.node(stale.host), "data/work/*/state"))
    assert not world.job_processes(stale.host)
    before = world.status(job).saved_checkpoint
    if exits and world.snapshots:  # it is saved only by hand
        world.run("save", job)
    assert world.status(job, lambda view: view.saved_checkpoint > before).epoch == successor.epoch

    epochs = [int(line[1]) for line in world.finish(job)]
    assert epochs == sorted(epochs)
    # A restored process keeps its environment.
    assert set(epochs) == {stale.epoch, stale.epoch if world.snapshots else successor.epoch}
    assert world.status(job).epoch == successor.epoch


@both_ways
def test_a_job_with_no_good_copy_in_reach_is_stranded_until_one_returns(up):
    world = up()
    job = world.record(ONE_SAVE=1)
    before = world.saved(job)
    rotten, sound = (holder.host for holder in before.holders)
    world.local("kill", "campus1")
    world.status(job, lambda view: view.state == "stranded")
    said = " ".join(world.run("status", job).stdout.split())
    assert all(word in said for word in ("stranded", rotten, sound))

    rot(world, rotten, job)
    world.local("start", rotten)
    world.status(job, lambda view: view.state == "stranded" and rotten not in view.reason)
    assert len(world.instances(job)) == 1

    world.local("start", sound)
    assert ["start", "0" if world.snapshots else "1"] in [line[2:] for line in world.finish(job)]
    assert world.instances(job)[-1].resumed_from == 1


@both_ways
def test_copies_that_rot_after_they_were_vouched_for_are_never_started(up):
    world = up()
    job = world.record(ONE_SAVE=1)
    before = world.saved(job)
    for holder in before.holders:
        rot(world, holder.host, job)
    world.local("kill", before.host)
    world.status(job, lambda view: view.state == "stranded" and view.reason.endswith(f": {before.host}."))

    world.local("wipe", before.host)
    world.local("start", before.host)
    assert "Every copy of checkpoint 1 is gone" in world.status(job, lambda view: view.state == "held").reason
    assert len(world.instances(job)) == 1


@both_ways
def test_a_job_that_is_evicted_twenty_times_is_over_only_at_its_true_end(up):
    world = up(labs=4)
    job = world.record(SILENT_EPOCH="" if world.snapshots else 1)  # a snapshot would keep the silence
    waiting = world.begin("wait", job)

    def power_cut(host):
        world.local("kill", host)
        world.local("start", host)

    def reclaim(host):
        world.run("host", "reclaim", world.node(host))
        world.until(lambda: world.host(host).state == "reclaimed")
        world.run("host", "lend", world.node(host))

    def lasting_processes(host):
        """From an exit with 85 until its restart, a job has none to signal."""
        if not world.snapshots:
            for scratch in world.tmp_folders(host):
                with suppress(FileNotFoundError):
                    (scratch / "stay").touch()
            answer = f"staying-{world.status(job).epoch}"
            world.until(lambda: any((each / answer).exists() for each in world.tmp_folders(host)))
        return world.job_processes(host)

    def shutdown_that_spares_the_agent(host):
        for pid in lasting_processes(host):
            process_tree.send_signal(pid, signal.SIGTERM)

    def like_earlyoom(host):
        def score(pid):
            with suppress(OSError):
                return int(Path(f"/proc/{pid}/oom_score").read_text())
            return 0

        process_tree.send_signal(max(lasting_processes(host), key=score), signal.SIGTERM)

    view = world.status(job, lambda view: view.state == "running")
    last = reclaim if world.snapshots else like_earlyoom  # which might pick the rehearsal of a snapshot
    for evict in [power_cut, shutdown_that_spares_the_agent, reclaim, last] * 5:
        evict(view.host)
        world.restored(job, view)
        view = world.next_save(job)
        assert waiting.poll() is None
    world.finish(job)
    assert waiting.wait() == 0
    assert world.status(job).retries_used == 0


@both_ways
def test_no_restore_waits_on_idle_hosts_that_fell_silent_with_the_runner(up):
    world = up(labs=6)
    job = world.record(ONE_SAVE=1)
    before = world.saved(job)
    holders = {holder.host for holder in before.holders}
    world.local("pause", *set(world.hosts) - holders)
    assert world.restored(job, before).host in holders
    world.finish(job)


@both_ways
def test_a_revoked_host_stops_its_job_which_goes_on_elsewhere(up):
    world = up()
    job = world.record()
    before = world.saved(job)
    world.run("revoke", before.host)
    world.until(lambda: not world.job_processes(before.host))
    assert "stopping it, because this host was revoked" in world.log(before.host)
    world.restored(job, before)
    world.finish(job)


def test_an_end_that_cannot_be_uploaded_is_saved_and_the_command_never_runs_again(up):
    world = up()
    world.client.admin.set_user("admin", quota=1 << 20)
    job = world.submit("--", "sh", "-c", "head -c 2M /dev/urandom >big; echo $TIDEPOOL_EPOCH; cksum <big")
    held = world.status(job, lambda view: view.state == "held")
    assert "quota" in held.reason
    assert held.saved_checkpoint == 1
    runner = world.instances(job)[0].host
    world.local("kill", runner)

    world.client.admin.set_user("admin", quota=1 << 30)
    world.run("release", job)
    world.run("wait", job)
    world.run("fetch", job, world.folder / "results")
    checksum = subprocess.check_output("cksum", input=(world.folder / "results/big").read_bytes())
    assert world.run("logs", job).stdout == f"1\n{checksum.decode()}"


def run_example_through_a_loss(world, name, command):
    """The first instance cannot end, so that the loss always comes in time."""
    wait = "until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done"
    script = f"({command}); code=$?; [ $code != 0 ] || {wait}; exit $code"
    job = world.submit(EXAMPLES / name / "job.toml", "--", "sh", "-c", script)
    world.local("kill", (before := world.saved(job)).host)
    world.restored(job, before)
    tell(world, job, "finish", lambda view: view.is_over)
    world.run("wait", job)
    assert world.instances(job)[-1].resumed_from > 0
    world.run("fetch", job, world.folder / "results")
    return world.run("logs", job).stdout


def test_the_pi_example_shows_one_chain_across_a_loss(up):
    output = run_example_through_a_loss(up(), "pi", "python3 pi.py 100 50000")
    subprocess.run([sys.executable, EXAMPLES / "pi/pi.py", "--check"], input=output.encode(), check=True)


def test_the_heat_example_gives_the_same_plate_across_a_loss(up, tmp_path):
    due_at_first = "[ -e plate.bin ] || export TIDEPOOL_DUE=/"  # or it would end before a save is wanted
    command = f"{due_at_first}; cc -O2 -o heat heat.c && ./heat 256 2000"
    output = run_example_through_a_loss(up(), "heat", command)
    subprocess.run(["cc", "-O2", "-o", "heat", EXAMPLES / "heat/heat.c"], cwd=tmp_path, check=True)
    assert output == subprocess.check_output(["./heat", "256", "2000"], cwd=tmp_path, text=True)
    assert (tmp_path / "results/plate.bin").read_bytes() == (tmp_path / "plate.bin").read_bytes()


def test_the_collatz_example_finds_the_known_records_across_a_loss(up):
    output = run_example_through_a_loss(up(), "collatz", "sh collatz.sh 3000 500")
    records = [1, 2, 3, 6, 7, 9, 18, 25, 27, 54, 73, 97, 129, 171, 231, 313, 327, 649, 703, 871]
    assert [int(line.split()[0]) for line in output.splitlines()] == [*records, 1161, 2223, 2463, 2919]
