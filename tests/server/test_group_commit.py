"""The leader on a ledger whose every answer the test lets through by hand."""

import asyncio
from contextlib import asynccontextmanager
from functools import partial

import pytest

from tidepool.broker import chores
from tidepool.broker.core import BrokerCore
from tidepool.broker.core.jobs.exports import Exports
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.leadership import Leadership
from tidepool.broker.ledger.interface import TermLost
from tidepool.broker.signer import Signer
from tidepool.broker.tasks import cancel_all, first_of, until
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.model.views import SubmitRequest, UserRequest


class GatedLedger:
    def __init__(self, gather_seconds=0.0):
        self.gather_seconds = gather_seconds
        self.records, self.writes, self.terms = {}, 0, 0
        self.open = asyncio.Event()
        self.open.set()
        self.lost = False
        self.staged, self.settles = {}, 0

    async def vacancy(self):
        pass

    async def take(self):
        self.terms += 1
        self.id, self.lost = f"term{self.terms}", False
        return self

    async def confirm(self):
        await self.open.wait()
        if self.lost:
            raise TermLost("another term has begun")
        self._keep_staged()

    async def stage(self, writes):
        await self.confirm()
        self.writes += 1
        self.staged = writes
        return False

    async def write(self, writes):
        await self.stage(writes)
        await self.settle()

    async def settle(self):
        await self.open.wait()
        self.settles += 1
        self._keep_staged()

    def _keep_staged(self):
        merged, self.staged = self.records | self.staged, {}
        self.records = {key: value for key, value in merged.items() if value is not None}

    async def pages(self):
        yield sorted(self.records.items())

    async def hold(self):
        await asyncio.Event().wait()


class NoVault:
    read = None

    def is_ready(self):
        return False

    is_wanted = is_ready


class NoNotes:
    def wants_recovery(self):
        return False


def build(records, term):
    core = BrokerCore(records, term, Signer(bytes(32)), now=0, wall=0)
    core.accounts.set_user(UserRequest("ann"))
    return core


def submit(core):
    return core.admission.submit("ann", SubmitRequest(JobSpec(("true",)))).id


def listed(core):
    return [job.id for job in core.reports.jobs("ann", limit=1000).jobs]


@asynccontextmanager
async def leading(gather_seconds=0.0):
    leadership, ledger = Leadership(build, NoNotes(), NoVault()), GatedLedger(gather_seconds)
    running = asyncio.create_task(leadership.run(ledger))
    await until(lambda: leadership.leading)
    await leadership.call(listed)
    try:
        yield leadership, ledger
    finally:
        running.cancel()
        await asyncio.wait([running])


async def begin(work):
    task = asyncio.ensure_future(work)
    for _ in range(20):
        await asyncio.sleep(0)
    return task


@pytest.mark.parametrize("use", [submit, listed, lambda core: core.reports.status("ann", "99")])
async def test_no_answer_read_or_refusal_leaves_a_deposed_leader(use):
    async with leading() as (leadership, ledger):
        ledger.open.clear()
        answer = await begin(leadership.call(use))
        assert not answer.done()
        ledger.lost = True
        ledger.open.set()
        with pytest.raises(TidepoolError) as error:
            await answer
        assert error.value.code is Code.UNAVAILABLE
        await until(lambda: ledger.terms == 2 and leadership.leading)
        assert await leadership.call(listed) == []


async def test_calls_that_arrive_during_a_write_share_the_next():
    async with leading() as (leadership, ledger):
        ledger.open.clear()
        before = ledger.writes
        answers = [await begin(leadership.call(submit)) for _ in range(50)]
        ledger.open.set()
        assert len(set(await asyncio.gather(*answers))) == 50
        assert ledger.writes - before == 2


async def overlap(leadership, ledger, callers):
    ledger.open.clear()
    answers = [await begin(leadership.call(submit)) for _ in range(callers)]
    ledger.open.set()
    await asyncio.gather(*answers)


async def test_only_callers_that_have_overlapped_wait_for_each_other():
    async with leading(gather_seconds=3600) as (leadership, ledger):
        for _ in range(3):
            await leadership.call(submit)
        await overlap(leadership, ledger, 3)
        before = ledger.writes
        early = [await begin(leadership.call(submit)) for _ in range(2)]
        assert ledger.writes == before
        await asyncio.gather(*early, leadership.call(submit))
        assert ledger.writes == before + 1


async def test_a_caller_whose_companions_have_left_is_answered():
    async with leading(gather_seconds=0.01) as (leadership, ledger):
        await overlap(leadership, ledger, 3)
        assert await leadership.call(submit) == "4"


async def test_a_write_is_answered_only_when_the_next_or_a_seal_has_made_it_durable():
    async def submit_and_look():
        job = await leadership.call(submit)
        assert f"submission/{job}" in ledger.records

    async with leading() as (leadership, ledger):
        ledger.open.clear()
        before = ledger.writes, ledger.settles
        answers = [await begin(submit_and_look()) for _ in range(2)]
        ledger.open.set()
        await asyncio.gather(*answers)
        assert (ledger.writes, ledger.settles) == (before[0] + 2, before[1] + 1)


