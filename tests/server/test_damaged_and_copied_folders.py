"""Real brokers meet flipped bits, old copies, clones and full disks. No answer may change."""

import asyncio
import os
import shutil
import sqlite3
import ssl
import subprocess
import sys
from contextlib import closing, contextmanager, suppress
from functools import partial

import pytest

from tests.server.conftest import use_new_admin_token
from tests.server.test_broker_faults import assert_refuses
from tidepool.broker.backup.folder import BackupFolder
from tidepool.broker.backup.take import take_backup
from tidepool.broker.ledger.etcd import HOLDER, WRITTEN
from tidepool.broker.ledger.gateway import Range, open_gateway
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.recovery import recover
from tidepool.broker.replication.process import client_endpoint
from tidepool.client import Client
from tidepool.host.servers.memory import Known
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role
from tidepool.net.tls import Credentials, client_context
from tidepool.node.checked_file import read_checked


def flip(path, text, at, copies=None):
    """Flips one bit in each place that has the text, in place, as a disk would. Returns how many."""
    content, places = path.read_bytes(), []
    while (place := content.find(text, places[-1] + 1 if places else 0)) >= 0:
        places.append(place)
    with path.open("r+b") as file:
        for place in places[:copies]:
            os.pwrite(file.fileno(), bytes([content[place + at] ^ 8]), place + at)
    return len(places)


def database_of(pool, name):
    return pool.folder(name).data / "ledger/etcd/member/snap/db"


async def guards_of(pool, name):
    keys, endpoint = pool.folder(name).data / "ledger/keys", client_endpoint(pool.folder(name).address)
    tls = client_context(Credentials(keys / "ca.pem", keys / "member.pem", keys / "member.key"))
    async with open_gateway(tls, None, lambda: [endpoint]) as gateway:
        own = [
            await gateway.ask("kv/range", {"key": key, "serializable": True}, Range)
            for key in (HOLDER, WRITTEN)
        ]
    return [pair for each in own for pair in each.kvs]


def warnings_of(pool, name):
    return " ".join(pool.status(name).get("warnings", ()))


def controllers(pool):
    return [node.name for node in pool.pool.with_role(Role.SITE)]


@pytest.mark.parametrize(("text", "at"), [(b"job-1", 4), (b"submission/2", 11)], ids=["value", "key"])
def test_a_lone_broker_mends_a_flipped_bit(brokers, text, at):
    pool = brokers(1)
    pool.submit(3)
    pool.pool.kill("broker1")
    with closing(sqlite3.connect(path := pool.folder("broker1").data / "ledger/ledger.sqlite")) as database:
        database.execute("VACUUM")  # leaves no log, and no dead copy of the record
    assert flip(path, text, at, copies=1)
    pool.pool.start("broker1")
    pool.check_nothing_is_lost()
    assert "mended" in warnings_of(pool, "broker1")


@pytest.mark.parametrize("files", [["ledger.sqlite"], ["ledger.sqlite.spare"]], ids=["main", "spare"])
def test_a_flipped_bit_that_cuts_a_lone_brokers_log_short_loses_nothing(brokers, files):
    pool = cut_logs_short(brokers(1), files)
    pool.check_nothing_is_lost()
    assert "mended" in warnings_of(pool, "broker1")


def test_a_lone_broker_halts_if_flipped_bits_cut_both_its_logs_short(brokers):
    pool = cut_logs_short(brokers(1), ["ledger.sqlite", "ledger.sqlite.spare"])
    assert_refuses(pool, "broker1", "lost writes")


def cut_logs_short(pool, files):
    pool.pool.kill(*controllers(pool))  # so that nobody else knows
    pool.submit(3)
    pool.pool.kill("broker1")
    for file in files:
        assert flip(pool.folder("broker1").data / f"ledger/{file}-wal", b"job-1", 4, copies=1)
    pool.pool.start("broker1")
    pool.eventually(lambda: pool.status("broker1")["leader"])
    return pool


