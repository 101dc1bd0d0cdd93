import pytest

from tests.containers.small import make_root


@pytest.fixture(autouse=True)
def cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return tmp_path / "cache/tidepool/containers"


@pytest.fixture
def root(tmp_path):
    return make_root(tmp_path / "root")
