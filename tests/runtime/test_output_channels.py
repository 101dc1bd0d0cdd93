"""All that a job has written reaches its spool files, whose marks can be read while they grow."""

import fcntl
import os

from tidepool.drivers.sandbox.channels import Channels
from tidepool.files.spool_file import SpoolFile, last_mark


def test_a_save_and_the_end_take_every_packet_that_waits_in_the_pipe(tmp_path):
    channels = Channels(tmp_path / "out", tmp_path / "err", lambda: None, has_room=lambda: False)
    try:
        fcntl.fcntl(pipe := channels.job_ends[0], fcntl.F_SETFL, os.O_DIRECT)
        for packet in (b"a", b"b", b"c"):
            os.write(pipe, packet)
        saved = channels.drain().stdout
        for packet in (b"d", b"e"):
            os.write(pipe, packet)
    finally:
        channels.close()
    assert (saved, (tmp_path / "out").read_bytes()) == (3, b"abcde")


def test_the_last_mark_is_read_while_another_is_added(tmp_path, monkeypatch):
    file, fstat = SpoolFile(tmp_path / "out"), os.fstat
    file.append(b"first")
    file.mark()

    def grow_after(descriptor):
        status = fstat(descriptor)
        file.append(b"more")
        file.mark()
        return status

    with monkeypatch.context() as patch:
        patch.setattr(os, "fstat", grow_after)
        length = last_mark(tmp_path / "out")[0]
    file.close()
    assert length == len(b"first")
