"""Upgrades a real pool from one commit to another, node by node and under load, and checks every answer.

    python -m drills.upgrade --old 1bfa6f5e [--new HEAD] [--brokers 3] [--hosts-first]

Users keep the old client throughout. Long jobs of each kind run until the upgrade is over, short ones keep
arriving, a queue keeps flowing, and a long one waits for a lab that is drained. It needs
TIDEPOOL_TEST_IMAGE for its VMs.
"""

import argparse
import os
import secrets
import signal
import sys
import tempfile
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from drills.real.answers import WrongAnswer, unbroken
from drills.real.backlog import DAILY_WRITES, Backlog
from drills.real.version import PATIENCE_SECONDS, Version
from drills.scenario import MB, JobClass
from tidepool.local import processes
from tidepool.local.processes import Process
from tidepool.node.folder import Folder
from tidepool.node.renewal import LAST_RETRY_SECONDS, expiry_of

STREAMS_OF_SHORT_JOBS = 2
LONG_SECONDS = 24 * 3600.0  # unless they are told to finish
FINISH = f"/tmp/finish-{secrets.token_hex(8)}"  # as a long job sees it
LAST_SECONDS = 30.0  # in which every long job must have been told where to finish
SHORT_SECONDS = 2.0
QUEUED_TASKS = 500  # besides the backlog's
FLOWING_ARRAYS, FLOWING_TASKS = 3, 8  # more than the pool has slots for, even without the oldest array
FLOWING_SECONDS = 2  # of each task, so that they end no faster than they are replaced
GATE = "gate"  # the lab, and its label, for which the queue waits
HELD_VM_SECONDS = 90.0  # it is held at its first save
SETTLE_SECONDS = 3.0  # after each step, so that each mixture of versions has to work
KIND = JobClass("upgrade", (1.0,), memory=256 * MB, disk=256 * MB, checkpoint_every=2.0, input_size=MB)
VM_KIND = replace(KIND, checkpoint_every=5.0)
LONG_JOBS = [("snapshot", True)] * 3 + [("files", True), ("files", False)]  # and whether it offers


