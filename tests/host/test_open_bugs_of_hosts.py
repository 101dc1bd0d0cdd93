"""What the README's known issues say of hosts. Each test asserts the right behaviour."""

from contextlib import suppress

import pytest

from tests.files.test_bundles import contents_of, write
from tests.host.test_host_agent import pool  # noqa: F401
from tidepool.files.unpack import unpack
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.net.identity import Role
from tidepool.node.folder import Folder, Layout

# ruff: noqa: F811


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 117: a flipped bit in a node's settings")
async def test_a_node_survives_a_flipped_bit_in_its_settings(pool):
    folder = pool.enrol(Role.HOST, "desk")
    file, loaded = Layout(folder.path).settings, None
    file.write_bytes(file.read_bytes().replace(b"listen =", b"listen <"))
    with suppress(TidepoolError):
        loaded = Folder.load(folder.path).settings
    assert loaded == folder.settings


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 509: many small files of data")
def test_the_disk_that_is_set_aside_for_data_holds_its_small_files(tmp_path):
    packed = contents_of(write(tmp_path / "source", {str(number): b"1" for number in range(200)}))
    unpack(packed.bundle, packed.blob, tmp_path / "cache")
    taken = sum(max(file.stat().st_blocks, 1) * 512 for file in (tmp_path / "cache").iterdir())
    assert taken <= JobSpec(("work",), data={"samples": packed.bundle}).extra_disk
