"""One user takes neither the vault's disk nor its turns beyond her share."""

import asyncio
import os
from contextlib import AsyncExitStack

import msgspec
from aiohttp.test_utils import make_mocked_request

from tidepool.broker.vault import routes
from tidepool.files import blobs


async def test_a_manifests_padding_is_charged(one):
    manifest = {"format": 1, "index": [], "data": [["a" * 64, 100_000]], "note": os.urandom(190_000)}
    one.core.accounts.add_token("ada", "padder")
    await one.running["b1"].offer_inputs("padder", *blobs.encode(msgspec.msgpack.encode(manifest)))
    assert one.core.storage.used("ada") > 285_000
    one.pass_time(1e6)
    assert one.core.storage.used("ada") == 0


async def test_one_users_slow_uploads_leave_turns_for_another(monkeypatch):
    monkeypatch.setattr(routes, "peer_identity", lambda request: None)
    turns = routes._Turns(routes.LARGE_UPLOADS)
    async with AsyncExitStack() as held:

        def take(token):
            request = make_mocked_request("PUT", "/", {"Authorization": f"Bearer {token}"})
            return asyncio.create_task(held.enter_async_context(turns.of(request)))

        tasks = [*(take("ada") for _ in range(2 * routes.LARGE_UPLOADS)), take("bob")]
        await asyncio.sleep(0)
        has_turn = [not each.cancel() for each in tasks]
    assert has_turn[-1] and has_turn[0]
