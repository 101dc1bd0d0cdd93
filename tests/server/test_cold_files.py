"""Finished jobs' records leave etcd for the vault, and nobody can tell."""

import asyncio
import random
import secrets
import shutil
from types import SimpleNamespace

import pytest

from tidepool.broker.backup.take import read_ledger
from tidepool.broker.cold_files import VaultStore
from tidepool.broker.core.schema import LedgerRows
from tidepool.broker.ledger import cold
from tidepool.broker.ledger.interface import TermLost, read_all
from tidepool.broker.peers import BrokerPeers, Roster
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec

KEYS = [f"job/{number}" for number in range(40)]


class World:
    """A ledger, a vault and a leader in one. `model` is what the ledger must read as."""

    id, gather_seconds, settle, confirm = "term", 0.0, None, None

    def __init__(self, seed):
        self.random, self.files, self.writes = random.Random(seed), {}, 0
        self.records, self.model = {"format": b"1"}, {"format": b"1"}
        self.most_files = 0

    async def pages(self):
        yield sorted(self.records.items())

    async def stage(self, writes):
        self.records = {key: value for key, value in (self.records | writes).items() if value is not None}
        self.writes += 1

    async def read(self, name):
        await self.change()
        return self.files[name]

    async def write(self, name, blob):
        self.files[name] = blob
        await self.change()

    def is_ready(self):
        return True

    is_wanted = is_ready

    def is_dormant(self, key):
        return key in KEYS

    def sequence(self):
        return self.writes

    def ask_for_a_write(self):
        self.asked = asyncio.ensure_future(self.change(may_die=False))

    async def change(self, may_die=True):
        if self.term is None:
            return
        values = [None, self.random.randbytes(4), self.random.randbytes(4)]
        writes = {key: self.random.choice(values) for key in self.random.sample(KEYS, 2)}
        self.model = {key: value for key, value in (self.model | writes).items() if value is not None}
        await self.term.stage(writes)
        self.files = {
            name: blob for name, blob in self.files.items() if not self.term.has_let_go(name, self.writes)
        }
        self.most_files = max(self.most_files, sum(key.startswith("cold/") for key in self.records))
        if may_die and self.random.random() < 0.1:
            raise TermLost

    async def lead(self):
        self.term, term = None, cold.ColdTerm(self, self)
        assert await read_all(term) == sorted(self.model.items())
        self.term = term


@pytest.fixture
def small_files(monkeypatch):
    for name, value in {"FILE_RECORDS": 5, "KEPT_SECONDS": 0, "THAW_SECONDS": 0}.items():
        monkeypatch.setattr(cold, name, value)
    monkeypatch.setattr("tidepool.broker.tasks.POLL_SECONDS", 0)


@pytest.mark.parametrize("seed", range(10))
async def test_the_ledger_reads_the_same_whenever_its_leader_dies(small_files, seed):
    world = World(seed)
    for _ in range(25):
        await world.lead()
        with pytest.raises(TermLost):
            while True:
                await world.change()
                await world.term.tend(world)
    assert world.most_files > 2


async def test_a_part_of_the_ledger_is_never_taken_for_all_of_it(small_files):
    async def lost(_name):
        raise TidepoolError(Code.NOT_FOUND, "No broker has it.")

    world = World(0)
    await world.lead()
    await world.term.stage(dict.fromkeys(KEYS, b"over"))
    world.random.random = lambda: 0.5
    await world.term.tend(world)
    with pytest.raises(TidepoolError, match="format is version 2"):  # as 0.3.0 says, too
        LedgerRows(world.records.items())
    world.read = lost
    with pytest.raises(cold.FileUnreadable):
        await world.lead()


async def test_a_new_leader_too_keeps_a_file_that_a_backup_may_be_about_to_read():
    world = World(0)
    await world.lead()
    assert not world.term.has_let_go(f"1-{'0' * 64}", sequence=2)


@pytest.mark.parametrize("third", ["answers", "is silent"])
def test_files_are_made_only_while_every_broker_can_read_them(tmp_path, third):
    peers = BrokerPeers(SimpleNamespace(path=tmp_path, address="a:1", brokers=(), name="a"), None)
    peers.roster = Roster(1, {name: f"{name}:1" for name in "abc"}, replicated=True)
    new = peers._report()
    peers.reports = {"b:1": new} | ({"c:1": new} if third == "answers" else {})
    assert VaultStore(None, peers).is_ready() == (third == "answers")


async def test_no_file_is_made_until_the_brokers_are_ready(small_files):
    world = World(0)
    world.is_ready = lambda: False
    await world.lead()
    await world.term.stage(dict.fromkeys(KEYS, b"over"))
    await world.term.tend(world)
    assert not world.files and world.records["format"] == b"1"


def test_cold_jobs_outlast_failovers_wiped_disks_and_backups_and_can_be_removed(brokers, tidepool, tmp_path):
    def in_etcd():
        records = asyncio.run(read_ledger(pool.folder(pool.leader())))
        return sum(len(value) for _, value in records), sum(key.startswith("cold/") for key, _ in records)

    def check(*names):
        with pool.client(*names) as client:
            assert {job.id: client.spec(job.id).env for job in client.jobs()} == wanted

    pool, wanted = brokers(3), {}
    with pool.client() as client:
        for _ in range(90):  # 64 in a volume, and the rest by themselves
            spec = JobSpec(("true",), env={"NOISE": secrets.token_hex(20_000)})
            wanted[job := client.submit(spec)] = spec.env
            client.cancel(job)
    pool.eventually(lambda: in_etcd()[0] < 1.2 * cold.FILE_BYTES and in_etcd()[1] >= 2)
    with pool.client() as client:
        client.remove(gone := min(wanted))
        del wanted[gone]
    pool.pool.kill(pool.leader())
    check()

    pool.pool.kill(*pool.names)
    pool.pool.wipe("broker1")
    pool.pool.start(*pool.names)
    pool.wait_until_ready()
    check()

    folder = pool.folder("broker1").path
    tidepool("backup", "take", folder, tmp_path / "backup")
    with pool.client() as client:
        for job in wanted:
            client.remove(job)
    pool.eventually(lambda: in_etcd()[1] == 0 and in_etcd()[0] < 100_000)
    pool.pool.kill(*pool.names)
    shutil.rmtree(folder)
    tidepool("backup", "restore", tmp_path / "backup", folder, "--backup-only")
    pool.pool.start("broker1")
    tidepool("brokers", "--wait", "--timeout", "60s", config=folder / "admin.toml")
    pool.wait_until_ready("broker1")
    check("broker1")


def test_a_pool_that_has_lost_a_cold_file_says_so_and_goes_on_once_it_is_back(brokers, tmp_path):
    def files_of(name):
        return pool.folder(name).data / "vault/users/tidepool"

    pool = brokers(3)
    with pool.client() as client:
        for number in range(64):
            spec = JobSpec(("true",), name=f"cold-{number}", env={"NOISE": secrets.token_hex(20_000)})
            pool.acknowledged[spec.name] = job = client.submit(spec)
            client.cancel(job)
    pool.eventually(
        lambda: "cold/" in str([key for key, _ in asyncio.run(read_ledger(pool.folder("broker1")))])
    )
    pool.pool.kill(*pool.names)
    for name in pool.names:
        files_of(name).rename(tmp_path / name)
    pool.pool.start(*pool.names)
    pool.eventually(
        lambda: any("No broker has an intact" in pool.status(name)["state"] for name in pool.names)
    )
    (tmp_path / "broker2").rename(files_of("broker2"))
    pool.wait_until_ready()
    pool.check_nothing_is_lost()
