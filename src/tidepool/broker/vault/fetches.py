"""Turns files at origins into uploads, in the vault's process of whichever broker a user asks.

A fetch is only in memory, so its address reaches no disk. It outlasts a change of leader. If its own broker
dies, the client's next request starts it on another. See journal/data-from-origins.md.
"""

import asyncio
import logging
import os
import shutil
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TypeVar

from tidepool.broker.core.schema import Fetched
from tidepool.broker.tasks import cancel_all
from tidepool.broker.vault.download import Download
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.questions import AdmitFetch, Answer, KeepFetched, Question
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.uploads import Offered, Uploads
from tidepool.files import wire
from tidepool.files.pack import Packed, pack_inputs
from tidepool.model.data import FetchView
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest, UserName
from tidepool.model.spec import DATA_ENTRY, Bundle
from tidepool.model.units import format_size
from tidepool.net.urls import Url, parse_url
from tidepool.tasks import in_thread

POLL_SECONDS = 1.0
ABANDONED_SECONDS = 60.0  # since its client last asked
OUTAGE_SECONDS, RETRY_SECONDS = 30.0, 0.5
AT_ONCE, AT_ONCE_FOR_A_USER, MOST_FOR_A_USER = 32, 8, 256
FILE_TIME = 946_684_800  # fixed, so that the same bytes are always the same bundle

T = TypeVar("T")

log = logging.getLogger(__name__)


@dataclass
class _User:
    turns: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(AT_ONCE_FOR_A_USER))
    fetches: dict[tuple[str, str], "_Fetch"] = field(default_factory=dict)  # by token and key


@dataclass
class _Fetch:
    token: str = field(repr=False)
    as_user: UserName | None
    user: UserName
    url: Url
    head_query: str = field(default="", repr=False)
    start: str = field(default_factory=lambda: os.urandom(8).hex())
    asked_at: float = 0.0
    claimed: int = 0  # of the quota, until its upload is charged
    spooled: int = 0  # of this broker's disk, in the end
    stored: int = 0
    download: Download | None = None
    task: "asyncio.Task[Bundle | TidepoolError]" = field(init=False)


