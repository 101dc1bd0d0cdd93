"""`save` vouches only for a snapshot that is later than the call."""

from unittest.mock import Mock

import pytest

from tidepool.client import TidepoolError, saves
from tidepool.client.checkpoints import exported
from tidepool.model import routes
from tidepool.model.views import Saving


class Broker:
    """One job, with a request in hand. Each is settled at its third look, and a repeat joins it."""

    def __init__(self, loses_the_host):
        self.loses_the_host, self.is_running = loses_the_host, True
        self.request, self.looks, self.failed, self.saved = "earlier", 0, 0, []

    def __call__(self, route, request, job):
        if route is routes.SAVE:
            self.request, self.failed = self.request or ("later" if self.is_running else None), 0
            return Saving(int(self.is_running), int(bool(self.request)))
        self.looks += 1
        if self.request and self.looks % 3 == 0:
            if self.loses_the_host:
                self.is_running, self.failed = False, 1
            else:
                self.saved.append(self.request)
            self.request = None
        return Saving(0, int(bool(self.request)), failed=self.failed)


@pytest.mark.parametrize(
    ("loses_the_host", "saved", "unsaved"), [(False, ["earlier", "later"], 0), (True, [], 1)]
)
def test_an_earlier_request_does_not_answer_a_later_one(loses_the_host, saved, unsaved):
    broker = Broker(loses_the_host)
    saving = saves.begin_save(broker, "7")()
    assert (broker.saved, saving.jobs, saving.unsaved) == (saved, 1, unsaved)


def test_nor_does_one_that_outlasted_the_wait_for_it(monkeypatch):
    def call(route, request, job):
        if route is routes.SAVE:
            monkeypatch.undo()  # the controller is back
        return broker(route, request, job)

    broker = Broker(loses_the_host=False)
    monkeypatch.setattr(saves, "TROUBLE_SECONDS", 0)
    assert (saves.begin_save(call, "7")().unsaved, broker.saved) == (1, ["earlier"])


@pytest.mark.parametrize("to_resume", [False, True])
def test_an_old_checkpoint_does_not_stand_in_for_a_save_that_failed(to_resume):
    def call(route, request, job):
        assert route is not routes.EXPORT
        return Mock(counts=None) if route in (routes.STATUS, routes.SPEC) else broker(route, request, job)

    broker = Broker(loses_the_host=True)
    with pytest.raises(TidepoolError, match="could not be saved"):
        exported(call, "7", to_resume=to_resume)


def test_a_job_that_is_cancelled_meanwhile_is_not_called_saved():
    assert saves.awaited(lambda *_: Saving(stopped=3), "7", Saving(1, 1, stopped=2)).unsaved == 1


def test_the_wait_for_a_controller_begins_when_the_brokers_are_back(monkeypatch):
    def call(*_):
        clock.monotonic.return_value += 60
        return answers.pop(0)

    monkeypatch.setattr(saves, "time", clock := Mock(**{"monotonic.return_value": 0}))
    answers = [Saving(pending=1, unserved=1), Saving()]
    assert saves.awaited(call, "7", Saving(1, 1)).unsaved == 0
