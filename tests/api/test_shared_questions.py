"""However many watch, the leader asks a host little, and believes only an answer that it can read."""

import asyncio
from collections import Counter
from unittest.mock import Mock

import msgspec
import pytest

from tidepool.broker import inspections
from tidepool.broker.api.live import Runner
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import HostInfo, Offer
from tidepool.model.host_messages import Inspected
from tidepool.model.job import JobRecord, JobState
from tidepool.model.live import Answer, FilePart, FileQuery, Question
from tidepool.model.spec import Resources

ANSWER = msgspec.msgpack.encode(Answer(file=FilePart(1, 0, b"text", 4)))


@pytest.fixture
def asking(monkeypatch):
    monkeypatch.setattr(inspections, "time", type("Clock", (), {"monotonic": staticmethod(lambda: 5.0)}))
    shared, sent = inspections.Inspections(), []

    def ask(path, user="ada"):
        record = JobRecord(str(len(user)), user, 1, JobState.RUNNING, Resources(), epoch=1)
        question = Question(file=FileQuery(path))
        return asyncio.ensure_future(shared.ask(record, question, sent.append, is_patient=True))

    return shared, sent, ask


async def test_a_crowd_shares_one_question_and_is_told_to_come_back_later(asking):
    shared, sent, ask = asking
    crowd = [ask("log") for _ in range(300)]
    await asyncio.sleep(0)
    [order] = sent
    for job, answer in (
        (order.job, b"\xc1"),
        ("another", msgspec.msgpack.encode(Answer())),
        (order.job, ANSWER),
    ):
        shared.hear(Inspected(job, order.id, answer))
    parts = [answer.file for answer in await asyncio.gather(*crowd)]
    assert Counter(part.data for part in parts) == {b"text": 300}
    assert (parts[0].ask_again_in, parts[-1].ask_again_in) == (0.5, 2.99)


async def test_one_users_questions_are_rationed_and_anothers_are_not(asking):
    _, sent, ask = asking
    questions = [*(ask(f"log{n}") for n in range(100)), ask("log", "bertha")]
    *hers, his = await asyncio.gather(*questions, return_exceptions=True)
    assert sum(isinstance(each, TidepoolError) for each in hers) == 100 - 31
    assert (his, len(sent)) == (None, 32)


@pytest.mark.parametrize(("is_vm", "why"), [(True, "is a VM"), (False, "upgraded to 0.6")])
async def test_a_host_that_could_not_answer_is_not_asked(is_vm, why):
    record = JobRecord("1", "ada", 1, JobState.RUNNING, Resources(), epoch=1)
    host = HostInfo("pc", "north", "a", offer=Offer(1, Resources(), "x86_64", can_inspect=is_vm))
    with pytest.raises(TidepoolError, match=why):
        await Runner(record, host, is_vm).ask(Mock(), Question())