class Fetches:
    def __init__(
        self, replicas: Replicas, uploads: Uploads, ask: Callable[[Question], Awaitable[Answer]]
    ) -> None:
        self._replicas, self._uploads, self._ask = replicas, uploads, ask
        self._spool = replicas.disk.directory.with_name("fetching")
        shutil.rmtree(self._spool, ignore_errors=True)  # which a killed broker left
        self._users: dict[UserName, _User] = {}
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def poll(
        self, token: str, as_user: UserName | None, key: str, address: str, head: str
    ) -> FetchView:
        """Starts it if it is new. Otherwise no leader is needed, so its client stays with this broker."""
        url, name = parse_url(address), (token, key)
        if not (fetch := self._find(name)):
            user = (await self._ask(AdmitFetch(token, as_user))).user
            fetch = self._find(name) or self._start(name, _Fetch(token, as_user, user, url))
        if (fetch.url.unsigned, fetch.as_user) != (url.unsigned, as_user):
            raise TidepoolError(Code.CONFLICT, "That key belongs to a fetch of another address.")
        signed = parse_url(f"{url.site}{url.path}?{head}")
        fetch.asked_at, fetch.url = time.monotonic(), url
        fetch.head_query = signed.query if head and signed.unsigned == url.unsigned else ""
        if fetch.download:
            fetch.download.url, fetch.download.head_query = url, fetch.head_query
        await asyncio.wait([fetch.task], timeout=POLL_SECONDS)
        done, total = (fetch.download.done, fetch.download.total) if fetch.download else (0, 0)
        if not fetch.task.done():
            return FetchView(done + fetch.stored, 2 * max(done, total), start=fetch.start)
        if fetch.task.cancelled():
            raise TidepoolError(Code.UNAVAILABLE, "This broker is stopping.")
        if isinstance(outcome := fetch.task.result(), TidepoolError):
            if outcome.code is Code.UNAVAILABLE:  # so that a repeat starts afresh
                self._users[fetch.user].fetches.pop(name, None)
            raise outcome
        return FetchView(2 * done, 2 * done, outcome)

    async def run(self) -> None:
        try:
            while True:
                await asyncio.sleep(ABANDONED_SECONDS / 10)
                for user in self._users.values():
                    for name, fetch in list(user.fetches.items()):
                        if time.monotonic() > fetch.asked_at + ABANDONED_SECONDS:
                            user.fetches.pop(name).task.cancel()
        finally:
            await cancel_all([each.task for each in self._all()])

    def _all(self) -> list[_Fetch]:
        return [each for user in self._users.values() for each in user.fetches.values()]

    def _find(self, name: tuple[str, str]) -> _Fetch | None:
        return next((user.fetches[name] for user in self._users.values() if name in user.fetches), None)

    def _start(self, name: tuple[str, str], fetch: _Fetch) -> _Fetch:
        user = self._users.setdefault(fetch.user, _User())
        if len(user.fetches) >= MOST_FOR_A_USER:
            user.fetches = {key: each for key, each in user.fetches.items() if not each.task.done()}
        if len(user.fetches) >= MOST_FOR_A_USER:
            raise TidepoolError(Code.OVERLOADED, f"{MOST_FOR_A_USER} of your fetches are under way. Wait.")
        user.fetches[name], fetch.task = fetch, asyncio.create_task(self._outcome(fetch, user))
        return fetch

    async def _outcome(self, fetch: _Fetch, user: _User) -> Bundle | TidepoolError:
        try:
            async with user.turns, self._turns:
                self._spool.mkdir(0o700, exist_ok=True)
                folder = Path(tempfile.mkdtemp(dir=self._spool))
                try:
                    return await self._fetch(fetch, folder / DATA_ENTRY)
                finally:
                    fetch.claimed = fetch.spooled = 0
                    await in_thread(shutil.rmtree, folder, ignore_errors=True)
        except TidepoolError as error:
            return error
        except OSError as error:
            return TidepoolError(
                Code.UNAVAILABLE, f"A broker cannot store what it fetches: {error.strerror}."
            )

    async def _fetch(self, fetch: _Fetch, file: Path) -> Bundle:
        def admit(address: str, source: str) -> Awaitable[Answer]:
            return _patiently(partial(self._ask, AdmitFetch(fetch.token, fetch.as_user, address, source)))

        download = fetch.download = Download(fetch.url, file, admit, partial(self._claim, fetch))
        download.head_query = fetch.head_query
        while bundle := await download.run():
            try:
                await _patiently(partial(self._ask, KeepFetched(fetch.token, fetch.as_user, bundle.digest)))
                return bundle
            except TidepoolError as error:
                if error.code is not Code.NOT_FOUND:  # as it is if it has just been dropped
                    raise
        file.chmod(0o644)
        os.utime(file, (FILE_TIME, FILE_TIME))
        packed = await in_thread(pack_inputs, [(DATA_ENTRY, file)])
        await _patiently(partial(self._store, fetch, packed, download.fetched))
        log.info("Fetched %s from %s for %s", format_size(download.done), fetch.url.site, fetch.user)
        return packed.bundle

    async def _claim(self, fetch: _Fetch, size: int, room: int) -> None:
        others = [each for each in self._all() if each is not fetch]
        room -= sum(each.claimed for each in others if each.user == fetch.user)
        if size > room:
            raise TidepoolError(
                Code.OVER_QUOTA,
                f"{fetch.url!r} takes at least {format_size(size)}, and {format_size(max(room, 0))} is left "
                "of your quota. Remove old jobs or datasets, or ask for a larger quota.",
            )
        fetch.claimed = fetch.spooled = size
        # Each is on this disk twice for a while: as it came, and in the vault.
        to_come = sum(
            2 * each.spooled - each.download.done - each.stored
            for each in (fetch, *others)
            if each.spooled and each.download
        )
        namespace = Namespace.of_inputs(fetch.user, "0" * 64, 0)
        await self._replicas.off_loop(self._replicas.disk.require_room, namespace, to_come)

    async def _store(self, fetch: _Fetch, packed: Packed, fetched: Fetched) -> None:
        digest, sizes = packed.bundle.digest, packed.manifest.parts
        offer = partial(self._uploads.offer, fetch.token, fetch.as_user, digest, packed.blob(digest), fetched)

        async def send(parts: Iterator[Digest], offered: Offered) -> None:
            for part in parts:
                await self._uploads.keep(offered, part, await in_thread(packed.blob, part))
                fetch.stored += sizes[part]

        for _ in range(wire.MAX_OFFERS):
            if not (offered := await offer()).wanted:
                return
            fetch.claimed, fetch.stored = 0, sum(sizes.values()) - sum(map(sizes.__getitem__, offered.wanted))
            left = iter(offered.wanted)
            senders = [asyncio.create_task(send(left, offered)) for _ in range(wire.PARTS_IN_FLIGHT)]
            try:
                await asyncio.gather(*senders)
            finally:
                await cancel_all(senders)
        raise TidepoolError(Code.UNAVAILABLE, "The brokers keep losing parts of it. Try again later.")


async def _patiently(work: Callable[[], Awaitable[T]]) -> T:
    """Through an outage, unless it is so long that another broker may do better."""
    give_up_at = None
    while True:
        try:
            return await work()
        except TidepoolError as error:
            give_up_at = give_up_at or time.monotonic() + OUTAGE_SECONDS
            if error.code is not Code.UNAVAILABLE or time.monotonic() > give_up_at:
                raise
        await asyncio.sleep(RETRY_SECONDS)
