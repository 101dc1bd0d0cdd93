"""Software that jobs share is checked again and again."""

import os
import time

from tidepool.files.pack import pack_inputs
from tidepool.host.known_files import LEAST_BYTES
from tidepool.host.unpacked import Unpacked


def test_a_large_file_with_two_names_passes_every_check_until_it_rots(tmp_path, monkeypatch):
    (source := tmp_path / "source").mkdir()
    (source / "perl").write_bytes(os.urandom(LEAST_BYTES))
    os.link(source / "perl", source / "perl5.40")
    packed = pack_inputs([(".", source)])
    monkeypatch.setattr(Unpacked, "_stamps_now", lambda _: b"")  # rot changes no time
    files = Unpacked(packed.bundle, packed.blob, tmp_path / "files")
    for _ in range(3):
        files.check(time.monotonic())
        assert not files.is_damaged
    with (files.folder / "perl5.40").open("r+b") as file:
        file.write(b"rotten bytes")
    files.check(time.monotonic())
    assert files.is_damaged
