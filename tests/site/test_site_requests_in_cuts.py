"""`save` and `hold` meet a cut, in which another campus's controller stands in."""

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tests.site.test_site_alone import cut_off


def asked_in_a_cut(seconds_before, seconds_into, then_hold):
    """Returns the steps from before the request that are not saved, and the record."""
    pool = Pool([*grid("north", 2, 1), *grid("south", 2, 1)], imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=600.0 if then_hold else None)
    [first] = pool.starts(job)
    pool.run(seconds_before)
    cut_off(pool, first.machine.desktop.campus)
    pool.run(seconds_into)
    done = len(first.lines)
    pool.call(lambda core: core.control.save("ada", job, then_hold=then_hold))
    pool.clock.after(10, pool.heal)
    pool.run(1)
    pool.until(lambda: not pool.oracle.records[job].pending_save, 300)
    record = pool.oracle.records[job]
    return done - len(pool.oracle.output(record)), record


def test_a_draft_from_before_the_request_does_not_meet_it():
    unsaved, record = asked_in_a_cut(4, 30, then_hold=False)
    assert unsaved <= 0 and record.save_request is None


def test_a_hold_waits_for_a_campus_that_has_just_been_cut_off():
    unsaved, record = asked_in_a_cut(50, 6, then_hold=True)
    assert unsaved <= 0 and record.state == "held"
