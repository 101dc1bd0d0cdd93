"""After a stolen backup: docs/administering.md, on a pool that is running jobs, with one host off."""

import http.client
import shutil
import ssl
from contextlib import closing, suppress

import msgspec
import pytest
from msgspec.structs import replace

from tidepool.broker.backup.folder import BackupFolder
from tidepool.broker.replication.process import client_endpoint, make_credentials
from tidepool.broker.signer import Signer
from tidepool.client import Client, ClientConfig, TidepoolError
from tidepool.model.routes import STAMP_HEADER
from tidepool.net.addresses import split_address
from tidepool.net.identity import Role
from tidepool.net.tls import Credentials, unverified_context
from tidepool.node.authority import new_key, public_key_of
from tidepool.node.checked_file import read_checked, write_checked
from tidepool.node.create import certify
from tidepool.node.enrolment import RENEW_PATH, SERVERS_PATH, Renewal
from tidepool.node.folder import Folder


def steal_backup(world, broker):
    world.run("backup", "take", world.node(broker), world.folder / "backup")
    return BackupFolder(shutil.copytree(world.folder / "backup", world.folder / "stolen")).read()


def use_admin_file_of(world, broker):
    new, old = ClientConfig.load(world.node(broker) / "admin.toml"), ClientConfig.load(world.pool.client_file)
    world.pool.client_file.write_text(replace(new, brokers=old.brokers).to_toml())
    world.client = world._stack.enter_context(Client(world.pool.client_file))


def rekey(world, first, *others):
    world.pool.kill(first, *others)
    world.run("broker", "rekey", world.node(first))
    for name in others:
        world.run("broker", "rekey", world.node(name), "--from", world.node(first) / "credentials/pool.json")
    use_admin_file_of(world, first)
    world.pool.start(first, *others)
    world.run("brokers", "--wait")


def showing(files):
    context = unverified_context()
    context.load_cert_chain(files.certificate, files.key)
    return context


def as_a_thief(world, key, certificate):
    files = Credentials(*(world.folder / name for name in ("none", "thief.pem", "thief.key")))
    files.certificate.write_text(certificate)
    files.key.write_text(key)
    return showing(files)


def dial(address, context):
    return http.client.HTTPSConnection(*split_address(address), context=context, timeout=60)


def status_on(line, path, body=None, headers=None):
    """None if TLS refuses."""
    with suppress(ssl.SSLError, ConnectionError):
        line.request("POST" if body else "GET", path, body, headers or {})
        (answer := line.getresponse()).read()
        return answer.status
    return None


def status_of(address, context, *request):
    with closing(dial(address, context)) as line:
        return status_on(line, *request)


def ways_in(world, backup):
    """Those that work, of all that the backup offers."""
    keys, key, found = backup.pool_keys, new_key(), set()
    nodes = [Folder.load(world.node(each.name)) for each in world.pool.nodes if world.pool.process(each)]
    host = next(each for each in nodes if each.identity.role is Role.HOST)
    forged = certify(keys, host.identity, public_key_of(key), None)
    as_host, as_broker = as_a_thief(world, key, forged), as_a_thief(world, backup.key, backup.certificate)
    found |= {f"a host at {each.name}" for each in nodes if status_of(each.address, as_host, "/") is not None}
    for broker in (each for each in nodes if each.identity.role is Role.BROKER):
        admin = {"Authorization": f"Bearer {keys.admin_token}"}
        ways = {
            "the broker": (as_broker, SERVERS_PATH),
            "admin": (unverified_context(), "/v1/users", None, admin),
            "a host's renewal": (unverified_context(), RENEW_PATH, msgspec.json.encode(Renewal(forged))),
            "the broker's renewal": (
                *(unverified_context(), RENEW_PATH),
                msgspec.json.encode(Renewal(backup.certificate)),
            ),
        }
        found |= {way for way, request in ways.items() if status_of(broker.address, *request) == 200}
        if (broker.data / "ledger/keys").exists():
            as_member = showing(make_credentials(world.folder / "etcd", keys.secret, "thief.invalid"))
            etcd = client_endpoint(broker.address).removeprefix("https://")
            found |= {"etcd"} if status_of(etcd, as_member, "/version") else set()
    return found


def trusts(world, name, broker):
    return len({(world.node(each) / "credentials/ca.pem").read_text() for each in (name, broker)}) == 1


