"""What docs/owners.md promises, on one host of a local pool."""

import time
from datetime import datetime, timedelta

import pytest
from msgspec.structs import replace

from tidepool.client import Client
from tidepool.host.core.idleness import OUT_OF_HOURS
from tidepool.host.lending import wish
from tidepool.model.fleet import HostState
from tidepool.node.create import write_settings
from tidepool.node.folder import Folder


@pytest.fixture
def desk(start_pool):
    return Desk(start_pool(labs=1))


class Desk:
    def __init__(self, pool):
        self.pool = pool
        self.name = self.seen().name
        self.path = pool.folder(*pool.select([self.name]))

    def seen(self):
        with Client(self.pool.client_file) as client:
            return next(client.hosts())

    def until(self, state):
        while self.seen().state is not state:
            time.sleep(0.05)

    def restart_with(self, **changes):
        self.pool.kill(self.name)
        settings = Folder.load(self.path).settings
        write_settings(self.path, replace(settings, host=replace(settings.host, **changes)))
        self.pool.start(self.name)


def test_a_host_that_is_not_idle_says_why_and_can_then_leave(desk, tidepool):
    assert "yes: it is set to be lent always" in tidepool("host", "status", desk.path).stdout
    desk.restart_with(always=False, hours=(f"{datetime.now() + timedelta(days=3):%a}",))
    while desk.seen().reason != OUT_OF_HOURS:
        time.sleep(0.05)
    assert desk.seen().state is HostState.RECLAIMED
    assert f"no: {OUT_OF_HOURS}" in tidepool("host", "status", desk.path).stdout

    assert "Stop it first" in tidepool("host", "leave", desk.path, "--yes", check=False).stderr
    desk.pool.kill(desk.name)
    assert "not running" in tidepool("host", "status", desk.path).stdout
    assert tidepool("host", "leave", desk.path, input="n\n", check=False).returncode == 1
    (desk.path / "notes.txt").touch()
    assert "notes.txt, which" in tidepool("host", "leave", desk.path, input="y\n").stdout
    assert (desk.path / "notes.txt").exists()
    assert not (desk.path / "credentials").exists()


def test_a_host_that_may_not_serve_is_out_of_touch_while_it_is_not_lent(desk, tidepool):
    desk.restart_with(serve_in_use=False)
    desk.until(HostState.READY)
    tidepool("host", "reclaim", desk.path)
    desk.until(HostState.SILENT)
    assert "out of touch" in tidepool("host", "status", desk.path).stdout
    tidepool("host", "lend", desk.path)
    desk.until(HostState.READY)


@pytest.mark.parametrize("name", [wish.DOORBELL, wish.RECLAIMED])
def test_a_reclaim_writes_through_no_link(tmp_path, name):
    other = tmp_path / "roots-own"
    other.write_text("kept")
    (tmp_path / name).symlink_to(other)
    with pytest.raises(OSError, match="symbolic links"):
        wish.reclaim(tmp_path)
    assert other.read_text() == "kept"
