"""Imitated hosts, thousands to a process.

Each enrols for itself, and has the product's own core, heartbeats and TLS connection. Only the work is
imitated: a job prints nothing and never ends, unless it is BRIEF or BROKEN, and a transfer is a wait at the
granted rate. It also runs on 0.4.0, for `drills.bench.against`.
"""

import asyncio
import gc
import logging
import random
import secrets
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, closing
from math import inf
from pathlib import Path
from typing import BinaryIO, Literal, NamedTuple, TypeAlias

import aiohttp
import msgspec
import uvloop
from msgspec import Struct
from msgspec.structs import replace

from tidepool.client.config import ClientConfig
from tidepool.client.transport import Transport
from tidepool.host.core import HostCore, effects, events
from tidepool.host.servers.link import ControllerLink
from tidepool.host.servers.memory import Memory
from tidepool.model.fleet import Offer
from tidepool.model.host_messages import (
    Due,
    Hello,
    Holding,
    JobOrder,
    News,
    Prepare,
    Transfer,
    TransferFailed,
    Vitals,
    Welcome,
)
from tidepool.model.ids import Address, HostName, JobId, LabName, Ticket
from tidepool.model.job import Cause, Checkpoint, Ending, Outcome, Output, Proposal, SegmentReceipt
from tidepool.model.spec import CHECKPOINT, GIB, SNAPSHOTS, JobSpec, Resources
from tidepool.net.acceptor import MAX_WAITING
from tidepool.net.http import client_session
from tidepool.net.tls import Credentials, client_context
from tidepool.node.authority import new_key, public_key_of
from tidepool.node.enrolment import ENROL_PATH, Enrolled, EnrolRequest
from tidepool.node.tokens import JoinToken
from tidepool.node.version import VERSION

STATE_BYTES, DELTA_BYTES = 32 << 20, 2 << 20
PAUSE_SECONDS, SEAL_SECONDS, PREPARE_SECONDS, STEP_SECONDS = 0.015, 0.05, 0.15, 0.1
SOON_SECONDS = 25.0  # longer than before a job's first two saves
TARGET_RATE = 100 << 20  # at least
RARE_LABEL = "rare"
BRIEF = ("brief",)  # the command of a job that succeeds at once
BROKEN = ("broken",)  # and of one that fails at once
WAITING = JobSpec(("true",), labels=(RARE_LABEL,))
ENROLMENTS_AT_ONCE = 4

Kind: TypeAlias = Literal["hello", "start", "capture", "save", "past", "inputs", "output", "results"]


class LabOrder(Struct, frozen=True):
    name: LabName
    hosts: int
    ip: str  # its hosts dial from it, and share one port on it for the controller's probe
    token: str
    controller: Address  # its hosts remember it, as any that has been in the pool before would
    has_rare_host: bool
    slots: int = 1


class Sighting(Struct, frozen=True, array_like=True):
    """One line of a process's log: a host connected, started a job, captured, saved, or used the vault."""

    kind: Kind
    at: float  # Unix time
    host: HostName
    job: JobId
    epoch: int
    checkpoint: int
    seconds: float  # that the vault took


class _Moving(NamedTuple):
    order: Transfer
    size: int
    rate: int
    ends_at: float
    timer: asyncio.TimerHandle


class Outfit(NamedTuple):
    core: HostCore
    port: int
    http: aiohttp.ClientSession
    credentials: Credentials
    ip: str
    memory: Memory
    brokers: Sequence[Address]
    folder: Path  # its process's
    log: BinaryIO
    tasks: asyncio.TaskGroup


