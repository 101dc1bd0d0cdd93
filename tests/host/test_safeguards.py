"""A host knows when it could miss harm to a job."""

from pathlib import Path

from tidepool.drivers.sandbox.guards import signal_watch
from tidepool.host.safeguards import why_unsafe


def test_an_agent_that_cannot_see_signals_is_unsafe(monkeypatch):
    monkeypatch.setattr(signal_watch, "_kernel", lambda agent: None)
    assert "--service" in why_unsafe(Path("/dev/shm"))


def test_so_is_one_on_a_file_system_whose_refusals_cannot_be_seen(monkeypatch):
    monkeypatch.setattr(signal_watch, "is_available", lambda: True)
    assert not why_unsafe(Path("/dev/shm"))
    assert "is on proc" in why_unsafe(Path("/proc"))


def test_a_folder_on_a_tmpfs_is_unsafe_where_its_pages_cannot_be_counted(monkeypatch):
    monkeypatch.setattr(signal_watch, "is_available", lambda: True)
    monkeypatch.setattr("tidepool.drivers.sandbox.guards.brief_fills.counts_pages", lambda: False)
    assert "is on tmpfs" in why_unsafe(Path("/dev/shm"))
