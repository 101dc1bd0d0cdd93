from drills import record
from drills.figures import Restart
from drills.incidents import Incidents
from drills.scenario import Action


def incidents(*events):
    broker = record.NodeEntry("broker1", "broker", "north", None, 0, "", "")
    return Incidents([record.Begin("test", 1, 100, "", [broker], {}, at=0), *events, record.End(at=100)])


def status(at, state, reason=""):
    return record.Status(at, "7", {"state": state, "reason": reason}, at=at)


def history(*spans):
    instances = [
        {"host": host, "started_at": start, "ended_at": end}
        | {"ended": "its host went silent", "resumed_from": 2, "on_trial": False}
        for host, start, end in spans
    ]
    return record.History("7", instances, at=99)


def test_a_stranding_is_told_once_with_what_befell_each_awaited_host():
    reason = "No copy of checkpoint 2 is in reach. Waiting for any of: a-host1, b-host1."
    found = incidents(
        record.Fault(True, Action.PAUSE, "churn", ("a-host1",), at=8),
        status(10, "stranded", reason),
        status(20, "stranded", reason),
        record.Fault(False, Action.PAUSE, "churn", ("a-host1",), at=48),
        status(50, "restoring", "Being restored on a-host1 from checkpoint 2."),
        status(53, "running"),
    )
    assert list(found.strandings()) == [
        "7 stranded at 10 s for 40 s, by a-host1 (pause from 8 s), b-host1 (no fault)"
    ]
    assert found.waits()["Being restored on HOST from checkpoint N."] == 3


def test_only_restarts_of_paused_or_sound_hosts_are_told():
    found = incidents(
        record.Fault(True, Action.POWER_OFF, "lab", ("a-host1",), at=10),
        record.Fault(True, Action.PAUSE, "churn", ("b-host1",), at=30),
        history(("a-host1", 0, 15), ("b-host1", 12, 40), ("c-host1", 33, 60), ("d-host1", 60, 90)),
    )
    assert [line.split(":")[0] for line in found.restarts_of_the_living()] == [
        "7 left b-host1 (pause from 30 s) at 40 s",
        "7 left c-host1 (no fault) at 60 s",
    ]


def test_a_slow_restore_is_told_with_the_servers_that_were_down_and_the_reasons_given():
    found = incidents(
        record.Fault(True, Action.PAUSE, "servers", ("broker1",), at=10),
        record.Fault(False, Action.PAUSE, "servers", ("broker1",), at=50),
        status(63, "restoring", "Being rescued."),
        record.History("7", [{"on_trial": True, "started_at": 73}], at=99),
    )
    spans = ((5, 8), (20, 53), (60, 67), (70, 76))
    assert list(found.slow_restores(Restart("7", "kill", *span) for span in spans)) == [
        "7 ran again 33.0 s after kill at 20 s: broker1 was down",
        "7 ran again 7.0 s after kill at 60 s: Being rescued.",
        "7 ran again 6.0 s after kill at 70 s: a trial that began after 3.0 s was lost",
    ]
