"""Memory for a capture is found before the pause."""

from tests.checkpoint.copy_helpers import JOB, MIB, noise, write_at
from tidepool.checkpoint.capture import outlook
from tidepool.checkpoint.capture.tracker import Tracker


def test_memory_is_ready_within_its_limit_and_changes_no_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(outlook, "SMALL_BYTES", MIB)
    (work := tmp_path / "work").mkdir()
    (work / "state").write_bytes(noise(16 * MIB))
    ready, plain = Tracker(JOB, work, tmp_path), Tracker(JOB, work, tmp_path)
    ready.prepare(16 * MIB, 8 * MIB)
    assert ready.held.memory_bytes == 8 * MIB
    saved, snapshots = None, []
    for number in (1, 2, 3):
        write_at(work / "state", number * MIB, bytes([number]) * 5000)
        ready.prepare(16 * MIB, 64 * MIB)
        sealed = [tracker.capture(saved).seal(1, number) for tracker in (ready, plain)]
        assert sealed[0][1] == sealed[1][1]
        saved, snapshots = sealed[0][1].checkpoint, [snapshot for snapshot, _ in sealed]
    snapshots.clear()
    sealed.clear()
    ready.close(0)
    assert ready.held.memory_bytes == 0
