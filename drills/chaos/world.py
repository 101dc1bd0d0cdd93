"""One imitated pool: the product's cores in their shells, with the network and the oracle between them."""

from collections.abc import Callable

from drills.chaos.layout import Layout
from drills.chaos.machine import Machine
from drills.chaos.servers import Servers

CLIENTS = "clients"


class World(Servers):
    machines: dict[str, Machine]

    def __init__(self, layout: Layout, seed: int = 0, trace: Callable[[str], None] | None = None) -> None:
        super().__init__(layout, seed, trace)
        self.machines = {desktop.name: Machine(self, desktop, desktop.name) for desktop in layout.desktops}
        self.clients = self.new_process(CLIENTS)
        for machine in self.machines.values():
            machine.start()