def test_a_damaged_follower_is_named_and_rebuilt_and_a_damaged_disk_founds_nothing(brokers, tidepool):
    pool = brokers(3)
    pool.submit(3)
    follower = min(set(pool.names) - {pool.leader()})
    pool.eventually(lambda: flip(database_of(pool, follower), b"job-1", 4))
    pool.eventually(lambda: "damaged" in warnings_of(pool, follower))
    pool.wait_until_ready()
    assert b"job-9" not in database_of(pool, follower).read_bytes()
    assert f"Warning: {follower}" in tidepool("brokers", config=pool.pool.client_file).stdout
    assert "was damaged" in tidepool("doctor", pool.folder(follower).path, check=False).stdout

    pool.eventually(lambda: b"job-2" in database_of(pool, "broker3").read_bytes())
    pool.pool.kill(*pool.names)
    assert flip(database_of(pool, "broker3"), b"job-2", 4)  # of equal disks, the last would be chosen
    pool.pool.start(*pool.names)
    pool.wait_until_ready()
    pool.check_nothing_is_lost()


def latest_term(pool):
    lines = (line for name in pool.names for line in pool.log(name).splitlines())
    return max(line for line in lines if "Leading in term " in line).rpartition(" ")[2][:16].encode()


def damage_guard(pool, follower):
    """Whether the member was named. The only other end is that a new term overwrote the damage unread."""
    term = latest_term(pool)

    def has_struck():
        """Values that etcd has just replaced in its memory may be all that is in the file."""
        if "damaged" in warnings_of(pool, follower):  # its audit was quicker than the last look
            return True
        pool.pool.pause(follower)  # or etcd may reuse a page between the search and the flip
        with suppress(FileNotFoundError):
            flip(database_of(pool, follower), term + b" ", 3)
        pool.pool.resume(follower)
        with suppress(Unanswered):
            return not all(pair.value.startswith(term) for pair in asyncio.run(guards_of(pool, follower)))
        return False

    def was_overwritten():
        """A member that has refused even one write is a revision behind for good."""
        with suppress(Unanswered):
            if latest_term(pool) != term:
                first, *others = (asyncio.run(guards_of(pool, name)) for name in pool.names)
                return all(each == first for each in others)
        return False

    pool.eventually(has_struck)
    pool.submit(5)
    pool.eventually(lambda: "damaged" in warnings_of(pool, follower) or was_overwritten())
    return "damaged" in warnings_of(pool, follower)


def test_a_member_whose_guard_is_damaged_is_rebuilt(brokers):
    """It refuses every later write, and so is left with an old ledger that matches its checksum."""
    pool = brokers(3)
    leader = pool.leader()
    follower = min(set(pool.names) - {leader})
    assert any(damage_guard(pool, follower) for _ in range(3))
    pool.wait_until_ready()
    pool.pool.kill(leader)
    pool.check_nothing_is_lost(follower)


def test_a_folder_from_before_the_pool_grew_takes_no_job_even_if_it_starts_first(brokers):
    pool = brokers(1)
    pool.submit(2)
    (site,) = controllers(pool)
    old = {name: pool.photograph(name) for name in ("broker1", site)}
    pool.grow(3)
    pool.submit(2)
    pool.pool.kill(*pool.names, site)
    for name, copy in old.items():
        pool.restore(name, copy)
    pool.pool.start("broker1", site)
    pool.eventually(lambda: pool.status("broker1")["leader"])
    assert_refuses(pool, "broker1", "copy of a broker's folder")
    pool.pool.start("broker2", "broker3")
    pool.wait_until_ready()
    pool.submit(2)
    pool.check_nothing_is_lost()


def test_three_old_disks_give_out_no_used_id(brokers):
    pool = brokers(3)
    pool.submit(2)
    old = {name: pool.photograph(name) for name in pool.names}
    pool.wait_until_ready()
    with pool.client() as client:
        lost = client.submit(JobSpec(("true",)))
    pool.pool.kill(*pool.names, *controllers(pool))
    for name, copy in old.items():
        pool.restore(name, copy)
    pool.pool.start(*pool.names)
    assert_refuses(pool, pool.leader(), "copy of a broker's folder")
    recover(pool.folder(pool.leader()))
    pool.submit(2)
    assert lost not in pool.acknowledged.values()


