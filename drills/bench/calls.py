"""A trial of `emulated`: times the commands, API calls and client methods that need no job's files.

A user with a long past makes them. The sizes are drawn afresh for each run, in proportion to the pool's.
"""

import json
import random
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path

from drills.bench.crowd import DOOMED_LAB
from drills.bench.gauges import connect, require, run_command, show, submit_singly, timed, wait_until
from drills.bench.imitation import BRIEF, WAITING
from tidepool.client import Client
from tidepool.client.transport import Transport
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import JoinGrant, Role

USER = "veteran"
SLOWEST_SHOWN = 12
QUICK_SECONDS = 0.25


class Calls:
    def __init__(self, pool: LocalPool, client: Client, hosts: int) -> None:
        self._pool, self._client, self._hosts = pool, client, hosts
        self._config = pool.path / f"{USER}.toml"
        self._config.write_text(client.config.to_toml())
        self.seconds: dict[str, float] = {}
        self._singles, self._tasks = (random.randint(hosts // 2, hosts) for _ in range(2))
        self._queued = random.randint(hosts * 2, hosts * 5)
        self._job = submit_singly(client, JobSpec(BRIEF), self._singles)[0]
        self._array = client.submit(JobSpec(BRIEF, array=self._tasks))
        past = {JobState.SUCCEEDED: self._singles + self._tasks}
        wait_until("the user's past", lambda: client.me().jobs == past, every=0.5)

    def describe(self) -> str:
        return f"{self._singles:,} jobs and an array of {self._tasks:,} finished, {self._queued:,} queued"

    def read(self) -> None:
        client, job, array = self._client, self._job, self._array
        for name in ("status", "spec", "history", "wait", "tail"):
            self._method(name, job)
        for name in ("pool", "me", "default_image"):
            self._method(name)
        self._method("fetch", job, self._pool.path / "fetched")
        self._listing("logs", lambda: client.logs(job), 0)
        self._listing("jobs", client.jobs, self._singles + 1)
        self._listing("jobs by state", lambda: client.jobs(state=JobState.FAILED), 0)
        self._listing("tasks", lambda: client.tasks(array), self._tasks)
        self._listing("hosts", client.hosts, self._hosts)
        for command in (["status"], ["status", job], ["status", array], ["status", "--state", "running"]):
            self._command(*command)
        for name in ("logs", "wait", "history"):
            self._command(name, job)
            self._command(name, array)
        self._command("fetch", array, str(self._pool.path / "fetched"))
        self._command("status", "--all")
        listed = self._command("status", array, "--tasks", "--json")
        require(len(json.loads(listed)) == self._tasks, "`status --tasks` lists every job")

    def change(self) -> None:
        waiting = self._method("submit", JobSpec(WAITING.command, labels=WAITING.labels, array=self._queued))
        for name in ("hold", "release", "cancel", "remove"):
            require(self._method(name, waiting) == self._queued, f"{name} reached every job")
        require(self._method("remove", self._job, title="remove a job") == 1, "the job was removed")
        self._method("remove", f"{self._array}.{self._tasks // 2}", title="remove a task")
        self._command("remove", self._array)

    def administer(self, client: Client) -> None:
        for name in ("users", "members", "drains", "usage", "broker_health"):
            self._method(name, of=client.admin)
        for name in ("set_user", "add_token", "revoke_user"):
            self._method(name, "passer-by", of=client.admin)
        token = self._method("add_join_token", JoinGrant(Role.SITE, "anchor"), of=client.admin)
        self._method("revoke_join_token", token, of=client.admin)
        self._method("apply_fleet", [campus.plan for campus in client.pool().campuses], of=client.admin)
        self._method("undrain", DOOMED_LAB, of=client.admin)
        for command in (
            ["hosts"],
            ["hosts", "--lab", DOOMED_LAB],
            ["pool"],
            ["users"],
            ["usage"],
            ["brokers"],
        ):
            self._command(*command, config=self._pool.client_file)
        with closing(Transport(client.config)) as transport:
            for path in ("/v1/overview", "/v1/metrics", "/v1/openapi.json"):
                self._method("request", "GET", path, of=transport, title=f"GET {path}")

    def _method(self, name: str, *arguments: object, of: object = None, title: str = "") -> object:
        method = getattr(of or self._client, name)
        self.seconds[title or name], answer = timed(lambda: method(*arguments))
        return answer

    def _listing(self, title: str, items: Callable[[], Iterable[object]], count: int) -> None:
        self.seconds[title], listed = timed(lambda: list(items()))
        require(len(listed) == count, f"{title} lists {count:,}")

    def _command(self, *arguments: str, config: Path | None = None) -> str:
        names = {self._job: "JOB", self._array: "ARRAY"}
        words = [names.get(word, word) for word in arguments if "/" not in word]
        self.seconds[f"`{' '.join(words)}`"], printed = run_command(config or self._config, *arguments)
        return printed


def time_calls(pool: LocalPool, hosts: int) -> None:
    with connect(pool) as admin:
        admin.admin.set_user(USER)
        with Client(admin.admin.add_token(USER)) as client:
            calls = Calls(pool, client, hosts)
            calls.read()
            calls.administer(admin)
            calls.change()
    ranked = sorted(calls.seconds.items(), key=lambda each: -each[1])
    quick = sum(seconds <= QUICK_SECONDS for _, seconds in ranked)
    show("Calls", f"{calls.describe()}; {quick} of {len(ranked)} took {QUICK_SECONDS} s or less")
    show("Slowest calls", ", ".join(f"{title} {seconds:.2f}" for title, seconds in ranked[:SLOWEST_SHOWN]))
