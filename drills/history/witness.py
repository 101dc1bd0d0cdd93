"""A suspicious client that runs beside a drill: --hook drills.history.witness:hook.

An ordinary client keeps to a broker that works. This one asks a broker at random each time, never waits for
one request before the next, and waits long for an answer, so it also hears from a leader that was deposed
while it was paused. It hangs up on some of its own submissions, and reads the disks that `status` names.
"""

import asyncio
import base64
import itertools
import ssl
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
import msgspec

from drills.history import disks, shelves
from drills.history.errands import ERRANDS, Scene
from drills.history.testimony import (
    UNDECIDED,
    UNKNOWN,
    WITNESS_FILE,
    Attempt,
    Cancelled,
    Charged,
    Listing,
    Refusal,
    Shelved,
    Testimony,
    Unanswered,
)
from drills.real.api import BROKER_TLS_NAME, new_session
from drills.real.researcher import OVER
from drills.record import Begin, End, Event, Json, Output, Status, Submit

LABEL = "witness"  # some host must offer it, so that the witness's own jobs take nobody else's slot
ADMIN = "admin"
FLOOD = 1_000_000  # two such arrays are more than one user may queue
_FLOOD_EVERY = 40
_ROUND_SECONDS = 0.25
_PATIENCE_SECONDS = 45.0
_IMPATIENCE_SECONDS = 0.004
_CLOSING_SECONDS = 120.0
_MOST_SUBMISSIONS_AT_ONCE = 64
_OTHER_JOBS_A_ROUND = 8  # in a run with sentinels, which are read every round
_MOST_OPEN_REQUESTS = 128  # of each broker, likewise: each needs a handshake when a paused one wakes