def roll_back_whole_disks(pool, old):
    """As a snapshot of each machine would: nothing shows that its folder is a copy."""
    pool.pool.kill(*old)
    for name, copy in old.items():
        pool.restore(name, copy)
        (pool.folder(name).data / "origin.stat").unlink(missing_ok=True)


def test_a_host_is_heard_before_snapshots_of_every_server_take_a_job(brokers):
    pool = brokers(1, hosts=1)
    old = {name: pool.photograph(name) for name in ("broker1", *controllers(pool))}
    pool.submit(1)
    with pool.client() as client:
        client.wait(pool.acknowledged["job-0"])
    (host,) = pool.pool.with_role(Role.HOST)
    pool.pool.pause(host.name)
    roll_back_whole_disks(pool, old)
    earlier = pool.log("broker1").count("has connected")
    pool.pool.start(*old)
    pool.eventually(lambda: pool.log("broker1").count("has connected") > earlier)
    assert_refuses(pool, "broker1", "more of its hosts")
    pool.pool.resume(host.name)
    pool.wait_until_it_says("broker1", "lost writes")


def test_an_idle_host_is_the_witness_of_writes_that_concern_no_host(brokers):
    pool = brokers(1, hosts=1)
    (host,) = pool.pool.with_role(Role.HOST)
    old = {name: pool.photograph(name) for name in ("broker1", *controllers(pool))}
    pool.pool.kill(host.name)
    with Client(pool.pool.client_file) as client:
        client.hold(client.submit(JobSpec(("true",))))
    memory = pool.folder(host.name).data / "known.json"
    written = int(pool.pool.client_file.with_name(".client.toml.stamp").read_text().partition("/")[0])
    pool.pool.start(host.name)
    pool.eventually(lambda: memory.exists() and read_checked(memory, Known).stamp.sequence >= written)
    roll_back_whole_disks(pool, old)
    pool.pool.start(*old)
    pool.wait_until_it_says("broker1", "lost writes")


def test_a_client_is_the_witness_when_every_node_has_gone_back(brokers):
    pool = brokers(1)
    old = {name: pool.photograph(name) for name in ("broker1", *controllers(pool))}
    with Client(pool.pool.client_file) as client:
        client.submit(JobSpec(("true",)))
    roll_back_whole_disks(pool, old)
    pool.pool.start(*old)
    pool.wait_until_ready()
    with (
        Client(pool.pool.client_file, patience=0) as client,
        pytest.raises(TidepoolError, match="lost writes"),
    ):
        client.submit(JobSpec(("true",)))


@pytest.mark.parametrize("with_controller", [False, True])
def test_rehearsing_a_restore_with_the_live_client_file_halts_nothing(
    brokers, tidepool, tmp_path, with_controller
):
    pool = brokers(1)
    admin = partial(tidepool, config=pool.pool.client_file)
    names = ["broker1", *controllers(pool)]
    admin("backup", "take", pool.folder("broker1").path, tmp_path / "backup")
    pool.submit(1)
    pool.pool.kill(*names)
    live = {name: pool.folder(name).path for name in names}
    for name, path in live.items():
        path.rename(tmp_path / f"live-{name}")
    shutil.copytree(tmp_path / f"live-{names[1]}", live[names[1]])
    admin("backup", "restore", tmp_path / "backup", live["broker1"])
    admin("broker", "recover", live["broker1"])
    use_new_admin_token(pool.pool)
    pool.pool.start(*names[: 1 + with_controller])
    pool.wait_until_ready()
    stamp = pool.pool.client_file.with_name(".client.toml.stamp")
    pool.eventually(lambda: admin("token", "user", "ada") and stamp.exists() == with_controller)
    pool.pool.kill(*names[: 1 + with_controller])
    for name, path in live.items():
        shutil.rmtree(path)
        (tmp_path / f"live-{name}").rename(path)
    use_new_admin_token(pool.pool)
    pool.pool.start(*names)
    pool.wait_until_ready()
    if with_controller:  # as far as this broker can tell, that was the real pool, and it is the old one
        assert ".stamp" in admin("status", check=False).stderr
        stamp.unlink()
    admin("status")
    pool.submit(1)
    pool.check_nothing_is_lost()


