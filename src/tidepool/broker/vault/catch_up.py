"""Bringing every other broker up to what this one has.

Each broker pushes. It compares all its namespaces with a peer that is new or has restarted, since that peer's
disk may be old or empty, and again now and then. In between it compares only those where a write was missed.
A namespace is owed until the peer has all of it. The oldest debt goes first, but one that fails goes to the
back of the queue, so it holds up no other. A broker that is being filled passes on what it receives, so that
two new ones do not each draw everything through the same uplink.
"""

import asyncio
import logging
import random
import secrets
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain, islice
from math import inf
from typing import NamedTuple, TypeAlias

from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.duty_cycle import DutyCycle
from tidepool.broker.vault.namespace import Namespace, Section, Write
from tidepool.broker.vault.peers import Listing, Peer
from tidepool.broker.vault.replicas import Replicas
from tidepool.files import blobs
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest

ROUND_SECONDS = 1.0
BETWEEN_FULL_COMPARISONS = DutyCycle(factor=50, least_seconds=600, most_seconds=3600)
MAX_NOTED_NAMESPACES = 100_000
DIGESTS_IN_A_LISTING = 2_000
PUSHES_AT_ONCE = 4
BLOBS_A_PUSH = 128  # small ones, of one namespace

_Owed: TypeAlias = dict[Namespace, float]  # with when sending each last failed
_Dates: TypeAlias = dict[Namespace, float]  # with when the earliest write that the peer may lack began
_NEVER = _ALWAYS = -inf

log = logging.getLogger(__name__)


class _Push(NamedTuple):
    namespace: Namespace
    digests: list[Digest]  # none stands for its remnants


@dataclass
class _Standing:
    compared_run: str = ""  # the run of that broker with which everything was last compared
    compare_at: float = 0.0
    missed: _Dates = field(default_factory=dict)  # since the last round began
    to_pass_on: set[Namespace] = field(default_factory=set)  # likewise. Their source answers for them.
    owed: _Owed = field(default_factory=dict)
    owed_since: _Dates = field(default_factory=dict)  # those of `owed` that are not just being checked again
    unlisted: list[OSError] = field(default_factory=list)  # what hid namespaces from the last full comparison
    may_lack_anything: bool = True
    pushed_at: float = inf  # when the round before this one began
    filled_run: str = ""  # its latest run that has been sent all that this can read and that can open

    def is_level(self, as_of: float = inf) -> bool:
        """Whether it has every write that began by then, or that is on its way."""
        dates = chain(self.missed.values(), self.owed_since.values())
        return not self.may_lack_anything and all(date > as_of for date in dates)

    def strike_off(self, namespace: Namespace) -> None:
        del self.owed[namespace]
        self.owed_since.pop(namespace, None)


class CatchUp:
    def __init__(self, me: str) -> None:
        self._me = me
        self.run_id = secrets.token_hex(8)  # a new one has every peer compare in full
        self.sources: Collection[str] = ()  # the brokers that are still filling this one
        self._standings: dict[str, _Standing] = {}

    def received(self, namespace: Namespace) -> None:
        for name, standing in self._standings.items() if self.sources else ():
            if name not in self.sources and len(standing.to_pass_on) < MAX_NOTED_NAMESPACES:
                standing.to_pass_on.add(namespace)

    def missed(self, name: str, namespace: Namespace, began: float = _ALWAYS) -> None:
        """A peer that has not been met yet needs no note, since it will be compared in full."""
        if name == self._me:
            self.run_id = secrets.token_hex(8)
        elif standing := self._standings.get(name):
            standing.missed[namespace] = min(standing.missed.get(namespace, inf), began)
            if len(standing.missed) > MAX_NOTED_NAMESPACES:
                self._standings[name] = _Standing()

    def is_level(self, name: str, as_of: float = inf) -> bool:
        """Writes that began after `as_of` do not count."""
        standing = self._standings.get(name)
        return standing is not None and standing.is_level(as_of)

    def filled_runs(self) -> tuple[str, ...]:
        return tuple(each.filled_run for each in self._standings.values() if each.filled_run)

    async def is_still_level(self, peer: Peer, as_of: float) -> bool:
        """Asks it, since it may have been wiped, or have failed to store something, since the last round."""
        if not self.is_level(peer.name, as_of):
            return False
        run = await peer.post("run", None, str)
        return self.is_level(peer.name, as_of) and self._standings[peer.name].compared_run == run

    async def run(self, replicas: Replicas) -> None:
        """Each peer has a task of its own, since filling one can take hours."""
        rounds: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(ROUND_SECONDS)
                peers = {peer.name: peer for peer in replicas.peers.current()}
                for name in rounds.keys() - peers.keys():
                    rounds.pop(name).cancel()
                    self._standings.pop(name, None)
                for name, peer in peers.items():
                    if name not in rounds or rounds[name].done():
                        rounds[name] = tasks.create_task(self.level(replicas, peer))

    async def level(self, replicas: Replicas, peer: Peer) -> None:
        """One round with that peer."""
        standing = self._standings.setdefault(peer.name, _Standing())
        was_level = standing.is_level()
        try:
            await _round(replicas, peer, standing)
        except TidepoolError as error:
            if was_level:
                log.warning("The vault of %s may fall behind: %s", peer.name, error)
        if standing.is_level() and not was_level:
            log.info("The vault of %s has all that this one has.", peer.name)


