"""What a job leaves on hosts, and what can be fetched from them."""


def test_a_removed_jobs_results_leave_the_host_of_a_job_that_read_them(up):
    world = up(labs=1)
    first = world.submit("--", "touch", "records")
    world.run("wait", world.submit("--data", f"job:{first}", "--", "cat", f"/data/{first}/records"))
    [cached] = world.path.glob("nodes/*/data/work/inputs/*/files/records")
    world.run("remove", first)
    world.until(lambda: not cached.exists())


def test_a_link_into_work_leads_into_a_fetched_checkpoint(up):
    world = up()
    job = world.submit(
        "--", "sh", "-c", "mkdir a; echo 42 > a/model; ln -s $PWD/a latest; echo ready; sleep 600"
    )
    world.until(lambda: "ready" in world.run("logs", "--live", job).stdout)
    world.run("save", job)
    world.run("fetch", "--checkpoint", job, world.folder / "saved")
    assert (world.folder / "saved/latest/model").read_text() == "42\n"
