"""A process may have millions of pages that are no neighbours."""

from random import Random

import pytest

from tidepool.checkpoint.tables.arrays import np
from tidepool.checkpoint.tables.spans import pages_of, spans_of, union
from tidepool.drivers.interface import Declined
from tidepool.drivers.snapshot.memory import collector

SCATTERED = """import mmap
table = mmap.mmap(-1, 40_000 << 16, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | 0x4000)
table.madvise(mmap.MADV_NOHUGEPAGE)
table[:: 1 << 16] = b"x" * 40_000
move()
print(table[:: 1 << 16].count(b"x"))"""


@pytest.mark.parametrize("seed", range(20))
def test_a_union_of_spans_has_the_pages_of_the_union_of_their_sets(seed):
    chance = Random(seed)
    *sets, unwanted = ({*chance.sample(range(40), chance.randrange(30))} for _ in range(chance.randint(1, 5)))
    *all_spans, without = (spans_of(np.array(sorted(each), np.int64)) for each in (*sets, unwanted))
    for found, left_out in ((union(all_spans), set()), (union(all_spans, without), unwanted)):
        assert pages_of(found).tolist() == sorted(set().union(*sets) - left_out)
        assert (np.diff(found.reshape(-1)) > 0).all()


async def test_they_come_back(moved):
    assert await moved(SCATTERED) == "40000\n"


async def test_a_search_for_them_that_takes_too_long_is_given_up_and_the_job_goes_on(start, monkeypatch):
    monkeypatch.setattr(collector, "LONGEST_SECONDS", 0.0)
    job = await start(python=SCATTERED)
    await job.at_move()
    with pytest.raises(Declined, match="too long"):
        await job.save()
    job.go_on()
    assert (await job.finish()).stdout == "40000\n"
