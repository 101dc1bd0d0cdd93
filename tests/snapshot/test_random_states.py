"""Random states are rehearsed, restored and resumed. TIDEPOOL_TEST_STATES=100-1100 picks seeds.

TIDEPOOL_TEST_DISKS=/a:/b:/c has each snapshot and each restore go to any of those folders.
"""

import os
import random
import tempfile
from itertools import count
from pathlib import Path

import pytest

from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.interface import Declined
from tidepool.model.job import Cause, Outcome

INPUTS = {"states.py": Path(__file__).with_name("random_states.py").read_text()}
SEEDS = range(*map(int, os.environ.get("TIDEPOOL_TEST_STATES", "0-24").split("-")))


@pytest.fixture
def folders(tmp_path, seed):
    disks = os.environ.get("TIDEPOOL_TEST_DISKS", str(tmp_path)).split(":")
    tops, chance = [Path(tempfile.mkdtemp(dir=disk)) for disk in disks], random.Random(seed)
    yield (chance.choice(tops) / str(number) for number in count())
    for top in tops:
        remove_tree(top)


@pytest.mark.parametrize("seed", SEEDS)
async def test_a_random_state_resumes_as_if_it_had_never_moved(folders, start, seed):
    command = ("python3", "states.py", str(seed))
    plain = await start(command, inputs=INPUTS)
    while await plain.at_move():
        plain.go_on()
    wanted = await plain.finish()
    assert (wanted.outcome, wanted.stderr) == (Outcome(Cause.EXITED, 0), "")
    moved = await start(command, inputs=INPUTS, folders=folders)  # only now, as both may lock a host's file
    while await moved.at_move():
        await moved.rehearse()
        await moved.restore(await moved.save())
        moved.go_on()
    got = await moved.finish()
    assert (got.outcome, got.stderr, moved.saves) == (wanted.outcome, "", 2)
    assert got.stdout.splitlines() == wanted.stdout.splitlines()
    assert got.files == wanted.files


async def test_many_processes_may_map_the_same_unnamed_files(moved):
    """They all open them at once, thousands of times."""
    program = """import ctypes
files, (reader, writer) = [os.open("/tmp", os.O_RDWR | os.O_TMPFILE) for _ in range(2)], os.pipe()
for file in files: os.write(file, b"x")
for file in files * 500: assert ctypes.CDLL(None).mmap(None, 1, 3, 1, file, None) != -1
for _ in range(12):
    if not os.fork(): os.close(writer), os.read(reader, 1), os._exit(0)
move(), print("restored")"""
    assert await moved(program) == "restored\n"


@pytest.mark.xfail(strict=True, raises=Declined, reason="5112: the engine cannot copy these queues")
@pytest.mark.parametrize(
    "state",
    [
        "a, b = socket.socketpair(type=socket.SOCK_SEQPACKET); a.send(b'x'), b.send(b'y'), b.close()",
    ],
)
async def test_what_a_closed_end_left_unread_is_saved(moved, state):
    assert await moved(f"import socket; {state}; move(); print('restored')") == "restored\n"
