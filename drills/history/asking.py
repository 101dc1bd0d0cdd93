"""How the witness asks the brokers, and notes what it hears. Two processes append to one file."""

import asyncio
import ssl
import time
import tomllib
from collections import Counter
from pathlib import Path
from random import Random

import aiohttp
import msgspec

from drills.history.testimony import (
    UNDECIDED,
    UNKNOWN,
    WITNESS_FILE,
    Refusal,
    Testimony,
)
from drills.real.api import BROKER_TLS_NAME
from drills.record import Begin, Json, Status

ADMIN = "admin"
ROUND_SECONDS = 0.25
PATIENCE_SECONDS = 45.0
CLOSING_SECONDS = 120.0


class Asker:
    _session: aiohttp.ClientSession

    def __init__(self, folder: Path, admin_file: Path, begin: Begin) -> None:
        config = tomllib.loads(admin_file.read_text())
        self._token = config["token"]
        self._tls = ssl.create_default_context(cadata=config["ca"])
        self._brokers = [node.address for node in begin.nodes if node.role == "broker"]
        self._chance = Random(begin.seed)
        self._file = (folder / WITNESS_FILE).open("ab", buffering=0)
        self._open: Counter[str] = Counter()  # requests, by broker

    def _unswamped(self) -> list[str]:
        return self._brokers

    async def _status(self, job: str, user: str) -> Json | None:
        sent = time.time()
        view = await self._read(f"/v1/jobs/{job}", user)
        if view:
            self._note(Status(sent, job, view))
        return view

    async def _read(self, path: str, user: str) -> Json | None:
        answer = await self._ask("GET", path, user, None)
        if "code" not in answer:
            return answer
        if answer["code"] not in (*UNDECIDED, "overloaded"):
            self._note(Refusal(path, answer["code"], answer["message"]))
        return None

    async def _ask(
        self, method: str, path: str, user: str, body: Json | None, patience: float = PATIENCE_SECONDS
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
