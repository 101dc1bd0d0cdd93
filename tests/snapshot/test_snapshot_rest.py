"""Between snapshots, the thread that follows a job's system calls sleeps."""

from tidepool.drivers.snapshot.calls import Calls


def test_a_look_that_finds_no_wait_due_asks_for_no_other(tmp_path):
    calls = Calls(1, tmp_path, lambda: None)
    calls.close()
    calls._end_waits()
    assert not calls._may_trace
