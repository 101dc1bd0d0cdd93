"""A user's request for a save, as the leader counts it."""

from tests.broker_core.harness import Pool


def test_nobody_waits_for_a_controller_of_0_4_to_answer():
    pool = Pool()
    job = pool.running()
    pool.use_controllers_of_0_4()
    saving = pool.core.control.save("ada", job, then_hold=True)
    assert (saving.pending, saving.unserved) == (1, 1)
