"""Which exit with 85 a job's first checkpoint is taken at."""

import time

from tidepool.client import Client, JobSpec

COUNTS_ITS_EXITS = """
    [ -e exits ] || seq 2000 | head -n $FILES | xargs -r touch
    echo >>exits; wc -l <exits; sleep 0.1; exit 85
"""


def test_a_job_is_saved_at_its_first_exit_however_much_there_is_to_copy(pool):
    with Client(pool.client_file) as client:
        specs = (
            JobSpec(("sh", "-c", COUNTS_ITS_EXITS), checkpoint="exit", env={"FILES": files})
            for files in ("0", "2000")
        )
        covered = []
        for job in list(map(client.submit, specs)):
            while not (view := client.status(job)).saved_checkpoint:
                assert not view.is_over, view.reason
                time.sleep(0.02)
            covered.append(view.output.stdout.length)
    assert covered[0] == covered[1] == len("1\n")
