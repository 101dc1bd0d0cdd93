"""The history checker passes sound records, and catches each forgery."""

from dataclasses import replace

import pytest
from click.testing import CliRunner
from msgspec import json, structs

from drills.history import account, disruption, lines, saved, usage
from drills.history.__main__ import main
from drills.history.checks import PROMISES, breaches
from drills.history.testimony import (
    WITNESS_FILE,
    Attempt,
    Cancelled,
    Listing,
    ReadBack,
    Resumed,
    Signalled,
    Stored,
    Survey,
)
from drills.record import (
    RECORD_FILE,
    Crash,
    Fault,
    History,
    Submit,
)
from drills.scenario import Action
from tests.history.forgeries import ASKED, FORGERIES, GATHERED, REVOKED
from tests.history.sound_run import (
    DAMAGED,
    HELD,
    LATE_SAVE,
    OLDER_MEMORY,
    OLDER_MEMORY_AND_OUTPUT,
    ONE_MACHINE,
    RUNNER_AS_HOLDER,
    SECOND_SAVE_ROTTEN,
    STALE_COMMIT,
    STDOUT,
    UNCHANGED,
    UNREAD,
    UPKEEP,
    adopted_with,
    called,
    campus_cut,
    carried,
    charged,
    churn,
    copy,
    copy_on,
    decayed,
    empty_after_a_cut,
    erased,
    evidence,
    fault,
    held,
    held_by,
    instance,
    on_disk,
    read,
    rescue,
    rotted,
    runner_had,
    shelved,
    spooled,
    status,
    stock,
    unchanged,
    vault_hit,
)
from tidepool.host.core.stops import MOVING_INTO_MEMORY
from tidepool.model.reasons import GAVE_ITS_SLOT, LEFT_SHARED_HOST

INNOCENT = {
    "as it is": {},
    "a slow answer that was true when asked": {"slow": structs.replace(status(8, 1, saved_at=1.5), sent=2)},
    "a copy replaced by a newer one": on_disk(copy(2), at=4),
    "a holder that was replaced before its disk was read": held_by("b1", "d1")
    | {"survey": Survey(10, "c1", None, [], unchanged_since=11, at=11)},
    "a holder that was replaced before its power was cut": held_by("b1", "d1") | empty_after_a_cut(at=9.5),
    "a late save whose holder was paused by churn": LATE_SAVE | churn(2, "b1"),
    "a drain, a backup and a renewal": UPKEEP,
    "a draft that is saved and then resumed from": called("promises-rescues") | rescue(saved_at=20.2),
    "a restore on a holder": called("promises-large-copies") | copy_on("d1"),
    "no work at risk from a pause of the runner": {"late": status(15, 2, saved_at=5.5, at_risk_seconds=1.5)}
    | {"pause": fault(6, Action.PAUSE, "a1"), "wake": fault(14, Action.PAUSE, "a1", begins=False)},
    "nothing more at risk after the last step": {"late": status(29, 3, 2, saved_at=22.5, at_risk_seconds=0)},
    "a former runner that becomes a holder": {"later": RUNNER_AS_HOLDER},
    "a segment whose other copy has rotted": shelved("broker2") | rotted("broker3"),
    "rot that nobody has found yet": stock([("broker1", "1")], is_last=False) | rotted("broker1"),
    "a job read back": {"read back": ReadBack(35, "broker1", "1", STDOUT, "", at=36)},
    "a broker that ends with its vault": vault_hit(Action.KILL_VAULT, 5, exit_at=40.1),
    "a broker that waits 15 s for its vault": vault_hit(Action.PAUSE_VAULT, 22, exit_at=55),
    "a vault's short pause": vault_hit(Action.PAUSE_VAULT, 5),
    "a job restored after a signal": {"signal": Signalled("7", 1, "SIGTERM", "succeeded", "2\n", at=9)},
    "a link that is all but full": carried("north", 0.99, since=20),
    "a charge for the time that the job ran": charged(29),
    "a node that stops on damaged settings": {"flip": fault(8, Action.FLIP_BITS, "b2")}
    | {"crash": Crash("b2", 1, at=9)},
    "a slow look that began before the next save": {"survey": Survey(3, "b1", "1", [copy(1)], at=5.7)},
    "a cancelled job that is resumed": {"resumed": Resumed("7", b"ab", b"ab", b"c", b"abc", "", at=9)},
    "a job that gathers a mended sweep": {"gathered": GATHERED},
    "a save on request, and a revoked token": {"asked": ASKED, "revoked": REVOKED},
    "a machine with a broker and a controller": ONE_MACHINE,
    "a runner that was given up while it was paused": runner_had(Action.PAUSE, at=15, lasts=5.5),
    "damage since the save before": SECOND_SAVE_ROTTEN | decayed("b1", at=1.6),
    "a holder that was replaced while a status was on its way": held_by("c1", "d1") | on_disk(at=10),
    "a damaged copy, struck off": called("promises-decay") | decayed("b1") | on_disk(DAMAGED) | held_by("c1"),
    "a held job": called("promises-holds") | held(status(12, 2, state="held"), status(14, 2, state="held")),
    "a job taken from a campus after five minutes": called("promises-long-cut") | campus_cut(at=-290),
    "a wiped holder": on_disk() | {"wipe": fault(2.1, Action.WIPE, "b1")},
    "a holder that becomes the runner": {
        "restored": status(22, 2, epoch=2, saved_at=5.5, holders=[{"host": "d1"}, {"host": "c1"}])
    },
    "a job held because every copy was wiped": HELD
    | {host: fault(24, Action.WIPE, host) for host in ("b1", "c1")},
}


