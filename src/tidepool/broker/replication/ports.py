"""Tries etcd's ports between the brokers before the ledger moves there, since it cannot move back."""

import asyncio
from contextlib import ExitStack, closing, suppress
from functools import partial
from itertools import compress
from typing import NoReturn

from tidepool.broker.peers import BrokerPeers
from tidepool.broker.replication.process import client_endpoint, peer_endpoint
from tidepool.broker.tasks import until
from tidepool.model.ids import Address
from tidepool.net.addresses import split_address
from tidepool.node.folder import Folder

PROBE_SECONDS = 1.0
PAUSE_SECONDS = 0.1


class PortCheck:
    """While a move is planned, each broker listens on those ports itself, and dials the others'."""

    def __init__(self, folder: Folder, peers: BrokerPeers) -> None:
        self._folder = folder
        self._peers = peers

    async def run(self) -> NoReturn:
        while True:
            await until(self._peers.is_move_planned)
            await self._listen_and_probe()

    def obstacle(self) -> str:
        """Names a port that some broker has not reached."""
        reached = {address: report.ports_reached for address, report in self._peers.reports.items()}
        reached[self._folder.address] = self._peers.ports_reached
        brokers = {name: at for name, at in self._peers.brokers().items() if at in reached}
        for name, address in brokers.items():
            for other, its_address in brokers.items():
                for port in _ports_of(its_address):
                    if other != name and port not in reached[address]:
                        return (
                            f"{name} has not reached {port}, which {other} needs for etcd. "
                            "Open or forward that port, and see that nothing else uses it"
                        )
        return ""

    async def _listen_and_probe(self) -> None:
        unopened = dict(zip(_ports_of(self._folder.listen), _ports_of(self._folder.address), strict=True))
        with ExitStack() as stack:
            while self._peers.is_move_planned():
                for local, public in list(unopened.items()):
                    with suppress(OSError):  # it is taken, so the others will not reach this broker there
                        server = await asyncio.start_server(partial(_greet, public), *split_address(local))
                        stack.callback(server.close)
                        del unopened[local]
                ports = [port for other in self._peers.others() for port in _ports_of(other)]
                answers = await asyncio.gather(*map(self._answers, ports))
                self._peers.ports_reached = tuple(compress(ports, answers))
                await asyncio.sleep(PAUSE_SECONDS)
        self._peers.ports_reached = ()

    async def _answers(self, port: Address) -> bool:
        source = (ip, 0) if (ip := self._folder.source_ip) else None
        with suppress(OSError, EOFError):
            async with asyncio.timeout(PROBE_SECONDS):
                reader, writer = await asyncio.open_connection(*split_address(port), local_addr=source)
                with closing(writer):
                    return await reader.readexactly(len(port)) == port.encode()
        return False


def _greet(public: Address, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """With its own address, which shows up a port that is forwarded to the wrong place."""
    writer.write(public.encode())
    writer.close()


def _ports_of(broker: Address) -> tuple[Address, Address]:
    return client_endpoint(broker), peer_endpoint(broker)
