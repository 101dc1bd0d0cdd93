"""What the controller should do, and does not yet."""

import asyncio
import os
from contextlib import suppress

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.program import Program
from drills.chaos.verdict import Broken
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_replicas import NORTH, SOUTH, cancel, plans, start_on_north, switch_off
from tests.site.test_site_turns import STORES
from tidepool.broker.core.dispatch import Dispatcher
from tidepool.files.blobs import BlobFolder
from tidepool.files.results import pack_results
from tidepool.host.vault import VaultClient

SMALL = Program(steps=100, safe_every=0)


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("bug 420: a blob crosses a link in one burst")
async def test_inputs_take_no_more_than_ten_seconds_of_their_rate_at_once(tmp_path):
    (tmp_path / "given").mkdir()
    (tmp_path / "given/data").write_bytes(os.urandom(3 * MIB))
    packed, rate, sizes = pack_results(tmp_path / "given").packed, 100_000, []

    async def request(method, path, body=None):
        blob = packed.blob(path.partition("?")[0].rpartition("/")[2])
        sizes.append(len(blob))
        return blob

    vault = VaultClient(None, None)
    vault.line.request = request
    with suppress(TimeoutError):
        async with asyncio.timeout(9):
            await vault.download_inputs("7", packed.bundle, BlobFolder(tmp_path / "cache"), rate=rate)
    assert sum(sizes) <= 10 * rate


@open_bug("bug 421: a heavy job on a host that lends every core is saved too seldom")
def test_a_heavy_job_among_busy_hosts_is_saved_within_a_quarter_of_an_hour():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n}", 2, spare_disk=40_000 * MIB) for n in range(3)))
    heavy = replace(LONG, size=2000 * MIB, delta_size=2000 * MIB, step_seconds=10)
    pool.submit(replace(LONG, step_seconds=100, safe_every=0), array=5)
    job = pool.saved_job(heavy, 300, checkpoint_every=None)
    for _ in range(3):
        pool.until_saved(job, 900)


@open_bug("bug 423: a drained job whose copy needs over two minutes never moves")
def test_a_large_job_leaves_a_drained_host_across_a_thin_uplink():
    pool = Pool((*grid("north", 1, 1), *STORES, *SOUTH), plans(MIB), replica_share=0.0)
    [job] = start_on_north(pool, replace(LONG, size=100 * MIB, step_seconds=10), checkpoint_every=600.0)
    runner = pool.runner(job)
    drain(pool, runner.node)
    pool.until(lambda: pool.runner(job) is not runner, 900)


@open_bug("bug 603: the fault simulation checks rule 13 only within a campus")
def test_the_oracle_objects_when_a_new_job_takes_a_far_slot_from_a_restore(monkeypatch):
    monkeypatch.setattr(Dispatcher, "_allowance", lambda self, intake: intake.openings)
    pool = Pool((*NORTH, *SOUTH))
    start_on_north(pool, *[LONG] * 6)
    on_south = [pool.saved_job() for _ in SOUTH]
    backlog = pool.submit(array=6)
    switch_off(pool, "north-a")
    pool.run(30)
    try:
        cancel(pool, *on_south[:2])
        pool.run(10)
    except Broken:
        return
    assert pool.status(backlog).counts == {"queued": 6}, "the oracle let that pass"
