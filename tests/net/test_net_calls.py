import asyncio
import socket

import pytest

from tidepool.files.blobs import DamagedBlob
from tidepool.model.errors import Code, TidepoolError
from tidepool.net.calls import There, answer_calls


class Target:
    def __init__(self):
        self.go = asyncio.Event()

    async def echo(self, value):
        return value

    async def wait(self):
        await self.go.wait()

    async def refuse(self):
        raise DamagedBlob("ab" * 32)

    async def crash(self):
        raise KeyError("a bug")


@pytest.fixture
async def ends():
    near, far = socket.socketpair()
    there, target = There(near), Target()
    tasks = asyncio.create_task(there.run()), asyncio.create_task(answer_calls(target, far))
    yield there, target, tasks[1]
    tasks[1].cancel()
    await asyncio.wait(tasks)


async def test_calls_overtake_a_slow_one_and_each_gets_its_own_answer(ends):
    there, target, _ = ends
    slow, values = asyncio.create_task(there(Target.wait)), [b"x" * (8 << 20), *range(100)]
    assert await asyncio.gather(*(there(Target.echo, value) for value in values)) == values
    slow.cancel()
    target.go.set()
    assert await there(Target.echo, value="after a caller gave up") == "after a caller gave up"


async def test_a_refusal_or_a_bug_fails_only_its_own_call(ends):
    there, *_ = ends
    with pytest.raises(TidepoolError, match="does not match its hash"):
        await there(Target.refuse)
    with pytest.raises(RuntimeError, match="a bug"):
        await there(Target.crash)
    assert await there(Target.echo, 1) == 1


async def test_calls_are_unavailable_once_the_other_process_has_gone(ends):
    there, _, answering = ends
    waiting = asyncio.create_task(there(Target.wait))
    await there(Target.echo, 1)
    answering.cancel()
    for call in (waiting, there(Target.echo, 1)):
        with pytest.raises(TidepoolError) as caught:
            await call
        assert caught.value.code is Code.UNAVAILABLE