async def test_a_read_that_follows_a_write_is_its_seal():
    async with leading() as (leadership, ledger):
        ledger.open.clear()
        before = ledger.settles
        written, read = await begin(leadership.call(submit)), await begin(leadership.call(listed))
        ledger.open.set()
        (job,) = await read
        assert f"submission/{job}" in ledger.records
        assert (await written, ledger.settles) == (job, before)


async def test_a_staged_write_is_not_answered_if_the_term_is_lost_before_its_seal():
    async def fail():
        raise TermLost("no member answered")

    async with leading() as (leadership, ledger):
        ledger.settle = fail
        with pytest.raises(TidepoolError) as error:
            await leadership.call(submit)
        assert error.value.code is Code.UNAVAILABLE


async def test_nothing_of_a_call_that_hit_a_bug_is_committed():
    def half_done(core):
        submit(core)
        raise KeyError

    async with leading() as (leadership, ledger):
        kept = await leadership.call(submit)
        with pytest.raises(KeyError):
            await leadership.call(half_done)
        await until(lambda: ledger.terms == 2 and leadership.leading)
        assert await leadership.call(listed) == [kept]


async def test_a_watcher_of_a_task_is_woken_by_a_change_to_its_array():
    async with leading() as (leadership, _):
        request = SubmitRequest(JobSpec(("true",), array=5))
        array = await leadership.call(lambda core: core.admission.submit("ann", request).id)
        task = f"{array}.3"

        def is_over(core):
            return core.reports.status("ann", task).is_over

        assert await leadership.watch(task, is_over, bool, 0.01) is False
        watcher = await begin(leadership.watch(task, is_over, bool, 3600))
        await leadership.call(lambda core: core.control.cancel("ann", array))
        assert await watcher is True


async def test_a_crowd_that_waits_for_one_job_does_not_read_it_in_one_turn(monkeypatch):
    monkeypatch.setattr("tidepool.broker.leadership.CROWD_SECONDS", 1e6)
    async with leading() as (leadership, _):
        crowded, other, reads = await leadership.call(submit), await leadership.call(submit), []

        def is_over(job, core):
            reads.append(job)
            return core.reports.status("ann", job).is_over

        jobs = [crowded] * 20 + [other]
        *crowd, lone = [await begin(leadership.watch(job, partial(is_over, job), bool, 3600)) for job in jobs]
        reads.clear()
        await leadership.call(lambda core: [core.control.cancel("ann", job) for job in (crowded, other)])
        assert await lone and reads == [other]
        await cancel_all(crowd)


async def test_a_call_that_comes_just_before_a_term_is_answered_in_it():
    leadership, ledger = Leadership(build, NoNotes(), NoVault()), GatedLedger()
    answer = await begin(leadership.call_when_leading(listed))
    assert not answer.done()
    await first_of(leadership.run(ledger), until(answer.done))
    assert answer.result() == []


async def test_a_follower_refuses_a_call_in_the_end(monkeypatch):
    monkeypatch.setattr("tidepool.broker.leadership.LINGER_SECONDS", 0.01)
    async with leading() as (leadership, _):
        pass
    with pytest.raises(TidepoolError) as error:
        await leadership.call_when_leading(listed)
    assert error.value.code is Code.UNAVAILABLE


@pytest.mark.parametrize(
    "chore", [(Exports, "expire"), (Dispatcher, "run")], ids=["of the tick", "of a commit"]
)
async def test_a_bug_in_a_chore_costs_a_term_and_stops_only_that_chore(chore, monkeypatch, caplog):
    monkeypatch.setattr(chores, "FIRST_REST_SECONDS", 600)
    async with leading() as (leadership, ledger), asyncio.timeout(30):
        first = await leadership.call(submit)
        monkeypatch.setattr(*chore, lambda _: 1 / 0)
        await until(lambda: ledger.terms == 2 and leadership.leading)
        second = await leadership.call(submit)
        assert sorted(await leadership.call(listed)) == [first, second]
    assert "Unexpected error" in caplog.text and "ZeroDivisionError" in caplog.text
    assert len(leadership.chores.warnings()) == 1


async def test_a_tick_after_a_requests_fault_does_not_end_the_broker():
    async with leading() as (leadership, ledger), asyncio.timeout(30):
        ledger.open.clear()
        waiting = await begin(leadership.call(submit))
        with pytest.raises(ZeroDivisionError):
            await leadership.call(lambda core: 1 / 0)
        with pytest.raises(TidepoolError):
            await waiting
        ledger.open.set()
        await until(lambda: ledger.terms == 2 and leadership.leading)


async def test_a_halt_that_is_not_yet_durable_is_ended_by_the_recovery_that_it_prompts(monkeypatch):
    async with leading() as (leadership, ledger):
        asked = []
        monkeypatch.setattr(NoNotes, "wants_recovery", lambda _: bool(asked))
        monkeypatch.setattr(NoNotes, "clear_recovery", lambda _: asked.clear(), raising=False)
        ledger.open.clear()
        leadership.commit_loop().apply(lambda core: core.trust.witness_mirror("other", 99))
        asked.append(leadership.halted)
        await asyncio.sleep(1)
        ledger.open.set()
        await until(lambda: not asked)
        assert "floors/pool" in ledger.records
