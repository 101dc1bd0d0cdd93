"""On thin lab links, a job's latest work is kept in its own lab between saves."""

import pytest
from msgspec.structs import force_setattr, replace

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.host_messages import Persist

HEAVY = replace(LONG, size=16 * MIB, delta_size=8 * MIB)
THIN = (CampusPlan("north", labs=tuple(LabPlan(f"north-{lab}", 8 * MIB) for lab in "abc")),)


def record(pool, job):
    return pool.oracle.records[job]


def drafts_ahead(pool, job):
    now = record(pool, job)
    return now.draft.number - now.checkpoint.number if now.draft else 0


@pytest.fixture
def pool():
    return Pool(grid("north", 3, 2), THIN, link_fill=0.02)


@pytest.fixture
def job(pool):
    job = pool.saved_job(HEAVY)
    pool.until(lambda: drafts_ahead(pool, job) == 6, 600)
    return job


def having(pool, key):
    """On disk or in memory."""
    in_memory = [each for each in pool.machines.values() if each.agent and key in each.agent.in_memory]
    return [*pool.oracle.keepers(key), *in_memory]


def neighbour(pool, job):
    runner = pool.runner(job)
    return next(m for m in pool.machines.values() if m.desktop.lab == runner.desktop.lab and m is not runner)


def test_a_draft_is_not_shown_as_saved_and_only_the_latest_is_kept(pool, job):
    saved, draft, output = (
        record(pool, job).checkpoint,
        record(pool, job).draft,
        pool.status(job).output_bytes,
    )
    pool.until(lambda: drafts_ahead(pool, job) == 7)
    pool.run(1)
    assert (pool.status(job).saved_checkpoint, pool.status(job).output_bytes) == (saved.number, output)
    assert neighbour(pool, job) in having(pool, (job, record(pool, job).draft))
    assert not having(pool, (job, draft))
    pool.until_saved(job, 600)
    assert neighbour(pool, job) not in pool.holders(job)
    pool.finish(job)
    pool.until_clean()


def test_a_neighbour_keeps_a_saved_draft_as_the_base_of_the_next(pool):
    for machine in pool.machines.values():
        machine.kill()
        machine.start()
    job = pool.saved_job(HEAVY)
    pool.until(lambda: drafts_ahead(pool, job) == 6, 600)

    def saved_is_with_neighbour():
        return record(pool, job).checkpoint in neighbour(pool, job).agent.core._shares[job].copies.kept

    pool.until_saved(job, 600)
    pool.run(0.5)
    assert record(pool, job).draft is None and saved_is_with_neighbour()
    pool.until(lambda: drafts_ahead(pool, job) == 2)
    assert not saved_is_with_neighbour()


def test_a_lost_runners_draft_is_saved_in_two_other_labs_and_resumed_from(pool, job):
    draft, lost = record(pool, job).draft, pool.runner(job)
    lost.kill()
    pool.until_saved(job)
    assert len({holder.desktop.lab for holder in pool.holders(job)} - {lost.desktop.lab}) == 2
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].origin == draft
    pool.finish(job)


@pytest.mark.parametrize("loses_its_peer", [False, True])
def test_so_it_is_on_a_link_that_four_jobs_really_fill(loses_its_peer):
    near = (Desktop(f"near{n}", "north", "north-a", labels=("near",)) for n in range(6))
    pool = Pool((*near, *grid("north", 3, 1)[1:]), THIN)
    job, *_ = [pool.saved_job(HEAVY, labels=("near",), checkpoint_every=1.0) for _ in range(4)]

    def await_draft():
        pool.until(lambda: (view := pool.status(job)).at_risk_seconds - (view.draft_age_seconds or 1e9) > 6)
        return record(pool, job).draft

    draft = await_draft()
    if loses_its_peer:
        known = pool.controllers["north-site"].core._campuses["north"].state.jobs[job]
        pool.machines[(known.pace.drafts_to or known.save.neighbour).name].kill()
        pool.until(lambda: record(pool, job).next_number > draft.number + 2)
        draft = await_draft()
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].origin == draft


def test_a_large_draft_goes_first_to_a_host_that_can_run_it_if_its_holders_are_busy():
    pool = Pool(grid("north", 3, 3), THIN, link_fill=0.02)
    job = pool.saved_job(replace(HEAVY, delta_size=12 * MIB))
    others = [pool.submit(replace(LONG, safe_every=0)) for _ in range(8)]
    pool.until(lambda: drafts_ahead(pool, job) == 6, 600)
    draft = record(pool, job).draft
    keepers = [pool.runner(job), *having(pool, (job, draft)), *pool.holders(job)]
    for other in [other for other in others if pool.runner(other) not in keepers]:
        pool.call(lambda core, other=other: core.control.cancel("ada", other))
    pool.run(0.2)
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) == 2)
    trial = pool.starts(job)[1]
    assert trial.origin == draft
    assert pool.oracle.keepers((job, draft)) == [trial.machine]
    pool.until_saved(job)
    pool.until(lambda: pool.runner(job) is trial.machine)


