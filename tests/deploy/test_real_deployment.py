"""A pool made by the commands of docs/deploy.md."""

import json
import os
import subprocess
import sys
import time
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from tidepool.client import Client, ClientConfig
from tidepool.client.transport import Transport
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostState
from tidepool.node.authority import new_key, prove_key, public_key_of
from tidepool.node.create import certify, node_key
from tidepool.node.enrolment import ENROL_PATH, EnrolRequest
from tidepool.node.folder import Folder
from tidepool.node.tokens import JoinToken

FLEET = """
[[campus]]
name = "north"
uplink = "100Mbit"
"""


class Deployment:
    """A founded pool whose broker is running."""

    def __init__(self, root, tidepool):
        self.root = root
        self.admin = root / "broker" / "admin.toml"
        self.running = {}
        self._tidepool = tidepool
        self._addresses = (node.settings.listen for node in new_plan(regular_fleet()).nodes())

    def address(self):
        return next(self._addresses)

    def command(self, *arguments, **options):
        return self._tidepool(*arguments, config=self.admin, **options)

    def token(self, role, *options):
        return self.command("token", role, "--campus", "north", *options).stdout.strip()

    def join(self, role, name, token, *options, folder=None, **run_options):
        place = self.root / (folder or name)
        flags = ("--name", name, "--listen", self.address(), *options)
        return self._tidepool(role, "join", place, token, *flags, **run_options)

    def run(self, role, name):
        command = [sys.executable, "-m", "tidepool.cli", role, "run", self.root / name]
        self.running[name] = subprocess.Popen(command)

    def wait_for_host(self, name, state):
        with Client(self.admin) as client:
            while {host.name: host.state for host in client.hosts()}[name] is not state:
                assert all(process.poll() is None for process in self.running.values())
                time.sleep(0.1)


@pytest.fixture
def deployment(tmp_path, tidepool):
    made = Deployment(tmp_path, tidepool)
    tidepool("init", tmp_path / "broker", "--listen", made.address(), "--campus", "north", "--name", "b1")
    made.run("broker", "broker")
    yield made
    for process in made.running.values():
        process.kill()
        process.wait()


def test_bare_machines_become_a_pool_that_runs_a_users_job(deployment, tidepool, tmp_path):
    (tmp_path / "fleet.toml").write_text(FLEET)
    deployment.command("fleet", "apply", tmp_path / "fleet.toml")
    lent = ("--memory=2G", "--disk=8G", "--always")
    deployment.join("host", "desk1", deployment.token("host", "--lab", "library"), *lent)
    deployment.run("host", "desk1")  # before its controller exists
    deployment.join("site", "north-site", "-", input=deployment.token("site"))
    deployment.run("site", "north-site")
    deployment.wait_for_host("desk1", HostState.READY)

    ada = tmp_path / "ada.toml"
    ada.write_text(deployment.command("token", "user", "ada", "--quota", "1GB").stdout)
    job = tidepool("submit", "--", "echo", "hello", config=ada).stdout.strip()
    tidepool("wait", job, config=ada)
    assert tidepool("logs", job, config=ada).stdout == "hello\n"
    assert json.loads(tidepool("status", job, "--json", config=ada).stdout)["lab"] == "library"
    assert "admin" in tidepool("token", "site", "--campus", "north", config=ada, check=False).stderr

    for wish, state in (("reclaim", HostState.RECLAIMED), ("lend", HostState.READY)):
        tidepool("host", wish, tmp_path / "desk1")
        deployment.wait_for_host("desk1", state)
    assert "already running" in tidepool("site", "run", tmp_path / "north-site", check=False).stderr

    for process in deployment.running.values():
        process.terminate()
    assert [process.wait() for process in deployment.running.values()] == [0, 0, 0]
    tidepool("host", "leave", tmp_path / "desk1", "--yes")
    assert not (tmp_path / "desk1").exists()


def test_one_token_enrols_a_lab_and_a_join_may_be_repeated(deployment, tmp_path):
    token = deployment.token("host", "--lab", "library")
    for name in ("desk1", "desk2", "desk1"):
        deployment.join("host", name, f"{token[:70]}\n{token[70:]}")
    with Client(deployment.admin) as client:
        assert [(host.name, host.lab) for host in client.hosts()] == [
            ("desk1", "library"),
            ("desk2", "library"),
        ]
    assert not (tmp_path / "desk1/credentials/pool.json").exists()


def test_a_repeated_join_changes_only_the_settings_that_it_names(deployment, tidepool, tmp_path):
    token, folder = deployment.token("host", "--lab", "library"), tmp_path / "desk1"
    deployment.join("host", "desk1", token, "--hours=Sat", "--daily-writes=5GB", "--vms=off", "--disk=10GB")
    first = Folder.load(folder).settings
    tidepool("host", "join", folder, token, "--name", "desk1")
    tidepool("host", "join", folder, token)
    assert Folder.load(folder).settings == first
    tidepool("host", "join", folder, token, "--name", "desk1", "--always", "--disk=20GB")
    assert Folder.load(folder).host == replace(first.host, always=True, hours=(), disk=20 << 30)


