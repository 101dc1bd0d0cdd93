"""What each operation costs the servers. One that comes to cost more shrinks the pool that they can serve.

After a change that lowers a count, paste what `python -m drills.bench.operations` prints.
"""

import pytest

from drills.bench.operations import Counts, count, record_runs

MOST = {
    "start": Counts(reports=3, orders=3, looks=5, writes=2),
    "save": Counts(reports=4, orders=8, looks=4, writes=1),
    "restore": Counts(reports=4, orders=5, looks=8, writes=2),
    "reboot": Counts(reports=12, orders=14, looks=17, writes=3),
}


@pytest.fixture(scope="module")
def counts():
    return count(record_runs())


@pytest.mark.parametrize("operation", MOST)
def test_an_operation_costs_no_more_than_it_did(counts, operation):
    found = counts[operation]
    assert all(0 < each <= most for each, most in zip(found, MOST[operation], strict=True)), found
