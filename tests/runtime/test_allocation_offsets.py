"""A large `fallocate` that the host's disk cannot give is noticed, wherever in the file it begins."""

import os
from types import SimpleNamespace

import pytest

from tidepool.drivers.sandbox.init.allocations import LARGE_BYTES, Allocations


@pytest.mark.parametrize(("offset", "reports"), [(0, []), (4 * LARGE_BYTES, ["no_room"])])
def test_blocks_outside_its_range_do_not_count(monkeypatch, offset, reports):
    size, said = 4 * LARGE_BYTES, []
    with monkeypatch.context() as patch:
        patch.setattr(os, "stat", lambda _: SimpleNamespace(st_size=size, st_blocks=size // 512))
        patch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_blocks=1, f_bavail=2, f_frsize=LARGE_BYTES))
        Allocations(2**40, said.append).note(1, 285, [3, 0, offset, size])
    assert said == reports
