"""Jobs in each of 0.4.0's ways of saving lose their hosts, and take every step once."""

import pytest

STEPS = 250
TRAINER = f"""
import pathlib, signal, sys, time
from tidepool import guest
way, told, state = sys.argv[1], [], pathlib.Path("state")
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
def write(folder=pathlib.Path()): (folder / "state").write_text(str(step + 1))
for step in range(int(state.read_text()) if state.exists() else 0, {STEPS}):
    print(step); time.sleep(0.04)
    if way == "background": guest.save_in_background(write)
    elif way == "restart": write()
    elif way == "offers": write(); guest.safe_point()
    elif told or guest.due(): write(); sys.exit(int(way))
state.write_text("{STEPS}")  # it may have been saved at its last step, and have taken none since
"""
WRAPPER = (
    f"trap 'kill $!' TERM; {{}} 0 >>log & wait $! || wait $! || exit; [ $(cat state) = {STEPS} ] || exit 85"
)
JOBS = {
    "snapshot": [
        ("{} restart | tee log", "--restart-files=state"),
        ("{} background | tee log",),
        ("{} offers | grep . | tee log",),
        ("{} 0 | tee log",),
        ("set -o pipefail; {} 85 | tee log",),
        (f"{WRAPPER}; cat log", "--checkpoint-signal=SIGTERM"),
    ],
    "files": [
        ("{} background >>log; cat log", "--checkpoint=files"),
        ("{} offers | sed s/x/y/ | tee log", "--checkpoint=files"),
        ("set -o pipefail; {} 85 | tee -a log", "--checkpoint=exit"),
    ],
}


@pytest.mark.parametrize("kind", JOBS)
def test_each_has_all_its_lines_once_in_its_output_and_its_log(up, kind):
    world, jobs = up(labs=4), []
    for script, *flags in JOBS[kind]:
        command = ("bash", "-c", script.replace("{}", 'python3 -c "$0"'), TRAINER)
        jobs.append(job := world.submit("--checkpoint-every=1s", *flags, "--", *command))
        host = world.saved(job).host
        world.local("kill", host)
        world.local("start", host)
    for job in jobs:
        world.run("wait", job)
        world.run("fetch", job, world.folder / job)
        lines = "".join(f"{step}\n" for step in range(STEPS))
        assert world.run("logs", job).stdout == (world.folder / job / "log").read_text() == lines
        assert world.instances(job)[-1].resumed_from


def test_a_restart_file_outside_the_jobs_directory_is_refused(up):
    refused = up().run("submit", "--restart-files", "../a", "--", "true", check=False)
    assert refused.returncode and "inside the job's directory" in refused.stderr


def test_status_tells_a_job_that_never_exits_with_85_how_to_be_saved(up):
    world = up()
    job = world.submit("--checkpoint=exit", "--checkpoint-every=1s", "--", "sleep", "600")
    view = world.status(job, lambda view: "exit with 85" in view.reason)
    assert ('leave out checkpoint = "exit"' in view.reason, view.saved_checkpoint) == (True, 0)


def test_a_job_of_files_is_told_what_snapshots_cannot_do_for_it(up, tmp_path):
    world, flags = up(), ("--checkpoint=files", "--checkpoint-every=1s", "--")
    semaphore = "import ctypes, time; ctypes.CDLL(None).semget(0, 1, 0o600); time.sleep(600)"
    declined, saved = world.submit(*flags, "python3", "-c", semaphore), world.submit(*flags, "sleep", "600")
    reason = world.status(declined, lambda view: view.reason_code == "snapshot_declined").reason
    assert "semaphores" in reason and '"files" now means snapshots' in reason
    world.status(saved, lambda view: view.saved_checkpoint)
    assert "only when one is due is missing" in world.run("fetch", "--checkpoint", saved, tmp_path).stderr
