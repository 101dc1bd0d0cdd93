import os

import pytest

from tests.checkpoint.copy_helpers import new_store


@pytest.fixture(autouse=True)
def quick_syncs(monkeypatch):
    """Syncs only cost time here. The power-loss tests give them their meaning back."""
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)


@pytest.fixture(autouse=True)
def short_frames(monkeypatch):
    """So that a state of a few MiB takes several."""
    monkeypatch.setattr("tidepool.checkpoint.wire.messages.PLAIN_FRAME_PAGES", 256)


@pytest.fixture
def work(tmp_path):
    (tmp_path / "work").mkdir()
    return tmp_path / "work"


@pytest.fixture
def runner(tmp_path):
    return new_store(tmp_path / "runner")


@pytest.fixture
def holder(tmp_path):
    return new_store(tmp_path / "holder")
