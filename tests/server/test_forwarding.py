import asyncio

import pytest
from aiohttp.test_utils import make_mocked_request

from tidepool.broker import forwarding
from tidepool.broker.forwarding import Forwarder
from tidepool.net.http import FORWARDED


async def is_held(forwarder, query, headers=None):
    request = make_mocked_request("GET", f"/v1/jobs/1/output{query}", headers)
    holding = asyncio.create_task(forwarder.outlast_election(request))
    for _ in range(20):
        await asyncio.sleep(0)
    was_held = not holding.done()
    forwarder.note_led(True)
    await holding
    return was_held


@pytest.fixture
def forwarder(monkeypatch):
    monkeypatch.setattr(forwarding, "ELECTION_SECONDS", 3600)
    return Forwarder("here:1", None, str)


async def test_a_request_that_asked_to_wait_is_held_only_while_nobody_leads(forwarder):
    assert await is_held(forwarder, "?wait=3600")
    assert not await is_held(forwarder, "?wait=3600")
    forwarder.note_led(False)
    assert not await is_held(forwarder, "?wait=3600", {FORWARDED: "1"})


@pytest.mark.parametrize("query", ["", "?wait=0", "?wait=-1", "?wait=nan", "?wait=soon"])
async def test_no_other_is_held(forwarder, query):
    assert not await is_held(forwarder, query)
