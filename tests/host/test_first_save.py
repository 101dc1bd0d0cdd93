"""Which safe point a job's first checkpoint is taken at."""

import time

from tidepool.client import Client, JobSpec

COUNTS_ITS_SAFE_POINTS = """
    seq 2000 | head -n $FILES | xargs -r touch
    for number in $(seq 600); do echo $number; printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD; sleep 0.1; done
"""


def test_a_job_is_saved_at_its_first_safe_point_however_much_there_is_to_copy(pool):
    with Client(pool.client_file) as client:
        specs = (
            JobSpec(("sh", "-c", COUNTS_ITS_SAFE_POINTS), checkpoint="files", env={"FILES": files})
            for files in ("0", "2000")
        )
        covered = []
        for job in list(map(client.submit, specs)):
            while not (view := client.status(job)).saved_checkpoint:
                assert not view.is_over, view.reason
                time.sleep(0.02)
            covered.append(view.output.stdout.length)
    assert covered[0] == covered[1] == len("1\n")