def test_one_recovery_of_a_copy_is_enough_though_its_witness_comes_later(brokers):
    pool = brokers(1)
    old = pool.photograph("broker1")
    (site,) = controllers(pool)
    pool.pool.kill("broker1")
    pool.pool.start("broker1")  # in a term that the copy lacks
    term = pool.eventually(lambda: pool.log("broker1").split("Leading in term ")[2:])[0][:16]
    stamp = pool.folder(site).data / "stamp.json"
    pool.eventually(lambda: stamp.exists() and term in stamp.read_text())
    pool.pool.kill("broker1", site)
    pool.restore("broker1", old)
    recover(pool.folder("broker1"))
    pool.pool.start("broker1")
    pool.submit(1)
    earlier = pool.log("broker1").count("has connected")
    pool.pool.start(site)
    pool.eventually(lambda: pool.log("broker1").count("has connected") > earlier)
    pool.submit(1)


@pytest.mark.parametrize("role", list(Role))
def test_a_node_does_not_start_on_a_damaged_certificate(brokers, tidepool, role):
    pool = brokers(1, hosts=1)
    name = pool.pool.with_role(role)[0].name
    pool.pool.kill(name)
    path = pool.folder(name).credentials.certificate
    path.with_name("spares.jsonl").unlink()  # or it might be mended
    label, begin, rest = path.read_text().partition("-----BEGIN")
    content = bytearray(ssl.PEM_cert_to_DER_cert(begin + rest))
    content[-1] ^= 1  # in its signature, so that it still loads
    path.write_text(label + ssl.DER_cert_to_PEM_cert(bytes(content)))
    assert "is damaged" in tidepool(role, "run", pool.folder(name).path, check=False).stderr


def test_a_lone_broker_takes_jobs_again_once_a_controller_has_vouched_for_its_disk(brokers):
    pool = brokers(1)
    pool.submit(1)
    pool.pool.kill("broker1", *controllers(pool))
    pool.pool.start("broker1")
    pool.check_nothing_is_lost()
    assert_refuses(pool, "broker1", "until other nodes confirm")
    with pool.client("broker1") as client:
        assert "takes no job" in client.pool().warning and "takes no jobs" in warnings_of(pool, "broker1")
        pool.pool.start(*controllers(pool))
        pool.submit(1)
        assert not client.pool().warning and not warnings_of(pool, "broker1")


def test_a_clone_is_named_and_has_no_vote(brokers):
    pool = brokers(3)
    clone, place = pool.photograph("broker2"), new_plan(regular_fleet(1, 0)).nodes()[0].settings.listen
    settings = clone / "node.toml"
    settings.write_text(settings.read_text().replace(pool.folder("broker2").listen, place))
    with subprocess.Popen([sys.executable, "-m", "tidepool", "broker", "run", clone]) as process:
        try:
            pool.eventually(lambda: place in warnings_of(pool, "broker1"))
            pool.submit(5)
            pool.pool.kill(*pool.names)
        finally:
            process.kill()
    pool.pool.start(*pool.names)
    pool.wait_until_ready()
    pool.check_nothing_is_lost()


