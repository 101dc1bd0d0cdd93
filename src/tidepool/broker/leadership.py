"""Takes the term whenever it is vacant, and is the one way from a request handler to the core."""

import asyncio
import ctypes
import logging
import random
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn, TypeVar

from tidepool.broker.chores import ChoreFailed, Chores
from tidepool.broker.cold_files import CoreLeader
from tidepool.broker.commit_loop import CommitLoop
from tidepool.broker.core import BrokerCore, recover
from tidepool.broker.core.recovery.merging import merge
from tidepool.broker.core.recovery.trust import review_of
from tidepool.broker.core.schema import ONLY, Table
from tidepool.broker.head_start import HeadStart
from tidepool.broker.ledger.checksum import CheckedTerm, last_term_was_checked
from tidepool.broker.ledger.cold import ColdTerm, Store, whole
from tidepool.broker.ledger.interface import Ledger, Record, Term, TermLost, read_all
from tidepool.broker.recovery import Notes
from tidepool.broker.tasks import first_of, until
from tidepool.broker.vigil import Vigil
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostInfo
from tidepool.model.host_messages import Inspect, Tail
from tidepool.model.ids import JobId, UserName
from tidepool.model.job import JobRecord, Stamp, Stream
from tidepool.model.live import Answer, Question
from tidepool.node.heap import TAKEOVER_SECONDS, put_off_collections

T = TypeVar("T")

RETAKE_SECONDS = 0.2
CHECK_SECONDS = 0.25
TAIL_SECONDS = 1.5
TRIM_SECONDS = 5.0
DESERTED_SECONDS = 30.0
STAND_BACK_SECONDS = 5.0  # for another broker to see that the term is vacant
CROWD_SECONDS = 0.002  # for each other who waits for the same job: a few times what a reading costs
LINGER_SECONDS = 1.0  # within the patience of a controller's dial and of a vault's question

log = logging.getLogger(__name__)


class _Deserted(TermLost):
    pass


