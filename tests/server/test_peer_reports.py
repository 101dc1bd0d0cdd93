from contextlib import asynccontextmanager
from types import SimpleNamespace

from tidepool.broker.api.errors import refusal_for
from tidepool.broker.peers import RETIRED, BrokerPeers
from tidepool.model.errors import Code, Subcode, TidepoolError


async def test_a_broker_that_was_down_and_then_objects_has_its_reason_logged_once(tmp_path, caplog):
    async def reason():
        return refusal_for(TidepoolError(Code.FORBIDDEN, RETIRED, Subcode.BROKER_RETIRED)).body

    @asynccontextmanager
    async def post(url, **options):
        if not is_up:
            raise OSError("Cannot connect")
        yield SimpleNamespace(ok=False, status=403, read=reason)

    folder = SimpleNamespace(path=tmp_path, name="old", address="127.0.0.1:1", brokers=["127.0.0.2:1"])
    peers = BrokerPeers(folder, SimpleNamespace(post=post))
    for is_up in (False, False, True, True):  # noqa: B007
        assert not await peers.survey()
    assert [message.rpartition(": ")[2] for message in caplog.messages] == ["Cannot connect", RETIRED]
    peers.say("If that disk is gone for good, go on without it.")
    assert peers.standing.waiting == RETIRED
