"""What an owner does with jobs and arrays, and what the vault may then serve or delete."""

import random

import pytest

from tests.broker_core.harness import Pool, build, commit, durable_state, refused
from tests.broker_core.test_core_queue import NORTH, WIDE
from tidepool.model import site_messages as site
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostInfo, HostState
from tidepool.model.job import Cause, JobState
from tidepool.model.spec import GIB, Bundle
from tidepool.model.views import ReleaseRequest, RerunRequest, UserRequest

BUNDLE = Bundle("a" * 64, 100)


@pytest.fixture
def pool():
    return Pool()


def upload(pool, user="ada"):
    number = pool.core.storage.open_inputs(user, BUNDLE)
    pool.core.storage.finish_inputs(user, BUNDLE.digest, number)
    return number


def test_another_users_job_does_not_exist(pool):
    array, core = pool.submit(array=2), pool.core
    calls = [core.reports.status, core.reports.spec, core.reports.history, core.reports.tasks]
    calls += [core.control.hold, core.control.release, core.control.cancel, core.control.remove]
    for call in [*calls, core.storage.for_owner, lambda *job: core.admission.rerun(*job, RerunRequest())]:
        for job in (array, f"{array}.1"):
            refused(Code.NOT_FOUND, call, "bob", job)
    assert core.reports.jobs("bob").jobs == ()


@pytest.mark.parametrize("job", ["1.2", "1.01", "1.", "1.-1", "1.x", "2.0", "3", ""])
def test_an_id_that_names_no_job_is_not_found(pool, job):
    pool.submit(array=2)
    pool.submit()
    refused(Code.NOT_FOUND, pool.core.reports.status, "ada", job)
    assert not pool.core.storage.was_removed(job)


def test_one_task_is_controlled_apart_from_its_array(pool):
    array, control = pool.submit(array=4), pool.core.control
    control.hold("ada", f"{array}.1")
    control.cancel("ada", f"{array}.2")
    control.remove("ada", f"{array}.2")
    assert pool.open("north", 6) == [f"{array}.0", f"{array}.3"]
    assert pool.status(array).counts == {JobState.QUEUED: 2, JobState.HELD: 1}
    assert pool.core.storage.was_removed(f"{array}.2")
    assert control.release("ada", array, ReleaseRequest(disk=7 * GIB)).jobs == 1
    pool.flush()
    assert pool.dispatched() == [f"{array}.1"]


def test_a_release_cannot_lower_a_limit_or_outgrow_the_pool(pool):
    job = pool.submit()
    pool.core.control.hold("ada", job)
    for request in (ReleaseRequest(disk=GIB), ReleaseRequest(memory=99 * GIB), ReleaseRequest(cores=0)):
        refused(Code.INVALID, pool.core.control.release, "ada", job, request)
    assert pool.record(job).state is JobState.HELD


@pytest.mark.parametrize("verb", ["hold", "release", "cancel", "remove"])
def test_a_change_to_a_large_array_is_whole_after_a_crash_at_any_batch(pool, verb):
    pool.report("north", *NORTH, offer=WIDE)
    array = pool.submit(array=5000)
    assert len(pool.open("north", 900)) == 900
    for first in {"release": ["hold"], "remove": ["cancel"]}.get(verb, []):
        getattr(pool.core.control, first)("ada", array)
    pool.flush()
    assert getattr(pool.core.control, verb)("ada", array).jobs == 5000
    pool.core.tick()
    batches = pool.core.drain()
    assert len(batches) >= 3
    for batch in batches:
        commit(pool.ledger, batch.writes)
        assert durable_state(build(pool.ledger)) == durable_state(pool.core)


def test_removal_needs_the_job_to_be_over_and_leaves_nothing_behind(pool):
    job = pool.running(key="k")
    pool.save(job)
    refused(Code.CONFLICT, pool.core.control.remove, "ada", job)
    pool.end(job)
    assert pool.core.control.remove("ada", job).jobs == 1
    pool.flush()
    pool.restart()
    pool.wait(1)
    assert not [key for key in pool.ledger if key.endswith(f"/{job}")]
    assert pool.core.control.remove("ada", job).jobs == pool.core.storage.used("ada") == 0
    assert pool.submit(key="k") != job


