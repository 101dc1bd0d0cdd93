import subprocess
from pathlib import Path

from drills.scenario import read_scenario, under_snapshots
from drills.stuck import processes_under


def test_a_stuck_process_is_shown_with_its_files_and_its_state(tmp_path):
    script = f"exec 7>{tmp_path}/held; (echo ready; exec cat) | cat"
    with subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        shell.stdout.readline()
        shown = processes_under(shell.pid)
    assert shown.count(f"fd 7: {tmp_path}/held") == 3
    assert shown.count(f"PPid {shell.pid},") == 2


def test_a_scenarios_twin_takes_snapshots_of_all_but_the_jobs_that_test_another_way():
    scenarios = Path(__file__).parents[2] / "drills/scenarios"
    plain = read_scenario(scenarios / "promises-hosts.toml")
    assert {job.checkpoint for job in plain.jobs} == {"exit"}
    assert {job.checkpoint for job in under_snapshots(plain).jobs} == {"snapshot"}
    savers = read_scenario(scenarios / "promises-savers.toml")
    own_ways = [job for job in savers.jobs if job.saves]
    assert own_ways
    assert own_ways == [job for job in under_snapshots(savers).jobs if job.saves]