class Leadership:
    def __init__(
        self, build_core: Callable[[list[Record], str], BrokerCore], notes: Notes, store: Store
    ) -> None:
        """`build_core` is given the ledger's records and the term's id, on another thread."""
        self._build_core = build_core
        self._notes = notes
        self._store = store
        self.chores = Chores()
        self.head_start = HeadStart(build_core, store.read)
        self.vigil = Vigil()
        self._patience = DESERTED_SECONDS
        self._commit_loop: CommitLoop | None = None
        self._to_merge: dict[str, list[Record]] = {}  # set-aside ledgers, for the next term to begin with
        self._unfit_to_merge: set[str] = set()
        self._began = asyncio.Event()  # set while there is a commit loop
        self._takeover_ends = 0.0

    @property
    def leading(self) -> bool:
        return self._commit_loop is not None

    @property
    def halted(self) -> str | None:
        return self._commit_loop.halted if self._commit_loop else None

    @property
    def doubt(self) -> str:
        return self._commit_loop.doubt if self._commit_loop else ""

    @property
    def suspension(self) -> str:
        with suppress(TidepoolError):
            return self.commit_loop().apply(lambda core: core.tokens.explain_suspension())
        return ""

    @property
    def stamp(self) -> Stamp | None:
        """Of the latest durable write, for a client to keep."""
        return self._commit_loop.stamp_for_clients if self._commit_loop else None

    def is_taking_over(self) -> bool:
        """Until every campus has a controller again. All the last leader's clients call meanwhile."""
        if self._commit_loop and self._commit_loop.serves_every_campus:
            self._takeover_ends = 0.0
        return time.monotonic() < self._takeover_ends or (self.head_start.is_under_way and not self.leading)

    def tell_of_lost_controller(self) -> None:
        with suppress(TidepoolError):
            self.commit_loop().apply(lambda core: core.note_lost_controller(self.vigil.lost))

    def commit_loop(self) -> CommitLoop:
        if self._commit_loop is None:
            raise TidepoolError(Code.UNAVAILABLE, "This broker does not lead at present. Try again.")
        return self._commit_loop

    async def coming_commit_loop(self) -> CommitLoop:
        """As `commit_loop`, but it waits a moment for one to begin.

        Those who are refused at once ask again at once, and so take the time that a new leader needs to load.
        """
        if self._commit_loop is None:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._began.wait(), LINGER_SECONDS)
        return self.commit_loop()

    async def call_when_leading(self, use: Callable[[BrokerCore], T]) -> T:
        return await (await self.coming_commit_loop()).call(use)

    async def call(self, use: Callable[[BrokerCore], T]) -> T:
        """Run `use` on the core, and return once all that it wrote or read is durable and confirmed.

        A `TidepoolError` that it raises is held back in the same way. On a broker that does not lead, or
        that stops leading meanwhile, this raises UNAVAILABLE. `use` must not return live parts of the core.
        """
        return await self.commit_loop().call(use)

    async def watch(
        self, job: JobId, read: Callable[[BrokerCore], T], done: Callable[[T], bool], seconds: float
    ) -> T:
        """As `call`, again whenever the job or its array changes, until `done` or for `seconds` at most."""
        commit_loop, deadline = self.commit_loop(), time.monotonic() + seconds
        with commit_loop.watching(job) as changed:
            while True:
                changed.clear()
                value = await commit_loop.peek(read)
                if done(value) or time.monotonic() >= deadline:
                    await commit_loop.committed()
                    return value
                with suppress(TimeoutError):
                    async with asyncio.timeout(deadline - time.monotonic()):
                        await changed.wait()
                        if others := commit_loop.count_watchers(job) - 1:  # or all would read in one turn
                            await asyncio.sleep(random.uniform(0, others * CROWD_SECONDS))

    async def tail(self, user: UserName, job: JobId, stream: Stream, after: int) -> Tail | None:
        """What the job's runner has written past `after`. None if it has no runner that answers."""
        commit_loop, question = self.commit_loop(), secrets.token_hex(8)
        answer = commit_loop.tails[question] = asyncio.get_running_loop().create_future()
        try:
            if await commit_loop.call(lambda core: core.sites.ask_tail(user, job, question, stream, after)):
                await asyncio.wait([answer], timeout=TAIL_SECONDS)
            return answer.result() if answer.done() else None
        finally:
            del commit_loop.tails[question]

    async def inspect(
        self, record: JobRecord, host: HostInfo, question: Question, *, is_patient: bool
    ) -> Answer | None:
        """As `Inspections.ask`, of the job's runner."""
        commit_loop = self.commit_loop()

        def send(order: Inspect) -> None:
            commit_loop.apply(lambda core: core.sites.inspect(host, order))

        return await commit_loop.inspections.ask(record, question, send, is_patient=is_patient)

    def would_merge(self, name: str) -> bool:
        """Not until every broker has been seen upgraded: one of 0.5.0 would delete a twin's files."""
        if not self._commit_loop or self.halted or self.doubt or name in self._unfit_to_merge:
            return False
        with suppress(TidepoolError):
            return self._commit_loop.apply(
                lambda core: name not in core.merged and core.unheard.are_joins_logged
            )
        return False

    async def merge(self, name: str, records: list[Record]) -> None:
        """Ends this term, since a core cannot take in jobs once it is built."""
        self._to_merge[name] = await whole(records, self._store.read)

    async def _merge_into(self, term: Term) -> None:
        merging, self._to_merge = self._to_merge, {}
        for name, theirs in merging.items():
            ours = await read_all(term)
            try:
                batches = await asyncio.to_thread(self._checked_merge, ours, theirs, name)
            except Exception:
                log.exception("The jobs in %s cannot be brought back", name)
                self._unfit_to_merge.add(name)
                continue
            for writes in batches:
                await term.write(writes)
            if batches:
                log.warning("Any jobs that only %s had are back in the pool", name)

    def _checked_merge(
        self, ours: list[Record], theirs: list[Record], name: str
    ) -> list[dict[str, bytes | None]]:
        """A ledger that no core can be built from would stop every leader."""
        merged: dict[str, bytes | None] = dict(ours)
        if Table.HALT.key(ONLY) in merged or Table.DOUBT.key(ONLY) in merged:
            return []  # it is offered again
        for writes in (batches := merge(ours, theirs, name)):
            merged.update(writes)
        self._build_core(
            [(key, value) for key, value in merged.items() if value is not None], "merged"
        ).drain()
        return batches

    async def run(
        self,
        ledger: Ledger,
        prepare: Callable[[BrokerCore], None] = lambda core: None,
        on_durable: Callable[[Stamp], None] = lambda stamp: None,
    ) -> NoReturn:
        """Raises `LedgerDamaged`. `prepare` is given each new core before any request is."""
        while True:
            try:
                await first_of(ledger.vacancy(), until(self._notes.wants_recovery))
                term = ColdTerm(CheckedTerm(await ledger.take(), self.head_start.verify), self._store)
                await first_of(term.hold(), self._lead(term, prepare, on_durable))
            except TermLost as why:
                log.warning("Not leading: %s", why)
                if isinstance(why, ChoreFailed):
                    self.chores.note(why)
                if isinstance(why, _Deserted):
                    await asyncio.sleep(STAND_BACK_SECONDS)
            await asyncio.sleep(RETAKE_SECONDS)

    async def _lead(
        self, term: ColdTerm, prepare: Callable[[BrokerCore], None], on_durable: Callable[[Stamp], None]
    ) -> None:
        async def load() -> CommitLoop:
            log.info("Reading the ledger for term %s", term.id)
            core = await self.head_start.core_for(await read_all(term), term.id)
            core.file_is_unused, core.is_resting = term.has_let_go, self.chores.is_resting
            loaded = CommitLoop(core, term, on_durable)
            loaded.apply(prepare)
            return loaded

        put_off_collections()
        self._takeover_ends = time.monotonic() + TAKEOVER_SECONDS
        await self._merge_into(term)
        was_asked = self._notes.wants_recovery()
        commit_loop = await load()
        if was_asked:
            has_halted = commit_loop.halted is not None
            # A copy may lack writes whose witnesses come only later, and one word must be enough for those.
            if has_halted or commit_loop.apply(lambda core: core.trust.is_copy):
                await _recover(term, has_halted=has_halted)
                commit_loop = await load()
            commit_loop.apply(
                lambda core: core.trust.accept_recovered() if has_halted else core.trust.accept()
            )
            log.warning("The ledger is accepted as it stands")
            self._notes.clear_recovery()
        log.info("Leading in term %s", term.id)
        self._commit_loop = commit_loop
        self.tell_of_lost_controller()
        self._began.set()
        try:
            await first_of(
                commit_loop.run(),
                commit_loop.keep_time(),
                _report_halt(commit_loop),
                self._yield_if_deserted(commit_loop),
                _trim_heap(),
                term.keep_tending(CoreLeader(commit_loop)),
                self._until_new_term_is_needed(commit_loop),
            )
        finally:
            self._commit_loop = None
            self._began.clear()

    async def _until_new_term_is_needed(self, commit_loop: CommitLoop) -> None:
        await until(lambda: self._notes.wants_recovery() or self._to_merge)
        if commit_loop.halted:  # or the next term would find nothing to recover from, and halt later
            with suppress(TidepoolError):
                await commit_loop.committed()

    async def _yield_if_deserted(self, commit_loop: CommitLoop) -> NoReturn:
        """Controllers may be able to reach another broker. Or they are down, so it waits longer each time."""
        while commit_loop.seconds_deserted < self._patience:
            if commit_loop.links:
                self._patience = DESERTED_SECONDS
            await asyncio.sleep(CHECK_SECONDS)
        self._patience *= 2
        raise _Deserted(f"no controller has connected for {commit_loop.seconds_deserted:.0f} s")


async def _recover(term: Term, *, has_halted: bool) -> None:
    records = await read_all(term)
    batches = await asyncio.to_thread(recover, records, even_if_running=True)
    if has_halted:
        batches[-1].update(review_of(records, is_logged=last_term_was_checked(records), is_after_halt=True))
    for writes in batches:
        await term.write(writes)
    log.warning("Recovered: no number that a lost write may have used will be given out")


async def _trim_heap() -> NoReturn:
    """Volumes stay between the large buffers that made them, and so pin many times their size."""
    while True:
        await asyncio.sleep(TRIM_SECONDS)
        await asyncio.to_thread(ctypes.CDLL(None).malloc_trim, 0)


async def _report_halt(commit_loop: CommitLoop) -> NoReturn:
    told = ""
    while True:
        await asyncio.sleep(CHECK_SECONDS)
        if commit_loop.doubt != told and (told := commit_loop.doubt):
            log.warning("%s", told)
        if commit_loop.halted:
            log.critical("%s", commit_loop.halted)
            await asyncio.sleep(60)
