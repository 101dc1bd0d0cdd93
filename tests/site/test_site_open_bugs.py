"""What the controller should do, and does not yet."""

import asyncio
import os
from contextlib import suppress

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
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
