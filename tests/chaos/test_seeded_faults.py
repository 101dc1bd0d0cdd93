import os
import subprocess
import sys
from pathlib import Path

import pytest

from drills.chaos.trial import run_seed


def chaos(*arguments, hash_seed="0"):
    return subprocess.run(
        [sys.executable, "-m", "drills.chaos", *arguments],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize("seed", [*range(20), 22434, 710058, 940726, 961189, 980524, 2000112, 2000210])
def test_no_promise_is_broken_and_the_pool_comes_to_rest(seed):
    result = run_seed(seed)
    assert not result.promise, f"{result.how}\nRead it with `python -m drills.chaos --seeds {seed} --trace`."


@pytest.mark.parametrize("seeds", ["8-9", "8 --networks --snapshots --workflows --restricted"])
def test_a_seed_replays_exactly_in_another_process(seeds):
    first, second = (chaos("--seeds", *seeds.split(), "--trace", hash_seed=each).stdout for each in "12")
    assert "** fault:" in first and "ledger JobRecord" in first
    assert first == second


def test_a_backward_range_is_refused():
    done = chaos("--seeds", "9-1")
    assert done.returncode == 2 and "rising range" in done.stderr


@pytest.mark.parametrize("seed", [*range(1, 4), 922372, 930929, 986112, 9701588])
def test_nor_is_one_broken_among_drains_and_class_changes(seed):
    result = run_seed(seed, upkeep=True)
    assert not result.promise, result.how


@pytest.mark.parametrize("seed", [*range(10), 18, 2001193, 2001226])
def test_nor_with_a_broken_lab_full_disks_rot_and_cold_starts(seed):
    result = run_seed(seed, damage=True)
    assert not result.promise, result.how


@pytest.mark.parametrize("seed", range(12))
def test_nor_with_captures_and_drafts_in_memory(seed):
    result = run_seed(seed, upkeep=seed % 4 == 1, damage=seed % 4 == 2)
    assert not result.promise, result.how


@pytest.mark.parametrize("seed", [*range(4), 2007, 2081, 5613015, 5613085])
def test_nor_with_reboots_and_shared_hosts(seed):
    result = run_seed(seed, snapshots=True, reboots=True, sharing=True, dear_writes=seed in (2007, 2081))
    assert not result.promise, result.how


def test_a_job_that_a_reclaim_finds_stopped_for_a_reboot_stays_stopped():
    result = run_seed(8200202, snapshots=True, reboots=True, cut_offs=True)
    assert not result.promise, result.how


def test_an_end_may_be_resumed_from_its_draft_on_another_platform():
    result = run_seed(5614076, snapshots=True, sharing=True)
    assert not result.promise, result.how


def test_a_controller_that_reaches_a_new_leader_last_hears_of_its_copies_elsewhere():
    result = run_seed(9705457)
    assert not result.promise, result.how


def test_a_transfer_between_campuses_that_both_controllers_have_forgotten_is_stopped():
    result = run_seed(9720173)
    assert not result.promise, result.how


def test_a_controller_that_loops_within_one_instant_fails_its_seed(monkeypatch):
    def loop_for_ever(*_):
        while True:
            pass

    monkeypatch.setattr("drills.chaos.trial.SEED_CPU_SECONDS", 0.5)
    monkeypatch.setattr("tidepool.site.campus.CampusCore._settle", loop_for_ever)
    result = run_seed(1)
    assert (result.seed, result.promise) == (1, "hang")
    assert "loop_for_ever" in result.how


def test_a_job_whose_save_was_given_back_to_a_ledger_that_never_saw_it_run_waits_as_a_restore():
    result = run_seed(9743679)
    assert not result.promise, result.how


@pytest.mark.parametrize(
    "seed", [*range(6), 209, 223, 225, 259, 265, 1173, 2309, 2609, 3183, 5053, 5092, 5559]
)
def test_nor_in_a_crowded_pool(seed):
    result = run_seed(seed, crowd=True)
    assert not result.promise, result.how


@pytest.mark.parametrize("seed", [2105309, 2106527])
def test_two_kills_with_a_save_between_them_do_not_fail_a_job_that_met_a_broken_lab(seed):
    result = run_seed(seed, upkeep=True, damage=True)
    assert not result.promise, result.how


def test_jobs_run_on_the_only_sound_host_beside_a_broken_lab():
    result = run_seed(2105548, upkeep=True, damage=True)
    assert not result.promise, result.how


def test_no_job_is_blamed_on_one_labs_word_while_the_only_other_host_is_unfit():
    result = run_seed(4000089, upkeep=True, damage=True)
    assert not result.promise, result.how


def test_a_new_job_may_wait_while_its_campus_sends_first_copies():
    result = run_seed(941030, crowd=True)
    assert not result.promise, result.how


def test_a_job_whose_next_capture_is_always_waiting_still_leaves_a_closing_lab():
    result = run_seed(2881, crowd=True)
    assert not result.promise, result.how


@pytest.mark.parametrize("seed", [2005630, 2006339, 2009267])
def test_nor_with_a_resumed_end_a_long_run_of_drafts_or_a_thousand_clones(seed):
    result = run_seed(seed, upkeep=True, damage=True)
    assert not result.promise, result.how


@pytest.mark.parametrize("seed", [1, 2])
def test_nor_while_hosts_of_the_last_release_are_upgraded(seed):
    result = run_seed(seed, snapshots=True, reboots=True, cut_offs=True, old_hosts=True)
    assert not result.promise, result.how
