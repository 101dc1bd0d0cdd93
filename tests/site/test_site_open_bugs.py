"""What the controller should do, and does not yet."""

import asyncio
import os
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tidepool.files import wire
from tidepool.files.results import pack_results
from tidepool.host.vault import VaultClient
from tidepool.net.pacer import Pacer


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("bug 421: a heavy job on a host that lends every core is saved too seldom")
def test_a_heavy_job_among_busy_hosts_is_saved_within_a_quarter_of_an_hour():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n}", 2, spare_disk=40_000 * MIB) for n in range(3)))
    heavy = replace(LONG, size=2000 * MIB, delta_size=2000 * MIB, step_seconds=10)
    pool.submit(replace(LONG, step_seconds=100, safe_every=0), array=5)
    job = pool.saved_job(heavy, 300, checkpoint_every=None)
    for _ in range(3):
        pool.until_saved(job, 900)


@open_bug("bug 420: a blob of results crosses a link in one burst")
async def test_results_take_no_more_than_ten_seconds_of_their_rate_at_once(tmp_path):
    (tmp_path / "results").mkdir()
    (tmp_path / "results/data").write_bytes(os.urandom(3 * MIB))
    packed, rate, sizes = pack_results(tmp_path / "results").packed, 100_000, []

    async def request(method, path, body=None):
        sizes.append(len(body) if isinstance(body, bytes) else 0)
        if len(sizes) > len(packed.manifest.parts):
            raise TimeoutError
        return msgspec.json.encode(wire.Wanted(tuple(packed.manifest.parts)))

    vault = VaultClient(None, None)
    vault.line.request = request
    with suppress(TimeoutError):
        async with asyncio.timeout(9):
            await vault.upload_results("7", 1, packed, pacer=Pacer(rate))
    assert max(sizes) <= 10 * rate


@open_bug("bug 419: on slow machines a failover and the next save together pass 5 s")
def test_saves_resume_within_five_seconds_of_the_leaders_death_on_busy_machines():
    """Busy cores are imitated by messages that are up to 0.6 s late."""
    pool = Pool((*grid("north", 3, 2), *grid("south", 3, 2)), brokers=3)
    program = replace(LONG, step_seconds=0.2, size=MIB, delta_size=MIB // 64)
    jobs = [pool.saved_job(program, checkpoint_every=0.5) for _ in range(4)]
    pool.network.slow = dict.fromkeys([*pool.machines, *pool.brokers, *pool.controllers], 0.6)
    for _ in range(5):
        pool.run(40)
        leader = next(broker for broker in pool.brokers.values() if broker.commit_loop)
        leader.process.kill(silently=True)
        before = {(job, pool.oracle.records[job].checkpoint) for job in jobs}
        pool.until(lambda old=before: all(pool.oracle.records[job].checkpoint != was for job, was in old), 5)
        leader.start()
