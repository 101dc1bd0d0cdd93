import pytest

from tidepool.host.instance.hints import with_hint
from tidepool.model.job import Cause, Outcome

FAILED = Outcome(Cause.EXITED, 1)


@pytest.mark.parametrize(
    "stderr",
    [
        b"ValueError: max_workers must be greater than 0",
        b"ValueError: n_jobs == 0 in Parallel has no meaning",
        b"Error in makePSOCKcluster(names = spec, ...) : \n  numeric 'names' must be >= 1",
        b"Error in mclapply(1:2, abs, mc.cores = 0) : 'mc.cores' must be >= 1",
        b"make: the '-j' option requires a positive integer argument",
        b"java.lang.IllegalArgumentException\n\tat java.util.concurrent.ThreadPoolExecutor.<init>(",
    ],
)
def test_only_a_failed_job_of_one_core_is_told_of_cores(stderr):
    assert "`cores`" in with_hint(FAILED, 1, stderr).detail
    assert with_hint(FAILED, 2, stderr) == with_hint(FAILED, 1, b"ValueError: n must be at least 1") == FAILED
    assert not with_hint(Outcome(Cause.EXITED, 0), 1, stderr).detail
