"""What a researcher sees when a job goes wrong by itself, and what is left of it once the hosts are wiped."""

SAVED_ONCE = """
[ -e /tmp/started ] || echo start | tee /tmp/started >>log
[ -s saved ] || { echo yes >saved; exit 85; }
[ $TIDEPOOL_CHECKPOINT != 0 ] || exec sleep 999
true"""


def test_a_job_past_its_memory_or_disk_is_held_and_resumes_with_more(up):
    world = up()
    excess = {
        "memory": "python3 -c 'import time; x = b\"x\" * (90 << 20); time.sleep(1.5)'",
        "disk": "head -c 90000000 /dev/zero >/tmp/big; sleep 1.5",
    }
    jobs = {
        limit: world.submit(
            "--checkpoint=exit", f"--{limit}=50MB", "--", "sh", "-c", f"{SAVED_ONCE}; {script}; cat log"
        )
        for limit, script in excess.items()
    }
    for job in jobs.values():
        world.saved(job)
        world.client.hold(job)
        world.client.release(job)
    for limit, job in jobs.items():
        assert f"its {limit} limit of 50 MB" in world.status(job, lambda view: view.state == "held").reason
        world.run("release", job, f"--{limit}=1GB")
    for job in jobs.values():
        world.run("wait", job)
        assert world.run("logs", job).stdout == "start\nstart\n"  # the saved one, and the last


def test_a_pool_of_one_lab_says_what_is_at_risk_and_keeps_what_failed_jobs_left(up):
    world = up(labs=1)
    unsaved = world.submit("--checkpoint=exit", "--", "sh", "-c", SAVED_ONCE)
    world.status(unsaved, lambda view: view.state == "running")
    said = world.run("status", unsaved).stdout
    assert "nothing is saved" in said and "At risk" in said and "the pool has only one" in said

    hung = world.submit(
        "--checkpoint=exit", "--time-limit=1s", "--", "sh", "-c", "echo begun | tee part; sleep 999"
    )
    forgetful = world.submit(
        "--checkpoint=exit", "--result=answer.txt", "--", "sh", "-c", "echo begun | tee part"
    )
    assert world.run("wait", hung, "--timeout=1.5s", check=False).returncode == 124  # queueing is free
    assert "waiting for a free slot (1 host: 1 busy)" in world.status(hung).reason
    world.run("cancel", unsaved)
    reasons = {hung: "time limit of 1s", forgetful: "'answer.txt'"}
    for job, reason in reasons.items():
        assert reason in world.run("wait", job, check=False).stderr

    world.local("kill", "lab1")
    world.local("wipe", "lab1")
    for job, reason in reasons.items():
        world.run("fetch", *["--partial"] * (job == hung), job, world.folder / job)
        assert world.run("logs", job).stdout == (world.folder / job / "part").read_text() == "begun\n"
        assert reason in world.run("history", job).stdout
