"""The simulator's books, on a tiny fleet, for Tidepool and every baseline."""

import json
from functools import cache
from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from drills.scenario import Action, Churn, Fault, read_scenario
from drills.simulator import __main__ as command
from drills.simulator import picture
from drills.simulator.accounts import Account, Accounts, Part
from drills.simulator.baselines.plans import PLANS
from drills.simulator.baselines.pool import BaselinePool
from drills.simulator.costs import Costs
from drills.simulator.figures import figures, play
from drills.simulator.places import Seat, Size
from drills.simulator.pool import Pool
from drills.simulator.slices import Slice, play_in_slices
from drills.trace import Batch
from tidepool.policy.tuning import Tuning

TINY_FILE = Path(__file__).with_name("tiny.toml")
TINY = read_scenario(TINY_FILE)
CALM = replace(TINY, churn=Churn(), faults=())
TUNED = [policy for policy in PLANS if not policy.endswith("_untuned")]
POLICIES = ["tidepool", *TUNED]
every_policy = pytest.mark.parametrize("policy", POLICIES)


@cache
def simulate(policy, scenario=TINY, seed=1, **changes):
    if policy == "tidepool":
        pool = Pool(scenario, seed, Tuning(), Costs())
    else:
        pool = BaselinePool(scenario, seed, replace(PLANS[policy], **changes), Costs())
    return pool.accounts, play(pool, scenario, drain=True, each_hour=lambda now: None)


def lost_seconds(accounts):
    return {part: sum(hour.lost[part] for hour in accounts.hours) for part in Part}


def one_fault(action, lasts):
    """Hits every host while the first jobs are about half done."""
    return replace(CALM, duration=1000.0, faults=(Fault(600.0, action, "hosts", lasts),))


@every_policy
@pytest.mark.parametrize("seed", [1, 2])
def test_the_parts_add_up_to_the_time_lost_as_seen_from_outside(policy, seed):
    accounts, figures = simulate(policy, TINY, seed)
    assert figures["unfinished"] == 0
    assert len(accounts.restores) > 5
    outside = sum(job.finished_at - job.eligible_at - job.task.length for job in accounts.jobs)
    assert sum(lost_seconds(accounts).values()) == pytest.approx(outside, rel=0.005)


@every_policy
def test_without_faults_only_saves_starts_and_ends_are_lost(policy):
    accounts, _ = simulate(policy, CALM)
    lost = {part for part, seconds in lost_seconds(accounts).items() if seconds}
    assert lost == ({Part.ENDS} if policy == "restart" else {Part.ENDS, Part.OWN, Part.PAUSES, Part.CPU})
    assert not accounts.restores


@every_policy
def test_a_seed_replays_and_another_differs(policy):
    short = replace(TINY, duration=300.0, drain=300.0)
    assert simulate.__wrapped__(policy, short, 1)[1] == simulate(policy, short, 1)[1]
    assert simulate(policy, short, 2)[1] != simulate(policy, short, 1)[1]


def test_slices_count_each_hour_once_and_agree_with_a_whole_run():
    long_jobs = replace(TINY.jobs[0], length=(7200.0, 14400.0))
    scenario = replace(CALM, duration=10 * 3600.0, load=replace(TINY.load, running=2), jobs=(long_jobs,))
    whole = play(Pool(scenario, 1, Tuning(), Costs()), scenario, drain=False, each_hour=int)
    sliced = figures(play_in_slices(Slice(scenario, 1, Tuning(), Costs(), 0, 10), 2), scenario, drained=False)
    assert len(sliced["hours"]) == 10
    for figure in ("kept_hours", "unfinished", "goodput_percent", "saves"):
        assert sliced[figure] == pytest.approx(whole[figure], rel=0.1)
    assert 0 <= sliced["jobs"] - whole["jobs"] <= scenario.load.running  # those that begin the second slice
    for part in Part:  # a slice draws jobs of its own, so their starts and ends are compared job for job
        ours, theirs = (
            run["lost_percent_by_part"][part] / (run["jobs"] if part is Part.ENDS else 1)
            for run in (sliced, whole)
        )
        assert ours == pytest.approx(theirs, rel=0.1), part
    assert sliced["lost_percent"] == pytest.approx(sum(sliced["lost_percent_by_part"].values()), rel=0.1)


