"""The brokers' addresses, kept beside a node's keys, since those that it joined through may be replaced."""

import asyncio
import logging
from pathlib import Path

from tidepool.durable import read_file, write_file
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import Address
from tidepool.net.addresses import checked_address
from tidepool.net.dialling import inside_addresses
from tidepool.node.folder import Folder, Layout

FORMER_BROKERS = 32

log = logging.getLogger(__name__)


def _read(path: Path) -> tuple[Address, ...]:
    """A damaged address that is still well formed does no harm: no broker of the pool answers there."""
    try:
        return tuple(checked_address(line) for line in read_file(path).decode().split())
    except FileNotFoundError:
        return ()
    except (ValueError, TidepoolError):
        log.warning("%s is damaged, and will be written afresh.", path)
        return ()


def write_inside_addresses(layout: Layout, inside: dict[Address, Address]) -> None:
    if inside or layout.inside_addresses.exists():
        write_file(layout.inside_addresses, "".join(f"{a} {b}\n" for a, b in inside.items()).encode(), 0o644)


class KnownBrokers:
    def __init__(self, folder: Folder) -> None:
        self._layout = Layout(folder.path)
        self._path = self._layout.known_brokers
        self._configured = (*_read(folder.data / "brokers.txt"), *folder.brokers)  # where 0.3.0 kept them
        self._learnt = _read(self._path)
        self._unsaved = asyncio.Event()
        stored = _read(self._layout.inside_addresses)
        self._inside = dict(zip(stored[::2], stored[1::2], strict=False))
        inside_addresses.update(self._inside)

    @property
    def addresses(self) -> tuple[Address, ...]:
        return tuple(dict.fromkeys((*self._learnt, *self._configured)))

    def learn(self, addresses: tuple[Address, ...]) -> None:
        """Former ones are kept, since a backup is restored at the address of the broker that took it."""
        former = [each for each in self._learnt if each not in addresses][:FORMER_BROKERS]
        if (learnt := (*addresses, *former)) != self._learnt and addresses:
            self._learnt = learnt
            self._unsaved.set()

    def learn_inside(self, inside: dict[Address, Address]) -> None:
        if inside != self._inside:
            self._inside = inside
            inside_addresses.clear()
            inside_addresses.update(inside)
            self._unsaved.set()

    async def keep_saved(self) -> None:
        while await self._unsaved.wait():
            self._unsaved.clear()
            try:
                await asyncio.to_thread(write_file, self._path, "\n".join(self._learnt).encode())
                await asyncio.to_thread(write_inside_addresses, self._layout, self._inside)
            except OSError as error:
                log.warning("Cannot store the brokers' addresses, so a restart will forget them: %s", error)
