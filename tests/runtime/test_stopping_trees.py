"""As `local pause` does."""

import os
import signal
import subprocess
import sys
import time

from tidepool import process_tree

SPAWNING = """
import os, threading, time
threading.Thread(target=time.sleep, args=[600]).start()
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "fifo", os.O_RDONLY, 0)])
"""


def test_a_process_stops_though_its_first_thread_waits_in_vfork(tmp_path):
    os.mkfifo(tmp_path / "fifo")
    with subprocess.Popen([sys.executable, "-c", SPAWNING], cwd=tmp_path, start_new_session=True) as parent:
        try:
            while not process_tree.children(parent.pid):
                time.sleep(0.01)
            assert len(process_tree.stop_tree(parent.pid)) == 3
        finally:
            os.killpg(parent.pid, signal.SIGKILL)