@pytest.mark.parametrize("kind", [("user", "ada"), ("broker", "--campus", "north")])
def test_a_secret_that_is_sent_to_a_file_is_closed_to_other_users(deployment, tmp_path, kind):
    with (tmp_path / "secret").open("w") as file:
        os.fchmod(file.fileno(), 0o664)
        command = [sys.executable, "-m", "tidepool.cli", "token", *kind]
        subprocess.run(
            command, stdout=file, env={**os.environ, "TIDEPOOL_CONFIG": deployment.admin}, check=True
        )
    status = (tmp_path / "secret").stat()
    assert status.st_size and status.st_mode & 0o777 == 0o600


def test_a_servers_token_serves_again_only_the_folder_that_used_it(deployment, tmp_path):
    token = deployment.token("site")
    deployment.join("site", "first", token)
    deployment.join("site", "first", token)
    assert "has been used" in deployment.join("site", "second", token, check=False).stderr

    given, known = JoinToken.decode(token), public_key_of(node_key(tmp_path / "first"))
    config = ClientConfig(brokers=given.brokers, token=given.secret, ca=given.authority_pem)
    for proof in (b"", b"nonsense", prove_key(new_key(), given.secret)):
        request = msgspec.json.encode(EnrolRequest("first", known, deployment.address(), proof))
        with closing(Transport(config)) as transport, pytest.raises(TidepoolError, match="has been used"):
            transport.request("POST", ENROL_PATH, request)


def test_a_refused_join_says_why_and_leaves_nothing(deployment, tmp_path):
    token = deployment.token("host", "--lab", "library")
    deployment.join("host", "desk1", token)

    def refusal(role, name, text):
        done = deployment.join(role, name, text, folder="new", check=False)
        assert done.returncode == 1
        assert not list(tmp_path.glob("new/*"))
        return done.stderr

    assert "desk1" in refusal("host", "desk1", token)
    assert "valid" in refusal("host", "../desk", token)
    assert "not a whole join token" in refusal("host", "desk2", token[:-9])
    assert "token is for a host" in refusal("broker", "b2", token)
    deployment.command("revoke", "--token", token)
    assert "token" in refusal("host", "desk2", token)


def test_only_a_members_own_certificate_is_renewed(deployment, tidepool, tmp_path):
    deployment.join("host", "desk1", deployment.token("host", "--lab", "library"))
    tidepool(
        "init", tmp_path / "other", "--listen", deployment.address(), "--campus", "north", "--name", "b1"
    )
    desk, broker = Folder.load(tmp_path / "desk1"), Folder.load(tmp_path / "broker")
    refused = [
        "not a certificate",
        (tmp_path / "other/credentials/node.pem").read_text(),
        desk.credentials.authority.read_text(),
        certify(broker.pool_keys(), desk.identity, public_key_of(new_key()), None),
    ]
    with closing(Transport(ClientConfig.load(deployment.admin))) as transport:

        def renew(certificate):
            return transport.request("POST", "/v1/renew", json.dumps({"certificate": certificate}).encode())

        assert (
            "CERTIFICATE" in json.loads(renew(desk.credentials.certificate.read_text()).body)["certificate"]
        )
        for certificate in refused:
            with pytest.raises(TidepoolError) as caught:
                renew(certificate)
            assert caught.value.code is Code.FORBIDDEN


def test_a_service_in_another_folder_is_refused_before_anything_is_made(tidepool, tmp_path):
    command = ("init", tmp_path / "broker", "--listen", "127.0.0.1:7700", "--campus", "north", "--service")
    assert "/var/lib/tidepool/broker" in tidepool(*command, check=False).stderr
    assert not (tmp_path / "broker").exists()


def test_revoking_shuts_out_a_host_and_a_user(deployment, tidepool, tmp_path):
    token = deployment.token("host", "--lab", "library")
    deployment.join("host", "desk1", token)
    deployment.command("revoke", "desk1")
    deployment.wait_for_host("desk1", HostState.REVOKED)
    assert "revoked" in deployment.join("host", "desk1", token, check=False).stderr

    ada = tmp_path / "ada.toml"
    ada.write_text(deployment.command("token", "user", "ada").stdout)
    tidepool("status", config=ada)
    deployment.command("revoke", "--user", "ada")
    assert tidepool("status", config=ada, check=False).returncode == 1


@pytest.mark.parametrize(
    ("listen", "advice"),
    [("0.0.0.0:7700", "--advertise"), ("7700", "HOST:PORT"), ("pool.example:7700", "IP:PORT")],
)
def test_init_refuses_an_address_that_cannot_work(tidepool, tmp_path, listen, advice):
    done = tidepool("init", tmp_path / "broker", "--listen", listen, "--campus", "north", check=False)
    assert advice in done.stderr
    assert not (tmp_path / "broker").exists()


def test_init_never_replaces_a_pool(tidepool, tmp_path):
    command = ("init", tmp_path / "broker", "--listen", "127.0.0.1:7700", "--campus", "north")
    tidepool(*command)
    keys = tmp_path / "broker/credentials/pool.json"
    before = keys.read_bytes()
    assert "already belongs" in tidepool(*command, check=False).stderr
    assert (keys.read_bytes(), keys.stat().st_mode & 0o077) == (before, 0)
