"""An owner takes a host back from a job that has never been saved."""

import itertools
import time

import pytest

from tests.vm.test_vm_pool import IMAGE

# A signal that stopped it would make the wait fail, and a stop that it ran on from would show in its clock.
STEPPER = """
import ctypes, itertools, os, select, threading, time
def wait():
    ctypes.CDLL(None).epoll_wait((poll := select.epoll()).fileno(), bytes(12), 1, -1)
    os._exit(3)
threading.Thread(target=wait).start()
for step in itertools.count(1):
    print(step, os.urandom(8).hex(), time.monotonic(), flush=True)
    time.sleep(0.02)
"""
SITE = "campus1-site"
STOPPED_SECONDS = 3


def at_work(world, *flags):
    """The job, its host, and the file in which that gathers its output."""
    job = world.submit(*flags, "--checkpoint-every=1h", "--", "python3", "-c", STEPPER)
    host = world.status(job, lambda view: view.state == "running").host
    (output,) = world.until(lambda: list(world.node(host).glob("data/work/*/stdout")))
    world.until(lambda: output.stat().st_size > 1000)
    return job, host, output


def test_with_nowhere_to_go_it_resumes_on_its_host_once_that_is_lent_again(up):
    world = up(labs=3)
    job, host, output = at_work(world)
    with output.open("rb") as file:
        for name in sorted(world.hosts, key=host.__eq__):
            world.run("host", "reclaim", world.node(name))
        world.until(lambda: not world.job_processes(host))
        world.run("host", "lend", world.node(host))
        world.status(job, lambda view: view.reason_code == "on_trial")
        printed_there = file.read()
    for name in world.hosts:
        world.run("host", "lend", world.node(name))
    assert world.status(job, lambda view: view.state == "running").host == host
    assert b"".join(world.client.logs(job)).startswith(printed_there)


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "in_vm", [False, pytest.param(True, marks=pytest.mark.skipif(not IMAGE, reason="no image"))]
)
def test_a_reclaim_repeats_no_step_and_the_job_cannot_tell(up, in_vm):
    world = up(labs=4)
    if in_vm:
        world.run("image", "default", IMAGE)
    job, host, output = at_work(world, *["--runtime=vm", "--memory=256MB"] * in_vm)
    world.local("pause", SITE)
    with output.open("rb") as file:
        world.run("host", "reclaim", world.node(host))
        time.sleep(STOPPED_SECONDS)
        assert "1 (1 stopped, and being saved)" in world.run("host", "status", world.node(host)).stdout
        world.local("resume", SITE)
        world.status(job, lambda view: view.epoch > 1 and view.state == "running")
        printed_there = file.read()
    time.sleep(0.5)
    world.run("save", job)
    world.status(job, lambda view: view.output_bytes > len(printed_there))
    committed = b"".join(world.client.logs(job))
    assert len(printed_there) > 1000 and committed.startswith(printed_there)
    steps, _, clock = zip(*(line.split() for line in committed.splitlines()[:-1]), strict=True)
    assert list(map(int, steps)) == list(range(1, len(steps) + 1))
    assert max(float(b) - float(a) for a, b in itertools.pairwise(clock)) < STOPPED_SECONDS
    assert world.instances(job)[0].ended.endswith("reclaimed the host, and it was stopped for a last save")
    world.until(lambda: not world.job_processes(host) and not output.exists())


def test_with_on_reclaim_kill_nothing_stays(up):
    world = up(labs=1)
    (host,) = world.hosts
    settings = world.node(host) / "node.toml"
    settings.write_text(settings.read_text().replace('on_reclaim = "save"', 'on_reclaim = "kill"'))
    world.local("kill", host)
    world.local("start", host)
    job, host, output = at_work(world)
    world.local("pause", SITE)
    world.run("host", "reclaim", world.node(host))
    world.until(lambda: not world.job_processes(host) and not output.exists())
    world.local("resume", SITE)
    assert world.until(lambda: world.instances(job)[0].ended).endswith("its owner has reclaimed the host")


def test_what_a_failed_command_has_left_running_is_stopped_at_once(up):
    world = up(labs=1)
    job = world.submit("--", "sh", "-c", "python3 -c 'while True: pass' & sleep 1; echo leaving; exit 1")
    host = world.status(job, lambda view: view.state == "running").host
    world.until(lambda: any(each.stat().st_size for each in world.node(host).glob("data/work/*/stdout")))
    world.run("host", "reclaim", world.node(host))
    world.until(lambda: not world.job_processes(host))
    reason = world.until(lambda: world.client.history(job).instances[0].ended)
    assert "what its command left was killed" in reason