class Drill:
    def __init__(self, folder: Path, old: str, new: str, image: str) -> None:
        self.pool = folder / "pool"
        self.old = Version(old, folder / "old", self.pool / "client.toml")
        self.new = Version(new, folder / "new", self.pool / "client.toml")
        self._folder = folder
        self._as_vm = "--runtime=vm", f"--image={image}"
        self._backlog = Backlog(folder, self.old, self.new)
        self._upgraded = threading.Event()
        self._long: dict[str, dict[str, Any]] = {}  # each long job's latest status
        self._long_seconds = LONG_SECONDS
        self._right: list[str] = []
        self._flowed = 0  # tasks whose results were right

    def bring_up(self, brokers: int) -> None:
        labs = {
            campus: [{"name": f"{campus}-{n}", "hosts": 1, "slots": 2} for n in "123"]
            for campus in ("north", "south")
        }
        labs["south"].append({"name": GATE, "hosts": 1, "slots": 4, "labels": [GATE]})
        campuses = [{"name": name, "lab": labs[name], "daily_writes": DAILY_WRITES} for name in labs]
        (fleet := self._folder / "fleet.toml").write_bytes(msgspec.toml.encode({"campus": campuses}))
        self.old("local", "up", self.pool, "--fleet", fleet, "--brokers", brokers)
        self.old("drain", GATE, "--wait")

    def run(self, *, hosts_first: bool) -> None:
        print(f"The pool holds {self._backlog.lay_down(GATE)}.")
        array, held_vm = self._queue_an_array(QUEUED_TASKS, f"--label={GATE}"), self._hold_a_vm()
        with ThreadPoolExecutor(len(LONG_JOBS) + STREAMS_OF_SHORT_JOBS + 1) as users:
            began = time.monotonic()
            vm = self.old.submit("vm", VM_KIND, LONG_SECONDS, *self._as_vm, offers=False)
            jobs = [
                self.old.submit(
                    f"long-{number}", KIND, LONG_SECONDS, f"--checkpoint={way}", offers=offers, until=FINISH
                )
                for number, (way, offers) in enumerate(LONG_JOBS)
            ]
            work = [users.submit(self._follow_long, job) for job in jobs]
            work += [users.submit(self._keep_submitting, number) for number in range(STREAMS_OF_SHORT_JOBS)]
            work.append(users.submit(self._keep_the_queue_flowing))
            try:
                self._long = {job: {"saved_checkpoint": 0} for job in (*jobs, vm)}
                self._await_saves()
                self._backlog.draft()
                self._prepare()
                if hosts_first:
                    self._upgrade_hosts_first()
                else:
                    self._upgrade_servers()
                    self._lose_a_drafted_job()
                    self._upgrade_hosts()
                self._stop_vm(vm)
                self._finish(jobs, began)
            except BaseException:
                for job in jobs:  # or their followers would keep the drill waiting
                    self.old("cancel", job)
                raise
            finally:
                self._upgraded.set()
            for each in work:
                each.result()
        self.old("release", held_vm)
        self.new("undrain", GATE)
        self._check_array(array, QUEUED_TASKS)
        self._check(held_vm, HELD_VM_SECONDS, self.old("logs", held_vm, "-f"))
        self._check_the_end(jobs)

    def _queue_an_array(self, tasks: int, *flags: str, seconds: int = 0) -> str:
        needs = f"--array={tasks}", "--memory=64MB", "--disk=64MB", "--result=out", *flags
        script = f"sleep {seconds}; echo $TIDEPOOL_TASK >out"
        return self.old("submit", *needs, "--", "sh", "-c", script).strip()

    def _keep_the_queue_flowing(self) -> None:
        arrays: deque[str] = deque()
        while arrays or not self._upgraded.is_set():
            while len(arrays) < FLOWING_ARRAYS and not self._upgraded.is_set():
                arrays.append(self._queue_an_array(FLOWING_TASKS, seconds=FLOWING_SECONDS))
            if arrays:
                self._check_array(arrays.popleft(), FLOWING_TASKS)
                self._flowed += FLOWING_TASKS

    def _await_flow(self) -> None:
        """The first array to end may have run before now."""
        goal, deadline = self._flowed + 2 * FLOWING_TASKS, time.monotonic() + PATIENCE_SECONDS
        while self._flowed < goal:
            if time.monotonic() > deadline:
                raise WrongAnswer("the queue flows no more, or one of its tasks was wrong")
            time.sleep(0.2)

    def _hold_a_vm(self) -> str:
        """A guest cannot be told when to finish. This one keeps its end for an upgraded host."""
        job = self.old.submit("held-vm", VM_KIND, HELD_VM_SECONDS, *self._as_vm, offers=False)
        self._long = {job: {"saved_checkpoint": 0}}
        self._await_saves()
        self.old("hold", job)
        return job

    def _prepare(self) -> None:
        """The changelog's first step, which comes before the new release is installed."""
        brokers = [node["dir"] for node in self._nodes("broker")]
        self.old("backup", "take", brokers[0], self._folder / "backup")
        for broker in brokers:
            self.old("doctor", broker)

    def _upgrade_servers(self) -> None:
        epochs = {job: view["epoch"] for job, view in self._long.items()}
        for node in sorted(self._nodes("broker"), key=lambda node: node["leader"]) + self._nodes("site"):
            self.new("brokers", "--wait", "--timeout", "5m")
            self._restart([node])
        if interrupted := [job for job, view in self._long.items() if view["epoch"] != epochs[job]]:
            raise WrongAnswer(f"upgrading the servers interrupted {interrupted}")

    def _lose_a_drafted_job(self) -> None:
        """The new controller must bring it back from a draft that only an old host has."""
        before = self._backlog.draft()
        self.new("local", "kill", self.pool, before["host"])
        self.old("local", "start", self.pool, before["host"])
        self._backlog.check_rescue(before)
        print(f"{before['host']} was killed, and job {before['id']} resumed from its draft.")
        self._await_saves()

    def _upgrade_hosts(self) -> None:
        """Every other lab is drained first."""
        hosts = self._nodes("host")
        if len(self.new.json("hosts", "--outdated")) != len(hosts):
            raise WrongAnswer("`hosts --outdated` does not list every host")
        for number, lab in enumerate(sorted({host["lab"] for host in hosts})):
            drains = number % 2 == 1 and lab != GATE
            if drains:
                self.new("drain", lab, "--wait", "--timeout", "2m")
            self._restart([host for host in hosts if host["lab"] == lab])
            if drains:
                self.new("undrain", lab)

    def _upgrade_hosts_first(self) -> None:
        """A job may wait for a controller that can save it, but must never run on without saving."""
        hosts = self._nodes("host")
        for lab in sorted({host["lab"] for host in hosts}):
            self._restart([host for host in hosts if host["lab"] == lab], may_wait=True)
        for node in sorted(self._nodes("broker"), key=lambda node: node["leader"]) + self._nodes("site"):
            self.new("brokers", "--wait", "--timeout", "5m")
            self._restart([node], may_wait=True)
        self._await_saves()

    def _restart(self, nodes: list[dict[str, Any]], *, may_wait: bool = False) -> None:
        began, names = time.monotonic(), [node["name"] for node in nodes]
        running = [process for node in nodes if (process := Process.find(node["pid"]))]
        for process in running:
            process.send(signal.SIGTERM)
        if len(running) < len(nodes) or processes.wait_until_gone(running, 30):
            raise WrongAnswer(f"one of {names} had died, or would not stop")
        self.new("local", "start", self.pool, *names)
        waiting = self._await_saves(may_wait=may_wait)
        saved, took = len(self._long) - waiting, time.monotonic() - began
        print(
            f"{', '.join(names)}: after {took:.1f} s, {saved} long jobs had saved again and {waiting} waited"
        )
        time.sleep(SETTLE_SECONDS)
        if not may_wait:
            self._await_flow()

    def _await_saves(self, *, may_wait: bool = False) -> int:
        """Returns how many jobs wait for a host instead."""
        deadline, waiting = time.monotonic() + PATIENCE_SECONDS, 0
        goals = {job: self._status(job)["saved_checkpoint"] + 1 for job in self._long}
        for job, goal in goals.items():
            while (view := self._status(job))["saved_checkpoint"] < goal:
                if may_wait and view["state"] in ("queued", "restoring", "stranded"):
                    waiting += 1
                    break
                if time.monotonic() > deadline:
                    raise WrongAnswer(f"job {job} saves no more: {view['state']}, {view['reason']}")
                time.sleep(0.2)
        return waiting

    def _status(self, job: str) -> dict[str, Any]:
        view: dict[str, Any] = self.old.json("status", job)
        if view["saved_checkpoint"] < self._long[job]["saved_checkpoint"]:
            raise WrongAnswer(f"the saved checkpoint of job {job} went back")
        if view["ended_at"]:
            raise WrongAnswer(f"job {job} was {view['state']} before the upgrade ended: {view['reason']}")
        self._long[job] = view
        return view

    def _stop_vm(self, job: str) -> None:
        """Once it has printed more, since a guest that hangs is still saved."""
        printed, deadline = self._status(job)["output_bytes"], time.monotonic() + PATIENCE_SECONDS
        while self._status(job)["output_bytes"] == printed:
            if time.monotonic() > deadline:
                raise WrongAnswer(f"the VM of job {job} prints no more")
            time.sleep(0.5)
        self.old("cancel", job)
        output = self.new("logs", job)
        lines, _ = unbroken(output[: output.rindex("\n") + 1])
        if [int(line["step"]) for line in lines] != list(range(len(lines))):
            raise WrongAnswer(f"the VM of job {job} skipped or repeated a step")

    def _finish(self, jobs: list[str], began: float) -> None:
        """Names a step that no job can have reached. Repeats itself, as a job may be between hosts."""
        for job in jobs:
            self._status(job)
        last_step = int((time.monotonic() - began + LAST_SECONDS) / KIND.step)
        self._long_seconds = last_step * KIND.step
        deadline = time.monotonic() + PATIENCE_SECONDS
        while jobs := [job for job in jobs if not self.old.json("status", job)["ended_at"]]:
            if time.monotonic() > deadline:
                raise WrongAnswer(f"jobs {jobs} do not finish")
            for process in Path("/proc").iterdir():  # a job's /tmp may be in memory, and seen only there
                with suppress(OSError):
                    command = (process / "cmdline").read_bytes()
                    if command.startswith(b"python3\0") and FINISH.encode() in command:
                        Path(f"{process}/root{FINISH}-{last_step}").touch()
            time.sleep(0.5)

    def _keep_submitting(self, stream: int) -> None:
        for number in count():
            job = self.old.submit(f"short-{stream}-{number}", KIND, SHORT_SECONDS)
            self._check(job, SHORT_SECONDS, self.old("logs", job, "-f"))
            if self._upgraded.is_set():
                return

    def _follow_long(self, job: str) -> None:
        followed = self.old.follow(job, self._upgraded)
        self._upgraded.wait()
        self._check(job, self._long_seconds, followed)

    def _check(self, job: str, length: float, followed: str) -> None:
        """Checks the output as it was followed, and that the new client reads the same."""
        self.old.check(job, KIND, length, followed, self._folder / "answers" / job)
        if self.new("logs", job) != followed:
            raise WrongAnswer(f"the output of job {job} changed after it was followed")
        self._right.append(job)

    def _check_array(self, array: str, tasks: int) -> None:
        self.old("wait", array)
        self.old("fetch", array, folder := self._folder / "answers" / array)
        if any((folder / f"{array}.{task}/out").read_text() != f"{task}\n" for task in range(tasks)):
            raise WrongAnswer(f"a task of array {array} has a wrong result")

    def _check_the_end(self, long_jobs: list[str]) -> None:
        print(f"All {self._backlog.check()} jobs of the backlog were right.")
        succeeded = len(self._right) + QUEUED_TASKS + self._flowed
        if self.new.json("pool")["jobs"] != {"succeeded": succeeded, "cancelled": 1}:
            raise WrongAnswer("the pool has other jobs than those that were submitted")
        if self.new.json("hosts", "--outdated"):
            raise WrongAnswer("`hosts --outdated` lists a host that was upgraded")
        deadline = time.monotonic() + LAST_RETRY_SECONDS  # a host may have asked while the brokers were old
        for node in self._nodes("broker", "site", "host"):
            folder = Folder.load(Path(node["dir"]))
            if node["state"] != "running":
                raise WrongAnswer(f"{folder.name} has stopped")
            if "Traceback" in (folder.path / "node.log").read_text():
                raise WrongAnswer(f"every answer was right, but {folder.name} logged a traceback")
            while expiry_of(folder.credentials.certificate.read_text()) is None:
                if time.monotonic() > deadline:
                    raise WrongAnswer(f"{folder.name} has not renewed its certificate")
                time.sleep(1)
        self.new("backup", "verify", self._folder / "backup")
        restores = sum(len(self.new.json("history", job)["instances"]) - 1 for job in long_jobs)
        print(f"All {succeeded} jobs were right. The long ones moved or were restored {restores} times.")

    def _nodes(self, *roles: str) -> list[dict[str, Any]]:
        return [node for node in self.new.json("local", "ps", self.pool) if node["role"] in roles]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--old", required=True, metavar="COMMIT")
    parser.add_argument("--new", default="HEAD", metavar="COMMIT")
    parser.add_argument("--brokers", type=int, choices=(1, 3), default=3)
    parser.add_argument("--hosts-first", action="store_true", help="the reverse of the manual's order")
    parser.add_argument("--folder", type=Path, help="a new one, for the pool and its logs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the pool is shut down
    if not (image := os.environ.get("TIDEPOOL_TEST_IMAGE")):
        parser.error("set TIDEPOOL_TEST_IMAGE to a folder that `tidepool image build` has made")
    folder = options.folder or Path(tempfile.mkdtemp(prefix="tidepool-upgrade-"))
    folder.mkdir(exist_ok=True)
    drill = Drill(folder.absolute(), options.old, options.new, image)
    drill.bring_up(options.brokers)
    try:
        drill.run(hosts_first=options.hosts_first)
    except WrongAnswer as error:
        sys.exit(f"FAILED: {error}. The logs are in {drill.pool}.")
    finally:
        drill.new("local", "down", drill.pool)


if __name__ == "__main__":
    main()
