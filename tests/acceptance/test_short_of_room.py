"""Queues and disks fill up, and hosts break. Users are told why, and nothing that runs is harmed."""

import shutil

MIB = 1 << 20
RUNNER = 'slots = 2\nlabels = ["runner"]'


def test_under_overload_jobs_are_queued_or_refused_with_a_reason_and_none_is_evicted(up):
    world = up("--max-queued", "2")
    running = [world.record() for _ in world.hosts[:2]]
    for job in running:
        world.saved(job)
    running.append(world.record())
    world.saved(running[-1])
    queued = [world.submit("--", "true") for _ in range(2)]
    refusal = world.run("submit", "--", "true", check=False)
    assert (refusal.returncode, refusal.stdout) == (3, "")
    assert "queue" in refusal.stderr
    for job in queued:
        view = world.status(job)
        assert (view.state, "3" in view.reason) == ("queued", True), view.reason

    for job in running:
        world.finish(job)
        assert len(world.instances(job)) == 1
    for job in queued:
        world.run("wait", job)


def test_a_full_peer_is_sent_nothing_and_takes_copies_again_once_it_has_room(up):
    world = up(labs=[RUNNER, "", 'disk = "12MB"'])
    flags = ("--label", "runner", "--disk", "16MB")
    first = world.record(*flags, BALLAST=8 * MIB, ONE_SAVE=1)
    world.saved(first)
    second = world.record(*flags, BALLAST=8 * MIB, ONE_SAVE=1)
    assert not world.status(second, lambda view: "can hold a copy" in view.reason).saved_checkpoint
    assert not (world.node("lab3-host1") / "data/copies/jobs" / second).exists()
    world.finish(first)
    assert "lab3" in {holder.lab for holder in world.saved(second).holders}


def test_status_says_when_the_runner_has_no_room_for_a_snapshot(up):
    """The jobs are too small to lend memory, or the capture could borrow what they leave unused."""
    world = up(labs=[RUNNER + '\ndisk = "516MB"\nmemory = "256MB"', "", ""])
    flags = ("--label", "runner", "--disk", "256MB", "--memory", "128MB")
    neighbour = world.submit(*flags, "--checkpoint=exit", "--", "sleep", "1000")
    world.status(neighbour, lambda view: view.state == "running")
    job = world.record(*flags, BALLAST=220 * MIB)  # too much to hold in memory
    reason = world.status(job, lambda view: "cannot save it" in view.reason).reason
    assert "lab1-host1" in reason
    assert "does not fit" in reason
    assert not world.status(job).saved_checkpoint
    world.run("cancel", neighbour)
    world.status(job, lambda view: view.saved_checkpoint and not view.reason)


def test_a_broken_host_is_benched_and_used_again_once_it_is_mended(up):
    world = up(labs=['labels = ["only"]', ""])
    broken, work = "lab1-host1", world.node("lab1-host1") / "data/work"
    shutil.rmtree(work)
    work.touch()
    array = world.submit("--array", "6", "--", "true")
    world.until(lambda: world.host(broken).state == "benched")
    assert "benched" in world.run("hosts").stdout
    world.run("wait", array)

    work.unlink()
    world.run("wait", world.submit("--label", "only", "--", "true"))