@pytest.mark.parametrize("checkpoint", ["snapshot"])
def test_a_new_key_shuts_out_a_thief_and_loses_no_job(up, tidepool):
    world = up("--brokers", 3, labs=4)
    brokers = [node.name for node in world.pool.nodes if node.role == "broker"]
    site, off = Folder.load(world.node("campus1-site")), world.hosts[-1]
    world.pool.kill(off)
    jobs = [world.record(), world.record()]
    before = [world.saved(job) for job in jobs]
    (ada := world.folder / "ada.toml").write_text(world.run("token", "user", "ada").stdout)
    join_token = world.run("token", "host", "--campus", "campus1", "--lab", "lab1").stdout.strip()
    world.run("brokers", "--wait")
    backup = steal_backup(world, brokers[1])
    every_way = {
        *("admin", "the broker", "the broker's renewal", "etcd"),
        *(f"a host at {node.name}" for node in world.pool.nodes if node.name != off),
    }
    world.until(lambda: ways_in(world, backup) == every_way)
    open_line = dial(site.address, as_a_thief(world, backup.key, backup.certificate))
    assert status_on(open_line, "/") == 404
    assert "Stop it first" in world.run("broker", "rekey", world.node(brokers[0]), check=False).stderr

    rekey(world, *brokers)
    world.until(lambda: all(world.host(name).state.in_touch for name in world.hosts[:-1]))
    for job in jobs:
        world.next_save(job)
    assert not trusts(world, off, brokers[0])
    world.pool.start(off)
    world.until(lambda: trusts(world, off, brokers[0]) and world.host(off).state.in_touch)

    assert ways_in(world, backup) == set()
    with closing(open_line):
        assert status_on(open_line, "/") is None
    stamp = Signer(backup.pool_keys.secret).stamp(10**6, "forged")
    headers = {"Authorization": "Bearer none", STAMP_HEADER: f"{stamp.sequence}/{stamp.term}/{stamp.mac}/0"}
    ask = Folder.load(world.node(brokers[0])).address, unverified_context(), "/v1/users", None, headers
    world.until(lambda: status_of(*ask) == 401)  # and the pool has not halted
    assert "get a current client file" in tidepool("hosts", config=ada, check=False).stderr
    ca = ClientConfig.load(world.pool.client_file).ca
    with (
        Client(replace(ClientConfig.load(ada), ca=ca)) as client,
        pytest.raises(TidepoolError, match="revoked"),
    ):
        list(client.hosts())
    assert world.client.admin.tokens()[0].user == "admin" and len(world.client.admin.tokens()) == 1
    assert world.run("host", "join", world.folder / "late", join_token, check=False).returncode
    for job, was in zip(jobs, before, strict=True):
        world.finish(job)
        assert world.instances(job)[0].host == was.host
    world.run("backup", "take", world.node(brokers[1]), world.folder / "backup")
    assert "pool.rekey" in world.run("audit").stdout


@pytest.mark.parametrize("has_old_folder", [True, False])
def test_a_backup_from_before_two_new_keys_restores_under_the_last(up, has_old_folder):
    world, broker = up(), "broker1"
    job = world.record()
    world.saved(job)
    backup = steal_backup(world, broker)
    rekey(world, broker)
    rekey(world, broker)
    latest = world.next_save(job).saved_checkpoint
    world.pool.kill(broker)
    keys = shutil.copy(world.node(broker) / "credentials/pool.json", world.folder)
    restore = ("backup", "restore", world.folder / "stolen", world.node(broker))
    if has_old_folder:
        world.run(*restore)
    else:
        shutil.rmtree(world.node(broker) / "data/ledger")
        shutil.rmtree(world.node(broker) / "credentials")
        world.run(*restore)
        world.run("broker", "rekey", world.node(broker), "--from", keys)
    use_admin_file_of(world, broker)
    world.pool.start(broker)
    world.run("brokers", "--wait")
    world.status(job, lambda view: view.saved_checkpoint > latest and view.state == "running")
    assert ways_in(world, backup) == set()
    world.finish(job)


def test_a_host_that_knows_no_present_broker_learns_the_new_key_through_its_controller(up):
    world, broker = up(), "broker1"
    host = next(each.name for each in world.pool.nodes if each.role is Role.HOST)
    world.pool.kill(host)
    files = [path for path in world.node(host).rglob("*") if path.suffix in (".toml", ".txt", ".json")]
    address = Folder.load(world.node(broker)).address
    for path in (each for each in files if address in each.read_text()):  # as if the broker had moved
        if path.name == "known.json":
            known = read_checked(path, dict)
            write_checked(path, known | {"brokers": []})
        else:
            path.write_text(path.read_text().replace(address, "127.0.0.1:1"))
    rekey(world, broker)
    world.pool.start(host)
    world.until(lambda: trusts(world, host, broker))