class ImitatedHost:
    def __init__(self, outfit: Outfit) -> None:
        self.link = ControllerLink(outfit.http, outfit.memory, outfit.brokers, self)
        self._core = outfit.core
        self._port = outfit.port
        self._memory = outfit.memory
        self._log = outfit.log
        self._later = asyncio.get_running_loop().call_later
        self._candidates: dict[Ticket, Prepare] = {}
        self._copies: set[tuple[JobId, Checkpoint]] = set()
        self._proposed: dict[JobId, Checkpoint] = {}
        self._transfers: dict[str, _Moving] = {}
        # A job's first long interval is cut short, or jobs that start together would save in waves for hours.
        self._shifted: dict[JobId, tuple[int, float]] = {}
        self._wake_at = inf

    @property
    def is_busy(self) -> bool:
        return self._core.is_busy

    def hello(self) -> Hello:
        self._note("hello", "", 0, 0)
        known = self._memory.known
        return self._core.hello(self._port, known.generation, known.stamp, time.monotonic())

    def obey(self, order: JobOrder) -> None:
        if isinstance(order, News):
            self._memory.witness(order.stamp)
            saved, proposed = order.record and order.record.checkpoint, self._proposed.get(order.job)
            if proposed and saved == proposed:
                self._note("save", order.job, proposed.epoch, proposed.number)
                del self._proposed[order.job]
        if isinstance(order, Due) and order.after > SOON_SECONDS:
            number, share = self._shifted.setdefault(order.job, (order.number, random.random()))
            order = replace(order, after=order.after * share) if order.number == number else order
        if isinstance(order, events.Order):
            self._tell(order)

    def welcomed(self, welcome: Welcome) -> None:
        self._tell(events.Welcomed(welcome.can_save, welcome.is_erased))

    def stand_down(self) -> None:
        self._tell(events.Revoked())

    def _tell(self, event: events.Event) -> None:
        now = time.monotonic()
        for effect in self._core.handle(event, now):
            if isinstance(effect, effects.Capture):
                self._note("capture", effect.job, effect.epoch, effect.number)
            self._imitate(effect)
        if self._core.next_wake < self._wake_at:
            self._wake_at = self._core.next_wake
            self._later(max(self._wake_at - now, 0.001), self._wake, self._wake_at)

    def _wake(self, wanted_at: float) -> None:
        if wanted_at == self._wake_at:
            self._wake_at = inf
            self._tell(events.Wake())

    def _imitate(self, effect: effects.Effect) -> None:
        match effect:
            case Holding() | Vitals() | TransferFailed():
                self.link.send(effect)
            case effects.MakeCandidate(job, ticket, order):
                self._candidates[ticket] = order
                self._later(PREPARE_SECONDS, self._tell, events.Prepared(job, ticket))
            case effects.Start(_, ticket, epoch):
                self._start(self._candidates.pop(ticket), ticket, epoch)
            case effects.UploadEnd(job, ticket, _, outcome):
                self._later(0, self._tell, events.EndUploaded(job, ticket, Ending(outcome, Output())))
            case effects.SetDue(job, ticket):
                self._later(STEP_SECONDS, self._tell, events.SafePoint(job, ticket))
            case effects.Capture():
                self._later(PAUSE_SECONDS + SEAL_SECONDS, self._capture, effect, Output(), ())
            case effects.SendCopy(order) | effects.ReceiveCopy(order):
                has_base = isinstance(effect, effects.SendCopy) or self._has_copy_of(order.job)
                size = DELTA_BYTES if has_base and order.checkpoint.number > 1 else STATE_BYTES
                # Only the source is told of a new rate, and the target cannot see its bytes arrive.
                rate = order.rate if isinstance(effect, effects.SendCopy) else max(order.rate, TARGET_RATE)
                self._move(order, size, size, rate)
            case effects.SetRate() if moving := self._transfers.get(effect.id):
                moving.timer.cancel()
                left = max(0.0, moving.ends_at - time.monotonic()) * moving.rate
                self._move(moving.order, moving.size, left, effect.rate)
            case effects.CancelTransfer() if moving := self._transfers.pop(effect.id, None):
                moving.timer.cancel()
            case effects.DropCopy(job, checkpoint):
                self._copies.discard((job, checkpoint))
            case effects.PersistCopy():
                copy = self._keep(effect.job, effect.checkpoint, DELTA_BYTES)
                self._later(SEAL_SECONDS, self._tell, events.Persisted(effect.job, effect.checkpoint, copy))

    def _move(self, order: Transfer, size: int, left: float, rate: int) -> None:
        timer = self._later(left / rate, self._land, order, size)
        self._transfers[order.id] = _Moving(order, size, rate, time.monotonic() + left / rate, timer)

    def _start(self, order: Prepare, ticket: Ticket, epoch: int) -> None:
        if order.spec.command in (BRIEF, BROKEN):
            outcome = Outcome(Cause.EXITED, int(order.spec.command == BROKEN))
            self._later(0, self._tell, events.Stopped(order.job, ticket, outcome))
        else:
            origin = order.record.checkpoint
            self._note("start", order.job, epoch, origin.number if origin else 0)

    def _has_copy_of(self, job: JobId) -> bool:
        return any(kept == job for kept, _ in self._copies)

    def _capture(self, order: effects.Capture, output: Output, receipts: tuple[SegmentReceipt, ...]) -> None:
        checkpoint = self._proposed[order.job] = Checkpoint(order.epoch, order.number, secrets.token_hex(32))
        changed = DELTA_BYTES if order.base else STATE_BYTES
        proposal = Proposal(
            checkpoint, output, receipts, STATE_BYTES, changed, PAUSE_SECONDS, order.ran_seconds, order.end
        )
        copy = self._keep(order.job, checkpoint, changed, in_memory=True)
        self._tell(events.Captured(order.job, order.ticket, proposal, copy))

    def _land(self, order: Transfer, size: int) -> None:
        del self._transfers[order.id]
        copy = None
        if order.target.name == self._core.name:
            copy = self._keep(order.job, order.checkpoint, size, in_memory=order.in_memory)
        self._tell(events.TransferEnded(order.job, order.id, None, copy))

    def _keep(self, job: JobId, checkpoint: Checkpoint, added: int, in_memory: bool = False) -> events.Copy:
        self._copies.add((job, checkpoint))
        copy = events.Copy(checkpoint, STATE_BYTES, added)
        return replace(copy, size=0, added=0, in_memory=True) if in_memory else copy

    def _note(self, kind: Kind, job: JobId, epoch: int, checkpoint: int, seconds: float = 0.0) -> None:
        sighting = Sighting(kind, time.time(), self._core.name, job, epoch, checkpoint, seconds)
        self._log.write(msgspec.json.encode(sighting) + b"\n")


