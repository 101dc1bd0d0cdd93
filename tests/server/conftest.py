import json
import shutil
import time
from contextlib import closing

import pytest
from msgspec.structs import replace

from tidepool.client import Client, ClientConfig
from tidepool.client.deployment import join_pool
from tidepool.client.transport import Transport
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.node.folder import ADMIN_FILE, Folder
from tidepool.node.tokens import JoinToken


def accepted(submit):
    try:
        return submit()
    except TidepoolError:
        return None


def use_new_admin_token(pool, broker="broker1"):
    """As the administrator of that local pool must after a restore."""
    token = ClientConfig.load(pool.path / "nodes" / broker / ADMIN_FILE).token
    pool.client_file.write_text(replace(ClientConfig.load(pool.client_file), token=token).to_toml())


class Brokers:
    """Real brokers and one controller, and a list of every job that was acknowledged."""

    def __init__(self, path, count, hosts):
        self.path = path
        self.plan = new_plan(regular_fleet(campuses=1, labs=hosts, hosts_per_lab=1))
        self.acknowledged = {}
        self.grow(count)

    def grow(self, count):
        self.pool = bring_up(self.path, replace(self.plan, brokers=count))
        self.names = [f"broker{number + 1}" for number in range(count)]

    def enrol(self, count):
        """As `grow`, but starts nothing."""
        self.pool = LocalPool(self.path, replace(self.plan, brokers=count))
        with self.client() as client:
            for node in self.pool.nodes[len(self.names) : count]:
                token = JoinToken.decode(client.admin.add_join_token(node.grant))
                join_pool(self.pool.folder(node), token, node.name, node.settings)
                self.names.append(node.name)

    def log(self, name):
        path = self.path / "nodes" / name / "node.log"
        return path.read_text() if path.exists() else ""

    def folder(self, name):
        return Folder.load(self.path / "nodes" / name)

    def config(self, *names):
        addresses = tuple(self.folder(name).address for name in names or self.names)
        return replace(ClientConfig.load(self.pool.client_file), brokers=addresses)

    def client(self, *names, patience=90):
        return Client(self.config(*names), patience=patience)

    def submit(self, count, *names):
        with self.client(*names) as client:
            for _ in range(count):
                name = f"job-{len(self.acknowledged)}"
                self.acknowledged[name] = client.submit(JobSpec(("true",), name=name))

    def check_nothing_is_lost(self, *names):
        with self.client(*names) as client:
            assert sorted((job.name, job.id) for job in client.jobs()) == sorted(self.acknowledged.items())

    def status(self, name):
        try:
            with closing(Transport(self.config(name), patience=0)) as transport:
                return json.loads(transport.request("GET", "/v1/broker").body)
        except TidepoolError:
            return {"leader": False, "ready": False, "state": ""}

    def leader(self):
        return self.eventually(lambda: [name for name in self.names if self.status(name)["leader"]])[0]

    def wait_until_ready(self, *names):
        self.eventually(lambda: all(self.status(name)["ready"] for name in names or self.names))

    def wait_for_more_jobs(self):
        goal = len(self.acknowledged) + 20
        self.eventually(lambda: len(self.acknowledged) > goal)

    def wait_until_it_says(self, name, words):
        self.eventually(lambda: words in self.status(name)["state"])

    def wait_until_halted(self, name):
        """For good. Its status shows a halt at once, but it refuses a client only once that is written."""

        def is_refused():
            try:
                client.pool()
            except TidepoolError as error:
                return "lost writes" in error.message
            return False

        self.wait_until_it_says(name, "lost writes")
        with self.client(name, patience=0) as client:
            self.eventually(is_refused)

    def photograph(self, name):
        """A copy of a broker's whole folder as it is now."""
        self.pool.pause(name)
        copy = shutil.copytree(self.folder(name).path, self.path / f"old-{name}")
        self.pool.resume(name)
        return copy

    def restore(self, name, copy):
        folder = self.folder(name).path
        shutil.rmtree(folder)
        copy.rename(folder)

    def eventually(self, condition):
        deadline = time.monotonic() + 90
        while not (result := condition()):
            assert time.monotonic() < deadline, {name: self.status(name) for name in self.names}
            time.sleep(0.05)
        return result


@pytest.fixture
def brokers(tmp_path):
    made = []

    def make(count, hosts=0):
        made.append(Brokers(tmp_path / "pool", count, hosts))
        return made[0]

    yield make
    for each in made:
        each.pool.kill(*(node.name for node in each.pool.nodes))
        for node in each.pool.nodes:
            print(f"--- {node.name}\n{each.log(node.name)[-8000:]}")
        shutil.rmtree(each.path)  # etcd sets aside 128 MB for each member's log
