"""A batch of submissions, each of which is read and answered on its own merits."""

from typing import Annotated

import msgspec
from msgspec.structs import replace

from tidepool.broker.api.call import Call
from tidepool.broker.api.requests import UNREADABLE, refusal_to_read
from tidepool.broker.core import BrokerCore
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, UserName
from tidepool.model.problem import Problem
from tidepool.model.routes import MAX_BATCH, SUBMIT_BATCH, BatchAnswer, BatchRequest
from tidepool.model.views import Request, SubmitRequest


class RawBatch(Request, frozen=True):
    submissions: Annotated[tuple[msgspec.Raw, ...], msgspec.Meta(max_length=MAX_BATCH)]


async def submit_batch(call: Call, batch: RawBatch) -> BatchAnswer:
    """It may take several writes. Keys let a repeat find the jobs of those that a lost leader had made."""
    read = [_read(each) for each in batch.submissions]
    change = call.change_id
    request = BatchRequest(
        tuple(
            replace(each, key=f"{change.caller}/{change.number}/{index}")
            if change and each.key is None
            else each
            for index, each in enumerate(read)
            if isinstance(each, SubmitRequest)
        )
    )
    answer = await call.change(SUBMIT_BATCH, request, lambda core, user: _submit(core, user, request))
    outcomes = iter(answer.outcomes)
    return BatchAnswer(tuple(each if isinstance(each, Problem) else next(outcomes) for each in read))


def _read(submission: msgspec.Raw) -> SubmitRequest | Problem:
    try:
        return msgspec.json.decode(submission, type=SubmitRequest)
    except UNREADABLE as error:
        refusal = refusal_to_read(error)
        return Problem(refusal.code, refusal.message)


def _submit(core: BrokerCore, user: UserName, request: BatchRequest) -> BatchAnswer:
    outcomes: list[JobId | Problem] = []
    for submission in request.submissions:
        try:
            outcomes.append(core.admission.submit(user, submission).id)
        except TidepoolError as error:
            if error.code is Code.UNAVAILABLE:  # which is no answer, so the batch must be repeated
                raise
            outcomes.append(Problem.of(error))
    return BatchAnswer(tuple(outcomes))
