"""Saving borrows the memory that jobs do not use, and gives it back when they grow."""

import asyncio
from types import SimpleNamespace

import pytest

from tests.checkpoint.copy_helpers import JOB, MIB, describe, new_store, noise, push, restored
from tidepool.checkpoint.capture import outlook
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.exchange import keep
from tidepool.drivers.interface import Use
from tidepool.drivers.sandbox.guards import host_memory
from tidepool.host import memory_budget
from tidepool.host.mishaps import Mishaps
from tidepool.host.store_adapter import StoreAdapter
from tidepool.model.spec import Resources

PROMISED, STATE = 32 * MIB, 12 * MIB


class Host:
    """All of its lent memory is promised to one job."""

    def __init__(self, folder):
        self.folder, self.used, self.unused, self.measures, self.tasks = folder, 4 * MIB, 0, 0, set()
        self.store = new_store(folder / "store")
        self.budget = StoreAdapter(self.store, self.spawn, self.tell, lambda _: True, Mishaps()).memory
        self.launch = SimpleNamespace(
            job=JOB, limits=Resources(PROMISED), memory_room=0, use=Use(measure=self.measure)
        )

    def measure(self):
        self.measures += 1
        return self.used

    def spawn(self, work):
        self.tasks.add(task := asyncio.create_task(work))
        return task

    def tell(self, event):
        self.unused = getattr(event, "size", self.unused)
        self.budget.divide(self.unused)

    def tracker(self, name):
        (work := self.folder / name).mkdir()
        (work / "state").write_bytes(noise(STATE))
        return Tracker(JOB, work, self.folder)

    async def capture(self, tracker, number=1):
        await self.budget.make_room(tracker, STATE, STATE)
        with self.budget.granting(tracker) as memory:
            snapshot, sealed = tracker.capture(None, Limits(memory)).seal(1, number)
        self.store.lend(JOB, snapshot)
        return sealed.checkpoint


@pytest.fixture
async def host(tmp_path, monkeypatch):
    monkeypatch.setattr(outlook, "SMALL_BYTES", 0)
    for name, value in (("LEAST_HELD_BYTES", MIB), ("UNNOTICED_BYTES", MIB), ("EXPECTED_SECONDS", 0)):
        monkeypatch.setattr(memory_budget, name, value)
    monkeypatch.setattr(host_memory, "fill_rate", lambda cores: 60 * MIB)  # so the margin is 8 MiB
    monkeypatch.setattr(host_memory, "bytes_in_use", lambda: host.used)
    host = Host(tmp_path)
    host.spawn(host.budget.keep_watch())
    with host.budget.borrowing_from("ticket", host.launch):
        yield host
    for task in host.tasks:
        task.cancel()


async def until(condition):
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.01)


async def test_a_capture_in_borrowed_memory_moves_to_the_disk_when_the_job_grows_and_is_still_exact(
    host, tmp_path
):
    checkpoint = await host.capture(tracker := host.tracker("work"))
    assert (host.unused, tracker.held.memory_bytes, tracker.held.file_bytes) == (20 * MIB, STATE, 0)
    host.used = 20 * MIB
    await until(lambda: tracker.held.memory_bytes == 5 * MIB)
    host.used = PROMISED
    await until(lambda: tracker.held.memory_bytes == MIB)
    await asyncio.to_thread(push, host.store, holder := new_store(tmp_path / "holder"), checkpoint)
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(tmp_path / "work")


async def test_pages_that_move_to_the_disk_keep_to_its_limit(host):
    await host.capture(tracker := host.tracker("work"))
    host.budget.limit_overflow(3 * MIB)
    host.used = PROMISED
    await until(lambda: tracker.held.file_bytes >= 3 * MIB)
    await asyncio.sleep(3 * memory_budget.LOOK_SECONDS[0])
    assert tracker.held.file_bytes == 3 * MIB
    host.budget.limit_overflow(STATE)
    await until(lambda: tracker.held.memory_bytes == MIB)


async def test_what_a_job_once_took_is_not_borrowed_again(host):
    for host.used in (20 * MIB, MIB):
        await host.budget.expect(PROMISED)
        assert host.unused == 4 * MIB


async def test_growth_since_the_last_measure_is_not_granted(host):
    await host.budget.make_room(tracker := host.tracker("work"), STATE, STATE)
    host.used += 15 * MIB
    with host.budget.granting(tracker) as memory:
        assert memory == 7 * MIB


