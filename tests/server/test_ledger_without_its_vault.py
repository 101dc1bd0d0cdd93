"""An old ledger keeps its finished jobs in files of the vault, which may be gone."""

import pytest

from tests.broker_core.harness import Pool
from tests.server import test_repeated_restores
from tests.server.test_repeated_restores import DIGEST, is_open, keep_ledger, restore
from tests.server.test_restore import back_up

broker = test_repeated_restores.broker
GONE = pytest.param(True, marks=is_open("11200: a ledger is taken whole or not at all"))


@pytest.mark.parametrize("lacks_a_file", [False, GONE])
def test_it_gives_back_the_jobs_that_it_has_itself(broker, tmp_path, lacks_a_file):
    pool = Pool()
    backup, job = back_up(pool, broker, tmp_path / "backup"), pool.submit()
    if lacks_a_file:
        pool.checking = False
        pool.ledger |= {"format": b"2", f"cold/1-{DIGEST}": b""}
    summary = restore(pool, backup, tmp_path / "new", keep_ledger(pool, tmp_path / "old"))
    assert pool.record(job), summary.warnings
