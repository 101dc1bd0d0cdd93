"""The seeded faults again, with jobs that are saved as snapshots."""

import pytest

from drills.chaos.duties import Duties
from drills.chaos.layout import MIB, PLATFORM, Desktop
from drills.chaos.trial import run_seed
from drills.chaos.users import Users
from drills.chaos.verdict import Broken
from tests.chaos import mutants
from tests.chaos.scripted import Pool
from tests.site.test_site_platforms import NEWER, OTHER, drain, labs, saved_in


@pytest.mark.parametrize("mix", ["upkeep", "damage", "crowd", "networks", "workflows"])
@pytest.mark.parametrize("seed", range(3))
def test_the_promises_hold(mix, seed):
    result = run_seed(seed, only_snapshots=True, **{mix: True})
    assert not result.promise, result.how


@pytest.mark.parametrize(
    ("mix", "seed"),
    [
        ("crowd", 26132),
        ("crowd", 26161),
        ("damage", 26217),
        ("damage", 26278),
        ("networks", 26301),
        ("snapshots", 26442),
    ],
)
def test_the_promises_hold_on_unlike_hosts(mix, seed):
    result = run_seed(seed, **{"snapshots": True, mix: True})
    assert not result.promise, result.how


@pytest.mark.parametrize("seed", [26837, 26840])
def test_restores_of_snapshots_get_their_turn_in_a_crowd(seed):
    result = run_seed(seed, snapshots=True, crowd=True)
    assert not result.promise, result.how


def lose_a_job_that_no_other_cpu_suits():
    pool = Pool(labs(PLATFORM, OTHER, OTHER))
    pool.runner(saved_in(pool, "north-a")).power_off()
    pool.run(60)


@pytest.mark.parametrize("mutant", [mutants.any_cpu_will_do, mutants.saves_forget_their_platform])
def test_a_snapshot_that_goes_to_an_unlike_host_is_caught(monkeypatch, mutant):
    lose_a_job_that_no_other_cpu_suits()
    mutant(monkeypatch.setattr)
    with pytest.raises(Broken) as caught:
        lose_a_job_that_no_other_cpu_suits()
    assert caught.value.promise == "platform"


def test_a_failed_restore_that_falls_back_is_caught(monkeypatch):
    mutants.a_failed_restore_goes_back_to_the_inputs(monkeypatch.setattr)
    job = (pool := Pool()).saved_job()
    for holder in pool.holders(job):
        holder.fails_restores = True
    pool.runner(job).kill()
    with pytest.raises(Broken, match="lost its saved checkpoint"):
        pool.run(60)


def lose_a_job_that_only_a_newer_cpu_suits():
    pool = Pool(labs(PLATFORM, NEWER, OTHER))
    users, job = Users(pool, pool.random), saved_in(pool, "north-a")
    users.owners[job] = "ada"
    pool.runner(job).power_off()
    pool.run_until(Duties(pool, users).check, 200, step=2.0)


def test_a_suitable_host_that_is_left_idle_is_caught(monkeypatch):
    lose_a_job_that_only_a_newer_cpu_suits()
    mutants.only_the_same_cpu_will_do(monkeypatch.setattr)
    with pytest.raises(Broken, match="could have been started on north-b1"):
        lose_a_job_that_only_a_newer_cpu_suits()


def test_a_small_copy_does_not_keep_a_restore_off_a_host_with_the_disk_for_its_files():
    small = Desktop("small", "north", "north-s", spare_disk=80 * MIB)
    pool = Pool((*labs(PLATFORM, OTHER), small))
    job = saved_in(pool, "north-a")
    drain(pool, "north-s")
    pool.until_state(other := pool.submit(checkpoint="exit"), "running")
    drain(pool, "north-s", False)
    pool.until_saved(other)
    pool.runner(job).power_off()
    pool.until(lambda: pool.status(job).host == "small", 300)


def test_a_job_that_has_failed_on_every_host_goes_back_to_where_it_failed_least():
    result = run_seed(420003, crowd=True, snapshots=True, dear_writes=True)
    assert not result.promise, result.how


def test_a_restore_that_a_copy_leaves_far_short_of_disk_goes_before_a_new_job():
    result = run_seed(5172, crowd=True, restricted=True)
    assert not result.promise, result.how


@pytest.mark.parametrize("seed", [423068, 426073], ids=["the queue", "another campus's like it"])
def test_a_job_that_resumes_anothers_snapshot_takes_a_freed_slot_before(seed):
    result = run_seed(seed, crowd=True, snapshots=True, dear_writes=True)
    assert not result.promise, result.how
