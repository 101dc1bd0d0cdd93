"""Where a snapshot's memory goes: to a neighbour as a draft, and past the runner's disk."""

import re
import subprocess

import pytest

from tests.acceptance.unchanged import agent_of, finish, saved_with_output, submit
from tidepool.local.launcher import LOG_FILE
from tidepool.process_tree import read_fields

# On a link that other jobs really fill, chance decides whether a save leaves time for drafts before the next.
AS_IF_THE_LINK_WERE_SHARED = """
from tidepool.policy import tuning
class Tuning(tuning.Tuning, frozen=True):
    link_fill: float = 0.05
tuning.Tuning = Tuning
"""


@pytest.fixture
def drafting(up, tmp_path, monkeypatch):
    def start(first=""):
        labs = '{name = "near", hosts = 3, link = "80Mbit", labels = ["near"]}, '
        labs += '{name = "b", hosts = 1}, {name = "c", hosts = 1}'
        (tmp_path / "near.toml").write_text(f'[[campus]]\nname = "campus1"\nlab = [{labs}]')
        (tmp_path / "sitecustomize.py").write_text(AS_IF_THE_LINK_WERE_SHARED)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        world = up("--fleet", tmp_path / "near.toml")
        rewrites = "x = bytearray(6 << 20); until('finish', lambda: open('/dev/urandom', 'rb').readinto(x))"
        world.saved(job := submit(world, "--label=near", body=first + rewrites))
        return world, job

    return start


def kill_runner_and_finish_from_draft(world, job):
    # A draft is saved only if that is quicker than doing its work again.
    before = world.status(job, lambda view: view.at_risk_seconds - (view.draft_age_seconds or 1e9) > 4)
    world.local("kill", before.host)
    world.restored(job, before)
    assert finish(world, job)[1].resumed_from > before.saved_checkpoint


def test_a_draft_in_a_neighbours_memory_is_saved_and_resumed_from(drafting):
    kill_runner_and_finish_from_draft(*drafting())


def test_a_draft_that_only_its_peer_had_is_made_again_on_another_and_resumed_from(drafting):
    world, job = drafting("ballast = b''.join(b'%4096d' % n for n in range(20_000)); ")
    runner = world.client.status(job).host

    def await_capture_after_a_draft():
        def count():
            return len(
                re.findall(f"Job {job}: .* after its draft", (world.node(runner) / LOG_FILE).read_text())
            )

        before = count()
        world.until(lambda: count() > before + 1)

    def peer_of_newest_draft():
        logs = {host: (world.node(host) / LOG_FILE).read_text() for host in world.hosts}
        kept = f"Job {job}: keeps draft (\\d+)"
        return max((int(number), host) for host in logs for number in re.findall(kept, logs[host]))[1]

    await_capture_after_a_draft()
    world.local("kill", peer := peer_of_newest_draft())
    await_capture_after_a_draft()
    assert peer_of_newest_draft() not in (peer, runner)
    kill_runner_and_finish_from_draft(world, job)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/2570-captures-spill-to-disk.md")
def test_memory_keeps_off_the_disk_of_a_runner_that_has_none_to_spare(up):
    world = up(labs=['memory = "280MB"'] * 3)
    job = submit(world, "--memory=280MB", body="x = os.urandom(240 << 20); until('finish')", every="3s")
    agent = agent_of(world, saved_with_output(world, job).host)
    assert int(read_fields(f"/proc/{agent}/io")["wchar"]) < 32 << 20


@pytest.mark.parametrize("lent", [1024, 420])
def test_memory_keeps_off_the_runners_disk_unless_that_would_take_more_than_is_lent(up, lent):
    world = up(labs=[f'memory = "{lent}MB"'] * 4)
    large = "x = os.urandom(384 << 20); sum = hashlib.md5(x).digest(); until('finish')"
    job = submit(world, "--memory=420MB", body=f"{large}; assert sum == hashlib.md5(x).digest()", every="3s")
    before = saved_with_output(world, job)
    agent = agent_of(world, before.host)
    if lent == 420:  # it would pass that if it held every page
        assert int(read_fields(f"/proc/{agent}/status")["VmHWM"].split()[0]) < lent << 10
    else:
        pids = (agent, *world.job_processes(before.host)[-1:])
        assert sum(int(read_fields(f"/proc/{pid}/io").get("write_bytes", 0)) for pid in pids) < 32 << 20
    world.local("kill", before.host)
    runner = world.restored(job, before).host
    world.next_save(job)
    used = subprocess.run(["du", "-sm", world.node(runner) / "data/work"], capture_output=True).stdout
    assert int(used.split()[0]) < 32
    finish(world, job)
