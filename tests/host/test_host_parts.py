"""The agent's small parts, each alone."""

import asyncio
import threading

import pytest

from tidepool.files.spool_file import SpoolFile
from tidepool.host.instance.output import Spool
from tidepool.host.lending import owner
from tidepool.host.servers.memory import Known, Memory
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import MAX_TAIL_BYTES, Welcome
from tidepool.model.job import Head, Output, SegmentReceipt, Stamp, Stream
from tidepool.net.pacer import Pacer
from tidepool.node.checked_file import write_checked
from tidepool.tasks import in_thread


class FlakyVault:
    def __init__(self, failures=()):
        self.failures = list(failures)
        self.received = b""

    async def upload_output(self, job, epoch, stream, before, file, start, end, *, uploaded, seen, pacer):
        if self.failures:
            raise TidepoolError(self.failures.pop(), "no")
        self.received += file.read_bytes()[start:end]
        seen(file.read_bytes()[start:end])
        return [SegmentReceipt(stream, before, Head(before.length + end - start, "digest"), "seal")]


def append(spool, content):
    file = SpoolFile(spool.path(Stream.STDOUT))
    file.append(content)
    file.mark()
    file.close()
    return spool.positions()


async def test_output_goes_up_once_and_receipts_start_at_the_committed_head(tmp_path, monkeypatch):
    monkeypatch.setattr("tidepool.host.servers.retry.RETRY_SECONDS", 0)
    start, vault = Output(Head(100, "earlier")), FlakyVault([Code.UNAVAILABLE] * 3)
    spool = Spool("7", tmp_path, start, vault)
    first, _ = await spool.upload(1, append(spool, b"one"), start)
    _, both = await spool.upload(1, append(spool, b"two"), start)
    _, latest = await spool.upload(1, spool.positions(), first)
    assert vault.received == b"onetwo"
    assert [receipt.after.length for receipt in both] == [103, 106]
    assert latest == both[1:]
    assert spool.tail(Stream.STDOUT, 103) == (103, b"two")


async def test_uploaded_output_frees_its_disk_but_keeps_a_tail(tmp_path):
    spool = Spool("7", tmp_path, Output(), FlakyVault())
    await spool.upload(1, append(spool, b"x" * (4 << 20)), Output())
    assert spool.path(Stream.STDOUT).stat().st_blocks * 512 < 1 << 20
    assert spool.tail(Stream.STDOUT, 0) == ((4 << 20) - MAX_TAIL_BYTES, b"x" * MAX_TAIL_BYTES)


async def test_output_over_quota_is_not_retried(tmp_path):
    spool = Spool("7", tmp_path, Output(), FlakyVault([Code.OVER_QUOTA]))
    with pytest.raises(TidepoolError):
        await spool.upload(1, append(spool, b"one"), Output())


async def test_a_reclaim_reaches_a_running_agent_and_waits_for_a_stopped_one(tmp_path):
    wishes = asyncio.Queue()
    assert not owner.reclaim(tmp_path)
    with owner.obeying(tmp_path, wishes.put_nowait):
        assert await wishes.get() is False
        assert owner.lend(tmp_path)
        assert await wishes.get() is True
    assert not owner.lend(tmp_path)


async def test_the_highest_stamp_and_generation_outlast_the_agent(tmp_path):
    memory = Memory(tmp_path / "known.json")
    writer = asyncio.create_task(memory.keep_written())
    await asyncio.sleep(0)
    assert memory.accept(Welcome(5, ("site:1",), ("broker:1",)))
    memory.witness(Stamp(9, "term", "seal"))
    memory.witness(Stamp(8, "term", "seal"))
    writer.cancel()
    await asyncio.wait([writer])
    restarted = Memory(tmp_path / "known.json")
    assert not restarted.accept(Welcome(4, ("stale:1",), ()))
    assert (restarted.known.stamp.sequence, restarted.known.controllers) == (9, ("site:1",))


async def test_a_cancelled_caller_waits_for_its_thread():
    release = threading.Event()
    task = asyncio.create_task(in_thread(release.wait))
    for _ in range(3):
        await asyncio.sleep(0.01)
        task.cancel()
    assert not task.done()
    release.set()
    await asyncio.wait([task])
    assert task.cancelled()


async def test_the_pacer_keeps_to_a_rate_that_changes(pacers_clock):
    pacer = Pacer(1000)
    for _ in range(101):
        await pacer.admit(100)
    assert pacers_clock.now == pytest.approx(10, abs=0.1)
    pacer.rate = 100
    for _ in range(10):
        await pacer.admit(100)
    assert pacers_clock.now == pytest.approx(20, abs=0.1)


async def test_the_pacer_takes_up_a_higher_rate_at_once(pacers_clock):
    pacer, sleep = Pacer(10), pacers_clock.sleep
    await pacer.admit(100)

    async def sleep_while_it_rises(seconds):
        pacer.rate = 1_000_000
        await sleep(seconds)

    pacers_clock.sleep = sleep_while_it_rises
    await pacer.admit(100)
    assert pacers_clock.now < 0.03


async def test_a_transfer_that_makes_way_does_not_fall_silent_to_pay_for_its_last_piece(pacers_clock):
    pacer = Pacer(30_000_000)
    await pacer.admit(3_000_000)
    pacer.grant(8192)
    await pacer.admit(100)
    assert pacers_clock.now == pytest.approx(0.1, abs=0.02)


def test_no_flipped_bit_of_a_state_file_is_believed(memory_path):
    known, path = Known(15, Stamp(9, "term", "seal"), ("site:1",)), memory_path / "known.json"
    write_checked(path, known)
    content = path.read_bytes()
    for bit in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
        named = []
        assert (Memory(path, named.append).known, named) in [(known, []), (Known(), ["known.json"])]


@pytest.mark.parametrize("name", ["stdout", "stdout.marks"])
@pytest.mark.parametrize("harm", [lambda old: old[:-1], lambda old: old[:-1] + bytes([old[-1] ^ 1])])
async def test_a_damaged_spool_gives_no_receipts(tmp_path, name, harm):
    named = []
    spool = Spool("7", tmp_path, Output(), FlakyVault(), named.append)
    await spool.upload(1, append(spool, b"one"), Output())
    positions = append(spool, b"two")
    (tmp_path / name).write_bytes(harm((tmp_path / name).read_bytes()))
    with pytest.raises(OSError, match="damaged"):
        await spool.upload(1, positions, Output())
    assert named == ["the stdout of job 7"]
