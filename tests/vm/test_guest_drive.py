import os
import threading

from tidepool.host.runtime.vm import guest_drive


def test_a_guest_makes_no_report_while_it_copies_its_logs(tmp_path, monkeypatch):
    real, reports = os.open, []
    monkeypatch.setattr(guest_drive, "MOUNT", str(tmp_path))
    monkeypatch.setattr(os, "open", lambda path, *how: real(os.devnull if path == "/dev/vdb" else path, *how))
    drive = guest_drive.Drive(reports.append)
    looking = threading.Thread(target=drive.look)

    def copy():
        looking.start()
        looking.join(0.2)
        assert not reports

    drive.excuse(tmp_path, copy)
    looking.join()
    assert reports
