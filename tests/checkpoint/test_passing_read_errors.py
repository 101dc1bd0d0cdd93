"""Each read that a holder makes fails once, in turn, and no sound copy is lost."""

import errno
import os
import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest

from tests.checkpoint.copy_helpers import JOB, attempt, new_store, noise, push, restored, save, write_at
from tidepool.checkpoint.disk import pages, record
from tidepool.model.errors import TidepoolError


def error(*_, **__):
    raise OSError(errno.EIO, "Input/output error")


READS = {
    "a listing": (os, "listdir", error),
    "a status": (Path, "stat", error),
    "the opening of a record": (Path, "open", error),
    "the opening of pages": (os, "open", error),
    "a long run of pages": (os, "preadv", error),
    "short runs of pages": (pages, "read_short_runs", lambda *_: errno.EIO),
    "pages that come short": (os, "preadv", lambda *_: 0),
    "a record that comes wrong": (record, "digest_of", lambda _: b"wrong"),
}


@pytest.mark.parametrize("read", READS)
def test_a_holder_loses_no_copy(tmp_path, monkeypatch, read):
    (work := tmp_path / "work").mkdir()
    (work / "state").write_bytes(noise(2**21 + 5000))
    runner, contents = new_store(tmp_path / "runner"), {}
    for number in 1, 2, 3:
        write_at(work / "state", number * 70_000, noise(5000, number))
        contents[save(runner, work, number)] = (work / "state").read_bytes()
    *held, later = contents
    holder = new_store(tmp_path / "sound")
    for checkpoint in held:
        push(runner, holder, checkpoint)
    owner, name, fault = READS[read]
    real = getattr(owner, name)
    if owner is pages:
        monkeypatch.setattr(pages, "_LONG_RUN_PAGES", 2**30)

    def once(*given, **named):
        return (fault if next(calls) == turn else real)(*given, **named)

    for turn in count():
        calls, scratch = count(), tmp_path / str(turn)
        path, holder = shutil.copytree(tmp_path / "sound", scratch / "holder"), None
        with monkeypatch.context() as patch, suppress(OSError, TidepoolError):
            patch.setattr(owner, name, once)
            holder = new_store(path)
            for checkpoint in held:
                holder.verify(JOB, checkpoint)
            restored(holder, held[-1], scratch)
        if next(calls) <= turn:
            break
        holder = holder or new_store(path)
        holder.set_limit(0)
        holder.trim()
        holder.set_limit(2**40)
        if "come" not in read:  # one that gave wrong bytes gives way to a newer one
            attempt(runner, holder, later)
        assert all(holder.reread(JOB, each) for each in holder.doubted(JOB)), turn
        for store in holder, new_store(path):
            for checkpoint in held:
                assert (restored(store, checkpoint, scratch) / "state").read_bytes() == contents[checkpoint]
        shutil.rmtree(scratch)
    assert turn
