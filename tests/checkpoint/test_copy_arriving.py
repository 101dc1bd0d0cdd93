"""A restore reads a copy while it arrives."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from tests.checkpoint.copy_helpers import JOB, MIB, describe, new_store, noise, push
from tests.checkpoint.test_copy_virtual_files import carry, content_of
from tidepool.checkpoint.errors import NoCopy
from tidepool.checkpoint.exchange import Bounds, Receiver, Sender
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.virtual_files import Extract

MEMORY = noise(24 * MIB)


@pytest.fixture
def saved(runner, holder, work):
    for folder in ("image", "work"):
        (work / folder).mkdir()
        (work / folder / "file").write_bytes(noise(5000, folder))
    with open(os.memfd_create("memory"), "wb", buffering=0) as memory:
        memory.write(MEMORY)
        checkpoint = carry(runner, work, {"memory/1": Extract(memory.fileno(), len(MEMORY))})
    push(runner, holder, checkpoint)
    return checkpoint


def transfer(source, target, checkpoint, most_bytes=None, resumable=True):
    receiver, taken = Receiver(target, JOB, checkpoint, Bounds()), 0
    with closing(Sender(source, JOB, checkpoint)) as sender:
        for frame in sender.frames(receiver.want(sender.offer(receiver.have()))):
            receiver.take(frame)
            if most_bytes and (taken := taken + len(frame.payload)) >= most_bytes:
                break
        else:
            receiver.finish()
    receiver.close(resumable)


@pytest.mark.parametrize("then", ["resumed", "begun again", "given up"])
def test_it_gets_the_directory_first_and_outlasts_a_broken_transfer(holder, saved, work, tmp_path, then):
    target, stop, is_half_way = new_store(tmp_path / "target"), threading.Event(), threading.Event()

    def restore():
        with target.arriving_pages(JOB, saved, stop) as pages:
            (pinned := PinnedFiles(pages)).lay_out(tmp_path / "back")
            assert content_of(pinned, "memory/1", 0, 4 * MIB)[: 4 * MIB] == MEMORY[: 4 * MIB]
            is_half_way.set()
            return content_of(pinned, "memory/1")

    with ThreadPoolExecutor() as threads:
        try:
            restoring = threads.submit(restore)
            transfer(holder, target, saved, 12 * MIB)
            assert is_half_way.wait(20) and not (restoring.done() or target.versions(JOB))
            assert describe(tmp_path / "back") == describe(work)
            if then == "given up":
                stop.set()
                assert isinstance(restoring.exception(20), NoCopy)
                return
            if then == "begun again":
                transfer(holder, target, saved, MIB, resumable=False)
            transfer(holder, target, saved)
            assert restoring.result(20) == MEMORY
        finally:
            stop.set()
