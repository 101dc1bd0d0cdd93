"""What the README's known issues say of hosts. Each test asserts the right behaviour."""

from contextlib import suppress

import pytest

from tests.host.test_host_agent import pool  # noqa: F401
from tidepool.model.errors import TidepoolError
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
