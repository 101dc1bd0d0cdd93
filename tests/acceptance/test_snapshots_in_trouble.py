"""Snapshots that are declined, restores that fail, and hosts that are short of memory."""

import subprocess

from tests.acceptance.unchanged import finish, submit, tell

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
    check = ("check", "--checkpoint=snapshot", "--", "python3", "-c")
    tidepool(*check, counts, cwd=tmp_path)
    declined = tidepool(*check, WATCHES + counts, cwd=tmp_path, check=False)
    assert declined.returncode == 1
    assert "watches for files being opened" in " ".join((declined.stdout + declined.stderr).split())