async def _round(replicas: Replicas, peer: Peer, standing: _Standing) -> None:
    """Raises unless the peer now has everything but what it has missed meanwhile."""
    try:
        run = await peer.post("run", None, str)
        while standing.to_pass_on:
            standing.owed.setdefault(standing.to_pass_on.pop(), _NEVER)
        for namespace, date in standing.missed.items():
            standing.owed.setdefault(namespace, _NEVER)
            standing.owed_since[namespace] = min(standing.owed_since.get(namespace, inf), date)
        standing.missed, began, is_new = {}, time.monotonic(), run != standing.compared_run
        standing.may_lack_anything |= is_new
        if compares_all := is_new or began >= standing.compare_at:
            standing.owed, standing.unlisted = await replicas.off_loop(
                _everything, replicas.disk, standing.owed
            )
    except TidepoolError:
        standing.may_lack_anything = True
        raise
    if is_new:
        standing.owed_since = dict.fromkeys(standing.owed, _ALWAYS)
    standing.compared_run, standing.may_lack_anything = run, bool(standing.unlisted)
    try:
        if standing.owed:
            await _push(replicas, peer, standing, is_filling=run != standing.filled_run)
    finally:
        standing.pushed_at = began
        if compares_all:
            standing.owed_since = dict.fromkeys(standing.owed, _ALWAYS)  # what is left may be of any age
            now = time.monotonic()
            standing.compare_at = now + BETWEEN_FULL_COMPARISONS.after(now - began)
    standing.filled_run = run
    if hidden := next(iter(standing.unlisted or standing.owed), None):
        raise TidepoolError(Code.UNAVAILABLE, f"Part of one of the two vaults cannot be read: {hidden}")


def _everything(disk: Disk, owed: _Owed) -> tuple[_Owed, list[OSError]]:
    """Shuffled, so that two brokers that fill a third seldom send it the same blob."""
    unlisted: list[OSError] = []
    namespaces = list(disk.namespaces(unlisted.append))
    random.shuffle(namespaces)
    return dict.fromkeys(namespaces, _NEVER) | owed, unlisted


def _listings(disk: Disk, standing: _Standing) -> Iterator[tuple[Listing, dict[Namespace, bool]]]:
    """Each comes with the namespaces that are listed in full by its end, and whether they have remnants."""
    listing: Listing = []
    count, listed = 0, dict[Namespace, bool]()

    def place(each: Namespace) -> tuple[float, bool]:
        if standing.owed[each] >= standing.pushed_at:  # it ended the last round, and may end this one
            return inf, True
        if each.section is Section.LEDGER:  # no broker can lead without these, and the rest may take hours
            return standing.owed[each], False
        return max(standing.owed[each], standing.owed_since.get(each, _ALWAYS)), True

    for namespace in sorted(standing.owed, key=place):
        digests, is_all = disk.in_sight(namespace)
        for start in range(0, len(digests), DIGESTS_IN_A_LISTING):
            if count >= DIGESTS_IN_A_LISTING:
                yield listing, listed
                listing, count, listed = [], 0, {}
            listing.append((namespace, digests[start : start + DIGESTS_IN_A_LISTING]))
            count += len(listing[-1][1])
        if is_all:
            listed[namespace] = disk.has_remnants(namespace, digests)
    yield listing, listed


