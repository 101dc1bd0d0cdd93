"""A trial of `emulated`: times every client method, and the commands that ask something of a pool.

A user with a long past makes them. The sizes are drawn afresh for each run, in proportion to the pool's.
Imitated jobs have no output and no results, so `waits sweep` and `traffic` time the reading of those.
"""

import json
import random
import statistics
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path

import msgspec

from drills.bench.crowd import DOOMED_LAB
from drills.bench.gauges import (
    connect,
    leader_of,
    require,
    run_command,
    show,
    submit_singly,
    timed,
    wait_until,
)
from drills.bench.imitation import BRIEF, BROKEN, WAITING
from tidepool.client import Client
from tidepool.client.admin import Admin
from tidepool.client.transport import Transport
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState, Stream
from tidepool.model.spec import JobSpec
from tidepool.model.views import JoinGrant, Role

USER = "veteran"
CAMPUS = DOOMED_LAB.partition("-")[0]
SLOWEST_SHOWN = 8
INPUT_FILES, INPUT_BYTES = 100, 20_000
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
        self._method("output", job, Stream.STDOUT, 0)
        self._listing("watch", lambda: client.watch(job), 1)
        self._listing("histories", lambda: client.histories(array), self._tasks)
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
        self._command("web")
        listed = self._command("status", array, "--tasks", "--json")
        require(len(json.loads(listed)) == self._tasks, "`status --tasks` lists every job")

    def submit(self) -> None:
        self._method("upload", [self._new_inputs()])
        self._method("upload_folder", self._new_inputs())
        jobs = self._method("submit_many", [WAITING] * self._singles)
        require(isinstance(jobs, list) and all(isinstance(job, str) for job in jobs), "all were taken")
        options = ("--labels", *WAITING.labels, "--inputs", str(self._new_inputs()))
        self._command("submit", *options, "--", "true", title="submit --inputs")
        failed = self._client.submit(JobSpec(BROKEN, array=self._tasks // 10, retries=0))
        require(self._client.wait(failed).state is JobState.FAILED, "the broken array failed")
        self._client.wait(str(self._method("rerun", failed)))
        self._client.wait(self._command("rerun", failed, title="rerun").strip())

    def change(self) -> None:
        waiting = self._method("submit", JobSpec(WAITING.command, labels=WAITING.labels, array=self._queued))
        options = ("--labels", *WAITING.labels, "--array", str(self._queued))
        another = self._command("submit", *options, "--", "true", title="submit --array").strip()
        for name in ("hold", "release", "cancel", "remove"):
            require(self._method(name, waiting) == self._queued, f"{name} reached every job")
            self._command(name, another, title=name)
        require(self._method("remove", self._job, title="remove a job") == 1, "the job was removed")
        self._method("remove", f"{self._array}.{self._tasks // 2}", title="remove a task")
        self._command("remove", self._array)

    def oversee(self, client: Client) -> None:
        for name in ("users", "members", "drains", "usage", "broker_health"):
            self._method(name, of=client.admin)
        for name in ("hosts", "pool", "users", "usage", "brokers", "drain"):
            self._as_admin(name)
        self._as_admin("hosts", "--lab", DOOMED_LAB)
        with closing(Transport(client.config)) as transport:
            for path in ("/v1/overview", "/v1/metrics", "/v1/openapi.json"):
                self._method("request", "GET", path, of=transport, title=f"GET {path}")
        broker, backup = str(self._pool.folder(leader_of(self._pool))), str(self._pool.path / "backup")
        self._as_admin("backup", "take", broker, backup)
        self._as_admin("backup", "verify", backup)

    def admit(self, admin: Admin) -> None:
        for name in ("set_user", "add_token", "revoke_user"):
            self._method(name, "passer-by", of=admin)
        for command in (["token", "user"], ["user", "--shares", "2"], ["revoke", "--user"]):
            self._as_admin(*command, "passer-by")
        for name in ("spare1", "spare2"):  # they never run, so their address is never used
            token = str(self._method("add_join_token", JoinGrant(Role.SITE, CAMPUS), of=admin))
            options = ("--name", name, "--listen", "127.0.0.1:7999")
            self._as_admin("site", "join", str(self._pool.path / name), token, *options, title="site join")
        self._method("revoke_member", "spare1", of=admin)
        self._as_admin("revoke", "spare2", title="revoke NODE")
        self._method("revoke_join_token", token, of=admin)
        token = self._as_admin("token", "host", "--campus", CAMPUS, "--lab", DOOMED_LAB, title="token host")
        self._as_admin("revoke", "--token", token.strip(), title="revoke --token")

    def arrange(self, client: Client) -> None:
        self._method("apply_fleet", [campus.plan for campus in client.pool().campuses], of=client.admin)
        fleet = [
            {"name": campus.plan.name, "lab": [{"name": lab.name} for lab in campus.plan.labs]}
            for campus in client.pool().campuses
        ]
        (file := self._pool.path / "same-fleet.toml").write_bytes(msgspec.toml.encode({"campus": fleet}))
        self._as_admin("fleet", "apply", str(file))
        self._method("set_default_image", client.upload_folder(self._new_inputs()), of=client.admin)
        self._command("image", "default")
        for name in ("drain", "undrain"):
            self._method(name, DOOMED_LAB, of=client.admin)
        for name in ("drain", "undrain"):
            self._as_admin(name, DOOMED_LAB, title=f"{name} LAB")

    def _new_inputs(self) -> Path:
        (folder := self._pool.path / f"inputs{len(self.seconds)}").mkdir()
        for number in range(INPUT_FILES):
            (folder / str(number)).write_bytes(random.randbytes(INPUT_BYTES))
        return folder

    def _method(self, name: str, *arguments: object, of: object = None, title: str = "") -> object:
        method = getattr(of or self._client, name)
        self.seconds[title or name], answer = timed(lambda: method(*arguments))
        return answer

    def _listing(self, title: str, items: Callable[[], Iterable[object]], count: int) -> None:
        self.seconds[title], listed = timed(lambda: list(items()))
        require(len(listed) == count, f"{title} lists {count:,}")

    def _command(self, *arguments: str, config: Path | None = None, title: str = "") -> str:
        names = {self._job: "JOB", self._array: "ARRAY"}
        title = title or " ".join(names.get(word, word) for word in arguments if "/" not in word)
        self.seconds[f"`{title}`"], printed = run_command(config or self._config, *arguments)
        return printed

    def _as_admin(self, *arguments: str, title: str = "") -> str:
        return self._command(*arguments, config=self._pool.client_file, title=title)


def time_calls(pool: LocalPool, hosts: int) -> None:
    with connect(pool) as admin:
        admin.admin.set_user(USER)
        with Client(admin.admin.add_token(USER)) as client:
            calls = Calls(pool, client, hosts)
            calls.read()
            calls.oversee(admin)
            calls.submit()
            calls.change()
            calls.admit(admin.admin)
            calls.arrange(admin)
    methods = {name for name in (*vars(Client), *vars(Admin)) if not name.startswith("_")} - {"close"}
    require(methods <= calls.seconds.keys(), f"{methods - calls.seconds.keys()} were timed")
    show("Calls", calls.describe())
    commands = {title: seconds for title, seconds in calls.seconds.items() if title.startswith("`")}
    _show_times("Whole commands", commands)
    _show_times("Methods", {title: each for title, each in calls.seconds.items() if title not in commands})


def _show_times(kind: str, seconds: dict[str, float]) -> None:
    quick = sum(each <= QUICK_SECONDS for each in seconds.values())
    slowest = sorted(seconds, key=lambda title: -seconds[title])[:SLOWEST_SHOWN]
    show(
        kind,
        f"median {statistics.median(seconds.values()):.3f} s, {quick} of {len(seconds)} within "
        f"{QUICK_SECONDS} s; {', '.join(f'{title} {seconds[title]:.2f}' for title in slowest)}",
    )
