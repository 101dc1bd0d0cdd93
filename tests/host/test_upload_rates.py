"""Large output and results go to the vault at the rate that the controller grants."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tests.exits import exit_after
from tests.host.test_host_agent import QUEUED, SPEC, pool  # noqa: F401
from tidepool.host.instance import uploads
from tidepool.host.instance.worker import Worker
from tidepool.host.servers import link
from tidepool.host.servers.vault_line import VaultLine
from tidepool.model.host_messages import ANY_RATE, Due, Holding, SetResultRate, TurnAway

pytestmark = pytest.mark.timeout(60)


@pytest.mark.parametrize(
    "script",
    [
        f"{exit_after('head -c 100000 /dev/urandom')}; sleep 600",
        "head -c 100000 /dev/urandom",
        "head -c 100000 /dev/urandom > result",
    ],
)
async def test_a_large_upload_waits_for_its_rate(pool, monkeypatch, script):  # noqa: F811
    sent = asyncio.Event()

    async def request(self, method, path, body=None):
        sent.set()
        await asyncio.sleep(600)

    monkeypatch.setattr(VaultLine, "request", request)
    monkeypatch.setattr(uploads, "UNGRANTED_RATE", 1)
    host = await pool.start("a", await pool.controller())
    await host.run(QUEUED, replace(SPEC, command=("sh", "-c", script)))
    holding = await host.says(Holding, lambda held: held.instance.uploading)
    assert holding.instance.uploading >= 100_000
    await asyncio.sleep(0.3)
    assert not sent.is_set()
    host.channel.send(SetResultRate("7", ANY_RATE))
    await asyncio.wait_for(sent.wait(), 30)


async def test_an_upload_that_was_making_way_goes_on_once_no_controller_is_left(pool, monkeypatch):  # noqa: F811
    sent = asyncio.Event()

    async def request(self, method, path, body=None):
        sent.set()
        await asyncio.sleep(600)

    monkeypatch.setattr(VaultLine, "request", request)
    monkeypatch.setattr(link, "SUMMONS_SECONDS", 0.2)
    monkeypatch.setattr(uploads, "UNGRANTED_RATE", 1)
    host = await pool.start("a", site := await pool.controller())
    await host.run(QUEUED, replace(SPEC, command=("sh", "-c", "head -c 100000 /dev/urandom")))
    await host.says(Holding, lambda held: held.instance.uploading)
    host.channel.send(SetResultRate("7", 2))
    monkeypatch.setattr(uploads, "UNGRANTED_RATE", 1 << 20)
    await asyncio.sleep(0.5)
    assert not sent.is_set()
    site.first_message = TurnAway("It serves no campus.")
    host.channel.close("it is going down")
    await asyncio.wait_for(sent.wait(), 20)


async def is_sent_without_a_grant(pool, monkeypatch, script, **needs):  # noqa: F811
    sent = asyncio.Event()

    async def request(self, method, path, body=None):
        sent.set()
        await asyncio.sleep(600)

    monkeypatch.setattr(VaultLine, "request", request)
    monkeypatch.setattr(uploads, "UNGRANTED_RATE", 1)
    host = await pool.start("a", await pool.controller())
    script = f"{exit_after(script)}; sleep 600"
    record = replace(QUEUED, needs=replace(QUEUED.needs, **needs))
    await host.run(record, replace(SPEC, command=("sh", "-c", script), **needs))
    with suppress(TimeoutError):
        await asyncio.wait_for(sent.wait(), 30)
    return sent.is_set()


async def test_output_is_paced_by_what_it_packs_into(pool, monkeypatch):  # noqa: F811
    assert await is_sent_without_a_grant(pool, monkeypatch, "yes | head -c 1M")


@pytest.mark.parametrize("files", [0, 14])
async def test_a_job_whose_output_nears_its_disk_waits_for_the_upload(pool, monkeypatch, files):  # noqa: F811
    """Whose rate holds all the same. The job has no exit left to wait at."""
    sent, refused, may_print = asyncio.Event(), asyncio.Event(), Worker._may_print
    loop = asyncio.get_running_loop()

    async def request(self, method, path, body=None):
        sent.set()
        await asyncio.sleep(600)

    def watched(worker):
        if not (answer := may_print(worker)):
            loop.call_soon_threadsafe(refused.set)
        return answer

    monkeypatch.setattr(VaultLine, "request", request)
    monkeypatch.setattr(Worker, "_may_print", watched)
    monkeypatch.setattr(uploads, "UNGRANTED_RATE", 1)
    script = f"head -c {files}M /dev/zero > table; until [ -e $TIDEPOOL_DUE ]; do sleep 0.05; done; "
    script = exit_after(f"{script}head -c 100000 /dev/urandom")
    script += "; while :; do head -c 300K /dev/urandom; sleep 0.05; done"
    host = await pool.start("a", await pool.controller())
    record = replace(QUEUED, needs=replace(QUEUED.needs, disk=20 << 20))
    await host.run(record, replace(SPEC, command=("sh", "-c", script), disk=20 << 20))
    host.channel.send(Due("7", 1, 1, 0.0, 3600.0))
    await asyncio.wait_for(refused.wait(), 30)
    assert not sent.is_set()
    host.channel.send(SetResultRate("7", ANY_RATE))
    await asyncio.wait_for(sent.wait(), 30)


async def test_small_uploads_are_booked_once_they_pass_their_allowance():
    announced = []
    each_one = uploads.Uploads(announced.append, lone_rate=100_000)
    for _ in range(3):
        with each_one.of(8000) as pacer:
            await pacer.pay(8000)
    assert announced == [8000, 0]


async def test_an_upload_that_nobody_paces_keeps_to_its_part_of_the_labs_budget():
    with uploads.Uploads(is_alone=lambda: True, lone_rate=50_000).of(1 << 20) as pacer:
        pacer.try_admit(1 << 20)
        assert pacer.rate == 50_000


async def test_a_save_is_brought_forward_by_as_much_output_as_the_controller_says(pool, monkeypatch):  # noqa: F811
    async def request(self, method, path, body=None):
        await asyncio.sleep(600)

    monkeypatch.setattr(VaultLine, "request", request)
    script = exit_after("until [ -e $TIDEPOOL_DUE ]; do head -c 20000 /dev/urandom; sleep 0.2; done")
    script += "; sleep 600"
    host = await pool.start("a", await pool.controller())
    await host.run(QUEUED, replace(SPEC, command=("sh", "-c", script)))
    host.channel.send(Due("7", 1, 1, 3600.0, 3600.0, most_output=100_000))
    await asyncio.wait_for(host.says(Holding, lambda held: held.instance.uploading), 30)


@pytest.mark.parametrize("other", [0, 50_000])
async def test_an_upload_follows_its_rate_after_another_has_come_and_gone(other):
    """As the capture of a slow end does, while the results wait."""
    announced = []
    both = uploads.Uploads(announced.append)
    with both.of(1 << 20) as results:
        both.set_rate(0)
        waiting = asyncio.ensure_future(results.pay(1 << 20))
        await asyncio.sleep(0)
        with both.of(other) as output:
            both.set_rate(1000)
            assert output.rate == results.rate == 1000
        assert both.is_under_way and 0 not in announced
        both.set_rate(ANY_RATE)
        await asyncio.wait_for(waiting, 10)
    assert (announced[0], announced[-1], both.is_under_way) == (1 << 20, 0, False)
