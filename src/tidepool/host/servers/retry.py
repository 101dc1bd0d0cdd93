"""Outlasting an outage of the servers, in a job's calls to the vault."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId

log = logging.getLogger(__name__)

Result = TypeVar("Result")

FIRST_RETRY_SECONDS = 0.02
RETRY_SECONDS = 1.0
# A conflict may only mean that the vault has not yet heard of the epoch or the candidate. A record or a
# `Discard` says if it is really over.
PASSING_CODES = frozenset({Code.UNAVAILABLE, Code.OVERLOADED, Code.CONFLICT})


async def with_retries(job: JobId, call: Callable[[], Awaitable[Result]]) -> Result:
    """Repeats a call to the vault for as long as the servers are away (rule 11)."""
    complaint, pause = "", FIRST_RETRY_SECONDS
    while True:
        try:
            return await call()
        except TidepoolError as error:
            if error.code not in PASSING_CODES:
                raise
            if complaint != error.message:
                complaint = error.message
                log.info("Job %s: waiting for the vault: %s", job, complaint)
        await asyncio.sleep(pause)
        pause = min(2 * pause, RETRY_SECONDS)