def imitate(kind: type[ImitatedHost], labs: Sequence[LabOrder], folder: Path, log: Path) -> None:
    """Enrols the labs' hosts, and runs them until this process is killed."""
    gc.disable()  # one pass over thousands of hosts would delay all their beats at once
    folder.mkdir()
    logging.basicConfig(filename=folder / "hosts.log")
    enrolled = [(lab, enrol(lab, folder)) for lab in labs]
    with log.open("ab", buffering=0) as file:
        uvloop.run(_run(kind, enrolled, folder, file))


def enrol(lab: LabOrder, folder: Path) -> dict[HostName, Credentials]:
    token, authority = JoinToken.decode(lab.token), folder / "ca.pem"
    authority.write_text(token.authority_pem)

    def one(name: HostName) -> Credentials:
        key, pem = new_key(), folder / f"{name}.pem"
        request = msgspec.json.encode(EnrolRequest(name, public_key_of(key)))
        answer = msgspec.json.decode(transport.request("POST", ENROL_PATH, request).body, type=Enrolled)
        pem.write_text(answer.certificate + key)
        return Credentials(authority, pem, pem)

    names = [f"{lab.name}-host{number}" for number in range(1, lab.hosts + 1)]
    transport = Transport(ClientConfig(token.brokers, token.secret, token.authority_pem))
    with closing(transport), ThreadPoolExecutor(ENROLMENTS_AT_ONCE) as threads:
        return dict(zip(names, threads.map(one, names), strict=True))


async def _run(
    kind: type[ImitatedHost],
    labs: list[tuple[LabOrder, dict[HostName, Credentials]]],
    folder: Path,
    log: BinaryIO,
) -> None:
    loop, hosts = asyncio.get_running_loop(), []
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
        for lab, members in labs:
            listener = await loop.create_server(asyncio.Protocol, lab.ip, 0, backlog=MAX_WAITING)
            port, brokers = listener.sockets[0].getsockname()[1], JoinToken.decode(lab.token).brokers
            for index, (name, credentials) in enumerate(members.items()):
                labels = (RARE_LABEL,) if lab.has_rare_host and index == 0 else ()
                slots = 1 if labels else lab.slots
                offer = Offer(
                    slots,
                    Resources(slots * 2 * GIB, slots * 50 * GIB, slots),
                    "x86_64",
                    labels,
                    features=(CHECKPOINT, SNAPSHOTS),
                )
                offer = replace(offer, version=VERSION)
                core = HostCore(name, secrets.token_hex(8), offer, time.monotonic())
                http = await stack.enter_async_context(client_session(client_context(credentials), lab.ip))
                memory = Memory(folder / name)
                memory.accept(Welcome(0, (lab.controller,), brokers))
                outfit = Outfit(core, port, http, credentials, lab.ip, memory, brokers, folder, log, group)
                hosts.append(kind(outfit))
        loop.add_signal_handler(signal.SIGUSR1, _redial, hosts)
        for host in hosts:
            group.create_task(host.link.keep_connected())
            await asyncio.sleep(0)


def _redial(hosts: list[ImitatedHost]) -> None:
    for host in hosts:
        host.link.greet_again()