def test_a_job_that_loses_its_whole_lab_resumes_from_its_last_save(pool, job):
    saved = record(pool, job).checkpoint
    for machine in (neighbour(pool, job), pool.runner(job)):
        machine.kill()
    pool.until(lambda: len(pool.starts(job)) == 2, 10)
    assert pool.starts(job)[1].origin == saved
    pool.finish(job)


def test_a_runner_that_was_only_cut_off_keeps_its_job_though_its_draft_was_saved(pool, job):
    pool.run(1)  # with no work since the draft, a trial would rightly take over at once
    runner, draft = pool.runner(job), record(pool, job).draft
    pool.cut([runner.node])
    pool.until(lambda: record(pool, job).checkpoint == draft)
    pool.heal()
    pool.until_saved(job, 600)
    assert record(pool, job).checkpoint.epoch == draft.epoch
    pool.finish(job)


def test_a_draft_is_saved_in_the_end_if_no_safe_point_follows():
    pool = Pool(grid("north", 3, 2), THIN, link_fill=0.02)
    job = pool.saved_job(HEAVY)
    pool.until(lambda: drafts_ahead(pool, job) == 2, 600)
    run, draft = pool.starts(job)[0], record(pool, job).draft
    force_setattr(run.program, "safe_every", 0)
    pool.until_saved(job, 1000)
    pool.run(1)  # the leader's core has it before the ledger does
    assert record(pool, job).checkpoint == draft


def stop_safe_points(pool, job):
    force_setattr(pool.starts(job)[0].program, "safe_every", 0)


def test_a_job_is_saved_though_none_of_its_many_neighbours_can_be_reached():
    pool = Pool(grid("north", 3, 9), THIN, link_fill=0.02)
    job = pool.saved_job(HEAVY)
    pool.until(lambda: drafts_ahead(pool, job) == 2, 600)
    runner = pool.runner(job)
    pool.cut([runner.node], [m.node for m in pool.machines.values() if m.desktop.lab == runner.desktop.lab])
    pool.until_saved(job, 400)


def test_a_job_goes_on_saving_after_every_copy_of_its_overdue_draft_has_rotted(pool, job):
    stop_safe_points(pool, job)
    pool.run(3)
    key = (job, record(pool, job).draft)
    [peer] = having(pool, key)
    peer.agent.obey(Persist(*key))  # only what is on a disk can rot
    pool.until(lambda: pool.oracle.keepers(key) == having(pool, key) == [peer])
    peer.corrupt(key)
    pool.run(400)
    assert pool.reached["a rotten copy was found"] and record(pool, job).checkpoint != key[1]
    assert "no two hosts" not in pool.status(job).reason
    force_setattr(pool.starts(job)[0].program, "safe_every", 1)
    pool.until_saved(job, 60)


def test_a_neighbour_that_was_replaced_is_told_that_its_draft_is_outlived():
    pool = Pool(grid("north", 3, 3), THIN, link_fill=0.02)
    job = pool.saved_job(HEAVY)
    for ahead in (2, 4):  # the second neighbour never has the saved checkpoint
        pool.until(lambda: drafts_ahead(pool, job) == ahead, 600)  # noqa: B023
        draft = record(pool, job).draft
        [former] = set(having(pool, (job, draft))) - {pool.runner(job)}
        for machine in pool.machines.values():
            machine.lend(machine is not former)
    pool.until_saved(job, 600)
    pool.run(1)
    share = former.agent.core._shares.get(job)
    assert not (share and share.disk.kept) and not former.agent.in_memory


def test_a_job_whose_draft_is_being_rescued_is_not_said_to_be_running(pool, job):
    saved = record(pool, job).checkpoint
    pool.runner(job).kill()
    pool.until_state(job, "restoring")
    assert record(pool, job).checkpoint == saved


def test_a_reclaimed_runner_does_not_wait_for_ever_for_a_draft_that_cannot_get_out():
    pool = Pool(grid("north", 3, 9), THIN, link_fill=0.02)
    job = pool.saved_job(HEAVY)
    pool.until(lambda: drafts_ahead(pool, job) == 6, 600)
    runner, saved = pool.runner(job), record(pool, job).checkpoint
    lab = {m.node for m in pool.machines.values() if m.desktop.lab == runner.desktop.lab}
    pool.cut(lab, set(pool.machines) - lab)
    pool.barriers.hides_relays = True
    runner.lend(False)
    pool.until(lambda: record(pool, job).epoch > 1, 300)
    assert pool.oracle.runs[record(pool, job).runner.ticket].origin == saved


def test_a_new_controller_saves_the_draft_that_an_earlier_one_made(pool, job):
    stop_safe_points(pool, job)
    pool.run(3)
    draft, controller = record(pool, job).draft, pool.controllers["north-site"]
    controller.process.kill()
    controller.start()
    pool.until_saved(job, 400)
    assert record(pool, job).checkpoint == draft


def test_work_since_the_safe_point_is_at_risk_however_late_its_draft_was_saved(pool, job):
    stop_safe_points(pool, job)
    stopped_at = pool.clock.now
    pool.until_saved(job, 1000)
    assert pool.status(job).at_risk_seconds == pytest.approx(pool.clock.now - stopped_at, abs=3)
