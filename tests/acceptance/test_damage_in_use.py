"""Damage to a host's files while a job uses them."""


def test_a_job_does_not_succeed_on_software_that_was_damaged_under_it(up, tmp_path):
    (tmp_path / "tools").mkdir()
    (tmp_path / "tools" / "table").write_text("right")
    world = up(labs=1)
    script = "[ $TIDEPOOL_EPOCH = 1 ] && until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done; "
    script += "cat /software/table"
    job = world.submit("--software", tmp_path / "tools", "--", "sh", "-c", script)
    host = world.status(job, lambda view: view.state == "running").host
    world.until(lambda: world.tmp_folders(host))
    next(world.node(host).glob("data/work/inputs/*/files/table")).write_text("wrong")
    world.tell_to_finish(job, host)
    world.status(job, lambda view: view.is_over)
    assert world.run("logs", job).stdout == "right"


def test_no_checkpoint_counts_after_a_job_has_read_damaged_data(up, tmp_path):
    (tmp_path / "table").write_text("right")
    world = up()
    script = "[ $TIDEPOOL_EPOCH = 1 ] && until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done; "
    script += "[ -e read ] || cp /data/table read; "
    script += "[ $TIDEPOOL_EPOCH != 1 ] || { sleep 0.1; exit 85; }; cat read"
    job = world.submit(
        "--checkpoint=exit",
        "--data",
        tmp_path / "table",
        "--checkpoint-every",
        "1s",
        "--",
        "sh",
        "-c",
        script,
    )
    host = world.status(job, lambda view: view.state == "running").host
    world.until(lambda: world.tmp_folders(host))
    next(world.node(host).glob("data/work/inputs/*/files/data")).write_text("wrong")
    world.tell_to_finish(job, host)
    assert world.status(job, lambda view: view.is_over or view.saved_checkpoint).is_over
    assert world.run("logs", job).stdout == "right"


def test_nor_does_a_snapshot_whose_memory_has_that_data(up, tmp_path):
    (tmp_path / "table").write_text("right")
    world = up()
    script = "while seen=$(cat /data/table); [ $seen = right ]; do echo $seen; sleep 0.1; done; "
    script += "while echo $seen; do sleep 0.1; done"
    job = world.submit("--data", tmp_path / "table", "--checkpoint-every=1s", "--", "sh", "-c", script)
    before = world.saved(job)
    next(world.node(before.host).glob("data/work/inputs/*/files/data")).write_text("wrong")
    world.restored(job, before)
    world.next_save(job)
    world.next_save(job)
    assert set(world.run("logs", job).stdout.splitlines()) == {"right"}


def test_nor_does_what_it_printed_before_its_time_limit(up, tmp_path):
    (tmp_path / "table").write_text("right")
    world = up(labs=1)
    script = "until grep wrong /data/table; do sleep 0.1; done; sleep 600"
    flags = "--checkpoint=exit", "--time-limit=3s", "--data", tmp_path / "table"
    job = world.submit(*flags, "--", "sh", "-c", script)
    world.until(lambda: world.job_processes("lab1-host1") or world.client.status(job).is_over)
    for table in world.node("lab1-host1").glob("data/work/inputs/*/files/data"):
        table.write_text("wrong")
    world.status(job, lambda view: view.is_over)
    assert world.run("logs", job).stdout == ""