@pytest.mark.parametrize("changes", INNOCENT.values(), ids=INNOCENT)
def test_a_sound_run_passes(changes):
    assert breaches(evidence(changes)) == {}


@pytest.mark.parametrize(
    ("changes", "caught_by"),
    [
        (UNCHANGED, None),
        (UNCHANGED | UNREAD, None),
        (UNCHANGED | {"second save": None, "leader dies": None}, None),
        (unchanged(1.1, 1.2, 1.4, 1.6, 22, 22.2), None),  # it was saved between the clock and the print
        (OLDER_MEMORY, "output_is_one_unbroken_chain"),
        (OLDER_MEMORY_AND_OUTPUT, "saved_work_is_never_done_again"),
        (STALE_COMMIT, "work_is_committed_by_the_instance_of_its_time"),
    ],
)
def test_a_job_that_prints_no_sign_of_a_restore_is_judged_though_its_history_looks_sound(changes, caught_by):
    found = {check.__name__ for check in breaches(evidence(changes))}
    assert caught_by in found if caught_by else not found


@pytest.mark.parametrize(
    "changes",
    [
        spooled(),
        spooled(action=Action.SHUT_DOWN),
        spooled(20.1, action=Action.KILL),
        spooled(20.1) | {"a holder dies": fault(20.5, Action.KILL, "b1")},
        erased("b1"),
    ],
)
def test_sound_departures_pass(changes):
    judged = account.__name__, lines.__name__
    assert not [check for check in breaches(evidence(changes)) if check.__module__ in judged]


def test_the_host_that_made_a_trials_draft_may_hold_it():
    assert saved.two_labs_hold_each_save not in breaches(evidence(adopted_with("a1", "b1")))


def test_a_charge_for_the_time_of_printing_passes():
    assert usage.a_discarded_trial_is_not_charged not in breaches(evidence(spooled() | charged(21)))


def test_every_check_has_a_forgery():
    assert set(FORGERIES) == {check for checks in PROMISES.values() for check in checks}


@pytest.mark.parametrize(
    ("check", "changes"), [(check, changes) for check, each in FORGERIES.items() for changes in each]
)
def test_a_forgery_is_caught(check, changes):
    assert check in breaches(evidence(changes))


@pytest.mark.parametrize(
    ("changes", "code", "said"),
    [
        ({}, 0, "P1 Saved     held"),
        (held_by("b1", "b2"), 1, "P1 Saved     BROKEN"),
        ({"ada's jobs": None, "admin's jobs": None}, 1, "No witness saw this run to its end"),
    ],
)
def test_the_command_gives_the_verdict(tmp_path, changes, code, said):
    for entry in evidence(changes).entries:
        is_testimony = isinstance(entry, Attempt | Cancelled | Listing | Survey)
        with (tmp_path / (WITNESS_FILE if is_testimony else RECORD_FILE)).open("ab") as file:
            file.write(json.encode(entry) + b"\n")
    result = CliRunner().invoke(main, [str(tmp_path)])
    assert (result.exit_code, said in result.output) == (code, True)


