"""The stamp beside a client file is never in its user's way."""

import pytest

from tidepool.client.last_stamp import LastStamp
from tidepool.model.routes import STAMP_HEADER

LONG, SHORT = f"{10**17}/{'t' * 64}/{'0' * 32}", f"7/t/{'0' * 32}"


@pytest.fixture
def client_file(tmp_path):
    (tmp_path / "client.toml").touch()
    return tmp_path / "client.toml"


def test_a_stamp_replaces_a_longer_one(client_file):
    for stamp in (LONG, SHORT):
        LastStamp(client_file).keep(stamp)
        assert LastStamp(client_file).headers() == {STAMP_HEADER: stamp}


@pytest.mark.parametrize("obstacle", ["folder", "link"])
def test_a_stamp_that_cannot_be_stored_is_kept_in_memory(client_file, obstacle):
    path = client_file.with_name(".client.toml.stamp")
    path.mkdir() if obstacle == "folder" else path.symlink_to(client_file)
    (last := LastStamp(client_file)).keep(SHORT)
    assert last.headers() == {STAMP_HEADER: SHORT} and not client_file.read_bytes()
