"""A snapshot that was not taken leaves nothing behind."""

import pytest

from tidepool.drivers.interface import Declined
from tidepool.drivers.snapshot import layout
from tidepool.drivers.snapshot.run import SnapshotRun

UNACCEPTED = """
import socket
near, far = socket.socketpair()
listener = socket.create_server(("127.0.0.1", 0))
caller = socket.create_connection(listener.getsockname())
move()
near.close()
far.setblocking(False)
print(far.recv(1))
"""


async def test_a_socket_that_the_job_closes_is_closed(start):
    job = await start(python=UNACCEPTED)
    await job.at_move()
    with pytest.raises(Declined, match="accepted"):
        await job.save()
    job.go_on()
    assert (await job.finish()).stdout == "b''\n"


async def test_a_second_try_does_not_find_the_registers_of_the_first(start, monkeypatch):
    """If it ended before the engine began, threads that had gone on would be given them again."""

    async def ask(run, request, usual=SnapshotRun.ask):
        if request != "dump":
            return await usual(run, request)
        found.append(registers.exists())
        answer = await usual(run, request)
        if len(found) > 1:
            return answer
        assert registers.exists()
        if answer[0] == "held":
            await usual(run, "resume")
        return "failed", "Zombies with threads are not supported"

    job, found = await start(python="move(); print('done')"), []
    registers = job.launch.directory / layout.IMAGE / "calls"
    monkeypatch.setattr(SnapshotRun, "ask", ask)
    await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    assert (found, (await job.finish()).stdout) == ([False, False], "done\n")