@pytest.mark.parametrize(
    ("runner", "holders", "is_sound"),
    [("b1", ["a1", "c1"], True), ("d1", ["a1", "c1"], False), ("b1", ["c1"], False), ("b1", ["a1"], False)],
)
def test_a_save_that_is_first_seen_after_its_holder_took_the_job_over(runner, holders, is_sound):
    late = status(22, 2, epoch=2, host=runner, holders=[{"host": host} for host in holders])
    assert is_sound != any(saved.two_labs_hold_each_save(evidence({"second save": late})))


@pytest.mark.parametrize(("sent", "is_sound"), [(21.5, True), (22.1, False)])
def test_a_holder_that_took_over_may_be_named_only_by_an_earlier_read_that_came_late(sent, is_sound):
    first = status(22, 2, epoch=2, holders=[{"host": "a1"}, {"host": "c1"}])
    slow = status(22.5, 2, epoch=2, holders=[{"host": "d1"}, {"host": "c1"}])
    changes = {"second save": first, "slow read": structs.replace(slow, sent=sent)}
    assert is_sound != any(saved.two_labs_hold_each_save(evidence(changes)))


@pytest.mark.parametrize(
    ("note", "epoch", "is_sound"),
    [
        (Stored("d1", "1", 2, 1, at=21), 2, True),
        (Stored("d1", "1", 2, 1, at=21.8), 2, False),
        (Stored("d1", "1", 1, 1, at=21), 2, False),
        (Stored("d1", "1", 2, 3, at=21), 2, False),
        (Stored("a1", "1", 2, 1, at=21), 2, False),
        (Stored("d1", "1", 2, 1, at=21), 1, False),
    ],
)
def test_a_save_that_is_seen_late_counts_the_hosts_that_had_stored_it_in_time(note, epoch, is_sound):
    late = status(22, 2, epoch=epoch, holders=[{"host": "a1"}, {"host": "c1"}])
    assert is_sound != any(saved.two_labs_hold_each_save(evidence({"second save": late, "note": note})))


def test_a_takeover_does_not_excuse_holders_in_one_lab():
    late = status(22, 2, epoch=2, host="c1", holders=[{"host": "b1"}, {"host": "b2"}])
    changes = {
        "first save": status(2, 1, host="b2", holders=[{"host": "a1"}, {"host": "c1"}]),
        "first save again": None,
        "second save": late,
        "history": History("1", [instance(1, "b2", 0, 2), instance(2, "c1", 2, 3)], at=32),
    }
    assert any("checkpoint 2" in each for each in saved.two_labs_hold_each_save(evidence(changes)))


@pytest.mark.parametrize(
    "proof",
    [
        on_disk(at=3) | {"slow": read(5, 0, 1)},
        on_disk(at=1.3) | {"first save": status(1.1, 1), "first read": None},
    ],
    ids=["a later read lacks it", "its work was not done yet"],
)
def test_an_unseen_save_does_not_excuse_a_copy_that_was_gone_before_it(proof):
    changes = {"first save again": None, "second save": None} | proof
    changes["third save"] = status(23, 3, epoch=2, holders=[{"host": "d1"}, {"host": "c1"}])
    assert any(saved.holders_have_their_copies(evidence(changes)))


@pytest.mark.parametrize(
    ("holder", "was_read", "is_sound"), [("d1", True, True), ("d1", False, False), ("b1", True, False)]
)
def test_a_holder_may_have_been_replaced_by_a_save_that_only_a_reader_saw(holder, was_read, is_sound):
    changes = on_disk(at=8) | {"second save": None, "second read": read(7, 1, 2) if was_read else None}
    changes["third save"] = status(23, 3, epoch=2, holders=[{"host": holder}, {"host": "c1"}])
    assert is_sound != any(saved.holders_have_their_copies(evidence(changes)))


