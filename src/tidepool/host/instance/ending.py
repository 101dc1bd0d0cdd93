"""Uploads what a job leaves when it ends: the rest of its output, and its results."""

import asyncio
import logging
from contextlib import AsyncExitStack, suppress
from functools import partial

from tidepool.files.pack import Packed
from tidepool.files.results import missing_results, pack_results
from tidepool.host.core import effects, events
from tidepool.host.instance.hints import with_hint
from tidepool.host.instance.output import PutOff, Spool
from tidepool.host.instance.workplace import Workplace
from tidepool.host.servers.retry import with_retries
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Cause, Ending, Outcome, Output, ResultsReceipt, SegmentReceipt, Stream
from tidepool.tasks import in_thread

log = logging.getLogger(__name__)

QUOTA_RETRY_SECONDS = 30.0
NAMED_RESULTS = 10


async def upload_end(place: Workplace, order: effects.UploadEnd) -> Ending:
    services, spec = place.services, place.order.spec
    output, receipts = await _upload_output(place.spool, order)
    is_short = bool(place.spool.carried)
    given = await services.inputs.index(place.order)
    launch = place.launch(order.epoch)
    async with AsyncExitStack() as lent:
        async with place.reading:
            files = await lent.enter_async_context(services.runtime.job_files(launch))
            packed, missing = await in_thread(
                pack_results,
                files,
                spec.results,
                given,
                partial(services.runtime.is_given, launch),
                partial(services.runtime.place_of, launch),
                spec.work,
            )
        results = await _upload_results(place, order.epoch, packed, output)
    if is_short:  # and the vault has just answered
        async with place.spool.turn:
            _, receipts = await place.spool.upload_in_full(order.epoch, None, order.committed)
    place.require_intact()
    outcome = _judge(order.outcome, missing)
    if not outcome.is_success:
        _, stderr = await in_thread(place.spool.tail, Stream.STDERR, 0)
        outcome = with_hint(outcome, place.order.record.needs.cores, stderr)
    return Ending(outcome, output, receipts, results, place.used())


async def _upload_output(spool: Spool, order: effects.UploadEnd) -> tuple[Output, tuple[SegmentReceipt, ...]]:
    while True:
        with suppress(PutOff):  # until the end has been parked
            async with spool.turn:
                return await spool.upload(order.epoch, spool.positions(), order.committed, is_last=True)


async def unless_a_result_is_missing(place: Workplace, epoch: int, outcome: Outcome) -> Outcome:
    runtime, launch = place.services.runtime, place.launch(epoch)
    async with place.reading, runtime.job_files(launch) as files:
        return _judge(
            outcome,
            await in_thread(
                missing_results,
                files,
                launch.spec.results,
                partial(runtime.is_given, launch),
                launch.spec.work,
            ),
        )


async def _upload_results(place: Workplace, epoch: int, packed: Packed, output: Output) -> ResultsReceipt:
    services = place.services
    while True:
        try:
            with place.uploads.of(packed.bundle.size) as pacer:
                send = partial(
                    services.vault.upload_results, place.job, epoch, packed, uploaded=output, pacer=pacer
                )
                return await with_retries(place.job, send)
        except TidepoolError as error:
            if error.code is not Code.OVER_QUOTA:
                raise
            log.info("Job %s: %s", place.job, error)
            services.tell(events.ResultsRefused(place.job, place.ticket, error.message))
        await asyncio.sleep(QUOTA_RETRY_SECONDS)


def _judge(outcome: Outcome, missing: tuple[str, ...]) -> Outcome:
    """A job that failed anyway keeps its own cause."""
    if missing and outcome.cause is Cause.EXITED and outcome.exit_code == 0:
        names = ", ".join(repr(name[:200]) for name in missing[:NAMED_RESULTS])
        return Outcome(Cause.MISSING_RESULT, 0, f"nothing matches {names}, or a link that does leads nowhere")
    return outcome
