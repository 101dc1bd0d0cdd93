"""Checkpoints that are kept in the vault, and the jobs that resume them."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.schema import Submission
from tidepool.broker.vault.questions import OpenCheckpoint
from tidepool.cli.describe import details, history_table
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.job import Cause, JobState, Outcome
from tidepool.model.spec import FEATURES, VM, Bundle, JobSpec, Origin
from tidepool.model.views import ReleaseRequest, RerunRequest, SubmitRequest, UserRequest

DAY_SECONDS = 86_400
WEEK_SECONDS = 7 * DAY_SECONDS
FILES = Bundle("c" * 64, 1000)
RESUME = RerunRequest(resume=True)


@pytest.fixture
def pool():
    pool = Pool()
    pool.report("north", "north-a1", "north-a2", offer=replace(OFFER, features=FEATURES))
    return pool


def saved(pool, **spec):
    job = pool.running(**spec)
    assert not pool.save(job, written=0)
    return job


def export(pool, job, files=FILES):
    storage = pool.core.storage
    pool.say("north", site.Invite("north-b1", job))
    number = storage.open_export(storage.for_export("north-b1", job), files)
    storage.finish_inputs("ada", files.digest, number)
    assert not pool.change(job, site.Exported(Origin(files, pool.record(job).checkpoint.number)))


def view(pool, job):
    return pool.core.exports.page("ada", job, None, 10).checkpoints[0]


def may_delete(pool, job):
    return pool.record(job).has_outlived(pool.record(job).checkpoint)


def test_holders_keep_a_failed_jobs_checkpoint_until_the_vault_has_it_for_a_week(pool):
    job = saved(pool, time_limit=5)
    assert not pool.end(job, Cause.TIME_LIMIT, None)
    used = pool.core.storage.used("ada")
    assert not pool.change(job, site.Exported(Origin(FILES, 1))), "the vault has no such bundle"
    assert not may_delete(pool, job) and view(pool, job).pending
    assert pool.change(job, site.Note(JobState.RESTORING, "")) == "the job is failed"
    refused(Code.CONFLICT, pool.core.admission.rerun, "ada", job, RESUME)
    refused(Code.CONFLICT, pool.core.storage.for_export, "north-b2", job)
    export(pool, job)
    refused(Code.FORBIDDEN, pool.core.storage.for_export, "north-b1", job)
    refused(Code.NOT_FOUND, pool.core.exports.files, "bob", job, FILES.digest)
    pool.restart()
    pool.core.set_time(pool.now, 100 * WEEK_SECONDS)  # a wrong wall clock
    pool.core.tick()
    pool.wait(WEEK_SECONDS - 1)
    assert may_delete(pool, job) and view(pool, job).files == FILES
    assert pool.core.storage.used("ada") == used + FILES.size
    pool.wait(3601)
    assert "no longer kept" in refused(Code.CONFLICT, pool.core.admission.rerun, "ada", job, RESUME)
    assert pool.core.storage.used("ada") == used


@pytest.mark.parametrize("how", ["removed", "lapsed"])
def test_the_campus_hears_when_a_checkpoint_that_was_never_exported_may_go(pool, how):
    job = saved(pool)
    pool.core.control.cancel("ada", job)
    pool.core.storage.open_export(pool.record(job), FILES)
    if how == "removed":
        pool.core.control.remove("ada", job)
    pool.wait(WEEK_SECONDS + 3600 if how == "lapsed" else 0)
    assert pool.take_mail(site.JobNews)[-1][1].record.is_settled
    assert not [key for key in pool.ledger if key.startswith("kept/")]
    assert pool.core.storage.used("ada") == 0


def test_a_saved_failure_is_nothing_to_resume_from(pool):
    job = pool.running(time_limit=5)
    assert not pool.save(job, end=Outcome(Cause.TIME_LIMIT))
    pool.core.control.cancel("ada", job)
    assert may_delete(pool, job)
    assert "only its end" in refused(Code.CONFLICT, pool.core.admission.rerun, "ada", job, RESUME)


def test_the_export_of_a_running_job_is_no_stand_in_for_a_later_checkpoint(pool):
    job = saved(pool)
    pool.core.exports.ask("ada", job)
    export(pool, job)
    assert view(pool, job).kept_until == DAY_SECONDS
    assert not pool.save(job, written=0)
    pool.core.control.hold("ada", job)
    assert (view(pool, job).number, view(pool, job).files) == (2, None)
    pool.core.control.cancel("ada", job)
    assert view(pool, job).pending and pool.core.storage.used("ada") == 0


def test_an_export_that_nobody_waits_for_leaves_part_of_the_quota(pool):
    job = saved(pool)
    pool.core.accounts.set_user(UserRequest("ada", quota=FILES.size))
    pool.core.control.cancel("ada", job)
    refused(Code.OVER_QUOTA, export, pool, job)
    pool.core.exports.ask("ada", job)
    export(pool, job)


def test_a_resumed_job_keeps_its_origin_and_its_raised_limits_and_needs_a_new_host(pool):
    job = saved(pool, time_limit=10.0)
    pool.core.control.hold("ada", job)
    pool.core.control.release("ada", job, ReleaseRequest(memory=3 << 30))
    pool.core.control.cancel("ada", job)
    export(pool, job)
    new = pool.core.admission.rerun("ada", job, RerunRequest("key", True, time_limit=5.0)).id
    refused(Code.CONFLICT, pool.core.admission.rerun, "ada", job, RerunRequest("key"))
    pool.core.control.remove("ada", job)
    pool.wait(2 * WEEK_SECONDS)
    assert pool.open("south", 1) == []
    pool.say("north", site.Load(1, pool.seen["north"], 0, {}))
    [(_, news)] = pool.take_mail(site.JobNews)
    assert (news.spec.resume, news.spec.memory, news.spec.time_limit) == (Origin(FILES, 1), 3 << 30, 5.0)
    assert not OFFER.suits(news.spec) and not pool.claim(new, "north-a1")
    assert pool.core.storage.inputs_for("north-a1", new, FILES.digest) == ("ada", FILES)
    pool.core.control.cancel("ada", new)
    assert view(pool, pool.core.admission.rerun("ada", new, RESUME).id).files == FILES


@pytest.mark.parametrize("array", [None, 1])
def test_a_resumed_job_is_shown_with_the_checkpoint_that_it_began_from(pool, array):
    subject = pool.submit(array=array)
    [job] = pool.open("north", 1)
    assert not pool.claim(job, "north-a1") and not pool.save(job, written=0)
    pool.core.control.cancel("ada", subject)
    export(pool, job)
    pool.core.admission.rerun("ada", subject, RESUME)
    [new] = pool.open("north", 1)
    assert not pool.claim(new, "north-a1")
    view, source = pool.status(new), f"checkpoint 1 of job {job}"
    assert f"nothing is saved since {source}" in view.warning and f"nothing since {source}" in details(view)
    assert source in history_table([pool.core.reports.history("ada", new)])


def test_a_submission_cannot_name_a_checkpoint(pool):
    request = SubmitRequest(JobSpec(("work",), resume=Origin(FILES, 1)))
    assert "rerun" in refused(Code.INVALID, pool.core.admission.submit, "ada", request)


def resumed_and_ended(pool, saves, exit_code):
    old = saved(pool)
    pool.core.control.cancel("ada", old)
    export(pool, old)
    job = pool.core.admission.rerun("ada", old, RESUME).id
    pool.say("north", site.Load(1, pool.seen["north"], 0, {}))
    assert not pool.claim(job, "north-a1")
    for _ in range(saves):
        assert not pool.save(job, written=0)
    assert not pool.save(job, written=0, end=Outcome(Cause.EXITED, exit_code))
    return job


@pytest.mark.parametrize("saves", [0, 1])
def test_a_resumed_job_whose_failure_is_saved_gives_its_origin_only_if_it_saved_nothing_later(pool, saves):
    job = resumed_and_ended(pool, saves, exit_code=1)
    assert view(pool, job).files == (None if saves else FILES)
    pool.core.control.cancel("ada", job)
    assert view(pool, job).files == (None if saves else FILES)


@pytest.mark.parametrize("saves", [0, 1])
def test_a_resumed_job_whose_success_is_saved_gives_that_end_and_never_its_origin(pool, saves):
    job = resumed_and_ended(pool, saves, exit_code=0)
    assert (view(pool, job).number, view(pool, job).files) == (saves + 1, None)
    pool.core.control.cancel("ada", job)
    assert (view(pool, job).number, view(pool, job).files, view(pool, job).pending) == (saves + 1, None, True)
    refused(Code.CONFLICT, pool.core.admission.rerun, "ada", job, RESUME)
    export(pool, job, end := Bundle("d" * 64, 1000))
    assert resumed_from(pool, job) == {0: Origin(end, saves + 1, is_end=True)}


def resumed_from(pool, job, request=RESUME):
    new = pool.core.admission.rerun("ada", job, request).id
    return pool.core._jobs.numbered(int(new.partition(".")[0])).submission.origins


def test_a_job_that_is_cancelled_after_its_end_was_saved_resumes_from_that_end(pool):
    job = saved(pool)
    assert not pool.save(job, written=0, end=Outcome(Cause.EXITED, 0))
    pool.core.control.cancel("ada", job)
    assert not may_delete(pool, job)
    export(pool, job)
    pool.restart()
    assert resumed_from(pool, job) == {0: Origin(FILES, 2, is_end=True)}


def test_an_array_is_not_resumed_without_a_checkpoint_that_it_had(pool):
    array = pool.submit(array=2)
    lost, kept = pool.open("north", 2)
    for job, host in ((lost, "north-a1"), (kept, "north-a2")):
        assert not pool.claim(job, host) and not pool.save(job, written=0)
    pool.core.control.cancel("ada", array)
    export(pool, kept)
    assert not pool.change(lost, site.Exported(trouble="Every copy is gone.", for_good=True))
    assert f"{lost} would lose" in refused(Code.CONFLICT, pool.core.admission.rerun, "ada", array, RESUME)


@pytest.mark.parametrize(("to_resume", "seconds"), [(False, 0), (True, 11)])
def test_a_running_job_is_not_resumed_from_an_export_of_an_earlier_occasion(pool, to_resume, seconds):
    job = saved(pool)
    pool.core.exports.ask("ada", job, to_resume=to_resume)
    export(pool, job)
    assert not pool.save(job, written=0)
    pool.wait(seconds)
    for _ in range(2):
        assert "Checkpoint 2" in refused(Code.CONFLICT, pool.core.admission.rerun, "ada", job, RESUME)


@pytest.mark.parametrize(("key", "seconds"), [(None, 5), ("key", 500)])
def test_a_job_that_saves_faster_than_it_is_exported_can_be_resumed(pool, key, seconds):
    job, request = saved(pool), RerunRequest(key, resume=True)
    refused(Code.CONFLICT, pool.core.admission.rerun, "ada", job, request)
    pool.core.exports.ask("ada", job)
    pool.wait(100)
    export(pool, job)
    assert not pool.save(job, written=0)
    pool.wait(seconds)
    assert resumed_from(pool, job, request) == {0: Origin(FILES, 1)}
    refused(Code.CONFLICT, pool.core.admission.rerun, "ada", job, RESUME)


def test_an_array_that_saved_nothing_goes_on_from_its_inputs(pool):
    pool.core.control.cancel("ada", array := pool.submit(array=3))
    request = RerunRequest("again", resume=True)
    first, second = (pool.core.admission.rerun("ada", array, request) for _ in range(2))
    assert (first.jobs, second.id, second.repeated) == (3, first.id, True)
    assert "belongs to" in refused(
        Code.CONFLICT, pool.core.admission.rerun, "ada", array, RerunRequest("again")
    )


@pytest.mark.parametrize("task", ["", ".1"], ids=["the array", "one of its jobs"])
def test_an_array_that_saved_nothing_keeps_the_limits_that_it_was_released_with(pool, task):
    control, array = pool.core.control, pool.submit(array=3, memory=1 << 28, time_limit=60.0)
    control.hold("ada", array)
    control.release("ada", array + task, ReleaseRequest(memory=1 << 29, time_limit=600.0))
    control.cancel("ada", array)
    record = pool.record(pool.core.admission.rerun("ada", array, RESUME).id + ".1")
    assert (record.needs.memory, record.time_limit) == (1 << 29, 600.0)


def test_a_release_gives_a_vm_no_more_memory(pool):
    family = Family.of(1, Submission("ada", JobSpec(("true",), runtime=VM, memory=1 << 29), 0.0))
    check, request = pool.core.control._check_limits, ReleaseRequest(memory=1 << 30)
    assert "keeps its memory" in refused(Code.INVALID, check, family, None, request)


def test_an_export_needs_no_room_beside_the_one_that_it_replaces(pool):
    pool.core.accounts.set_user(UserRequest("ada", quota=1500))
    job = saved(pool)
    for files in (FILES, Bundle("d" * 64, 1200)):
        assert not pool.save(job, written=0)
        pool.core.exports.ask("ada", job)
        pool.say("north", site.Invite("north-b1", job))
        refused(Code.OVER_QUOTA, OpenCheckpoint("north-b1", job, Bundle("e" * 64, 1600)).put_to, pool.core)
        OpenCheckpoint("north-b1", job, files).put_to(pool.core)
        export(pool, job, files)
        assert pool.core.storage.used("ada") == files.size


def test_a_backup_can_name_the_stopped_jobs_whose_checkpoints_it_lacks(pool):
    pool.core.control.cancel("ada", job := saved(pool))
    assert pool.core.exports.of_stopped_jobs() == [job]
    export(pool, job)
    assert not pool.core.exports.of_stopped_jobs()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="8405: only the lost vault has it")
def test_a_checkpoint_that_was_exported_after_the_backup_outlasts_a_restore(pool):
    pool.core.control.cancel("ada", job := saved(pool))
    pool.flush()
    backup = list(pool.ledger.items())
    export(pool, job)
    has_holders, pool.ledger = not may_delete(pool, job), dict(_recovered(backup, [], 0))
    pool.restart()
    assert has_holders or view(pool, job).files