@pytest.mark.parametrize("count", [1, 3])
def test_a_restored_backup_undoes_no_cancellation_and_no_revocation(brokers, tidepool, tmp_path, count):
    pool = brokers(count)
    pool.submit(2)
    wanted, unwanted = pool.acknowledged.values()
    ada, folder = tmp_path / "ada.toml", pool.folder("broker1").path
    admin = partial(tidepool, config=pool.pool.client_file)
    ada.write_text(admin("token", "user", "ada").stdout)
    admin("backup", "take", folder, tmp_path / "backup")
    tidepool("status", config=ada)
    admin("cancel", unwanted)
    admin("revoke", "--user", "ada")
    pool.pool.kill(*pool.names)
    shutil.rmtree(folder)
    admin("backup", "restore", tmp_path / "backup", folder)
    pool.pool.start("broker1")
    admin("brokers", check=False)
    pool.wait_until_ready("broker1")
    with pool.client("broker1") as client:
        assert {job.id: job.state for job in client.jobs()} == {wanted: "queued", unwanted: "cancelled"}
    assert "revoked" in tidepool("status", config=ada, check=False).stderr


@pytest.mark.parametrize("count", [1, 3])
def test_one_jobs_results_do_not_stop_another_users(mount, brokers, tidepool, tmp_path, count):
    pool = brokers(count, hosts=3)  # so that a job's end can be saved
    pool.pool.kill(*pool.names)
    for name in pool.names:
        shutil.rmtree(vault := pool.folder(name).data / "vault")
        vault.symlink_to(mount(tmp_path / f"disk-of-{name}", "-t", "tmpfs", "-o", "size=40m", "none"))
    pool.pool.start(*pool.names)
    pool.wait_until_ready()
    (ada := tmp_path / "ada.toml").write_text(
        tidepool("token", "user", "ada", config=pool.pool.client_file).stdout
    )
    with Client(ada) as greedy, pool.client() as other:
        large = greedy.submit(JobSpec(("sh", "-c", "head -c 45000000 /dev/urandom > out")))
        pool.eventually(lambda: "left for all users" in greedy.status(large).reason)
        assert "owner's quota" not in (reason := greedy.status(large).reason) and "larger quota" not in reason
        small = other.submit(JobSpec(("sh", "-c", "head -c 9000000 /dev/urandom > out; echo done")))
        pool.eventually(lambda: other.status(small).state == "succeeded")


@pytest.fixture
def small_disk(tmp_path, mount):
    mount(tmp_path, "-t", "tmpfs", "-o", "size=700m", "none")
    return tmp_path


@contextmanager
def filled(disk):
    """Returns a call that also takes whatever has been freed since."""
    with (disk / "filler").open("wb", buffering=0) as file:

        def fill():
            with suppress(OSError):
                while True:
                    file.write(bytes(1 << 20))
            return shutil.disk_usage(disk).free == 0

        fill()
        yield fill
    (disk / "filler").unlink()


@pytest.mark.parametrize("count", [1, 3])
def test_brokers_on_a_full_disk_say_so_and_carry_on(small_disk, brokers, count):
    pool = brokers(count)
    pool.submit(5)
    with filled(small_disk) as fill:
        pool.pool.kill(*pool.names)  # whose logs, set aside in advance, would otherwise last a while
        pool.pool.launch(pool.pool.with_role(Role.BROKER))
        for name in pool.names:
            pool.eventually(lambda name=name: fill() and "is full" in pool.status(name)["state"])
    pool.wait_until_ready()
    pool.submit(5)
    pool.check_nothing_is_lost()


def test_a_backup_from_a_brokers_last_moment_needs_no_recovery_by_the_administrator(
    brokers, tidepool, tmp_path
):
    pool = brokers(1)
    pool.submit(1)
    (target := BackupFolder(tmp_path / "backup")).prepare()
    asyncio.run(take_backup(pool.folder("broker1"), target))
    pool.pool.kill("broker1")
    shutil.rmtree(folder := pool.folder("broker1").path)
    tidepool("backup", "restore", tmp_path / "backup", folder)
    pool.pool.start("broker1")
    tidepool("brokers", "--wait", "--timeout", "60s", config=folder / "admin.toml")
    assert pool.status("broker1")["ready"]
    pool.check_nothing_is_lost()
