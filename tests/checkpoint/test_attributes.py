"""A table of attributes comes from another host."""

import os
from contextlib import ExitStack

import pytest
from msgspec import msgpack

from tidepool.checkpoint.attributes import NAME, put_back
from tidepool.checkpoint.virtual_files import Extract
from tidepool.drivers.snapshot.proof import VirtualFilesInMemory
from tidepool.model.errors import TidepoolError


def apply(folder, table, give_away=lambda _: None):
    (file := folder.with_name("table")).write_bytes(msgpack.encode(table))
    with ExitStack() as stack:
        extract = Extract(stack.enter_context(file.open()).fileno(), file.stat().st_size)
        put_back(folder, VirtualFilesInMemory({NAME: extract}), give_away)


@pytest.fixture
def state(tmp_path):
    (tmp_path / "outside").touch(0o600)
    (tmp_path / "state").mkdir()
    (tmp_path / "state/file").touch(0o700)
    (tmp_path / "state/link").symlink_to(tmp_path / "outside")
    return tmp_path / "state"


@pytest.mark.parametrize(
    "table",
    [
        "text",
        *([bytes(size), {}, []] for size in (0, 23, 32)),
        *([bytes(32), {}, [[0, name, 0o777, 0]]] for name in (b"../new", b"..", b"link", b"a\0b")),
    ],
)
def test_one_that_does_not_fit_is_refused(state, table):
    with pytest.raises(TidepoolError, match="malformed"):
        apply(state, table)
    assert sorted(os.listdir(state.parent)) == ["outside", "state", "table"]


def test_it_follows_no_link_and_sets_no_bit_on_a_file_of_the_agents(state):
    before, modes = (state / "link").stat(), []
    table = [b"\1\0\0\0\0\0\0\0" * 3, {1: 0o7777, 2: 0o6000}, []]
    apply(state, table, lambda folder: modes.append((folder / "file").stat().st_mode))
    assert (*modes, (state / "file").stat().st_mode) == (0o100700, 0o106700)
    assert (after := (state / "link").stat()) == before and after.st_atime_ns == before.st_atime_ns


def test_a_time_that_no_manifest_can_hold_comes_back(state):
    apply(state, [bytes(24), {}, [], {1: [10**10, 7]}])
    assert (state / "file").stat().st_mtime_ns == 10**19 + 7
