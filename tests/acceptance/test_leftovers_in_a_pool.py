"""A job whose command has ended says what it waits for."""


def test_status_names_what_outlives_the_command_unless_the_job_has_it_killed(up):
    world = up(labs=3)
    waiting, killing = (
        world.submit(*flags, "--", "sh", "-c", "sleep 12 & sleep 0.3")
        for flags in ((), ("--leftovers", "kill"))
    )
    view = world.status(waiting, lambda view: view.reason_code == "waiting_for_processes")
    assert "waiting for sleep" in view.reason and 'leftovers = "kill"' in view.reason
    view = world.status(waiting, lambda view: view.is_over)
    assert (view.state, view.reason) == ("succeeded", "")
    view = world.status(killing, lambda view: view.is_over)
    assert (view.state, view.reason) == ("succeeded", "killed sleep, which outlived the command")
