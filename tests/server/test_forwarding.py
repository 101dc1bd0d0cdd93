import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from tidepool.broker import forwarding
from tidepool.broker.api.dates import Date
from tidepool.broker.forwarding import ForwardedTraffic, Forwarder
from tidepool.broker.signer import Signer
from tidepool.net.http import FORWARDED

SIGNER = Signer(bytes(32))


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
    return Forwarder(SIGNER.forwarding_mark("here"), "here:1", None, str)


async def test_a_request_that_asked_to_wait_is_held_only_while_nobody_leads(forwarder):
    assert await is_held(forwarder, "?wait=3600")
    assert not await is_held(forwarder, "?wait=3600")
    forwarder.note_led(False)
    assert not await is_held(forwarder, "?wait=3600", {FORWARDED: "1"})


@pytest.mark.parametrize("query", ["", "?wait=0", "?wait=-1", "?wait=nan", "?wait=soon"])
async def test_no_other_is_held(forwarder, query):
    assert not await is_held(forwarder, query)


async def test_the_leader_counts_what_a_follower_passes_on_under_its_name(forwarder, monkeypatch):
    traffic, request = ForwardedTraffic(SIGNER), make_mocked_request("GET", "/v1/jobs", {"Long": "x" * 1000})

    async def leader(method, path, headers, body):
        response = web.Response(body=bytes(5000))
        await traffic.count(make_mocked_request(method, path, headers), response)
        return response

    monkeypatch.setattr(forwarder, "_send", leader)
    forwarder.follow("there:1")
    await traffic.count(request, await forwarder.forward(request, Date()))  # from no follower
    assert traffic.take() == {"here": (pytest.approx(1200, abs=200), pytest.approx(5200, abs=200))}
    assert traffic.take() == {}


@pytest.mark.parametrize("mark", ["1", "here", "\udcff/", Signer(b"x" * 32).forwarding_mark("here")])
async def test_nobody_else_can_have_an_uplink_booked(mark):
    traffic = ForwardedTraffic(SIGNER)
    await traffic.count(SimpleNamespace(headers={FORWARDED: mark}), web.Response(body=bytes(5000)))
    assert traffic.take() == {}
