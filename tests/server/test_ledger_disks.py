"""The ledger on a disk that is slow to read, full or failing."""

import asyncio
import mmap
import os
import shutil
import sqlite3
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing, suppress

import pytest

from tests.acceptance import test_file_systems
from tests.addresses import free_address
from tests.server.test_ledger_contract import one_member
from tidepool.broker.ledger import spare
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.ledger.etcd import barrier
from tidepool.broker.ledger.gateway import FEWEST_PAIRS, OUT_OF_RANGE, Range, delete, put
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.sqlite import SqliteLedger, create, files_of, renew_index
from tidepool.broker.replication.cluster import Cluster
from tidepool.broker.replication.process import (
    MemberStopped,
    client_endpoint,
    listening,
    make_credentials,
    running_etcd,
)
from tidepool.broker.replication.storage import Storage

make_disk = test_file_systems.make_disk


@pytest.mark.parametrize("compactions", [1, 2], ids=["once", "and in its catch-up"])
async def test_a_read_that_outlasts_etcds_history_still_shows_one_moment(tmp_path, compactions):
    expected = {b"r/%04d" % number: b"old" for number in range(FEWEST_PAIRS + 20)}
    async with one_member(tmp_path) as cluster:
        gateway, ask, asked = cluster.gateway, cluster.gateway.ask, []
        await gateway.transact([], [put(*pair) for pair in expected.items()])

        async def compact_after_the_first_page(path, body, *arguments, **options):
            if body.get("keys_only") and 0 < len(asked) < compactions:
                asked.append(body)
                done = await gateway.transact([], [put(b"r/0001", b"new")])
                await ask("kv/compaction", {"revision": str(done.header.revision), "physical": True}, object)
            answer = await ask(path, body, *arguments, **options)
            assert "min_mod_revision" not in body  # with which etcd ignores the limit as it loads
            if body.get("limit") and not asked:
                asked.append(body)
                changes = {b"r/0001": b"new", b"r/0001a": b"new", b"r/0110": b"new"}
                done = await gateway.transact(
                    [], [delete(b"r/0002"), *(put(*each) for each in changes.items())]
                )
                await ask("kv/compaction", {"revision": str(done.header.revision), "physical": True}, object)
                expected.update(changes)
                del expected[b"r/0002"]
            return answer

        gateway.ask = compact_after_the_first_page
        assert await gateway.snapshot(b"r/") == expected
        assert len(asked) == compactions


async def test_a_read_is_not_finished_at_an_earlier_revision_than_it_began(tmp_path):
    async with one_member(tmp_path) as cluster:
        gateway, ask, pages = cluster.gateway, cluster.gateway.ask, []
        await gateway.transact([], [put(b"r/%04d" % number, b"old") for number in range(FEWEST_PAIRS + 20)])
        earlier = await ask("kv/range", {"key": b"r/"}, Range)
        await gateway.transact([], [put(b"r/0001", b"new"), put(b"r/0110", b"new")])

        async def go_back_after_the_first_page(path, body, *arguments, **options):
            if pages and "limit" not in body:
                return earlier
            if pages and body["revision"] > earlier.header.revision:
                raise Unanswered("that revision is yet to come", OUT_OF_RANGE)
            if "limit" in body:
                pages.append(body)
            return await ask(path, body, *arguments, **options)

        gateway.ask = go_back_after_the_first_page
        with pytest.raises(Unanswered):
            await gateway.snapshot(b"r/")


def test_a_ledger_that_is_reopened_beside_a_scrub_keeps_its_index_and_its_locks(tmp_path, monkeypatch):
    create(path := tmp_path / "ledger.sqlite", with_checksum([("term/a-checked", b"\1")]))
    is_reading, has_reopened, select = threading.Event(), threading.Event(), spare.select_records

    def select_slowly(*arguments):
        if not is_reading.is_set():
            is_reading.set()
            has_reopened.wait(0.5)
        return select(*arguments)

    monkeypatch.setattr(spare, "select_records", select_slowly)
    with ThreadPoolExecutor() as thread:
        scrub = thread.submit(spare.is_damaged, path, 1)
        is_reading.wait()
        renew_index(path)
        spare.mend(path)
        with closing(SqliteLedger(path)):
            has_reopened.set()
            assert not scrub.result()
            for file in (path, tmp_path / "ledger.sqlite-shm"):
                lock = f"import fcntl; fcntl.lockf(open('{file}', 'r+b'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
                assert (
                    b"BlockingIOError"
                    in subprocess.run([sys.executable, "-c", lock], capture_output=True).stderr
                )


@asynccontextmanager
async def until_it_exits():
    with suppress(MemberStopped):
        yield


