"""What the controller should do, and does not yet."""

import asyncio
import os
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.machine import Machine
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tidepool.broker.core.uplinks import Way
from tidepool.files import wire
from tidepool.files.results import pack_results
from tidepool.host.vault import VaultClient
from tidepool.model.fleet import CampusPlan
from tidepool.net.pacer import Pacer
from tidepool.policy.links import left_for_vaults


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


@open_bug("bug 422: a new controller cannot tell a clone from a host that has restarted")
def test_a_clone_that_reaches_a_new_controller_first_costs_its_twin_no_job():
    pool = Pool()
    twin = pool.runner(job := pool.saved_job())
    pool.machines["clone"] = clone = Machine(pool, twin.desktop, "clone")
    clone.disk = twin.disk.image()
    clone.start()
    [controller] = pool.controllers.values()
    pool.cut([twin.node], pool.controllers)
    controller.process.kill()
    controller.start()
    pool.run(5)
    pool.heal()
    pool.run(60)
    assert [run.machine for run in pool.starts(job)] == [twin]


@open_bug("bug 423: between brokers, results get only what saves leave of an uplink")
def test_saves_that_fill_an_uplink_make_way_for_results():
    plans = (CampusPlan("north", uplink=2 * MIB), CampusPlan("south"))
    pool = Pool((*grid("north", 1, 2), *grid("south", 2, 1)), plans, brokers=3)
    for name in ("south-a1", "south-b1"):
        pool.machines[name].lend(False)
    pool.run(1)
    jobs = [
        pool.submit(program)
        for program in (replace(LONG, size=100 * MIB), Program(30, safe_every=0, results_seconds=200))
    ]
    pool.until_state(jobs[0], "running")
    pool.until_state(jobs[1], "running")
    for name in ("south-a1", "south-b1"):
        pool.machines[name].lend(True)
    pool.until_state(jobs[1], "finishing")
    pool.run(10)
    way = Way("north", inward=False)
    rate = dict(pool.leader.uplinks.share("broker1", (way,)).rates)[way]
    assert rate > left_for_vaults(plans[0], 0) / 4
