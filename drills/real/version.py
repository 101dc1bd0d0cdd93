"""The `tidepool` command of one commit, and what a user does with it."""

import copy
import json
import math
import os
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

from drills.real.answers import WrongAnswer, check_standard
from drills.real.researcher import submit_arguments
from drills.scenario import MB, JobClass
from drills.trace import Batch, Task

PATIENCE_SECONDS = 600
FOLLOW_SECONDS = 60  # for `logs -f` to return once its job has ended
_COMMAND = (sys.executable, "-m", "tidepool.cli")


class Refused(WrongAnswer):
    """A command exited with an error."""

    def __init__(self, done: subprocess.CompletedProcess[str]) -> None:
        super().__init__(f"`tidepool {' '.join(done.args[3:])[:200]}` failed: {done.stderr.strip()}")
        self.stdout, self.stderr = done.stdout, done.stderr


def _printed(done: subprocess.CompletedProcess[str]) -> str:
    if done.returncode:
        raise Refused(done)
    return done.stdout


def _name_release(folder: Path) -> None:
    """Or its nodes would claim the version that is installed."""
    project = tomllib.loads((folder / "pyproject.toml").read_text())["project"]
    (info := folder / "src" / f"tidepool_cloud-{project['version']}.dist-info").mkdir()
    (info / "METADATA").write_text(f"Name: {project['name']}\nVersion: {project['version']}\n")


class Version:
    def __init__(self, commit: str | None, folder: Path, client_file: Path) -> None:
        """The commit is unpacked in `folder`. None stands for the code that is installed."""
        self._environment = os.environ | {"TIDEPOOL_CONFIG": str(client_file)}
        if commit:
            folder.mkdir()
            root = Path(__file__).parents[2]
            archive = subprocess.check_output(["git", "archive", commit, "src", "pyproject.toml"], cwd=root)
            subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
            _name_release(folder)
            self._environment["PYTHONPATH"] = str(folder / "src")
            if (folder / "src/tidepool/engine").exists():
                engine = [sys.executable, "-m", "tidepool.engine"]
                subprocess.run(engine, env=self._environment, stdout=subprocess.DEVNULL, check=True)

    def for_user(self, client_file: Path) -> "Version":
        other = copy.copy(self)
        other._environment = self._environment | {"TIDEPOOL_CONFIG": str(client_file)}
        return other

    def __call__(self, *arguments: object) -> str:
        command = [*_COMMAND, *map(str, arguments)]
        return _printed(
            subprocess.run(
                command, env=self._environment, capture_output=True, text=True, timeout=PATIENCE_SECONDS
            )
        )

    def follow(self, job: str, ended: threading.Event) -> str:
        """The output of a job whose length is not known beforehand."""
        command, pipe = [*_COMMAND, "logs", job, "-f"], subprocess.PIPE
        deadline = math.inf
        with subprocess.Popen(command, env=self._environment, stdout=pipe, stderr=pipe, text=True) as logs:
            while time.monotonic() < deadline:
                if ended.is_set():
                    deadline = min(deadline, time.monotonic() + FOLLOW_SECONDS)
                with suppress(subprocess.TimeoutExpired):
                    said = logs.communicate(timeout=1)
                    return _printed(subprocess.CompletedProcess(command, logs.returncode, *said))
            logs.kill()
        raise WrongAnswer(f"`logs -f` outlasted job {job} by {FOLLOW_SECONDS} s")

    @property
    def has_drafts(self) -> bool:
        """They came in one release with snapshots, sweeps and readers."""
        return "--each" in self("submit", "--help")

    def json(self, *arguments: object) -> Any:
        return json.loads(self(*arguments, "--json"))

    def submit(self, key: str, kind: JobClass, length: float, *flags: str, **plan: object) -> str:
        """The standard job, as every release takes it: with the default kind of checkpoint, and offers."""
        batch = Batch("admin", kind, (Task(length, 8 * MB),))
        with tempfile.TemporaryDirectory() as scratch:
            arguments = submit_arguments(key, batch, Path(scratch))
            arguments.remove(f"--checkpoint={kind.checkpoint}")
            arguments[-1] = json.dumps(json.loads(arguments[-1]) | {"offers": True} | plan)
            return self("submit", *flags, *arguments).strip()

    def check(self, job: str, kind: JobClass, length: float, output: str, folder: Path) -> None:
        """That the standard job succeeds, and that its results and history go with that output."""
        folder.mkdir(parents=True)
        (folder / "stdout").write_text(output)
        self("wait", job)
        self("fetch", job, folder / "results")
        check_standard(job, kind, Task(length, 0), folder, self.json("history", job)["instances"], math.inf)