@pytest.mark.parametrize("is_removed", [False, True])
async def test_a_member_with_no_vote_is_not_called_damaged_and_counts_if_it_may_have_voted(
    tmp_path, caplog, is_removed
):
    address, storage = free_address(), Storage(tmp_path / "learner")
    async with one_member(tmp_path) as cluster:
        members = await cluster.add_learner(address)
        names = ",".join(f"{each.broker}={each.peer_urls[0]}" for each in members)
        settings = {"NAME": address, "INITIAL_CLUSTER_STATE": "existing", "INITIAL_CLUSTER": names}
        keys = make_credentials(tmp_path / "its keys", b"s" * 32, address.partition(":")[0])
        async with (
            until_it_exits(),
            running_etcd(storage.etcd, keys, settings | listening(address, address)),
            asyncio.timeout(60),
        ):
            learner, goal = Cluster(cluster.gateway.only(client_endpoint(address))), await cluster.status()
            while True:
                with suppress(Unanswered):
                    if (await learner.status()).raft_applied_index > goal.raft_index + 5:
                        break
                    await barrier(cluster.gateway)
            [me] = (each for each in members if each.learner)
            (storage.etcd / "unpromoted").write_text(str(me.id))  # and its broker freezes
            if is_removed:
                await cluster.promote(me)
                await cluster.remove(me)
                await asyncio.Event().wait()
    with caplog.at_level("INFO", "tidepool.broker.replication.storage"):
        assert await storage.salvage({}) is None
    [said] = [each.message for each in caplog.records if each.name.endswith("storage")]
    assert "had no vote" in said and storage.never_voted != is_removed


@pytest.mark.skipif(not shutil.which("lsattr"), reason="needs lsattr")
def test_the_file_that_sqlite_maps_needs_no_new_space_on_btrfs(make_disk, tmp_path):
    path = make_disk("btrfs", tmp_path / "btrfs", 300 << 20) / "ledger.sqlite"
    (index := path.with_name("ledger.sqlite-shm")).write_bytes(bytes(32 << 10))  # left by a crash
    renew_index(path)
    ledger = SqliteLedger(path)
    flags = subprocess.run(["lsattr", index], capture_output=True, text=True, check=True).stdout.split()[0]
    ledger.close()
    assert "C" in flags


@pytest.mark.skipif(not shutil.which("mkfs.btrfs"), reason="needs mkfs.btrfs")
@pytest.mark.parametrize(("place", "victims"), [("header", 1), ("records", 1), ("log", 1), ("header", 2)])
def test_a_file_that_btrfs_will_not_read_is_mended_if_the_other_is_sound(mount, tmp_path, place, victims):
    records = sorted(with_checksum([("job/1", b"rot!" * 20_000), ("term/a-checked", b"\1")]))
    with (image := tmp_path / "image").open("wb") as file:
        file.truncate(128 << 20)
    subprocess.run(["mkfs.btrfs", "-q", image], check=True)
    mount(disk := tmp_path / "btrfs", "-o", "loop", image)
    create(original := tmp_path / "ledger.sqlite", records)
    marker = {"header": b"SQLite format 3", "records": b"rot!" * 8, "log": b"log!" * 8}[place]
    for number, file in enumerate(files_of(original)):
        with closing(sqlite3.connect(file, isolation_level=None)) as database:
            database.execute("UPDATE term SET id = ?", ("log!" * 5000,))
            for name in (file.name, f"{file.name}-wal"):  # as a crash leaves them
                shutil.copy(tmp_path / name, disk / name)
        if number < victims:
            rot(image, disk, marker)
    ledger = disk / original.name
    if victims == 2:  # the whole disk may be away for a moment, so nothing is given up
        with pytest.raises(sqlite3.OperationalError):
            spare.mend_or_give_up(ledger, 0)
    else:
        assert spare.mend(ledger) and not spare.is_damaged(ledger, 1)
        assert spare.sound_records(ledger) == records


def rot(image, disk, marker):
    subprocess.run(["sync", "-f", disk], check=True)
    with image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as whole:
        at = 0
        while (at := whole.find(marker, at)) >= 0:
            whole[at] ^= 1
    for path in disk.iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_a_leader_whose_vault_takes_no_writes_says_so_and_gives_way(brokers):
    pool = brokers(3)
    pool.submit(1)
    leader = pool.leader()
    (users := pool.folder(leader).data / "vault/users").rename(users.with_name("out of reach"))
    pool.wait_until_it_says(leader, f"The disk of {leader} has failed")
    pool.eventually(lambda: pool.leader() != leader)
    pool.check_nothing_is_lost()
    users.with_name("out of reach").rename(users)
    pool.wait_until_ready()


FILLED_AFTER_A_SNAPSHOT = """
import asyncio, os, subprocess, sys
from contextlib import suppress
from pathlib import Path
from tidepool.broker.ledger import spare
from tidepool.broker.ledger.interface import TermLost
from tidepool.broker.ledger.sqlite import SqliteLedger

async def main(disk):
    term = await SqliteLedger(disk / "ledger.sqlite").take()
    await term.write({"a": b"1"})
    subprocess.run(["btrfs", "subvolume", "snapshot", disk, disk / "snapshot"], check=True)
    for number, block in enumerate(["1M", "4k", "4k"]):
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/{number}", f"bs={block}"], capture_output=True)
        subprocess.run(["sync", "-f", disk])
    with suppress(Exception):
        spare.is_damaged(disk / "ledger.sqlite", 0)
    with suppress(TermLost):
        await term.write({"a": b"2"})
    os.unlink(disk / "0")
    subprocess.run(["sync", "-f", disk])
    await term.write({"a": b"3"})

asyncio.run(main(Path(sys.argv[1])))
"""


@pytest.mark.skipif(not shutil.which("btrfs"), reason="needs btrfs")
def test_a_full_btrfs_disk_kills_no_broker_after_a_snapshot_of_it(make_disk, tmp_path):
    disk = make_disk("btrfs", tmp_path / "btrfs", 128 << 20)
    assert subprocess.run([sys.executable, "-c", FILLED_AFTER_A_SNAPSHOT, disk]).returncode == 0