def test_failures_run_again_under_a_new_id_with_their_task_numbers(pool):
    array = pool.submit(array=4)
    refused(Code.CONFLICT, pool.core.admission.rerun, "ada", array, RerunRequest())
    for code, job in enumerate(pool.open("north", 4)):
        pool.claim(job, "north-a1")
        pool.end(job, code=code % 2)
    assert pool.status(array).state is JobState.FAILED
    again = pool.core.admission.rerun("ada", array, RerunRequest("k"))
    assert pool.core.admission.rerun("ada", array, RerunRequest("k")).id == again.id
    assert pool.open("north", 4) == [f"{again.id}.1", f"{again.id}.3"]
    refused(Code.NOT_FOUND, pool.status, f"{again.id}.0")


def test_a_rerun_can_be_repeated_after_its_job_is_removed(pool):
    job, rerun = pool.submit(), pool.core.admission.rerun
    pool.open("north", 1)
    pool.claim(job, "north-a1")
    pool.end(job, code=1)
    again = rerun("ada", job, RerunRequest("k"))
    refused(Code.CONFLICT, rerun, "ada", job, RerunRequest("k", resume=True))
    pool.core.control.remove("ada", job)
    assert rerun("ada", job, RerunRequest("k")).id == again.id
    refused(Code.NOT_FOUND, rerun, "ada", job, RerunRequest("other"))
    refused(Code.CONFLICT, rerun, "ada", again.id, RerunRequest("k"))


def test_pages_list_everything_once(pool):
    ids = [pool.submit(array=5 if number == 2 else None) for number in range(5)]

    def read(listing, *subject, **options):
        page = listing("ada", *subject, limit=2, **options)
        rest = read(listing, *subject, **options | {"after": page.next}) if page.next else []
        return [view.id for view in page.jobs] + rest

    assert read(pool.core.reports.jobs) == ids[::-1]
    assert read(pool.core.reports.tasks, "3") == [f"3.{task}" for task in range(5)]
    pool.core.control.hold("ada", "3.4")
    assert read(pool.core.reports.jobs, state=JobState.HELD) == ["3"]
    assert read(pool.core.reports.tasks, "3", state=JobState.HELD) == ["3.4"]
    page = pool.core.reports.hosts(campus="south", limit=4)
    assert [line.name for line in pool.core.reports.hosts(after=page.next).hosts] == ["south-c1", "south-c2"]


def test_a_submission_needs_its_own_users_whole_upload(pool):
    pool.core.storage.open_inputs("ada", BUNDLE)
    upload(pool, "bob")
    refused(Code.INVALID, pool.submit, inputs=BUNDLE)
    upload(pool)
    refused(Code.INVALID, pool.submit, inputs=Bundle(BUNDLE.digest, 1))
    assert pool.submit(inputs=BUNDLE)
    pool.core.accounts.set_user(UserRequest("ada", quota=150))
    refused(Code.OVER_QUOTA, pool.core.storage.open_inputs, "ada", Bundle("b" * 64, 51))


def test_inputs_are_dropped_only_when_nothing_refers_to_them_and_stay_dropped(pool):
    number, storage = upload(pool), pool.core.storage
    jobs = [pool.submit(inputs=BUNDLE), pool.submit(inputs=BUNDLE)]
    pool.wait(7200)
    for job in jobs:
        assert not storage.inputs_dropped("ada", BUNDLE.digest, number)
        pool.core.control.cancel("ada", job)
        pool.core.control.remove("ada", job)
    refused(Code.INVALID, pool.submit, inputs=BUNDLE)
    refused(Code.CONFLICT, storage.finish_inputs, "ada", BUNDLE.digest, number)
    later = upload(pool)
    assert [storage.inputs_dropped("ada", BUNDLE.digest, n) for n in (number, later, 99)] == [
        True,
        False,
        False,
    ]
    pool.wait(3600)
    assert storage.inputs_dropped("ada", BUNDLE.digest, later)
    assert storage.used("ada") == 0


