"""The route that tries the pool's mail server and webhook."""

from tidepool.broker import notifier
from tidepool.broker.api.call import Call
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.routes import Nothing


async def send_test(call: Call, _: Nothing) -> Nothing:
    destinations, tests = await call.run(
        lambda core, _: (core.notices.destinations, core.notices.test(call.subject))
    )
    troubles = []
    for channel, delivery in tests.items():
        [trouble] = await notifier.send(channel, destinations, [delivery])
        troubles += [f"The {channel} failed: {trouble}."] * bool(trouble)
    if troubles:
        raise TidepoolError(Code.CONFLICT, " ".join(troubles))
    return Nothing()
