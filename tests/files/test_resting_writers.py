"""Which programs are suspected of writing an input."""

import subprocess
import sys
import time

from tidepool.files.resting_writers import resting_writers


def test_our_own_descriptor_is_not_taken_for_anothers_script(tmp_path):
    (log := tmp_path / "log").write_text(path := str(tmp_path / "Snakefile"))
    with log.open() as ours:
        for script, is_suspected in ((str(log), True), (f"/dev/fd/{ours.fileno()}", False)):
            words = [sys.executable, "-cprint(flush=True)\nwhile True: pass", script]
            with subprocess.Popen(words, stdout=subprocess.PIPE) as busy:
                busy.stdout.readline()
                found = list(resting_writers({path: time.time() + 1}, [str(busy.pid)]))
                busy.kill()
            assert bool(found) == is_suspected
