from msgspec.structs import replace

from drills.chaos.layout import grid
from tests.chaos.scripted import LONG, Pool

MIB = 1 << 20


def test_when_every_checkpoint_falls_due_at_once_all_are_saved_and_no_host_is_doubted():
    pool = Pool(grid("north", 4, 6))
    heavy = replace(LONG, size=32 * MIB, delta_size=32 * MIB)
    array = pool.submit(heavy, array=20, checkpoint_every=1.0)
    jobs = [f"{array}.{task}" for task in range(20)]
    pool.until(lambda: all(pool.status(job).saved_checkpoint >= 3 for job in jobs))
    assert [len(pool.starts(job)) for job in jobs] == [1] * 20
