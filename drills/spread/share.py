"""One machine's nodes. They are forked from one parent, and outlive the command that starts them."""

import os
import shutil
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec import structs

from drills.real.api import DrillError
from drills.scenario import DAY
from drills.spread import steps
from drills.spread.firewall import Firewall
from drills.spread.kit import FOUNDER, Kit
from tidepool.client import Client, ClientConfig
from tidepool.client.deployment import ADMIN_FILE, join_pool
from tidepool.client.transport import Transport
from tidepool.host.lending import wish
from tidepool.local.launcher import launch
from tidepool.local.plan import Node
from tidepool.local.pool import BrokerState, LocalPool
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import CampusPlan
from tidepool.model.views import Role
from tidepool.node.folder import Layout
from tidepool.node.tokens import JoinToken

_READY_SECONDS = 300.0
_JOINS_AT_ONCE = 2  # and every other machine is joining too


class Share(LocalPool):
    def __init__(self, kit_folder: Path, address: str, data: Path) -> None:
        self.kit = Kit.read(kit_folder)
        super().__init__(data, self.kit.local_plan())
        homes = self.kit.homes()
        self.address = address
        self.nodes = [node for node in self.kit.nodes() if homes[node.name] == address]
        self.client_file = kit_folder / ADMIN_FILE
        if not self.nodes:
            raise DrillError(f"The kit has no nodes for {address}. Give an address from its layout.")
        self.firewall = Firewall(self.kit, self.nodes)
        os.environ["PYTHONPATH"] = str(Path(steps.__file__).parents[2])  # for the launcher

    def launch(self, nodes: Sequence[Node]) -> None:
        folders = [self.folder(node) for node in nodes if not self.process(node)]
        launch(self.path / "launch.lock", folders, steps.__name__)

    def tell_to_stop(self, node: Node, is_reboot: bool) -> None:
        if process := self.process(node):
            if is_reboot:
                Layout(self.folder(node)).rebooting.touch()
            process.send(signal.SIGTERM)

    def set_reclaimed(self, node: Node, is_so: bool) -> None:
        """As `host reclaim` and `host lend` do, which would take a tenth of a second each to load."""
        folder = self.folder(node)
        if is_so:
            wish.reclaim(folder)
        else:
            (folder / wish.RECLAIMED).unlink(missing_ok=True)
            wish.ring(folder)

    def enrol(self) -> None:
        """Waits for the brokers on other machines. Returns once its own nodes listen."""
        config = ClientConfig.load(self.client_file)
        self.firewall.raise_walls()
        with Client(config) as admin:
            for broker in (node for node in self.kit.nodes() if node.role is Role.BROKER):
                if broker in self.nodes and broker.name == FOUNDER:
                    shutil.copytree(self.client_file.with_name(FOUNDER), self.folder(broker))
                    os.sync()
                    self.start(FOUNDER)
                    admin.admin.apply_fleet(map(_closing_from_now, self.plan.fleet.plans))
                elif broker in self.nodes:
                    self._join(admin, [broker])
                _wait_until_ready(broker, config)
            self._join(admin, self.with_role(Role.SITE, Role.HOST))

    def _join(self, admin: Client, nodes: list[Node]) -> None:
        grants = dict.fromkeys(node.grant for node in nodes)
        tokens = {grant: JoinToken.decode(admin.admin.add_join_token(grant)) for grant in grants}
        with ThreadPoolExecutor(_JOINS_AT_ONCE) as threads:
            list(threads.map(lambda n: join_pool(self.folder(n), tokens[n.grant], n.name, n.settings), nodes))
        self.start(*(node.name for node in nodes))


def _wait_until_ready(broker: Node, config: ClientConfig) -> None:
    deadline = time.monotonic() + _READY_SECONDS
    alone = structs.replace(config, brokers=(broker.settings.advertise,))
    while time.monotonic() < deadline:
        with suppress(TidepoolError), closing(Transport(alone, patience=0)) as transport:
            if msgspec.json.decode(transport.request("GET", "/v1/broker").body, type=BrokerState).ready:
                return
        time.sleep(1)
    raise DrillError(f"{broker.name} is not ready. Run `enrol` on its machine too.")


def _closing_from_now(campus: CampusPlan) -> CampusPlan:
    """So that now is the scenario's midnight."""
    labs = (
        lab
        if lab.closes_at is None
        else structs.replace(lab, closes_at=int((time.time() + lab.closes_at) % DAY))
        for lab in campus.labs
    )
    return structs.replace(campus, labs=tuple(labs))
