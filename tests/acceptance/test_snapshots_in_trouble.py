"""Snapshots that are declined, and restores that fail."""

import resource
import subprocess

from tests.acceptance.unchanged import agent_of, finish, saved_with_output, submit, tell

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
        assert "watches for files being opened" in said and 'checkpoint = "exit"' in said

    tell(world, job, "close", lambda later: later.saved_checkpoint > view.saved_checkpoint)
    assert len(world.instances(job)) == 1
    before = world.status(job, lambda view: not view.reason_code)
    world.local("kill", before.host)
    world.restored(job, before)
    finish(world, job)


def test_check_passes_an_unchanged_program_and_names_what_declines_another(
    tidepool, tmp_path, memory_path, monkeypatch
):
    monkeypatch.setenv("TMPDIR", str(memory_path))  # the verdict goes by the clock
    counts = "import time\nfor step in range(40): print(step); time.sleep(0.1)"
    (job := tmp_path / "job.toml").write_text(
        'command = ["python3", "job.py"]\ninputs = ["job.py"]\ncheckpoint = "snapshot"'
    )
    (tmp_path / "job.py").write_text(counts)
    tidepool("check", job)
    for ending in ("", "print(flush=True); libc.close(watcher); time.sleep(0.5)"):  # saved only at its end
        (tmp_path / "job.py").write_text(f"import time; time.sleep(0.3){WATCHES}{counts}\n{ending}")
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


def test_a_save_that_falls_due_after_the_command_has_exited_is_no_trouble(up):
    world, codes = up(), set()
    job = world.submit("--checkpoint-every=1s", "--", "sh", "-c", "sleep 6 &")
    assert world.status(job, lambda view: codes.add(view.reason_code) or view.is_over).state == "succeeded"
    assert "capture_failed" not in codes