@pytest.mark.parametrize(
    ("why", "full_brokers", "written_at", "is_sound"),
    [("disk", 2, 20, True), ("disk", 1, 20, False), ("disk", 2, 13, False), ("lost", 2, 20, False)],
)
def test_a_loss_to_a_full_disk_is_recorded_when_the_ledger_writes_again(
    why, full_brokers, written_at, is_sound
):
    nodes = ("a1", "broker2", "broker3")[: 1 + full_brokers]
    changes = {
        "runner dies": Fault(True, Action.FILL_DISK, "test", nodes, at=10),
        "room": Fault(False, Action.FILL_DISK, "test", nodes, at=12),
        "written": Attempt(11, "w3", "3", at=written_at),
        "history": History("1", [instance(1, "a1", 0, 2) | {"ended": why}, instance(2, "d1", 2, 3)], at=32),
    }
    assert is_sound != any(disruption.no_healthy_job_is_interrupted(evidence(changes)))


@pytest.mark.parametrize(
    ("job", "after_save", "is_sound"), [(None, 0.04, True), (None, 0.06, False), ("1", 0.001, False)]
)
def test_only_a_disk_that_another_machine_read_is_allowed_that_machines_clock(job, after_save, is_sound):
    at = 5.5 + after_save
    survey = Survey(at, "b1", job, [copy(1)], unchanged_since=None if job else at, at=at)
    assert is_sound != any(saved.holders_have_their_copies(evidence({"survey": survey})))


@pytest.mark.parametrize(("returned_at", "is_sound"), [(1.1, True), (0.9, False)])
def test_an_instance_that_was_granted_while_its_host_was_being_killed_dies_too(returned_at, is_sound):
    changes = {"runner dies": fault(0.8, Action.KILL, "a1")}
    changes["runner returns"] = fault(returned_at, Action.KILL, "a1", begins=False)
    assert is_sound != any(disruption.no_healthy_job_is_interrupted(evidence(changes)))


@pytest.mark.parametrize(
    ("change", "findings"),
    [
        ({}, 0),
        ({"moved": {"ended": "lost"}}, 1),
        ({"after": {"campus": "north"}}, 1),
        ({"after": {"started_at": 23}}, 1),
        ({"lost": {"campus": "west"}}, 1),
        ({"lost": {"stopped_at": 21.5}}, 1),
        ({"lost": {"host": "c1"}}, 2),  # which met no fault
        ({"restored": {"started_at": 15}}, 1),  # it had a slot already
        ({"restored": {"started_at": 52}}, 1),  # the slot went to another
        ({"restored": {"campus": "south"}}, 1),  # likewise
        ({"twin": {}}, 1),
    ],
)
def test_a_healthy_job_may_move_only_for_a_displaced_job_that_gets_its_slot(change, findings):
    def made(name, epoch, host, **fields):
        return instance(epoch, host, 0, 2) | {"campus": "north"} | fields | change.get(name, {})

    moved, after = made("moved", 1, "a1", ended=GAVE_ITS_SLOT), made("after", 2, "d1", campus="south")
    displaced = [made("lost", 1, "b1", stopped_at=10), made("restored", 2, "a1", started_at=22)]
    changes = {
        "runner dies": fault(10, Action.KILL, "b1"),
        "history": History("1", [moved, after], at=32),
        "displaced": History("2", displaced, at=32),
        "twin": History("3", [moved | {"host": "b2"}, after], at=32) if "twin" in change else None,
    }
    assert len(list(disruption.no_healthy_job_is_interrupted(evidence(changes)))) == findings


@pytest.mark.parametrize(
    ("rate", "ends", "findings"),
    [
        (2e6, [MOVING_INTO_MEMORY], 0),
        (1e6, [MOVING_INTO_MEMORY], 1),
        (2e6, [MOVING_INTO_MEMORY] * 2, 1),
        (2e6, ["lost"], 1),
    ],
)
def test_a_job_that_rewrites_much_may_move_into_memory_once(rate, ends, findings):
    lives = [instance(epoch, "d1", 0, 2) | {"ended": end} for epoch, end in enumerate([*ends, "exited"], 1)]
    changes = {
        "submit": Submit(0, "ada", "batch0", "standard", (), "1", ["1"], "", rate, at=0.5),
        "history": History("1", lives, at=32),
    }
    assert len(list(disruption.no_healthy_job_is_interrupted(evidence(changes)))) == findings


