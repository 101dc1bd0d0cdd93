"""What both back ends must do, and then what only etcd can get wrong."""

import asyncio
import random
import sqlite3
import threading
from contextlib import asynccontextmanager, closing, suppress
from functools import partial
from types import SimpleNamespace

import aiohttp
import pytest

from tests.addresses import free_address
from tidepool.broker.ledger import etcd, replica, spare
from tidepool.broker.ledger.etcd import EtcdLedger
from tidepool.broker.ledger.gateway import Gateway, open_gateway, put
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import TermLost, read_all, split_writes
from tidepool.broker.ledger.sqlite import PAGE_RECORDS, SqliteLedger
from tidepool.broker.replication.cluster import Cluster
from tidepool.broker.replication.cold_start import Found
from tidepool.broker.replication.process import (
    client_endpoint,
    listening,
    make_credentials,
    peer_url,
    running_etcd,
)
from tidepool.broker.replication.storage import Storage
from tidepool.broker.replication.upkeep import Upkeep
from tidepool.broker.tasks import cancel_all, first_of, until
from tidepool.config.node_file import NodeFile
from tidepool.model.errors import Code, TidepoolError
from tidepool.net.http import client_session
from tidepool.net.tls import client_context
from tidepool.node.create import found_pool


@asynccontextmanager
async def one_member(path, address=None, secret=b"s" * 32, **settings):
    address = address or free_address()
    credentials = make_credentials(path / "keys", secret, address.partition(":")[0])
    place = {"NAME": "one", "INITIAL_CLUSTER": f"one={peer_url(address)}", **listening(address, address)}
    open_one = partial(open_gateway, client_context(credentials), None, lambda: [client_endpoint(address)])
    async with open_one() as gateway, running_etcd(Storage(path).etcd, credentials, place | settings):
        cluster = Cluster(gateway)
        cluster.open_another = open_one
        while True:
            with suppress(Unanswered):
                await cluster.found(Found(address, 1, {address: "one"}), [])
                break
        await cluster.open()
        yield cluster


def ledger_on(cluster, address="me:1", through=None, refuses=lambda _: False):
    return EtcdLedger(through or cluster.gateway, cluster.open_another, address, lambda _: None, refuses)


@asynccontextmanager
async def open_sqlite(path):
    with closing(SqliteLedger(path / "ledger.sqlite")) as ledger:
        yield ledger


@asynccontextmanager
async def open_etcd(path):
    async with one_member(path) as cluster:
        yield ledger_on(cluster)


both = pytest.mark.parametrize("open_ledger", [open_sqlite, open_etcd])


@both
async def test_the_next_term_reads_what_the_last_one_left(open_ledger, tmp_path):
    async with open_ledger(tmp_path) as ledger:
        term = await ledger.take()
        assert await read_all(term) == []
        await term.write({"b": b"1", "a": b"", "gone": b"2", "é/\U0001f30a": b"\0\xff"})
        await term.write({"b": b"3", "gone": None, "never there": None})
        await term.confirm()
        later = await ledger.take()
        assert later.id != term.id
        assert await read_all(later) == [("a", b""), ("b", b"3"), ("é/\U0001f30a", b"\0\xff")]


@both
async def test_an_ended_term_can_do_nothing(open_ledger, tmp_path):
    async with open_ledger(tmp_path) as ledger:
        ended = await ledger.take()
        await ended.write({"kept": b"1"})
        current = await ledger.take()
        for step in (
            ended.write({"kept": None, "new": b"2"}),
            ended.confirm(),
            read_all(ended),
            ended.hold(),
        ):
            with pytest.raises(TermLost):
                await step
        assert await read_all(current) == [("kept", b"1")]


@both
async def test_many_records_and_large_ones_come_back_in_order(open_ledger, tmp_path):
    chance = random.Random(1)
    records = [(f"{number:05}", chance.randbytes(40)) for number in range(2 * PAGE_RECORDS + 1)]
    records += [(f"large{number:02}", chance.randbytes(500 << 10)) for number in range(24)]
    async with open_ledger(tmp_path) as ledger:
        term = await ledger.take()
        for writes in split_writes(records):
            await term.write(writes)
        assert await read_all(term) == records


def test_an_unknown_format_is_refused_untouched(tmp_path):
    path = Storage(tmp_path).sqlite
    with closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 99")
    (path.parent / "format").write_text("99")
    before = path.read_bytes()
    for opening in (lambda: SqliteLedger(path), lambda: Storage(tmp_path)):
        with pytest.raises(TidepoolError) as refusal:
            opening()
        assert refusal.value.code is Code.UNKNOWN_FORMAT
    assert path.read_bytes() == before


def test_no_other_user_of_the_machine_can_read_the_ledger(tmp_path):
    tmp_path.chmod(0o755)
    Storage(tmp_path)
    assert not tmp_path.stat().st_mode & 0o077


