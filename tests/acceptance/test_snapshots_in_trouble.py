"""Snapshots that are declined, restores that fail, and hosts that are short of memory."""

import resource
import subprocess

import pytest

from tests.acceptance.unchanged import agent_of, finish, saved_with_output, submit, tell
from tidepool.process_tree import read_fields

# A capture would cause the events that it watches for.
WATCHES = """
import ctypes
libc = ctypes.CDLL(None)
libc.inotify_add_watch(watcher := libc.inotify_init(), b"/work", 0x20)
"""


def test_a_declined_job_runs_on_and_says_why_until_it_can_be_saved(up):
    world = up()
    job = submit(world, body=f"{WATCHES}until('close'); os.close(watcher); until('finish')")
    view = world.status(job, lambda view: view.reason_code == "snapshot_declined")
    waiting = world.begin("wait", job, stderr=subprocess.PIPE, text=True)
    for said in (view.reason, " ".join(world.run("status", job).stdout.split()), waiting.stderr.readline()):
        assert "watches for files being opened" in said and 'files"' in said

    tell(world, job, "close", lambda later: later.saved_checkpoint > view.saved_checkpoint)
    assert len(world.instances(job)) == 1
    before = world.status(job, lambda view: not view.reason_code)
    world.local("kill", before.host)
    world.restored(job, before)
    finish(world, job)


def test_check_passes_an_unchanged_program_and_names_what_declines_another(tidepool, tmp_path):
    counts = "import time\nfor step in range(40): print(step); time.sleep(0.1)"
    (job := tmp_path / "job.toml").write_text(
        'command = ["python3", "job.py"]\ninputs = ["job.py"]\ncheckpoint = "snapshot"'
    )
    (tmp_path / "job.py").write_text(counts)
    tidepool("check", job)
    (tmp_path / "job.py").write_text(f"import time; time.sleep(0.3){WATCHES}{counts}")
    declined = tidepool("check", job, check=False)
    assert declined.returncode == 1
    assert "watches for files being opened" in " ".join((declined.stdout + declined.stderr).split())


def test_a_restore_that_fails_is_tried_elsewhere_and_never_from_an_older_state(up):
    world = up()
    high = "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048)); os.dup2(2, 2000)"
    job = submit(world, body=f"{high}; until('finish')")
    saved_with_output(world, job)
    runner = world.next_save(job).host
    for host in set(world.hosts) - {runner}:  # which can then give no job so high a descriptor
        resource.prlimit(agent_of(world, host), resource.RLIMIT_NOFILE, (1024, 1024))
    world.local("kill", runner)
    world.local("wipe", runner)
    world.until(lambda: len({i.host for i in world.instances(job) if i.cause == "cannot_restore"}) == 2)
    waiting = world.status(job, lambda view: view.reason_code == "failed_on_hosts")
    world.local("start", runner)
    _, *failed, last = finish(world, job)
    assert {each.cause for each in failed} == {"cannot_restore"} and last.host == runner
    assert {each.resumed_from for each in (*failed, last)} == {waiting.saved_checkpoint}
    assert world.status(job).retries_used == 0


def test_a_draft_in_a_neighbours_memory_is_saved_and_resumed_from(up, tmp_path):
    labs = '{name = "near", hosts = 2, labels = ["near"]}, '
    labs += '{name = "b", hosts = 1}, {name = "c", hosts = 1}'
    (tmp_path / "near.toml").write_text(f'[[campus]]\nname = "campus1"\nlab = [{labs}]')
    world = up("--fleet", tmp_path / "near.toml")
    rewrites = "x = bytearray(32 << 20); until('finish', lambda: open('/dev/urandom', 'rb').readinto(x))"
    job = submit(world, "--label=near", body=rewrites)
    before = world.status(job, lambda view: view.saved_checkpoint and view.draft_age_seconds is not None)
    world.local("kill", before.host)
    world.restored(job, before)
    assert finish(world, job)[1].resumed_from > before.saved_checkpoint


@pytest.mark.parametrize("lent", [1024, 420])
def test_memory_keeps_off_the_runners_disk_unless_that_would_take_more_than_is_lent(up, lent):
    world = up(labs=[f'memory = "{lent}MB"'] * 3)
    large = "x = os.urandom(384 << 20); sum = hashlib.md5(x).digest(); until('finish')"
    job = submit(world, "--memory=420MB", body=f"{large}; assert sum == hashlib.md5(x).digest()", every="3s")
    before = saved_with_output(world, job)
    agent = agent_of(world, before.host)
    if lent == 420:  # it may always hold 128 MB of a runner's pages
        assert int(read_fields(f"/proc/{agent}/status")["VmHWM"].split()[0]) < 320 << 10
    else:
        pids = (agent, *world.job_processes(before.host)[-1:])
        assert sum(int(read_fields(f"/proc/{pid}/io").get("write_bytes", 0)) for pid in pids) < 32 << 20
    world.local("kill", before.host)
    runner = world.restored(job, before).host
    world.next_save(job)
    used = subprocess.run(["du", "-sm", world.node(runner) / "data/work"], capture_output=True).stdout
    assert int(used.split()[0]) < 32
    finish(world, job)