async def test_two_runners_are_never_granted_the_same_memory(host):
    one, other = host.tracker("one"), host.tracker("other")
    await host.budget.make_room(one, STATE, STATE)
    with host.budget.granting(one) as first, host.budget.granting(other) as second:
        assert (first, second) == (21 * MIB, MIB)


async def test_another_runners_cache_gives_way_to_a_capture_and_so_do_drafts(host, tmp_path):
    one, other = host.tracker("one"), host.tracker("other")
    await host.budget.make_room(one, STATE, STATE)
    one.prepare(STATE, STATE)
    assert one.held.memory_bytes == STATE
    host.store.drop(JOB, await host.capture(other, 2))
    assert (one.held.memory_bytes, other.held.file_bytes) == (0, 0)

    other.shrink()
    host.tell(None)
    (peer := new_store(tmp_path / "peer")).lend(
        JOB, (sealed := host.tracker("far").capture(None).seal(1, 3))[0]
    )
    await asyncio.to_thread(push, peer, host.store, sealed[1].checkpoint, in_memory=True)
    await host.budget.make_room(one, STATE, STATE)
    await until(lambda: not host.store.memory_used())


async def test_jobs_are_not_measured_for_a_capture_that_borrows_nothing(host):
    host.budget.divide(2 * STATE)
    await host.capture(host.tracker("work"))
    assert not host.measures


async def test_a_capture_that_waits_to_be_sealed_is_counted_and_gives_its_memory_back(host, tmp_path):
    """It may wait for minutes, for the vault."""
    tracker, other = host.tracker("work"), host.tracker("other")
    await host.budget.make_room(tracker, STATE, STATE)
    with host.budget.granting(tracker) as memory:
        capture = tracker.capture(None, Limits(memory))
    with host.budget.granting(other) as left:
        assert left == 10 * MIB
    host.used = PROMISED
    await until(lambda: tracker.held.memory_bytes == MIB)
    snapshot, sealed = capture.seal(1, 1)
    assert tracker.held.memory_bytes == MIB
    keep(holder := new_store(tmp_path / "holder"), JOB, snapshot)
    found = [path.read_bytes() for path in restored(holder, sealed.checkpoint, tmp_path).iterdir()]
    assert found == [noise(STATE)]


async def test_a_runners_cache_gives_way_to_a_draft(host):
    await host.budget.make_room(tracker := host.tracker("work"), STATE, STATE)
    tracker.prepare(STATE, STATE)
    assert tracker.held.memory_bytes == STATE
    await host.budget.make_room_for_draft(STATE)
    assert tracker.held.memory_bytes == 0


async def test_a_capture_waits_while_another_that_is_not_yet_sent_takes_its_memory(host):
    checkpoint, other = await host.capture(one := host.tracker("one")), host.tracker("other")
    assert host.budget.is_worth_waiting(other, STATE)
    assert not host.budget.is_worth_waiting(one, 100 * STATE)
    host.store.drop(JOB, checkpoint)
    assert not host.budget.is_worth_waiting(other, STATE)


async def test_captures_take_turns_unless_their_patience_ends(host):
    admission, trackers = host.budget.admission, [host.tracker(name) for name in "abc"]
    turns = [host.spawn(admission.enter(each, 60, lambda: False)) for each in trackers]
    for count in (1, 2, 3):
        await until(lambda count=count: sum(turn.done() for turn in turns) >= count)
        await asyncio.sleep(0.01)
        assert sum(turn.done() for turn in turns) == count
        for each in trackers:
            admission.leave(each)
    await asyncio.wait_for(admission.enter(trackers[0], 0.01, lambda: True), 20)


async def test_a_guest_whose_sandbox_is_still_starting_lends_what_was_expected_of_it(host):
    """Or its host would find that the memory which it shares is in use, and send it away at once."""
    guest, told = SimpleNamespace(**vars(host.launch) | {"job": "guest", "use": Use()}), []
    host.budget._tell = told.append
    with host.budget.borrowing_from("guest's", guest, 4 * MIB, 16 * MIB):
        await host.budget.expect(PROMISED)
        assert not [each for each in told if each.job == "guest"]
        guest.use.measure = lambda: PROMISED
        await host.budget.expect(PROMISED)
        assert [each.size for each in told if each.job == "guest"] == [0]