async def test_a_write_to_a_full_disk_ends_the_term_and_leaves_no_part_of_itself(tmp_path):
    async with open_sqlite(tmp_path) as ledger:
        term = await ledger.take()
        await term.write({"kept": b"1"})
        await ledger.transact(lambda database: database.execute("PRAGMA max_page_count = 8").fetchall())
        with pytest.raises(TermLost, match="full"):
            await term.write({"kept": b"2", "large": bytes(1 << 20)})
        assert await read_all(await ledger.take()) == [("kept", b"1")]


async def test_only_a_run_of_quick_small_commits_may_hold_up_the_loop(tmp_path, monkeypatch):
    now = 0.0
    monkeypatch.setattr("tidepool.broker.ledger.sqlite.time", SimpleNamespace(monotonic=lambda: now))

    async def is_on_loop(takes=0.0, is_small=True):
        def work(_):
            nonlocal now
            now += takes
            return threading.current_thread()

        return await ledger.transact(work, is_small=is_small) is threading.current_thread()

    async with open_sqlite(tmp_path) as ledger:
        assert [await is_on_loop() for _ in range(3)] == [False, True, True]
        assert [await is_on_loop(takes=0.002) for _ in range(3)] == [True, False, False]
        assert [await is_on_loop(is_small=each) for each in (True, False, True)] == [False, False, False]
        now += 1
        assert not await is_on_loop()


@pytest.mark.parametrize("sound_bytes", [0, 4096])
async def test_a_damaged_file_is_named_with_the_remedy(tmp_path, sound_bytes):
    async with open_sqlite(tmp_path):
        path = tmp_path / "ledger.sqlite"
    path.write_bytes(path.read_bytes()[:sound_bytes].ljust(path.stat().st_size, b"?"))
    with pytest.raises(TidepoolError, match="backup restore"):
        spare.mend(path)


class LosesFirstAnswers:
    """Sends every transaction twice, as a hedged request may, and can send them all again later."""

    def __init__(self, gateway):
        self.sent = []
        self._gateway = gateway

    async def transact(self, *arguments, **options):
        self.sent.append((arguments, options))
        await self._gateway.transact(*arguments, **options)
        return await self._gateway.transact(*arguments, **options)


async def test_a_write_that_is_repeated_or_arrives_late_is_applied_once(tmp_path):
    async with one_member(tmp_path) as cluster:
        lossy = LosesFirstAnswers(cluster.gateway)
        term = await ledger_on(cluster, through=lossy).take()
        await term.write({"key": b"old"})
        await term.write({"key": b"new"})
        for arguments, options in reversed(lossy.sent):
            await cluster.gateway.transact(*arguments, **options)
        assert await read_all(term) == [("key", b"new")]


async def test_of_two_that_saw_one_vacancy_only_the_first_takes_it(tmp_path):
    async with one_member(tmp_path) as cluster:
        first, second = ledger_on(cluster, "first:1"), ledger_on(cluster, "second:1")
        await first.vacancy()
        await second.vacancy()
        term = await first.take()
        with pytest.raises(TermLost):
            await second.take()
        await term.confirm()


async def test_a_leader_whose_port_is_shut_is_not_waited_for_once_it_stops_beating(tmp_path, monkeypatch):
    now, polls = 0.0, 0

    def clock():
        nonlocal polls
        polls += 1
        return now

    async def is_seen_vacant():
        goal = polls + 3
        await until(lambda: vacancy.done() or polls > goal)
        return vacancy.done()

    monkeypatch.setattr(etcd, "time", SimpleNamespace(monotonic=clock))
    monkeypatch.setattr(etcd, "POLL_SECONDS", 0.01)
    async with one_member(tmp_path) as cluster:
        await ledger_on(cluster, "leader:1").take()
        shut = {"leader:1"}
        vacancy = asyncio.create_task(ledger_on(cluster, refuses=shut.__contains__).vacancy())
        assert not await is_seen_vacant()
        shut.clear()
        now += (etcd.ENDED_SECONDS + etcd.SILENCE_SECONDS) / 2
        assert not await is_seen_vacant()
        shut.add("leader:1")
        assert await is_seen_vacant()


async def test_a_member_that_never_answers_is_passed_over(tmp_path):
    address, held = free_address(), []
    paused = await asyncio.start_server(lambda _, writer: held.append(writer), "127.0.0.1", 0)
    async with one_member(tmp_path, address) as cluster:
        endpoints = [f"127.0.0.1:{paused.sockets[0].getsockname()[1]}", client_endpoint(address)]
        term = await ledger_on(cluster, through=Gateway(cluster.gateway._session, lambda: endpoints)).take()
        await term.confirm()
    assert held
    for writer in held:
        writer.close()
    paused.close()


async def test_a_killed_members_disk_shows_its_last_write_unaided(tmp_path):
    async with one_member(tmp_path) as cluster:
        term = await ledger_on(cluster).take()
        for number in range(20):
            await term.write({"last": b"%d" % number})
    salvage = await Storage(tmp_path).salvage({})
    assert salvage.records == [("last", b"19")]
    assert await Storage(tmp_path).salvage({}) == salvage


