"""What is asked of the pool, and said to the user, when jobs are stopped."""

from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from tidepool.cli import control
from tidepool.client import Client
from tidepool.client.session import Session
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Cause, JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import JobView, Saving


@pytest.mark.parametrize("command", [control.hold, control.save])
def test_every_job_is_asked_to_save_before_any_is_waited_for(command, monkeypatch):
    steps = []

    def begin_save(job, then_hold):
        if job == "2":
            raise TidepoolError(Code.NOT_FOUND, "There is no job 2.")
        steps.append(f"ask {job}")
        return lambda: steps.append(f"wait {job}") or Saving(1)

    client = Mock(begin_save=begin_save, status=lambda job: Mock(counts=None, state=JobState.HELD))
    monkeypatch.setattr(control, "connect", lambda user: client)
    result = CliRunner().invoke(command, ["1", "2", "3"])
    assert steps == ["ask 1", "ask 3", "wait 1", "wait 3"]
    assert result.exception.message == "There is no job 2."


@pytest.mark.parametrize("cause", [Cause.MEMORY_LIMIT, Cause.DISK_LIMIT, Cause.OVER_QUOTA])
def test_a_job_that_an_executor_has_cancelled_is_not_to_be_released(cause):
    spec = JobSpec(("true",))
    session = Session(Mock(**{"spec.return_value": spec, "logs.return_value": []}), "a test", {})
    view = JobView(
        "7", "ada", "", JobState.HELD, "Run `tidepool release 7`.", 0.0, spec.needs, reason_code=cause
    )
    assert "cancelled" in (story := session.failure(view)) and "release" not in story


@pytest.mark.parametrize("array", [None, 2])
def test_a_later_request_does_not_hide_that_a_save_failed(client, array):
    job = client.submit(JobSpec(("sleep", "600"), checkpoint="exit", array=array))
    next(view for view in client.watch(job, timeout=120) if view.state == "running")
    finish = client.begin_save(job)
    client.hold(job, now=True), client.save(job)
    assert finish().unsaved
    client.cancel(job)


def test_a_job_that_ends_while_it_is_saved_is_not_counted_as_held():
    ended = Mock(counts=None, state=JobState.SUCCEEDED)
    assert Client.hold(Mock(**{"save.return_value": Saving(1), "status.return_value": ended}), "7") == 0
