"""Process 1 runs on the host's own Python, which is 3.12 on Ubuntu 24.04 and 3.13 on Debian 13."""

import asyncio

from tidepool.drivers.sandbox import own_files

COUNTS_ITS_THREADS = """import ctypes, os
def fork(fork=os.fork):
    if pid := fork(): os.close(ctypes.pythonapi.open(b"/proc/self/stat", os.O_RDONLY))
    return pid
os.fork = fork
"""


async def test_a_job_is_restored_although_fork_reads_a_file_under_pythons_lock(moved, monkeypatch):
    monkeypatch.setattr(own_files, "RUN_INIT", COUNTS_ITS_THREADS + own_files.RUN_INIT)
    async with asyncio.timeout(60):
        assert await moved("move(); move(); print('done')") == "done\n"