def two_members(path):
    addresses = {"one": free_address(), "two": free_address()}
    cluster = ",".join(f"{name}={peer_url(address)}" for name, address in addresses.items())
    return [
        one_member(path / name, address, NAME=name, INITIAL_CLUSTER=cluster)
        for name, address in addresses.items()
    ]


async def test_a_member_without_a_quorum_confirms_no_term(tmp_path, monkeypatch):
    """For all that it knows, the others have begun a later one."""
    staying, leaving = two_members(tmp_path)
    may_leave = asyncio.Event()

    async def leave():
        async with leaving:
            await may_leave.wait()

    left = asyncio.create_task(leave())
    async with staying as cluster:
        term = await ledger_on(cluster).take()
        await term.confirm()
        may_leave.set()
        await left
        monkeypatch.setattr("tidepool.broker.ledger.gateway.PATIENCE_SECONDS", 0.5)
        with pytest.raises(TermLost):
            await term.confirm()


@pytest.mark.parametrize("sealed_by", ["its seal", "the next write", "a confirmation"])
async def test_both_disks_of_a_majority_show_the_last_write_unaided(tmp_path, sealed_by):
    """Without its seal, the write is on both disks, but neither knows that it was committed."""
    members = two_members(tmp_path)
    first = asyncio.Future()

    async def run(member):
        async with member as running:
            if member is members[0]:
                first.set_result(running)
            await asyncio.Event().wait()

    async def write():
        term = await ledger_on(await first).take()
        for number in range(20):
            await (term.write if sealed_by == "its seal" else term.stage)({"last": b"%d" % number})
        if sealed_by == "the next write":
            await term.stage({"absent": None})
        if sealed_by == "a confirmation":
            await term.confirm()

    await first_of(*map(run, members), write())
    for name in ("one", "two"):
        assert (await Storage(tmp_path / name).salvage({})).records == [("last", b"19")]


async def test_a_ruined_disk_counts_as_empty(tmp_path):
    async with one_member(tmp_path):
        pass
    for log in Storage(tmp_path).etcd.rglob("*.wal"):
        log.write_bytes(random.Random(1).randbytes(4096))
    assert await Storage(tmp_path).salvage({}) is None


async def test_the_pools_own_certificates_do_not_open_etcd(tmp_path):
    address = free_address()
    folder = found_pool(tmp_path / "broker", "broker", "campus", NodeFile(address))
    async with one_member(tmp_path, address, folder.pool_keys().secret):
        member = client_context(folder.credentials)
        member.load_verify_locations(tmp_path / "keys" / "ca.pem")
        async with client_session(member) as session:
            for url in (f"https://{client_endpoint(address)}", peer_url(address)):
                with pytest.raises(aiohttp.ClientConnectionError):
                    await session.get(f"{url}/version")


async def test_a_ledger_that_reached_its_quota_takes_writes_again(tmp_path):
    async with one_member(tmp_path, QUOTA_BACKEND_BYTES=str(2 << 20)) as cluster:
        write = {"success": [put(b"record/key", bytes(100 << 10))]}
        with pytest.raises(Unanswered, match="space exceeded"):
            while True:
                await cluster.gateway.ask_once("kv/txn", write, object)
        await Upkeep(cluster, peers=None).tend_space()
        term = await ledger_on(cluster).take()
        await term.write({"key": b"fits"})
        assert await read_all(term) == [("key", b"fits")]


@asynccontextmanager
async def following(cluster):
    follower = ledger_on(cluster, "follower:1")
    task = asyncio.create_task(follower.replica.keep_current())
    follower.replica.want()
    await until(lambda: follower.replica._pairs is not None)
    try:
        yield follower
    finally:
        await cancel_all([task])


async def test_a_follower_takes_over_without_reading_and_misses_no_write(tmp_path, monkeypatch):
    async with one_member(tmp_path) as cluster:
        term = await ledger_on(cluster).take()
        await term.write({"changed": b"1", "gone": b"2", "kept": b"3"})
        async with following(cluster) as follower:
            await term.write({"changed": b"4", "gone": None, "empty": b"", "large": bytes(900 << 10)})
            monkeypatch.setattr(replica, "CATCH_UP_SECONDS", 60)
            with monkeypatch.context() as patch:
                patch.delattr(etcd, "_read_side_by_side")
                records = await read_all(later := await follower.take())
            assert records == [("changed", b"4"), ("empty", b""), ("kept", b"3"), ("large", bytes(900 << 10))]
            await later.write({"large": None})
            assert await read_all(later) == records[:3]


async def test_a_follower_whose_copy_has_fallen_behind_reads_the_ledger(tmp_path, monkeypatch):
    async def hung(*_):
        yield await asyncio.Future()

    monkeypatch.setattr(Gateway, "watch", hung)
    async with one_member(tmp_path) as cluster:
        term = await ledger_on(cluster).take()
        await term.write({"key": b"old"})
        async with following(cluster) as follower:
            await term.write({"key": b"new"})
            assert await read_all(await follower.take()) == [("key", b"new")]
