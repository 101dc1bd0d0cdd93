"""A member that catches up is held to its booked rate."""

import asyncio
import sys
from pathlib import Path

import pytest

from tidepool.broker.replication.throttle import Throttle
from tidepool.broker.tasks import first_of
from tidepool.model.errors import Code, TidepoolError

READER = "import sys; sys.stdin.buffer.read(); print('done')"


async def seconds_to_read(size, ask):
    pipe = asyncio.subprocess.PIPE
    member = await asyncio.create_subprocess_exec(sys.executable, "-S", "-c", READER, stdin=pipe, stdout=pipe)
    throttle, began = Throttle(ask), asyncio.get_running_loop().time()

    async def send():
        for _ in range(size >> 16):
            member.stdin.write(bytes(1 << 16))
            await member.stdin.drain()
            await asyncio.sleep(0.001)

    await first_of(send(), throttle.keep_booked(), throttle.hold(member))
    seconds = asyncio.get_running_loop().time() - began
    assert Path(f"/proc/{member.pid}/stat").read_text().split()[2] != "T", "it was left stopped"
    assert (await member.communicate(b"."))[0] == b"done\n"
    return seconds


async def test_it_reads_no_faster_than_is_booked():
    async def ask():
        return 4 << 20

    assert await seconds_to_read(8 << 20, ask) > 1.5


@pytest.mark.timeout(60)
async def test_it_is_not_held_back_while_no_broker_leads():
    async def ask():
        raise TidepoolError(Code.UNAVAILABLE, "No leader.")

    await seconds_to_read(8 << 20, ask)
