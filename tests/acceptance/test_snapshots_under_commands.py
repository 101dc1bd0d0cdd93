"""What researchers and administrators do to jobs works when those are saved by snapshots."""

import os

from tests.acceptance.unchanged import finish, saved_with_output, submit, tell

FAILS_WHEN_TOLD = """
def may_fail():  # but not on an order that was saved with it
    order = "/tmp/fail-" + os.environ["TIDEPOOL_JOB"]
    if os.path.exists(order) and time.time() - os.stat(order).st_mtime < 0.5:
        os.write(1, b"failing\\n")
        os._exit(3)
until("finish", may_fail)
"""


def test_a_job_goes_on_exactly_after_a_hold_a_drain_a_reclaim_and_a_loss(up):
    world = up(labs=4)
    job = submit(world, "--results=answer")
    saved_with_output(world, job)
    world.run("hold", job)
    world.run("release", job)
    lab = world.next_save(job).lab
    world.run("drain", lab, "--timeout=2m")
    world.run("undrain", lab)
    before = world.next_save(job)
    world.run("host", "reclaim", world.node(before.host))
    world.restored(job, before)
    before = world.next_save(job)
    world.local("kill", before.host)
    world.restored(job, before)
    origins = [each.resumed_from for each in finish(world, job)]
    assert len(origins) == 5 and origins == sorted(set(origins))


def test_a_job_is_saved_before_its_time_limit_and_a_new_one_goes_on_from_that_instruction(up, tmp_path):
    world = up()
    body = "open('note', 'w').write('mine'); open('/tmp/scratch', 'w').close(); until('finish')"
    job = submit(world, "--time-limit=5s", body=body + "; os.stat('/tmp/scratch')", every="1h")
    last = world.status(job, lambda view: view.is_over)
    assert last.reason_code == "time_limit" and last.saved_checkpoint
    world.run("fetch", "--checkpoint", job, tmp_path / "saved")
    world.run("fetch", "--partial", job, tmp_path / "partial")
    assert os.listdir(tmp_path / "saved") == os.listdir(tmp_path / "partial") == ["note"]

    new = world.run("rerun", job, "--resume", "--time-limit=4s").stdout.strip()
    assert world.status(new, lambda view: view.is_over).reason_code == "time_limit"
    third = world.run("rerun", new, "--resume", "--time-limit=1h").stdout.strip()
    finish(world, third, resuming=[job, new])


def test_a_job_past_its_memory_or_disk_is_held_and_goes_on_with_more(up):
    world = up()
    excess = {"memory": "x = b'x' * (90 << 20)", "disk": "os.system('head -c 90M /dev/zero >/tmp/big')"}
    jobs = {
        limit: submit(world, f"--{limit}=50MB", body=f"until('grow'); {code}; until('finish')")
        for limit, code in excess.items()
    }
    for limit, job in jobs.items():
        saved_with_output(world, job)
        assert f"its {limit} limit of 50 MB" in tell(world, job, "grow", lambda v: v.state == "held").reason
        world.run("release", job, f"--{limit}=1GB")
        saved = world.next_save(job).saved_checkpoint
        tell(world, job, "grow", lambda view, saved=saved: view.saved_checkpoint > saved + 1)
        assert [bool(each.resumed_from) for each in finish(world, job)] == [False, True]


def test_a_retry_goes_on_from_the_saved_snapshot_and_commits_nothing_of_the_failure(up):
    world = up()
    job = submit(world, "--retries=1", body=FAILS_WHEN_TOLD)
    saved_with_output(world, job)
    tell(world, job, "fail", lambda view: view.retries_used)
    *_, failed, retried = finish(world, job)
    assert failed.exit_code == 3 and retried.resumed_from == failed.saved_checkpoint > 0


def test_exit_85_is_saved_with_its_scratch_files_and_the_restarted_command_goes_on_elsewhere(up):
    world = up()
    script = (
        "[ -e /tmp/once ] || { echo first | tee /tmp/once /dev/shm/once once; exit 85; }; "
        "until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done; cat /tmp/once /dev/shm/once once"
    )
    job = world.submit("--checkpoint=snapshot", "--checkpoint-every=1h", "--", "sh", "-c", script)
    world.local("kill", (before := world.saved(job)).host)
    world.restored(job, before)
    tell(world, job, "finish", lambda view: view.is_over)
    world.run("wait", job, "--timeout=1m")
    assert world.run("logs", job).stdout == "first\n" * 4
    assert world.instances(job)[-1].resumed_from > 0


def test_an_end_that_cannot_be_uploaded_is_saved_and_the_command_never_runs_again(up, tmp_path):
    world = up()
    world.client.admin.set_user("admin", quota=1 << 20)
    (tmp_path / "given").write_text("given")
    script = "head -c 2M /dev/urandom >big; touch /tmp/scratch; echo $TIDEPOOL_EPOCH"
    job = world.submit("--checkpoint=snapshot", "-i", tmp_path / "given", "--", "sh", "-c", script)
    held = world.status(job, lambda view: view.state == "held")
    assert "quota" in held.reason and held.saved_checkpoint
    world.local("kill", world.instances(job)[0].host)
    world.client.admin.set_user("admin", quota=1 << 30)
    world.run("release", job)
    world.run("wait", job, "--timeout=1m")
    assert world.client.fetch(job, tmp_path / "results") == ["big"]
    assert world.run("logs", job).stdout == "1\n"