async def _push(replicas: Replicas, peer: Peer, standing: _Standing, is_filling: bool) -> None:
    """Strikes off each namespace that the peer has whole."""
    listings, passed_over = _listings(replicas.disk, standing), set[Namespace]()
    unsent: dict[Namespace, int] = {}  # pushes, of the namespaces that have been listed in full

    def on_sent(namespace: Namespace) -> None:
        if namespace in unsent:
            unsent[namespace] -= 1
            if not unsent[namespace]:
                standing.strike_off(namespace)

    while step := await replicas.off_loop(lambda: next(listings, None)):
        listing, listed = step
        lacking = await peer.post("compare", listing, list[list[Digest]]) if listing else []
        wanted = deque(
            _Push(namespace, digests[start : start + size])
            for (namespace, _), digests in zip(listing, lacking, strict=True)
            for size in [BLOBS_A_PUSH if namespace.section is Section.JOBS else 1]
            for start in range(0, len(digests), size)
        )
        wanted.extend(_Push(namespace, []) for namespace, has_remnants in listed.items() if has_remnants)
        counts = Counter(push.namespace for push in wanted)
        unsent = {namespace: counts[namespace] for namespace in listed.keys() - passed_over}
        for namespace in unsent.keys() - counts.keys():
            standing.strike_off(namespace)
        while wanted:
            try:
                await _send(replicas, peer, wanted, standing.owed, on_sent)
            except TidepoolError:
                # Its vote waits for the fill, and must not wait for what it can never store.
                if not (is_filling and await _cannot_open(peer, wanted[0].namespace)):
                    raise
                passed_over.add(wanted[0].namespace)
                wanted = deque(push for push in wanted if push.namespace not in passed_over)


async def _cannot_open(peer: Peer, namespace: Namespace) -> bool:
    with suppress(TidepoolError):
        return await peer.post("unopenable", namespace, bool)
    return False


async def _send(
    replicas: Replicas, peer: Peer, wanted: deque[_Push], owed: _Owed, on_sent: Callable[[Namespace], None]
) -> None:
    """Leaves in `wanted` what did not arrive. A failure ends the round, as the peer may be full or gone."""
    while wanted:
        batch = list(islice(wanted, PUSHES_AT_ONCE))
        pushes = (_push_some(replicas, peer, push) for push in batch)
        failures = await asyncio.gather(*pushes, return_exceptions=True)
        for push, failure in zip(batch, failures, strict=True):
            if failure:
                owed[push.namespace] = time.monotonic()
            else:
                wanted.remove(push)
                on_sent(push.namespace)
        for failure in filter(None, failures):
            raise failure


async def _push_some(replicas: Replicas, peer: Peer, push: _Push) -> None:
    small = await replicas.off_loop(replicas.disk.get_small, *push)
    if small and (trouble := (await peer.put_many([Write(push.namespace, small)]))[0]):
        raise TidepoolError(Code.UNAVAILABLE, trouble)
    large = [each for each in push.digests if each not in small]
    if large:  # behind a thin link, a nearer broker has often sent them since the comparison
        [large] = await peer.post("compare", [(push.namespace, large)], list[list[Digest]])
    sent = [await _push_one(replicas, peer, push.namespace, each) for each in large]
    if push.namespace.section is Section.JOBS and not (push.digests and all(sent)):
        await _push_remnants(replicas, peer, push.namespace)


async def _push_remnants(replicas: Replicas, peer: Peer, namespace: Namespace) -> None:
    """Without the header of a lost segment, the output before it would go with this disk."""
    headers = []
    for digest, piece in (await replicas.off_loop(replicas.disk.remnants, namespace)).items():
        if len(piece) > blobs.HEADER_BYTES:
            await peer.put(namespace, digest, piece)
        else:
            headers.append(piece)
    for start in range(0, len(headers), DIGESTS_IN_A_LISTING):
        await peer.post("links", (namespace, headers[start : start + DIGESTS_IN_A_LISTING]), object)


async def _push_one(replicas: Replicas, peer: Peer, namespace: Namespace, digest: Digest) -> bool:
    try:
        blob = await replicas.read(namespace, digest)
    except TidepoolError as error:
        if error.code is Code.NOT_FOUND:  # collected meanwhile, or lost
            return False
        raise
    await peer.put(namespace, digest, blob)
    return True