@pytest.mark.parametrize(("neighbours_host", "gap", "findings"), [("d1", 0, 0), ("c1", 0, 1), ("d1", 5, 1)])
def test_a_restored_job_may_move_off_a_host_that_it_shares(neighbours_host, gap, findings):
    shared = instance(2, "d1", 1, 2) | {"ended": LEFT_SHARED_HOST, "ended_at": 25}
    lives = [instance(1, "a1", 0, 1), shared, instance(3, "b1", 2, 2) | {"started_at": 25 + gap}]
    changes = {
        "history": History("1", lives, at=32),
        "neighbour": History("2", [instance(1, neighbours_host, 0, 0) | {"ended_at": 30}], at=32),
    }
    assert len(list(disruption.no_healthy_job_is_interrupted(evidence(changes)))) == findings


def test_a_death_does_not_explain_the_late_loss_of_an_instance_granted_long_after_it():
    run = evidence({"runner dies": fault(-10, Action.KILL, "a1")})
    (death,) = run.outages_of("a1")
    assert not disruption._explains(run, replace(death, ends=1.1), run.instances["1"][0] | {"ended_at": 60})


@pytest.mark.parametrize(
    ("at", "holders", "is_sound"),
    [(8, ["c1", "d1"], True), (8, ["c1"], False), (8, ["a1", "c1"], False), (12, ["c1", "d1"], False)],
)
def test_a_copy_may_go_once_a_status_has_shown_two_others_in_its_place(at, holders, is_sound):
    replaced = status(at, 2, saved_at=5.5, holders=[{"host": host} for host in holders])
    run = evidence({"replaced": replaced, "survey": Survey(10, "b1", "1", [], at=10.1)})
    assert is_sound != any(saved.holders_have_their_copies(run))


@pytest.mark.parametrize(
    "changes",
    [
        {"survey": Survey(7.5, "b1", "1", [], at=7.95)},
        {"survey": Survey(10, "b1", None, [], unchanged_since=7, at=11)},
        {"survey": Survey(10, "b1", None, [], at=11), "cut": fault(7, Action.POWER_OFF, "b1")},
    ],
    ids=["during the request", "unchanged since before", "cut before"],
)
def test_a_copy_may_not_be_gone_before_the_status_that_shows_it_replaced(changes):
    replaced = status(8, 2, saved_at=5.5, holders=[{"host": "c1"}, {"host": "d1"}])
    assert any(saved.holders_have_their_copies(evidence({"replaced": replaced} | changes)))


# Checkpoint 2 is saved on c1 and d1. Then d1 dies, and b1 has replaced it when a status is next read.
REPAIR = on_disk(copy(1), at=6) | {
    "second save": status(12, 2, saved_at=5.5),
    "death": fault(7, Action.KILL, "d1"),
    "return": fault(15, Action.KILL, "d1", begins=False),
    "its disk": Survey(15, "d1", None, [copy(2)], at=15.1),
}
NO_REPAIR = {
    "nobody failed": {"death": None, "return": None},
    "it failed after the status": {"death": fault(13, Action.KILL, "d1")},
    "it was only slow": {"death": fault(7, Action.SLOW, "d1")},
    "it lacked the save at first": {"early": Survey(6, "d1", "1", [], at=6.1)},
    "it lacked the save": {"its disk": Survey(15, "d1", None, [copy(1)], at=15.1)},
    "it got the save after its return": {"its disk": Survey(18, "d1", "1", [copy(2)], at=18.1)},
    "it was the runner": {
        "death": fault(7, Action.KILL, "a1"),
        "its disk": Survey(15, "a1", None, [copy(2)], at=15.1),
    },
    "both holders lacked it": {"other disk": Survey(6, "c1", "1", [], at=6.1)},
    "the look came after the status": on_disk(copy(1), at=13),
}


def test_a_holder_that_came_by_a_repair_does_not_answer_for_the_time_before():
    assert not any(saved.holders_have_their_copies(evidence(REPAIR)))


@pytest.mark.parametrize("changes", NO_REPAIR.values(), ids=NO_REPAIR)
def test_a_repair_is_believed_only_with_the_disk_of_the_holder_that_it_replaced(changes):
    assert any("b1 was named" in each for each in saved.holders_have_their_copies(evidence(REPAIR | changes)))
