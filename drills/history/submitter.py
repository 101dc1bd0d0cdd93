"""The witness's submissions. They are timed, so they have a process that its reads cannot stall."""

import asyncio
import itertools
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from drills.history.asking import ADMIN, CLOSING_SECONDS, PATIENCE_SECONDS, ROUND_SECONDS, Asker
from drills.history.testimony import (
    UNDECIDED,
    Attempt,
    Cancelled,
    Refusal,
    Unanswered,
)
from drills.real.api import new_session
from drills.record import Begin

LABEL = "witness"  # some host must offer it, so that the witness's own jobs take nobody else's slot
FLOOD = 1_000_000  # two such arrays are more than one user may queue
_FLOOD_EVERY = 40
_IMPATIENCE_SECONDS = 0.004
_MOST_AT_ONCE = 64


def start(folder: Path, admin_file: Path, begin: Begin) -> subprocess.Popen[bytes]:
    """It submits until its stdin is closed."""
    command = [sys.executable, "-m", __name__, str(folder.resolve()), str(admin_file.resolve())]
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=Path(__file__).parents[2]
    )
    assert process.stdin and process.stdout
    process.stdin.write(msgspec.json.encode(begin) + b"\n")
    process.stdin.flush()
    process.stdout.readline()  # it is ready
    return process


def finish(process: subprocess.Popen[bytes]) -> None:
    process.communicate()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, process.args)


class Submitter(Asker):
    async def run(self) -> None:
        async with new_session() as self._session:
            try:
                await self._submit_until(asyncio.create_task(asyncio.to_thread(sys.stdin.buffer.read)))
            except TimeoutError:
                self._note(Unanswered("requests"))

    async def _submit_until(self, ending: asyncio.Task[bytes]) -> None:
        submissions: set[asyncio.Task[None]] = set()
        async with asyncio.timeout(None) as deadline, asyncio.TaskGroup() as group:
            for number in itertools.takewhile(lambda _: not ending.done(), itertools.count()):
                if len(submissions) < _MOST_AT_ONCE:
                    submit = self._flood if number % _FLOOD_EVERY == 0 else self._submit_and_cancel
                    submissions.add(task := group.create_task(submit(f"witness{number}")))
                    task.add_done_callback(submissions.discard)
                await asyncio.sleep(ROUND_SECONDS)
            deadline.reschedule(asyncio.get_running_loop().time() + CLOSING_SECONDS)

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
        while (attempt := await self._attempt(key, array, PATIENCE_SECONDS)).code in UNDECIDED:
            await asyncio.sleep(ROUND_SECONDS)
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
            await asyncio.sleep(ROUND_SECONDS)
        self._note(Refusal(path, answer["code"], answer["message"]) if "code" in answer else Cancelled(job))


if __name__ == "__main__":
    began = msgspec.json.decode(sys.stdin.buffer.readline(), type=Begin)
    print(flush=True)
    asyncio.run(Submitter(Path(sys.argv[1]), Path(sys.argv[2]), began).run())
