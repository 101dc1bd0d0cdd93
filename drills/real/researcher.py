"""What one user does with one submission: submit it, watch it, follow its output, fetch and check."""

import asyncio
import base64
import json
import os
import tempfile
import time
import zlib
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from queue import Empty, SimpleQueue
from random import Random

from drills.computing.programs import PROGRAMS, build
from drills.jobs import standard
from drills.real.answers import WrongAnswer, check_program, check_standard
from drills.real.api import Api, DrillError
from drills.record import Answer, History, Json, Output, Probe, Recorder, Status, Submit, Withdraw, Writer
from drills.trace import Batch, Task
from tidepool.client import Client
from tidepool.model.errors import TidepoolError

OVER = ("succeeded", "failed", "cancelled")
_JOBS = Path(standard.__file__).parent
_SAMPLE_SECONDS = 0.25
_JOB_SAMPLES_A_SECOND = 500  # over the whole run, so that watching does not become the load
_FOLLOW_SECONDS, _LARGE_RUN_FOLLOW_SECONDS = 5, 20
_SMALL_RUN_JOBS = 400  # with more unfinished, only a sample is followed from start to end
_FOLLOWED_SHARE = 0.05
_MOST_JUDGED = 32  # at once. Thousands of new connections would keep this process in handshakes for good.
_MOST_FETCHED_BY_COMMAND = 5000  # jobs of a run, since loading it takes a fifth of a second
_OVERLOADED_EXIT_CODE = 3


@dataclass
class Job:
    id: str
    batch: Batch
    task: Task
    api: Api
    view: Json = field(default_factory=dict)
    withdrawn: bool = False
    judged: bool = False

    @property
    def is_over(self) -> bool:
        return self.view.get("state") in OVER


