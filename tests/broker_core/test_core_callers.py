"""Late and repeated copies of a caller's changes."""

import pytest

from tests.broker_core.harness import Pool, refused
from tidepool.broker.core import callers
from tidepool.broker.core.callers import ChangeId, ForgottenError, NeedsPositionError
from tidepool.model.errors import Code, TidepoolError

THING = ("thing", callers.WHOLE)


class Desk(Pool):
    def __init__(self):
        super().__init__()
        self.done = []

    def send(self, caller, number, position, subject=THING, user="ada", error=None):
        def step():
            if error:
                raise TidepoolError(error, "No.")
            self.done.append((caller, number))
            return b"%d" % len(self.done)

        try:
            return self.core.callers.once(user, ChangeId(caller, number, position), b"", [subject], step)
        finally:
            self.flush()

    def change(self, caller, number, *more, **options):
        return self.send(caller, number, self.position, *more, **options)

    @property
    def position(self):
        self.flush()
        return self.core.callers.position


def test_a_copy_gets_the_first_answer_from_any_leader_and_none_after_a_later_change():
    desk = Desk()
    position = desk.position
    assert desk.send("a", 1, position) == desk.send("a", 1, position) == b"1"
    desk.restart()
    assert desk.send("a", 1, position) == desk.change("a", 1) == b"1"
    desk.change("a", 3, ("other", ""))
    refused(Code.CONFLICT, desk.change, "a", 1)
    refused(Code.CONFLICT, desk.change, "a", 2)
    assert desk.done == [("a", 1), ("a", 3)]


def test_a_refusal_stands_but_an_undecided_change_can_be_repeated():
    desk = Desk()
    assert desk.change("a", 1, error=Code.CONFLICT).code is desk.change("a", 1).code is Code.CONFLICT
    refused(Code.UNAVAILABLE, desk.change, "a", 2, error=Code.UNAVAILABLE)
    desk.change("a", 2)
    assert desk.done == [("a", 2)]


@pytest.mark.parametrize("meanwhile", ["nothing", "new leader", "many others"])
@pytest.mark.parametrize(("late", "later"), [("", ""), ("1", ""), ("", "1"), ("1", "1")])
def test_an_abandoned_change_never_follows_another_callers(late, later, meanwhile, monkeypatch):
    monkeypatch.setattr(callers, "MAX_MARKS", 4)
    desk = Desk()
    position = desk.position
    desk.change("b", 1, ("array", later))
    if meanwhile == "new leader":
        desk.restart()
    for number in range(5 * (meanwhile == "many others")):
        desk.change("c", number, (f"other{number}", ""))
    for shown in (position, None, 10**15):
        with pytest.raises(NeedsPositionError):
            desk.send("a", 1, shown, ("array", late))
    assert ("a", 1) not in desk.done
    desk.change("a", 1, ("array", late))  # as a caller that still waits does
    assert ("a", 1) in desk.done


def test_a_change_that_wrote_nothing_still_outdates_earlier_ones():
    desk = Desk()
    position = desk.position
    desk.core.callers.note_change([THING])
    with pytest.raises(NeedsPositionError):
        desk.send("a", 1, position)
    assert desk.change("a", 1) == b"1"


def test_changes_to_different_things_do_not_hold_each_other_up():
    desk = Desk()
    position = desk.position
    for caller, subject in enumerate([("array", "1"), ("array", "2"), THING]):
        desk.send(str(caller), 1, position, subject)
    assert len(desk.done) == 3


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("why", ["age", "room"])
def test_a_forgotten_change_is_never_taken_for_a_new_one(why, restarts, monkeypatch):
    monkeypatch.setattr(callers, "KEPT_BYTES_A_USER", 3 * callers.ROW_BYTES)
    desk = Desk()
    position = desk.position
    desk.send("a", 1, position)
    if why == "age":
        desk.core.set_time(callers.KEPT_SECONDS + 1, 0)
        desk.change("b", 1, user="bob")
    for caller in "cdefgh" * (why == "room"):
        desk.change(caller, 1)
    assert "caller/ada/a" not in desk.ledger
    assert sum(key.startswith("caller/") for key in desk.ledger) <= 2
    if restarts:
        desk.restart()
    with pytest.raises(ForgottenError):
        desk.send("a", 1, position)
    desk.change("a", 2)
    assert [each for each in desk.done if each[0] == "a"] == [("a", 1), ("a", 2)]


def test_a_new_leader_names_the_least_position_that_a_plain_change_needs():
    desk = Desk()
    position = desk.position
    desk.change("a", 1, ("other", ""))
    desk.restart()
    with pytest.raises(NeedsPositionError) as refusal:
        desk.core.callers.in_order(position, b"new", [THING], lambda: True)
    with pytest.raises(NeedsPositionError):
        desk.core.callers.in_order(refusal.value.least - 1, b"new", [THING], lambda: True)
    assert desk.core.callers.in_order(refusal.value.least, b"new", [THING], lambda: True)
