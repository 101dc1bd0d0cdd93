from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from drills.chaos.layout import grid
from tests.chaos.scripted import LONG, Pool
from tidepool.policy.tuning import Tuning
from tidepool.site import agenda
from tidepool.site.clock import Clock
from tidepool.site.services.detector import FailureDetector

MIB = 1 << 20


def test_when_every_checkpoint_falls_due_at_once_all_are_saved_and_no_host_is_doubted():
    pool = Pool(grid("north", 4, 6))
    heavy = replace(LONG, size=32 * MIB, delta_size=32 * MIB)
    array = pool.submit(heavy, array=20, checkpoint_every=1.0)
    jobs = [f"{array}.{task}" for task in range(20)]
    pool.until(lambda: all(pool.status(job).saved_checkpoint >= 3 for job in jobs))
    assert [len(pool.starts(job)) for job in jobs] == [1] * 20


def test_a_busy_controller_looks_first_at_jobs_that_stand_still_and_now_and_then_at_the_others():
    class Job:
        def __init__(self, kind):
            self.kind, self.is_restore = kind, kind != "new"
            self.record = SimpleNamespace(saved=None)
            candidate = SimpleNamespace(asked_at=1.0) if kind == "prepared" else None
            self.run = SimpleNamespace(candidate=candidate, leaves_for=None)
            self.pace = SimpleNamespace(draft_interval=0.0, interval=2.0 if kind == "eager" else 600.0)

    class Agenda(agenda.Agenda):
        def _stands_still(self, job):
            return job.kind in ("new", "lost", "prepared")

        def _holds_links(self, job):
            return job.kind == "sending"

    waiting = Agenda(SimpleNamespace(clock=SimpleNamespace(now=0.0)), None)
    jobs = [*map(Job, ["running", "eager", "sending", "new", "new", "lost", "lost", "lost", "prepared"])]
    for job in jobs * 2:
        waiting.file(job)
    order = [waiting.pop().kind for _ in jobs]
    assert order == ["prepared", *["lost"] * 3, "sending", "new", "eager", "new", "running"]
    assert not waiting


@pytest.mark.parametrize("grace_until", [6, 4])
def test_after_a_failover_the_oldest_capture_goes_first_even_if_a_later_one_has_set_out(grace_until):
    class Job:
        def __init__(self, captured_at):
            self.at, self.record = captured_at, SimpleNamespace(saved=True)
            self.run = SimpleNamespace(candidate=None, leaves_for=None, capture_of=lambda job: job)
            self.pace = SimpleNamespace(draft_interval=0.0, interval=600.0)

        def instance_on(self, runner):
            return SimpleNamespace(proposal=self if self.at else None)

    class Agenda(agenda.Agenda):
        def _stands_still(self, job):
            return False

        def _holds_links(self, job):
            return job.at == 3

    detector = FailureDetector(clock := Clock(0.0), None, Tuning())
    detector._grace_until, clock.now = grace_until, 5
    waiting = Agenda(SimpleNamespace(clock=clock, detector=detector, runner_of=id), None)
    for captured_at in (None, 3, 2, 1):
        waiting.file(Job(captured_at))
    assert [waiting.pop().at for _ in range(4)] == [1, 2, 3, None]
