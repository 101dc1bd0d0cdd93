"""Putting a question to whichever broker leads. Only the question travels; the bytes stay where they are."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from math import inf
from typing import Any, TypeAlias

from msgspec.structs import replace

from tidepool.broker.core import BrokerCore
from tidepool.broker.core.placement.uplinks import Shares, Way
from tidepool.broker.tasks import first_success
from tidepool.broker.vault.batcher import Batcher
from tidepool.broker.vault.peers import VaultPeers
from tidepool.broker.vault.questions import Answer, Brokers, Question, Routine, Several, ShareUplinks
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.lru import LruCache
from tidepool.model.problem import Problem
from tidepool.net.calls import Reach

ASK_SECONDS = 4.0  # outlasts an election, so a crowd waits where it is. Then another broker may do better.
OWN_PAUSE_SECONDS = 1.0  # a timeout that comes this late shows that the silence was ours
HEDGE_SECONDS = 0.1
ASK_AGAIN_SECONDS = 0.2
QUESTIONS_AT_ONCE = 24
TRUST_SECONDS = 0.5  # since the leader last answered anyone; until then it is busy, and not gone
# So many repeats of a question, none further apart than this, are a transfer that asks for each part.
TRANSFER_REPEATS, TRANSFER_SECONDS, REMEMBERED_QUESTIONS = 8, 0.5, 1000

Call: TypeAlias = Callable[[Callable[[BrokerCore], Answer]], Awaitable[Answer]]
Answering: TypeAlias = Callable[[Question], Awaitable[Answer]]


class LocalCore:
    """This broker's own core, as a vault sees it. It stays in the broker's process."""

    def __init__(self, call: Call, voters: Callable[[], Brokers]) -> None:
        """A write needs a majority of `voters`."""
        self._call = call
        self._voters = voters

    async def answer(self, question: Question) -> Answer:
        """UNAVAILABLE if this broker does not lead."""
        try:
            answer = await self._call(question.put_to)
        except TidepoolError as error:
            if error.code is Code.UNAVAILABLE:
                raise
            return Answer(refusal=Problem.of(error))
        return replace(answer, brokers=self._voters())


def voters(me: str, brokers: Brokers, replicated: bool) -> Brokers:
    """While the ledger is on the leader alone, waiting for a second broker would only add outages."""
    return dict(brokers) if replicated or me not in brokers else {me: brokers[me]}


class LeaderClient:
    def __init__(self, local_core: Reach[LocalCore], peers: VaultPeers) -> None:
        self._local_core = local_core
        self._peers = peers
        self._leader = peers.me
        self._trusted_until = 0.0
        self._turns = asyncio.Semaphore(QUESTIONS_AT_ONCE)
        self._found_none_at = -inf
        self._routine = Batcher(self._ask_several)
        self._repeats = LruCache[int, tuple[int, float]](REMEMBERED_QUESTIONS)

    async def answer(self, question: Question) -> Answer:
        return await self._local_core(LocalCore.answer, question)

    async def ask(self, question: Question) -> Answer:
        """Raises the leader's refusal."""
        if isinstance(question, Routine) and not self._is_of_a_transfer(question):
            answer = await self._routine.submit(question)
        else:
            answer = await self._ask(question)
        if answer.refusal:
            raise answer.refusal.error()
        self._peers.named_by_leader = answer.brokers
        return answer

    async def close(self) -> None:
        await self._routine.close()

    def _is_of_a_transfer(self, question: Routine) -> bool:
        """One that waited for a batch each time would move only 12 parts a second."""
        key, now = hash(question), time.monotonic()
        repeats, asked_at = self._repeats.get(key) or (0, -inf)
        repeats = repeats + 1 if now < asked_at + TRANSFER_SECONDS else 0
        self._repeats.put(key, (repeats, now))
        return repeats >= TRANSFER_REPEATS

    async def _ask_several(self, questions: list[Routine]) -> list[Answer]:
        answer = await self._ask(Several(tuple(questions)))
        return [replace(each, brokers=answer.brokers) for each in answer.answers] or [answer] * len(questions)

    async def _ask(self, question: Question) -> Answer:
        """Questions wait their turn, with no deadline while the leader is answering others.

        Every upload and download begins with one. So a crowd waits here at no cost, where it would otherwise
        slow the leader until all its requests timed out and were made again.
        """
        came_at = time.monotonic()
        async with self._turns:
            if self._found_none_at > came_at:
                raise _no_leader()
            return await self._ask_any(question)

    async def shares(self, using: tuple[Way, ...], waiting: tuple[Way, ...] = ()) -> Shares:
        """It takes no turn and is not repeated, since its caller soon asks again."""
        ways = self._ways_to_ask(ShareUplinks(self._peers.me, using, waiting))
        with suppress(TimeoutError):
            async with asyncio.timeout(ASK_SECONDS):
                if shares := (await first_success(ways.values(), TRUST_SECONDS)).shares:
                    return shares
        raise _no_leader()

    def _ways_to_ask(self, question: Question) -> dict[str, Callable[[], Coroutine[Any, Any, Answer]]]:
        """By broker, the likely leader first."""
        ways = {peer.name: partial(peer.post, "ask", question, Answer) for peer in self._peers.current()}
        ways[self._peers.me] = partial(self.answer, question)
        return {name: ways[name] for name in sorted(ways, key=lambda name: name != self._leader)}

    async def _ask_any(self, question: Question) -> Answer:
        """Every broker is asked until one answers, so a new leader is found as soon as it leads."""
        while True:
            ways, due = self._ways_to_ask(question), time.monotonic() + ASK_SECONDS
            with suppress(TimeoutError):
                async with asyncio.timeout(ASK_SECONDS):
                    attempts = (partial(self._keep_asking, name, way) for name, way in ways.items())
                    return await first_success(attempts, HEDGE_SECONDS)
            if time.monotonic() < due + OWN_PAUSE_SECONDS:
                break
        if time.monotonic() > self._trusted_until:
            self._found_none_at = time.monotonic()
        raise _no_leader()

    async def _keep_asking(self, name: str, way: Callable[[], Awaitable[Answer]]) -> Answer:
        while True:
            while name != self._leader and time.monotonic() < self._trusted_until:
                await asyncio.sleep(ASK_AGAIN_SECONDS)
            try:
                answer = await way()
            except TidepoolError:
                await asyncio.sleep(ASK_AGAIN_SECONDS)
            else:
                self._leader, self._trusted_until = name, time.monotonic() + TRUST_SECONDS
                return answer


def _no_leader() -> TidepoolError:
    return TidepoolError(Code.UNAVAILABLE, "No leading broker is in reach. Try again.")
