import asyncio
from pathlib import Path

from tidepool.node import running

BLOCK_KIB = 64  # too small to be mapped by itself


def resident_kib():
    return int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0])


def test_a_server_gives_back_the_holes_in_its_heap():
    async def collect():
        running._collect_now_and_then()

    blocks = [b"x" * (BLOCK_KIB << 10) for _ in range(1000)]
    del blocks[::2]
    before = resident_kib()
    asyncio.run(collect())
    assert before - resident_kib() > len(blocks) * BLOCK_KIB / 2