def test_after_a_restart_used_inputs_go_with_their_job_and_unused_ones_wait_for_theirs(pool):
    upload(pool)
    upload(pool, "bob")
    job = pool.submit(inputs=BUNDLE)
    pool.restart()
    pool.wait(1)
    pool.core.control.cancel("ada", job)
    pool.core.control.remove("ada", job)
    assert pool.core.storage.used("ada") == 0
    assert pool.submit("bob", inputs=BUNDLE)


@pytest.mark.parametrize(
    ("code", "words"),
    [("failed_a_start", "Any words"), ("", "It failed to start a job and will be tried again")],
    ids=["by its code", "from 0.4.0"],
)
def test_only_an_administrator_sees_the_error_that_benched_a_host(pool, code, words):
    reason = f"{words}: File name too long: 'bobs-secret'"
    line = HostInfo("north-a1", "north", "north-a", HostState.BENCHED, reason, reason_code=code)
    pool.say("north", site.Directory((line,)))
    assert "bobs-secret" not in str(pool.core.reports.hosts())
    assert pool.core.reports.hosts(for_admin=True).hosts[0].reason == reason


def test_a_host_reads_and_writes_only_for_jobs_that_it_was_given(pool):
    upload(pool)
    job, storage = pool.running(inputs=BUNDLE), pool.core.storage
    assert storage.for_upload("north-a1", job).user == "ada"
    refused(Code.FORBIDDEN, storage.for_upload, "north-a2", job)
    assert storage.inputs_for("north-a1", job) == ("ada", BUNDLE)
    for host in ("north-b1", "south-a1"):
        pool.say("south", site.Invite(host, job))
        refused(Code.CONFLICT, storage.inputs_for, host, job)
        pool.say("north", site.Invite(host, job))
        assert storage.inputs_for(host, job) == ("ada", BUNDLE)
    pool.core.members.revoke("north-a1")
    refused(Code.FORBIDDEN, storage.for_upload, "north-a1", job)
    pool.core.control.cancel("ada", job)
    refused(Code.FORBIDDEN, storage.inputs_for, "south-a1", job)


@pytest.mark.parametrize("seed", range(4))
def test_any_mixture_of_steps_keeps_records_moving_forward_and_the_ledger_complete(pool, seed):
    chance, latest = random.Random(seed), {}
    for _ in range(250):
        families = list(pool.core._jobs.families.values())
        if len(families) < 3:
            pool.submit(chance.choice(["ada", "bob"]), array=chance.choice([None, 1, 4]), retries=1)
            continue
        family = chance.choice(families)
        _random_step(pool, chance, family.submission.user, family.job_id(chance.choice(family.tasks)))
        for record in filter(None, family.records.values()):
            before, latest[record.id] = latest.get(record.id, record), record
            assert record.version > before.version or record == before
            assert all(record.has_closed(epoch) for epoch in range(30) if before.has_closed(epoch))
            assert record.output.stdout.length >= before.output.stdout.length
            assert record.campus or not record.saved


def _random_step(pool, chance, user, job):
    record = pool.record(job)
    if record and record.campus and chance.random() < 0.8:
        chance.choice(
            [
                lambda: pool.claim(job, chance.choice(["north-a1", "south-a1"]), chance.random() < 0.3),
                lambda: pool.save(job),
                lambda: pool.end(job, chance.choice(list(Cause)), chance.choice([0, 1])),
                lambda: pool.change(job, site.HandBack()),
            ]
        )()
    elif chance.random() < 0.5:
        pool.wait(1)
        pool.open(chance.choice(["north", "south"]), 1)
    else:
        verb = chance.choice(["hold", "release", "release", "cancel", "remove", "remove"])
        try:
            getattr(pool.core.control, verb)(user, chance.choice([job, job.partition(".")[0]]))
        except TidepoolError as error:
            assert error.code in (Code.NOT_FOUND, Code.CONFLICT)
        pool.flush()
