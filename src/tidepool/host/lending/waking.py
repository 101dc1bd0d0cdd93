"""Wakes other hosts when the pool asks, by Wake-on-LAN or by the lab's own command."""

import asyncio
import fcntl
import logging
import os
import re
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from math import inf
from pathlib import Path

from tidepool.model.fleet import WAKE_ON_LAN
from tidepool.model.hardware import MAX_CARDS
from tidepool.model.host_messages import WATCH_SECONDS, Sleeper, WakeHosts
from tidepool.model.ids import NAME_PATTERN, LabName
from tidepool.tasks import in_thread

log = logging.getLogger(__name__)

COMMAND_SECONDS = 30.0
SHOWN_BYTES = 300  # the last of a failed command's stderr
_SIOCGIFHWADDR = 0x8927
_ETHERNET = 1
_DISCARD_PORT = 9


def own_cards() -> tuple[str, ...]:
    """This machine's Ethernet addresses, those of real cards first."""
    names = [name for _, name in socket.if_nameindex()]
    found: dict[str, None] = {}
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as asker:
        for name in sorted(names, key=lambda name: not Path("/sys/class/net", name, "device").exists()):
            with suppress(OSError):
                answer = fcntl.ioctl(asker, _SIOCGIFHWADDR, struct.pack("40s", os.fsencode(name)))
                kind, address = struct.unpack_from("16xH6s", answer)
                if kind == _ETHERNET and any(address):
                    found[address.hex(":")] = None
    return tuple(found)[:MAX_CARDS]


class Caller:
    def __init__(
        self, source_ip: str | None, *, ask_broker: Callable[[LabName], Awaitable[str]] | None
    ) -> None:
        """Orders pass through a controller, so a command runs only if `ask_broker` gives the same."""
        self._source_ip = source_ip
        self._ask_broker = ask_broker
        self._watches_until = -inf

    @property
    def is_on_watch(self) -> bool:
        """It is to stay awake, so that someone can wake the others."""
        return time.monotonic() < self._watches_until

    async def obey(self, order: WakeHosts) -> None:
        self._watches_until = time.monotonic() + WATCH_SECONDS
        is_built_in = order.command.strip().lower() == WAKE_ON_LAN
        refusal = "" if is_built_in or not order.hosts else await self._why_not_run(order)
        await asyncio.gather(*(self._wake(order, each, is_built_in, refusal) for each in order.hosts))

    async def _why_not_run(self, order: WakeHosts) -> str:
        if self._ask_broker is None:
            return "this host has `run_wake_command = false`"
        if not all(_is_plain(each) for each in order.hosts):
            return "the order has a name or a card that no host can have"
        is_confirmed = order.command and await self._ask_broker(order.lab) == order.command
        return "" if is_confirmed else "no broker confirms that wake_command"

    async def _wake(self, order: WakeHosts, sleeper: Sleeper, is_built_in: bool, refusal: str) -> None:
        log.info("Waking %s", sleeper.name)
        try:
            if refusal:
                raise ValueError(refusal)
            if is_built_in:
                self._broadcast(sleeper)
            else:
                with tempfile.TemporaryFile() as errors:
                    await _run(order, sleeper, errors.fileno())
        except (OSError, ValueError) as error:
            log.warning("Could not wake %s: %s", sleeper.name, error)

    def _broadcast(self, sleeper: Sleeper) -> None:
        if not sleeper.cards:
            raise ValueError("it has not told the pool of an Ethernet card")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            sender.bind((self._source_ip or "", 0))
            for card in sleeper.cards:
                packet = b"\xff" * 6 + bytes.fromhex(card.replace(":", "")) * 16
                sender.sendto(packet, ("<broadcast>", _DISCARD_PORT))


def _is_plain(sleeper: Sleeper) -> bool:
    """A command may well pass them to `ssh`, where they would be options or code."""
    return all(re.match(NAME_PATTERN, each.replace(":", "")) for each in (sleeper.name, *sleeper.cards))


async def _run(order: WakeHosts, sleeper: Sleeper, errors: int) -> None:
    """The names go in variables, so that no shell reads them as code."""
    variables = {
        "TIDEPOOL_HOST": sleeper.name,
        "TIDEPOOL_LAB": order.lab,
        "TIDEPOOL_MAC": next(iter(sleeper.cards), ""),
    }
    null = subprocess.DEVNULL
    process = subprocess.Popen(
        order.command,
        shell=True,
        env=os.environ | variables,
        stdin=null,
        stdout=null,
        stderr=errors,
        cwd="/",
        process_group=0,
    )
    deadline = time.monotonic() + COMMAND_SECONDS
    try:
        while process.poll() is None and time.monotonic() < deadline:  # no thread, as saves need those
            await asyncio.sleep(0.1)
    finally:
        if is_late := process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
    if is_late:
        await in_thread(process.wait)
        raise ValueError(f"the wake_command did not end within {COMMAND_SECONDS:g} s")
    if process.returncode:
        said = os.pread(errors, SHOWN_BYTES, max(0, os.fstat(errors).st_size - SHOWN_BYTES))
        raise ValueError(
            f"the wake_command exited with {process.returncode}: {said.decode(errors='replace').strip()!r}"
        )
