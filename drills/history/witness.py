"""A suspicious client that runs beside a drill: --hook drills.history.witness:hook.

An ordinary client keeps to a broker that works. This one asks a broker at random each time, never waits for
one request before the next, and waits long for an answer, so it also hears from a leader that was deposed
while it was paused. It hangs up on some of its own submissions, and reads the disks that `status` names.
"""

import asyncio
import base64
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from drills.history import disks, shelves, submitter
from drills.history.asking import ADMIN, CLOSING_SECONDS, ROUND_SECONDS, Asker
from drills.history.errands import ERRANDS, Scene
from drills.history.testimony import (
    WITNESS_FILE,
    Charged,
    Listing,
    Shelved,
    Unanswered,
)
from drills.real.api import new_session
from drills.real.researcher import OVER
from drills.record import Begin, End, Event, Json, Output, Status, Submit

_OTHER_JOBS_A_ROUND = 8  # in a run with sentinels, which are read every round
_MOST_OPEN_REQUESTS = 128  # of each broker, likewise: each needs a handshake when a paused one wakes


class Witness(Asker):
    """Give it a drill's events in order, from one thread. `End` returns once all is written."""

    def __init__(self, folder: Path, admin_file: Path, begin: Begin) -> None:
        (folder / WITNESS_FILE).write_bytes(b"")
        super().__init__(folder, admin_file, begin)
        self._submitter = submitter.start(folder, admin_file, begin)
        self._disks = {node.name: Path(node.dir) for node in begin.nodes if node.role == "host" and node.dir}
        self._vaults = [node for node in begin.nodes if node.role == "broker" and node.dir]
        self._scene = Scene(folder, admin_file, begin, self._note)
        self._owners: dict[str, str] = {}  # of the jobs that are not over
        self._sentinel_class = begin.sentinels
        self._others: set[str] = set()
        self._users = {ADMIN}
        self._lengths: dict[str, int] = {}
        self._shelved: dict[str, int] = {}
        self._surveyed: set[tuple[str, int, str]] = set()
        self._new: list[Submit] = []
        self._thread = ThreadPoolExecutor(1)
        self._done: Future[None] = self._thread.submit(asyncio.run, self._run())

    def __call__(self, event: Event) -> None:
        if isinstance(event, Submit):
            self._new.append(event)
        elif isinstance(event, Status):
            self._scene.saw(event.view)
        elif isinstance(event, End):
            self._scene.ending.set()
            self._thread.shutdown()
            self._file.close()
            self._done.result()

    async def _run(self) -> None:
        async with new_session() as self._session:
            for what, work in (("requests", self._watch), ("listings", self._list_all)):
                try:
                    await work()
                except TimeoutError:
                    self._note(Unanswered(what))

    async def _watch(self) -> None:
        async with asyncio.timeout(None) as deadline, asyncio.TaskGroup() as self._group:
            for errand in ERRANDS.get(self._scene.begin.scenario, ()):
                self._group.create_task(errand(self._scene))
            while True:
                if not threading.main_thread().is_alive():
                    self._scene.ending.set()
                if self._scene.ending.is_set():
                    break
                if self._unswamped():
                    self._read_all()
                await asyncio.sleep(ROUND_SECONDS)
            deadline.reschedule(asyncio.get_running_loop().time() + CLOSING_SECONDS)
            await asyncio.to_thread(submitter.finish, self._submitter)

    async def _list_all(self) -> None:
        async with asyncio.timeout(CLOSING_SECONDS):
            for user in sorted(self._users):
                await self._list(user)
            await self._read_usage()

    def _unswamped(self) -> list[str]:
        if not self._others:
            return self._brokers
        return [broker for broker in self._brokers if self._open[broker] < _MOST_OPEN_REQUESTS]

    def _read_all(self) -> None:
        while self._new:
            submit = self._new.pop()
            self._users.add(submit.user)
            self._owners |= dict.fromkeys(submit.jobs, submit.user)
            if self._sentinel_class not in (None, submit.kind):
                self._others.update(submit.jobs)
        sentinels = [job for job in self._owners if job not in self._others]
        others = [job for job in self._owners if job in self._others]
        for job in sentinels + self._chance.sample(others, min(len(others), _OTHER_JOBS_A_ROUND)):
            user = self._owners[job]
            self._group.create_task(self._read_status(job, user))
            if self._chance.random() < 0.25:
                self._group.create_task(self._read_output(job, user))

    async def _read_status(self, job: str, user: str) -> None:
        view = await self._status(job, user)
        if view is None or job not in self._owners:
            return
        if view["state"] in OVER:
            del self._owners[job]
            return
        has_grown = view["output"][0][0] > self._shelved.get(job, 0)
        self._lengths[job] = view["output_bytes"]
        if has_grown and self._vaults:
            self._shelved[job] = view["output"][0][0]
            self._note(await asyncio.to_thread(self._look_in_vaults, view))
        for holder in view["holders"]:
            claim = (job, view["saved_checkpoint"], holder["host"])
            if holder["host"] in self._disks and claim not in self._surveyed:
                self._surveyed.add(claim)
                self._note(await asyncio.to_thread(disks.survey, claim[2], self._disks[claim[2]], job))

    def _look_in_vaults(self, view: Json) -> Shelved:
        sent, head = time.time(), view["output"][0][1]
        have = [
            each for each in self._vaults if head in shelves.sound_blobs(shelves.shelf_of(each.dir, view))
        ]
        return Shelved(sent, view["id"], [each.name for each in have])

    async def _read_output(self, job: str, user: str) -> None:
        sent = time.time()
        offset = max(0, self._lengths.get(job, 0) - self._chance.randrange(2000))
        if part := await self._read(f"/v1/jobs/{job}/output?offset={offset}", user):
            data = base64.b64decode(part["data"])
            self._note(Output(sent, job, offset, data, part["length"], part["final"]))

    async def _list(self, user: str) -> None:
        jobs: list[Json] = []
        after = ""
        while True:
            if page := await self._read(f"/v1/jobs?limit=1000{after}", user):
                jobs += page["jobs"]
                if page["next"] is None:
                    break
                after = f"&after={page['next']}"
            await asyncio.sleep(ROUND_SECONDS)
        self._note(Listing(user, jobs))

    async def _read_usage(self) -> None:
        while not (usage := await self._read("/v1/usage", ADMIN)):
            await asyncio.sleep(ROUND_SECONDS)
        rows = usage["users"]
        self._note(Charged({u: sum(r["slot_seconds"] for r in rows if r["user"] == u) for u in self._users}))


class _Hook:
    """Finds the run's folder and the administrator's file from the first broker's folder."""

    def __call__(self, event: Event) -> None:
        if isinstance(event, Begin):
            first = Path(next(node.dir for node in event.nodes if node.role == "broker"))
            self._witness = Witness(first.parent.parent, first / "admin.toml", event)
        else:
            self._witness(event)


hook = _Hook()
