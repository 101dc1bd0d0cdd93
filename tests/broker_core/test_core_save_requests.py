"""A user's request for a save, as the leader counts it."""

from tests.broker_core.harness import Pool


def test_nobody_waits_for_a_campus_without_a_controller():
    pool = Pool()
    job = pool.running()
    pool.restart()
    saving = pool.core.control.save("ada", job, then_hold=True)
    assert (saving.pending, saving.unserved) == (1, 1)
