"""An upgrade of the OS, while a job's snapshot is bound to the old release."""

import os
import subprocess
import sys

import msgspec

from tests.containers.small import make_root


def restart(world, host, platform=None):
    claimed = {"TIDEPOOL_TEST_PLATFORM": msgspec.json.encode(platform).decode()} if platform else {}
    world.local("kill", host)
    world.run("local", "start", world.path, host, env=os.environ | claimed)


def test_drain_doctor_and_status_name_what_a_snapshot_needs(up):
    world = up()
    counting = 'for n in $(seq 100); do echo "$n"; sleep 0.1; done'
    job = world.submit("--checkpoint-every", "1s", "--", "sh", "-c", counting)
    home = world.saved(job)
    world.run("hold", job)
    old = world.host(home.host).offer.platform
    new = msgspec.structs.replace(old, os="debian-99")
    for host in set(world.hosts) - {home.host}:
        restart(world, host, new)
    world.until(lambda: sum(host.offer.platform == new for host in world.client.hosts()) == 2)

    assert (
        f"Only hosts of {home.lab} can resume job {job} ({old.os}" in world.run("doctor", check=False).stdout
    )
    assert f"Only drained hosts can resume job {job} " in world.run("drain", home.lab).stdout
    assert f"No host in use can resume job {job} " in world.run("doctor", check=False).stdout

    world.run("release", job)
    assert old.os in world.status(job, lambda view: view.reason_code == "restore_waits_for_host").reason
    world.run("undrain", home.lab)
    world.run("wait", job)
    assert world.run("logs", job).stdout.split() == [str(number) for number in range(1, 101)]
    assert [(each.host, each.resumed_from > 0) for each in world.instances(job)[1:]] == [(home.host, True)]


def test_a_job_in_a_container_resumes_on_the_new_release(up, tmp_path):
    world = up()
    own = ("--container", make_root(tmp_path / "root"), "--checkpoint-every", "1s")
    job = world.submit(*own, "--", "sh", "-c", "for n in $(seq 60); do echo $n; sleep 0.1; done")
    new = msgspec.structs.replace(world.host(world.saved(job).host).offer.platform, os="debian-99")
    world.run("hold", job)
    for host in world.hosts:
        restart(world, host, new)
    world.run("release", job)
    world.run("wait", job)
    assert world.run("logs", job).stdout.split() == [str(number) for number in range(1, 61)]
    assert world.instances(job)[-1].resumed_from > 0


def test_a_snapshot_waits_for_a_host_whose_limits_are_high_enough(up):
    world = up()
    counting = (
        "ulimit -S -s 70000 -n 4096; exec 3000</dev/null; for n in $(seq 80); do echo $n; sleep 0.1; done"
    )
    job = world.submit("--checkpoint-every", "1s", "--", "bash", "-c", counting)
    home = world.saved(job).host
    world.run("hold", job)
    few_files, small_stack = set(world.hosts) - {home}
    for host, limit in ((few_files, "--nofile=2048"), (small_stack, f"--stack={8 << 20}:{64 << 20}")):
        world.local("kill", host)
        start = (sys.executable, "-m", "tidepool.cli", "local", "start", world.path, host)
        subprocess.run(["prlimit", limit, *start], check=True)
    world.local("kill", home)
    world.run("release", job)
    world.status(job, lambda view: "3,257 open files" in view.reason and "a stack limit of 68" in view.reason)
    world.local("start", home)
    world.run("wait", job)
    assert world.run("logs", job).stdout.split() == [str(number) for number in range(1, 81)]
    assert [each.host for each in world.instances(job)] == [home, home]