class Witness:
    """Give it a drill's events in order, from one thread. `End` returns once all is written."""

    def __init__(self, folder: Path, admin_file: Path, begin: Begin) -> None:
        config = tomllib.loads(admin_file.read_text())
        self._token = config["token"]
        self._tls = ssl.create_default_context(cadata=config["ca"])
        self._brokers = [node.address for node in begin.nodes if node.role == "broker"]
        self._disks = {node.name: Path(node.dir) for node in begin.nodes if node.role == "host" and node.dir}
        self._vaults = [node for node in begin.nodes if node.role == "broker" and node.dir]
        self._chance = Random(begin.seed)
        self._file = (folder / WITNESS_FILE).open("wb")
        self._scene = Scene(folder, admin_file, begin, self._note)
        self._owners: dict[str, str] = {}  # of the jobs that are not over
        self._sentinel_class = begin.sentinels
        self._others: set[str] = set()
        self._open: Counter[str] = Counter()  # requests, by broker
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
        self._reads: set[asyncio.Task[None]] = set()
        submissions: set[asyncio.Task[None]] = set()
        async with asyncio.timeout(None) as deadline, asyncio.TaskGroup() as self._group:
            for errand in ERRANDS.get(self._scene.begin.scenario, ()):
                self._group.create_task(errand(self._scene))
            for number in itertools.count():
                if not threading.main_thread().is_alive():
                    self._scene.ending.set()
                if self._scene.ending.is_set():
                    break
                if self._unswamped():
                    self._read_all()
                if len(submissions) < _MOST_SUBMISSIONS_AT_ONCE:
                    submit = self._flood if number % _FLOOD_EVERY == 0 else self._submit_and_cancel
                    self._spawn(submissions, submit(f"witness{number}"))
                await asyncio.sleep(_ROUND_SECONDS)
            deadline.reschedule(asyncio.get_running_loop().time() + _CLOSING_SECONDS)

    async def _list_all(self) -> None:
        async with asyncio.timeout(_CLOSING_SECONDS):
            for user in sorted(self._users):
                await self._list(user)
            await self._read_usage()

    def _spawn(self, tasks: set[asyncio.Task[None]], work: Coroutine[Any, Any, None]) -> None:
        task = self._group.create_task(work)
        tasks.add(task)
        task.add_done_callback(tasks.discard)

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
            self._spawn(self._reads, self._read_status(job, user))
            if self._chance.random() < 0.25:
                self._spawn(self._reads, self._read_output(job, user))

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

    async def _status(self, job: str, user: str) -> Json | None:
        sent = time.time()
        view = await self._read(f"/v1/jobs/{job}", user)
        if view:
            self._note(Status(sent, job, view))
        return view

    async def _read_output(self, job: str, user: str) -> None:
        sent = time.time()
        offset = max(0, self._lengths.get(job, 0) - self._chance.randrange(2000))
        if part := await self._read(f"/v1/jobs/{job}/output?offset={offset}", user):
            data = base64.b64decode(part["data"])
            self._note(Output(sent, job, offset, data, part["length"], part["final"]))

    async def _submit_and_cancel(self, key: str) -> None:
        if self._chance.random() < 0.5:
            await self._attempt(key, None, self._chance.uniform(0, _IMPATIENCE_SECONDS))
        first, _ = await asyncio.gather(self._submit(key, None), self._submit(key, None))
        if first:
            await asyncio.sleep(self._chance.uniform(0, 2))
            await self._submit(key, None)
            await self._cancel(first)
            await self._status(first, ADMIN)

    async def _flood(self, key: str) -> None:
        for array in [await self._submit(f"{key}{part}", FLOOD) for part in "ab"]:
            if array:
                await self._cancel(array)

    async def _submit(self, key: str, array: int | None) -> str | None:
        while (attempt := await self._attempt(key, array, _PATIENCE_SECONDS)).code in UNDECIDED:
            await asyncio.sleep(_ROUND_SECONDS)
        return attempt.id

    async def _attempt(self, key: str, array: int | None, patience: float) -> Attempt:
        size = {"memory": 32 << 20, "disk": 32 << 20} | ({"array": array} if array else {})
        spec = {"command": ["sleep", "1d"], "name": key, "labels": [LABEL]} | size
        sent = time.time()
        answer = await self._ask("POST", "/v1/jobs", ADMIN, {"spec": spec, "key": key}, patience)
        attempt = Attempt(sent, key, answer.get("id"), answer.get("code", ""), answer.get("message", ""))
        self._note(attempt)
        return attempt

    async def _cancel(self, job: str) -> None:
        path = f"/v1/jobs/{job}/cancel"
        while (answer := await self._ask("POST", path, ADMIN, {})).get("code") in UNDECIDED:
            await asyncio.sleep(_ROUND_SECONDS)
        self._note(Refusal(path, answer["code"], answer["message"]) if "code" in answer else Cancelled(job))

    async def _list(self, user: str) -> None:
        jobs: list[Json] = []
        after = ""
        while True:
            if page := await self._read(f"/v1/jobs?limit=1000{after}", user):
                jobs += page["jobs"]
                if page["next"] is None:
                    break
                after = f"&after={page['next']}"
            await asyncio.sleep(_ROUND_SECONDS)
        self._note(Listing(user, jobs))

    async def _read_usage(self) -> None:
        while not (usage := await self._read("/v1/usage", ADMIN)):
            await asyncio.sleep(_ROUND_SECONDS)
        rows = usage["users"]
        self._note(Charged({u: sum(r["slot_seconds"] for r in rows if r["user"] == u) for u in self._users}))

    async def _read(self, path: str, user: str) -> Json | None:
        answer = await self._ask("GET", path, user, None)
        if "code" not in answer:
            return answer
        if answer["code"] not in (*UNDECIDED, "overloaded"):
            self._note(Refusal(path, answer["code"], answer["message"]))
        return None

    async def _ask(
        self, method: str, path: str, user: str, body: Json | None, patience: float = _PATIENCE_SECONDS
    ) -> Json:
        broker = self._chance.choice(self._unswamped() or self._brokers)
        self._open[broker] += 1
        try:
            async with (
                asyncio.timeout(patience),
                self._session.request(
                    method,
                    f"https://{broker}{path}",
                    json=body,
                    headers={"Authorization": f"Bearer {self._token}", "Tidepool-User": user},
                    ssl=self._tls,
                    server_hostname=BROKER_TLS_NAME,
                ) as response,
            ):
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return {"code": UNKNOWN, "message": ""}
        finally:
            self._open[broker] -= 1
        if response.content_type != "application/json":
            return {"code": f"HTTP {response.status}", "message": content.decode(errors="replace")}
        return msgspec.json.decode(content, type=Json)

    def _note(self, entry: Testimony) -> None:
        self._file.write(msgspec.json.encode(entry) + b"\n")


class _Hook:
    """Finds the run's folder and the administrator's file from the first broker's folder."""

    def __call__(self, event: Event) -> None:
        if isinstance(event, Begin):
            first = Path(next(node.dir for node in event.nodes if node.role == "broker"))
            self._witness = Witness(first.parent.parent, first / "admin.toml", event)
        else:
            self._witness(event)


hook = _Hook()
