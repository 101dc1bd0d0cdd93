"""What a pool in use holds besides its running jobs, as far as its release can. All is one user's."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from drills.real.answers import WrongAnswer
from drills.real.version import PATIENCE_SECONDS, Version
from drills.record import Json
from tidepool.client import Client, JobState

DAILY_WRITES = "100MB"  # so few that a job which is left to the pool gets drafts
_USER = "backlog"
_FINISHED, _QUEUED = 66, 130  # the ledger packs like jobs by the 64
_SMALL = ("--memory=64MB", "--disk=64MB")
_DRAFTER = """
import os, time
print(os.urandom(8).hex(), flush=True)
while True:
    state = os.urandom(4_000_000)  # with much less, saves fit the budget too, and the plan wavers
    time.sleep(0.9)
"""


class Backlog:
    def __init__(self, folder: Path, old: Version, new: Version) -> None:
        self._folder = folder / _USER
        self._file = self._folder / "client.toml"
        self._admins = old, new
        self._old, self._new = old.for_user(self._file), new.for_user(self._file)
        self._outputs: dict[str, str] = {}
        self._drafter: tuple[str, str] | None = None
        self._bound: tuple[str, str] | None = None  # a held job, and the campus of its dataset
        self._edited = ""

    def lay_down(self, gate: str, campus: str = "") -> str:
        """Queued jobs wait for a host labelled `gate`, and data stays on `campus`. Says what it made."""
        gated = f"--label={gate}"
        self._folder.mkdir()
        self._file.write_text(self._admins[0]("token", "user", _USER))
        finished = self._submit_many(_FINISHED)
        for job in finished[-4:]:
            self._old("wait", job)
        made = [f"{_FINISHED} finished jobs", f"{_QUEUED} queued"]
        if "rerun" in self._old("--help"):
            self._rerun_a_failure()
            made.append("a rerun")
        if self._old.has_drafts:
            self._start_drafter()
            self._mend_sweep(gated)
            made += ["a snapshot with a draft", "a mended sweep", "two readers"]
        queued = self._submit_many(_QUEUED, gated)
        if campus and "edit" in self._old("--help").split():
            self._old("edit", edited := queued[-1], "--priority=7", "--time-limit=1h")
            self._edited = edited
            self._bind_data(gated, campus)
            made += ["an edit", "a replaced dataset", "a bound job"]
        return ", ".join(made)

    def check(self) -> int:
        """Returns how many jobs were right. It leaves none in the pool."""
        if not self._outputs:
            return 0
        self._file.write_text(self._admins[1]("token", "user", _USER))
        if self._bound:
            self._check_data(*self._bound)
        with Client(self._file) as client:  # a command for each would take half of a drill's CPU
            for job, right in self._outputs.items():
                if (view := client.wait(job, timeout=PATIENCE_SECONDS)).state is not JobState.SUCCEEDED:
                    raise WrongAnswer(f"job {job} is {view.state}: {view.reason}")
                if (output := b"".join(client.logs(job)).decode()) != right:
                    raise WrongAnswer(f"job {job} printed {output!r}, and not {right!r}")
        if self._drafter:
            job, output = self._drafter
            self._await(self._new, job, "host")
            self._new("save", job)
            if self._new("logs", job) != output:
                raise WrongAnswer(f"job {job}, which had a draft, started afresh")
            self._new("cancel", job)
        jobs = [each["id"] for each in self._new.json("status", "--all")]
        self._new("remove", *sorted(jobs, key=int, reverse=True))
        return len(self._outputs) + bool(self._drafter)

    def draft(self) -> Json:
        """The status of the job that makes drafts, once it has one."""
        assert self._drafter
        return self._await(self._old, self._drafter[0], "draft_age_seconds")

    def check_rescue(self, before: Json) -> None:
        """That the job, whose host was lost after `draft` gave that status, goes on from the draft."""
        job, deadline = before["id"], time.monotonic() + PATIENCE_SECONDS
        while (last := self._new.json("history", job)["instances"][-1])["epoch"] == before["epoch"]:
            if time.monotonic() > deadline:
                raise WrongAnswer(f"job {job} is not restored")
            time.sleep(0.5)
        if last["resumed_from"] <= before["saved_checkpoint"]:
            raise WrongAnswer(f"job {job} went back to its save, though it had a draft")

    def release(self, excuse: str) -> None:
        """The jobs that are held with those words."""
        if not self._outputs:
            return
        self._file.write_text(self._admins[1]("token", "user", _USER))
        held = self._new.json("status", "--all", "--state", "held")
        if excused := [job["id"] for job in held if excuse in job["reason"]]:
            self._new("release", *excused)

    def _submit(self, *arguments: str) -> str:
        return self._old("submit", *_SMALL, *arguments).strip()

    def _submit_many(self, count: int, *flags: str) -> list[str]:
        def submit(number: int) -> str:
            job = self._submit(*flags, "--", "echo", str(number))
            self._outputs[job] = f"{number}\n"
            return job

        with ThreadPoolExecutor(3) as threads:
            return list(threads.map(submit, range(count)))

    def _rerun_a_failure(self) -> None:
        """It fails under the next id, and under no other."""
        first = max(map(int, self._outputs)) + 1
        failed = self._submit("--", "sh", "-c", f"[ $TIDEPOOL_JOB != {first} ] && echo again")
        self._await(self._old, failed, "ended_at")
        self._outputs[self._old("rerun", failed).strip()] = "again\n"

    def _mend_sweep(self, gated: str) -> None:
        """One reader is held by the row that failed, and the other comes after its rerun."""
        (table := self._folder / "rows.csv").write_text("name\na\nb\nc\n")
        for name, text in {"a": "1\n", "b": "", "c": "3\n"}.items():
            (self._folder / name).write_text(text)
        each = f"--input={self._folder}/{{name}}"
        sweep = self._submit(f"--each={table}", each, "--result=out", "--", "sh", "-c", "grep . {name} >out")
        reader = self._submit(gated, f"--data=job:{sweep}", "--", "sh", "-c", f"cat /data/{sweep}/*/out")
        for task in range(3):
            self._await(self._old, f"{sweep}.{task}", "ended_at")
        (self._folder / "b").write_text("2\n")
        self._old("wait", self._old("rerun", sweep, each).strip())
        self._outputs[reader] = "1\n2\n3\n"
        self._outputs[self._submit(gated, f"--input=job:{sweep}.1/out", "--", "cat", "out")] = "2\n"

    def _bind_data(self, gated: str, campus: str) -> None:
        """Only jobs keep the first version of each."""
        for version in ("first", "second"):
            (file := self._folder / "data").write_text(f"{version}\n")
            self._old("data", "put", "open", file)
            file.write_text(f"{version}, bound\n")
            self._old("data", "put", "bound", file, f"--campus={campus}")
            if version == "first":
                reader = self._submit(gated, "--data=pool:open", "--", "cat", "/data/open")
                held = self._submit(f"--after={reader}", "--data=pool:bound", "--", "cat", "/data/bound")
                self._old("hold", held)
                self._outputs |= {reader: "first\n", held: "first, bound\n"}
                self._bound = held, campus

    def _check_data(self, held: str, campus: str) -> None:
        if self._new.json("status", held)["state"] == "held":
            self._new("release", held)
        both = ("--data=pool:open", "--data=pool:bound", "--", "cat", "/data/open", "/data/bound")
        self._outputs[new := self._new("submit", *_SMALL, *both).strip()] = "second\nsecond, bound\n"
        for job in (held, new):
            if (campuses := self._new.json("status", job)["campuses"]) != [campus]:
                raise WrongAnswer(f"job {job} is bound to {campuses}, and not to {campus}")
        if (view := self._new.json("status", self._edited))["priority"] != 7 or view["time_limit"] != 3600:
            raise WrongAnswer(f"job {self._edited} has lost its edit")

    def _start_drafter(self) -> None:
        job = self._submit("--", "python3", "-c", _DRAFTER)
        self._await(self._old, job, "started_at")
        for _ in range(3):  # by which the pool learns what a checkpoint costs
            time.sleep(1)
            self._old("save", job)
        self._await(self._old, job, "draft_age_seconds")
        self._drafter = job, self._old("logs", job)

    def _await(self, version: Version, job: str, field: str) -> Json:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not (view := version.json("status", job))[field]:
            if time.monotonic() > deadline:
                raise WrongAnswer(f"job {job} gets no {field}: {view['state']}, {view['reason']}")
            time.sleep(1)
        return dict(view)
