"""`remove` reaches hosts' caches."""


def test_a_removed_jobs_files_leave_a_host_that_was_out_of_touch_and_other_jobs_stay(up, tmp_path):
    world = up(labs=1)
    jobs = []
    for name in ("removed", "kept"):
        (tmp_path / name).write_text(name)
        jobs.append(world.submit("-i", tmp_path / name, "--", "cat", name))
        world.status(jobs[-1], lambda view: view.is_over)
    removed, kept = sorted((world.node("lab1-host1") / "data/work/inputs").iterdir())
    world.local("pause", "lab1-host1")
    world.until(lambda: not world.host("lab1-host1").state.in_touch)
    world.client.remove(jobs[0])
    world.local("resume", "lab1-host1")
    world.until(lambda: not removed.exists())
    assert kept.exists()
