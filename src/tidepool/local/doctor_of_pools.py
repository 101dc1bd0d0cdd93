"""`tidepool doctor` for an administrator: jobs that an upgrade would strand, and data that is at risk."""

import asyncio
from collections.abc import AsyncIterator

from tidepool.client import Client
from tidepool.client.config import client_file
from tidepool.local.doctor import ANSWER_SECONDS, Finding, risk_finding
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.upkeep import PlatformView

NAMED_LABS = 10
NO_DEFAULT = (
    "The pool has no default, so an upgrade of the hosts' OS strands saved jobs.\n"
    "Set one, as with: tidepool container default docker://python:3.13"
)


async def examine_pool() -> AsyncIterator[Finding]:
    if not client_file(None).exists():
        return
    try:
        with Client(patience=ANSWER_SECONDS) as client:
            for platform in await asyncio.to_thread(client.admin.platforms):
                yield _finding(platform)
            if not await asyncio.to_thread(client.default_container):
                yield Finding("Container", True, NO_DEFAULT, is_warning=True)
            brokers = filter(None, (await asyncio.to_thread(client.admin.broker_health)).values())
            for risk in dict.fromkeys(risk for each in brokers for risk in each.risks):
                yield risk_finding(risk)
    except TidepoolError as error:
        if error.code is not Code.FORBIDDEN:
            yield Finding("Saved jobs", False, f"Cannot ask the pool: {error.message}")


def _finding(platform: PlatformView) -> Finding:
    if not (labs := platform.labs):
        return Finding("Saved jobs", False, f"No host in use can resume {platform}. Undrain or add one.")
    named = ", ".join(labs[:NAMED_LABS]) + f" and {len(labs) - NAMED_LABS} more" * (len(labs) > NAMED_LABS)
    return Finding("Saved jobs", True, f"Only hosts of {named} can resume {platform}.")