def test_a_slot_that_was_free_only_in_the_warm_up_makes_no_job_eligible():
    books = Accounts()
    books.hosts, batch = {"only": Size(1, 1, 1 << 40)}, Batch("ada", TINY.jobs[0], ())
    overtaken, running = (Account(batch, None, submitted_at) for submitted_at in (10.0, 20.0))
    running.started_at, running.seats = 20.0, [Seat(20.0, "only")]
    books.jobs += [overtaken, running]
    books.opened_at, books.now = 3600.0, 7200.0
    books.close()
    assert (overtaken.eligible_at, running.eligible_at) == (None, 3600.0)


def test_every_policy_is_given_the_same_jobs():
    first_tasks = {tuple(job.task for job in simulate(each, TINY, 1)[0].jobs[:12]) for each in POLICIES}
    assert len(first_tasks) == 1


@pytest.mark.parametrize("policy", [policy for policy in TUNED if policy != "restart"])
def test_a_baseline_that_asks_too_much_fills_a_link_and_no_more(policy):
    _, figures = simulate(policy, replace(TINY, duration=600.0), interval=1.0, queue_seconds=1e9)
    assert 0.95 < max(figures["worst_link_use"].values()) <= 1 + 1e-9


@pytest.mark.parametrize("policy", ["classic_untuned", "campus_untuned"])
def test_an_untuned_baseline_saves_every_15_minutes(policy):
    accounts, _ = simulate(policy, CALM)
    assert 0.7 < accounts.saves * 900 / sum(job.kept for job in accounts.jobs) < 1.5


def test_saving_loses_less_than_restarting():
    lost = {policy: simulate(policy, TINY, 1)[1]["lost_percent"] for policy in POLICIES}
    assert max(lost["tidepool"], lost["campus"], lost["server"], lost["server_deltas"]) < lost["restart"] / 2


def test_a_restart_redoes_everything_and_a_server_one_interval_at_most():
    reboot = one_fault(Action.POWER_OFF, 180.0)
    restarts, restores = simulate("restart", reboot)[0], simulate("server", reboot, interval=100.0)[0]
    assert len(restarts.restores) == len(restores.restores) == 8
    assert all(595 < each.redone_seconds < 600 for each in restarts.restores)
    assert all(0 < each.redone_seconds < 130 and each.down_seconds > 180 for each in restores.restores)


def test_after_a_reboot_a_job_resumes_from_its_own_hosts_disk():
    accounts, _ = simulate("server", one_fault(Action.POWER_OFF, 180.0), interval=100.0)
    assert lost_seconds(accounts)[Part.FETCHING] == 0 < lost_seconds(accounts)[Part.PREPARING]


def test_patience_keeps_a_paused_hosts_job():
    pause = one_fault(Action.PAUSE, 40.0)
    patient, hasty = simulate("server", pause, patience=40.0)[0], simulate("server", pause, patience=0.0)[0]
    assert (len(patient.restores), len(hasty.restores)) == (0, 8)
    assert lost_seconds(patient)[Part.HOST_PAUSED] == pytest.approx(8 * 40)


def test_a_wipe_takes_the_peers_copies_but_not_the_servers():
    wipe = one_fault(Action.WIPE, 10.0)
    peers, server = (simulate(policy, wipe, interval=100.0)[0] for policy in ("campus", "server"))
    assert min(each.redone_seconds for each in peers.restores) > 590
    assert max(each.redone_seconds for each in server.restores) < 130


def test_the_command_writes_what_the_picture_draws(tmp_path):
    out, svg = tmp_path / "run.json", tmp_path / "day.svg"
    arguments = [str(TINY_FILE), "--policy", "server", "--tune", "interval=100", "--out", str(out)]
    assert CliRunner().invoke(command.main, arguments).exit_code == 0
    assert json.loads(out.read_text())["saves"] == simulate("server", interval=100.0)[0].saves
    assert CliRunner().invoke(picture.main, [str(svg), f"A server={out}"]).exit_code == 0
    assert "A server" in svg.read_text()
    refused = CliRunner().invoke(picture.main, [str(svg), str(out), "--day", "2"])
    assert "Choose an earlier --day" in refused.output


def test_a_setting_of_another_policy_is_refused():
    result = CliRunner().invoke(
        command.main, [str(TINY_FILE), "--policy", "server", "--tune", "first_save_seconds=5"]
    )
    assert result.exit_code == 1
    assert "first_save_seconds" in result.output


def test_a_run_in_which_no_job_ran_says_so():
    small = Path(command.__file__).parents[1] / "scenarios/small.toml"
    result = CliRunner().invoke(command.main, [str(small), "--running", "1", "--duration", "1m"])
    assert result.exit_code == 1
    assert "No job ran" in result.output
