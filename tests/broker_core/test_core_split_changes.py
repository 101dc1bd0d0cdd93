"""Changes that take several writes, or that the ledger cannot take yet."""

import msgspec
import pytest

from tests.broker_core.harness import Pool, commit
from tidepool.broker.api.batches import RawBatch
from tidepool.broker.api.call import Call
from tidepool.broker.api.handlers import HANDLERS
from tidepool.broker.core import outbox
from tidepool.broker.core.callers import ChangeId
from tidepool.broker.core.recovery import cancellations
from tidepool.model import routes
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.model.views import SubmitRequest

BATCH = routes.BatchRequest((SubmitRequest(JobSpec(("work",), env={"A": "a" * 9_000})),) * 100)


class Leader(Pool):
    def __init__(self):
        super().__init__()
        self.core.accounts.add_token("ada", "token")
        self.flush()

    async def call(self, use):
        return use(self.core)

    async def send_batch(self):
        self.flush()
        change = ChangeId("caller", 1, self.core.callers.position)
        call = Call(self, None, "token", False, None, "", None, change_id=change)
        return await HANDLERS[routes.SUBMIT_BATCH](
            call, msgspec.json.decode(msgspec.json.encode(BATCH), type=RawBatch)
        )

    def die_after_one_write(self):
        first, *lost = self.core.drain()
        assert lost
        commit(self.ledger, first.writes)
        self.restart()


async def test_a_batch_with_no_keys_that_loses_its_leader_makes_each_job_once():
    leader = Leader()
    await leader.send_batch()
    leader.die_after_one_write()
    answer = await leader.send_batch()
    assert sorted(answer.outcomes, key=int) == [str(number + 1) for number in range(100)]


async def test_a_batch_is_undecided_while_the_ledger_is_in_doubt():
    leader = Leader()
    leader.restart()
    leader.core.trust.begin(copied=False)
    with pytest.raises(TidepoolError) as refusal:
        await leader.send_batch()
    assert refusal.value.code is Code.UNAVAILABLE
    leader.core.trust.accept()
    assert all(isinstance(each, str) for each in (await leader.send_batch()).outcomes)


def test_a_cancellation_that_the_next_leader_finishes_is_logged(monkeypatch):
    leader = Leader()
    array = leader.submit(array=10)
    leader.open("north", 10)
    monkeypatch.setattr(outbox, "CUT_AT_WRITES", 5)
    leader.core.control.cancel("ada", array)
    leader.die_after_one_write()
    logged = leader.core._outbox.revocations.values()
    assert [cancellations.parse(each.name)[:2] for each in logged] == [("ada", array)]


def test_a_cancellation_whose_log_is_cut_short_is_still_logged_as_a_whole(monkeypatch):
    leader = Leader()
    array = leader.submit(array=3)
    for job, host in zip(leader.open("north", 2), ("north-a1", "north-a2"), strict=True):
        assert not leader.claim(job, host) and not leader.save(job)
    monkeypatch.setattr(outbox, "CUT_AT_WRITES", 2)
    monkeypatch.setattr(cancellations, "OUTPUTS_IN_A_NAME", 1)
    leader.core.control.cancel("ada", array)
    leader.die_after_one_write()
    logged = leader.core._outbox.revocations.values()
    assert [cancellations.parse(each.name)[2].is_last for each in logged] == [False, True]


async def test_a_hold_that_the_next_leader_finishes_still_says_how_many_jobs_it_held(monkeypatch):
    leader = Leader()
    array = leader.submit(array=10)
    leader.open("north", 10)
    monkeypatch.setattr(outbox, "CUT_AT_WRITES", 5)

    async def hold():
        leader.flush()
        change = ChangeId("caller", 1, leader.core.callers.position)
        call = Call(leader, None, "token", False, None, array, None, change_id=change)
        return (await HANDLERS[routes.HOLD](call, routes.Nothing())).jobs

    assert await hold() == 10
    leader.die_after_one_write()
    assert await hold() == 10