class Researchers:
    def __init__(
        self,
        command: list[str],
        apis: dict[str, Api],
        record: Writer,
        folder: Path,
        cutoff: float,
        processes: int = 1,
    ) -> None:
        """The run's jobs may be shared out among so many `processes`."""
        self._processes = processes
        self.jobs: list[Job] = []
        self.unfinished = self._watched = 0
        self._command = command
        self._apis = apis
        self._record = record
        self._folder = folder
        self._cutoff = cutoff
        self._commands = asyncio.Semaphore(max(2, 8 // processes))
        self._judges = asyncio.Semaphore(max(8, _MOST_JUDGED // processes))
        self._clients: dict[Path, SimpleQueue[Client]] = defaultdict(SimpleQueue)

    @property
    def _run_size(self) -> int:
        return self._processes * len(self.jobs)

    async def see_through(self, key: str, batch: Batch) -> None:
        """The caller has added the batch's jobs to `unfinished`."""
        api = self._apis[batch.user]
        name, ids = await self._submit(key, batch, api)
        jobs = {id: Job(id, batch, task, api) for id, task in zip(ids, batch.tasks, strict=True)}
        self.jobs += jobs.values()
        unfollowed = dict(jobs)
        self._watched += len(jobs)
        async with asyncio.TaskGroup() as followers:
            while not all(job.is_over for job in jobs.values()):
                sent = time.time()
                path = f"/v1/jobs/{name}"
                views = await api.pages(f"{path}/tasks", "jobs") if len(jobs) > 1 else [await api.get(path)]
                for view in views:
                    if not jobs[view["id"]].is_over:
                        self._note(jobs[view["id"]], sent, view)
                # An array is read whole until its last job ends, which swamps the leader of a large run.
                sampled = self._processes * self._watched if self._processes > 1 else self.unfinished
                pause = max(_SAMPLE_SECONDS, sampled / _JOB_SAMPLES_A_SECOND)
                for job in [job for job in unfollowed.values() if self._is_time_to_follow(job)]:
                    followers.create_task(self._follow(unfollowed.pop(job.id)))
                await asyncio.sleep(pause)
            self._watched -= len(jobs)
            for job in unfollowed.values():
                followers.create_task(self._follow(job))

    async def withdraw_backlog(self) -> None:
        waiting = [job for job in self.jobs if job.view.get("started_at") is None and not job.is_over]
        for job in waiting:
            job.withdrawn = True
            self._record.write(Withdraw(job.id))
        await asyncio.gather(*(job.api.post(f"/v1/jobs/{job.id}/cancel", {}) for job in waiting))

    async def note_history(self, job: Job) -> list[Json]:
        instances: list[Json] = (await job.api.get(f"/v1/jobs/{job.id}/history"))["instances"]
        self._record.write(History(job.id, instances))
        return instances

    async def _submit(self, key: str, batch: Batch, api: Api) -> tuple[str, list[str]]:
        with tempfile.TemporaryDirectory() as scratch:
            arguments = await asyncio.to_thread(submit_arguments, key, batch, Path(scratch))
            while True:
                sent = time.time()
                code, printed, error = await self._tidepool(api, "submit", *arguments)
                name, count = printed.strip() if code == 0 else None, len(batch.tasks)
                ids = [] if not name else [name] if count == 1 else [f"{name}.{n}" for n in range(count)]
                rate = batch.kind.working_set / batch.kind.change_time
                self._record.write(
                    Submit(sent, batch.user, key, batch.kind.name, batch.tasks, name, ids, error, rate)
                )
                if name:
                    return name, ids
                if code != _OVERLOADED_EXIT_CODE and "No broker" not in error:
                    raise DrillError(f"A job of class {batch.kind.name} was refused: {error}")
                await asyncio.sleep(1)

    def _is_time_to_follow(self, job: Job) -> bool:
        """Each follower holds a connection, so most jobs of a large run are read only once they are over."""
        if job.view.get("state", "queued") == "queued":
            return False
        are_few = self._processes * self.unfinished <= _SMALL_RUN_JOBS
        return job.is_over or are_few or Random(job.id).random() < _FOLLOWED_SHARE

    def _note(self, job: Job, sent: float, view: Json) -> None:
        ticking = {"at_risk_seconds": None}
        was_over = job.is_over
        if view | ticking != job.view | ticking:
            self._record.write(Status(sent, job.id, view))
        job.view = view
        self.unfinished -= job.is_over - was_over

    async def _follow(self, job: Job) -> None:
        followed = None if job.is_over else await self._read_to_end(job)
        async with self._judges:
            await self._close(job, await self._read_to_end(job) if followed is None else followed)

    async def _read_to_end(self, job: Job) -> bytes:
        followed, is_awaited = b"", not job.is_over or len(self.jobs) <= _SMALL_RUN_JOBS
        while True:
            sent = time.time()
            wait = _FOLLOW_SECONDS if self._run_size <= _SMALL_RUN_JOBS else _LARGE_RUN_FOLLOW_SECONDS
            part = await job.api.get(f"/v1/jobs/{job.id}/output", offset=len(followed), wait=wait)
            data = base64.b64decode(part["data"])
            if data or part["final"]:
                self._record.write(
                    Output(sent, job.id, len(followed), data, part["length"], part["final"], is_awaited)
                )
            followed += data
            if part["final"] and len(followed) >= part["length"]:
                return followed

    async def _close(self, job: Job, followed: bytes) -> None:
        self._note(job, time.time(), await job.api.get(f"/v1/jobs/{job.id}"))
        instances = await self.note_history(job)
        if not job.withdrawn:
            try:
                self._record.write(await self._judge(job, followed, instances))
            except WrongAnswer as wrong:
                self._record.write(Answer(job.id, str(wrong)))
        job.judged = True

    async def _judge(self, job: Job, followed: bytes, instances: list[Json]) -> Answer:
        folder = self._folder / "jobs" / job.id
        folder.mkdir(parents=True)
        for stream in ("stdout", "stderr"):
            (folder / stream).write_bytes(await _whole_output(job, stream))
        if job.view["state"] != "succeeded":
            raise WrongAnswer(f"it ended as {job.view['state']}: {job.view['reason']}")
        if (folder / "stdout").read_bytes() != followed:
            raise WrongAnswer("its output is not what a follower was shown")
        if self._run_size <= _MOST_FETCHED_BY_COMMAND:
            code, _, error = await self._tidepool(job.api, "fetch", job.id, str(folder / "results"))
        else:
            code = bool(error := await asyncio.to_thread(self._fetch, job, folder / "results"))
        if code:
            raise WrongAnswer(f"its results cannot be fetched: {error}")
        kind = job.batch.kind
        if kind.command:
            return await asyncio.to_thread(check_program, job.id, kind, folder)
        return await asyncio.to_thread(
            check_standard, job.id, kind, job.task, folder, instances, self._cutoff
        )

    def _fetch(self, job: Job, folder: Path) -> str:
        """Returns what went wrong."""
        idle = self._clients[job.api.client_file]
        try:
            client = idle.get_nowait()
        except Empty:
            client = Client(job.api.client_file)
        try:
            client.fetch(job.id, folder)
        except TidepoolError as error:
            return error.message
        finally:
            idle.put(client)
        return ""

    async def _tidepool(self, api: Api, *arguments: str) -> tuple[int, str, str]:
        async with self._commands:
            process = await asyncio.create_subprocess_exec(
                *self._command,
                *arguments,
                env=os.environ | {"TIDEPOOL_CONFIG": str(api.client_file)},
                stdout=asyncio.subprocess.PIPE,
                stderr=asyncio.subprocess.PIPE,
            )
            try:
                printed, error = await process.communicate()
            finally:
                if process.returncode is None:
                    process.kill()
            return await process.wait(), printed.decode(), error.decode().strip()


async def probe(admin: Api, record: Recorder, fault_at: float) -> None:
    """Times a submission that is sent as a server's fault begins."""
    spec = {"command": ["true"], "name": "probe", "memory": 64 << 20, "disk": 64 << 20}
    job = (await admin.post("/v1/jobs", {"spec": spec, "key": f"probe{fault_at}"}))["id"]
    record.write(Probe(fault_at, job))
    await admin.post(f"/v1/jobs/{job}/cancel", {})


async def _whole_output(job: Job, stream: str) -> bytes:
    output = b""
    while True:
        part = await job.api.get(f"/v1/jobs/{job.id}/output", stream=stream, offset=len(output))
        output += base64.b64decode(part["data"])
        if len(output) >= part["length"]:
            return output


def submit_arguments(key: str, batch: Batch, scratch: Path) -> list[str]:
    kind = batch.kind
    flags = [f"--key={key}", f"--name={kind.name}", f"--memory={kind.memory}B", f"--disk={kind.disk}B"]
    flags.append(f"--cores={kind.cores}")
    flags += [f"--label={label}" for label in kind.labels]
    if len(batch.tasks) > 1:
        flags.append(f"--array={len(batch.tasks)}")
    if kind.checkpoint_every:
        flags.append(f"--checkpoint-every={kind.checkpoint_every:f}s")
    if kind.saves != "vm":
        flags.append(f"--checkpoint={kind.checkpoint}")
    if kind.command:
        return [*flags, *(f"--input={path}" for path in kind.inputs), "--", *kind.command]
    content = Random(key).randbytes(kind.input_size)
    (scratch / standard.INPUT).write_bytes(content)
    plan = {
        "tasks": [(task.length, task.state) for task in batch.tasks],
        "step": kind.step,
        "working_set": kind.working_set,
        "change_time": kind.change_time,
        "input_checksum": zlib.crc32(content),
        "result_size": kind.result_size,
    }
    if kind.computes:
        plan["program"] = PROGRAMS[kind.computes].command()
        flags.append(f"--input={build(scratch)}")
    flags += [
        f"--input={standard.__file__}",
        f"--input={scratch / standard.INPUT}",
        f"--result={standard.RESULT}",
    ]
    has_snapshots = kind.checkpoint == "snapshot"
    if kind.saves or has_snapshots:
        flags.append(f"--input={_JOBS / 'unchanged.py'}")
    if kind.saves:
        flags += [f"--input={_JOBS / 'savers.py'}", *_flags_to_save(kind.saves)]
        wrapped = ["sh", "-c", 'timeout 1h python3 savers.py "$0"; exit $?']
        return [*flags, "--", *wrapped, json.dumps(plan | {"saves": kind.saves, "snapshots": has_snapshots})]
    return [
        *flags,
        "--",
        "python3",
        "-S",
        "unchanged.py" if has_snapshots else "standard.py",
        json.dumps(plan),
    ]


def _flags_to_save(way: str) -> list[str]:
    if way != "vm":
        return [f"--restart-files={standard.STATE}"] * (way == "restart-files")
    if not (image := os.environ.get("TIDEPOOL_TEST_IMAGE")):
        raise DrillError("Set TIDEPOOL_TEST_IMAGE to a folder that `tidepool image build` has made.")
    return ["--runtime=vm", f"--image={image}"]
