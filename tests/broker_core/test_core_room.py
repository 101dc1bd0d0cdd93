"""What a user's submissions take of the ledger and of the quota, and what gives it back."""

import random

import pytest

from tests.broker_core.harness import Pool, build, refused
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import Bundle
from tidepool.model.views import UserRequest

MB = 1 << 20


def fill(pool, user, text):
    jobs = []
    with pytest.raises(TidepoolError, match="The ledger has") as refusal:
        for _ in range(500):
            jobs.append(pool.submit(user, env={"A": text()}))
            pool.wait(0)
    assert refusal.value.code is Code.OVERLOADED
    return jobs


@pytest.mark.parametrize("packs_well", [False, True])
def test_one_user_cannot_fill_the_ledger_and_removing_frees_the_room(packs_well):
    pool, chance = Pool(volume_jobs=4), random.Random(1)
    pool.checking = False
    pool.core.note_disk(40 * MB, 40 * MB)
    jobs = fill(pool, "ada", lambda: "a" * 100_000 if packs_well else chance.randbytes(50_000).hex())
    assert 20 < len(jobs) < 35
    assert any(key.startswith("volume/") for key in pool.ledger)
    pool.submit("bob")
    assert build(pool.ledger)._jobs.footprint.held == pool.core._jobs.footprint.held
    for job in jobs:
        pool.core.control.cancel("ada", job)
        pool.wait(0)
    for job in jobs:
        pool.core.control.remove("ada", job)
    assert pool.core._jobs.footprint.held["ada"] == 0


def test_an_array_counts_its_jobs_and_a_nearly_full_disk_takes_only_small_users():
    pool = Pool()
    pool.core.note_disk(200 * MB, 200 * MB)
    refused(Code.OVERLOADED, pool.submit, array=1_000_000)
    pool.core.note_disk(200_000 * MB, 5 * MB)
    refused(Code.OVERLOADED, pool.submit, array=20_000)
    pool.submit(array=1_000)


def upload(pool, letter, size):
    bundle, storage = Bundle(letter * 64, size), pool.core.storage
    storage.finish_inputs("ada", bundle.digest, storage.open_inputs("ada", bundle))
    pool.flush()
    return bundle


def with_quota():
    pool = Pool()
    pool.core.accounts.set_user(UserRequest("ada", quota=20 * MB))
    return pool


def test_a_refused_submissions_inputs_are_not_charged_but_stay_for_the_corrected_one():
    pool = with_quota()
    bundle = upload(pool, "a", 17 * MB)
    refused(Code.INVALID, pool.submit, inputs=bundle, disk=10 * MB)
    pool.flush()
    pool.restart()
    assert pool.core.storage.used("ada") == 0
    pool.submit(inputs=bundle)
    assert pool.core.storage.used("ada") == 17 * MB


def test_a_refused_submissions_inputs_give_way_to_new_ones():
    pool = with_quota()
    bundle = upload(pool, "a", 17 * MB)
    refused(Code.INVALID, pool.submit, inputs=bundle, disk=10 * MB)
    upload(pool, "b", 2 * MB)
    assert pool.core.storage.has_inputs("ada", bundle)
    upload(pool, "c", 10 * MB)
    assert not pool.core.storage.has_inputs("ada", bundle)


@pytest.mark.parametrize("tries", [1, 2])
def test_removing_a_job_spares_an_upload_that_another_submission_is_about_to_name(tries):
    pool = with_quota()
    bundle = upload(pool, "a", MB)
    for _ in range(tries):
        other = pool.submit(key="other", inputs=upload(pool, "a", MB))
    for job in (other, None):
        job = job or pool.submit(inputs=bundle)
        pool.core.control.cancel("ada", job)
        pool.core.control.remove("ada", job)
    assert not pool.core.storage.has_inputs("ada", bundle)
    assert pool.core.storage.used("ada") == 0


def test_asking_to_resume_a_large_array_makes_no_record_of_jobs_that_never_ran(monkeypatch):
    pool, made = Pool(), []
    array = pool.submit(array=100_000)
    pool.core.control.cancel("ada", array)
    monkeypatch.setattr(pool.core._jobs, "record", lambda *job: made.append(job))
    pool.core.exports.ask("ada", array, to_resume=True)
    assert len(made) == 0
