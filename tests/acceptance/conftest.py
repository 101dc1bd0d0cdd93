"""A real pool, driven by the commands that users have. Only polling goes through the Python client."""

import os
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from tests.live_folders import found_in
from tidepool import process_tree
from tidepool.client import Client
from tidepool.local.pool import LocalPool
from tidepool.model.errors import UNEXPECTED

RECORDER = Path(__file__).with_name("recorder.sh")
ROTATION = "tidepool.broker.backup.rotation"
PATIENCE_SECONDS = 120
BEGUN_BYTES = 16  # over one line of output. A snapshot, unlike an exit with 85, may come before any.


class World:
    def __init__(self, folder, tidepool, stack, options, checkpoint):
        self.snapshots = checkpoint == "snapshot"
        self.work = "state/work" if self.snapshots else "state"  # a recorder's /work, on its host
        self.saving = (f"--checkpoint={checkpoint}", f"--env=SAVES={checkpoint}")
        self.folder, self.path = folder, folder / "pool"
        self._tidepool, self._stack = tidepool, stack
        tidepool("local", "up", self.path, *options)
        self.pool = LocalPool.open(self.path)
        stack.callback(self._end)
        self.client = stack.enter_context(Client(self.pool.client_file))
        self.hosts = [node.name for node in self.pool.nodes if node.role == "host"]

    def run(self, *arguments, **options):
        return self._tidepool(*arguments, config=self.pool.client_file, **options)

    def begin(self, *arguments, **options):
        """Runs a command in the background."""
        command = [sys.executable, "-m", "tidepool.cli", *map(str, arguments)]
        environment = os.environ | {"TIDEPOOL_CONFIG": str(self.pool.client_file)}
        process = self._stack.enter_context(subprocess.Popen(command, env=environment, **options))
        self._stack.callback(process.kill)
        return process

    def rotate(self, broker, backups, free_share=0.0):
        """`backup rotate`, however full this machine's disk is."""
        code = f"{ROTATION}.FREE_SHARE = {free_share}; runpy.run_module('tidepool.cli', run_name='__main__')"
        command = [sys.executable, "-c", f"import runpy, {ROTATION}; {code}", "backup", "rotate"]
        done = subprocess.run([*command, broker, backups], capture_output=True, text=True)
        assert free_share or done.returncode == 0, done.stderr
        return done

    def local(self, action, *names):
        self.run("local", action, self.path, *names)

    def node(self, name):
        return self.path / "nodes" / name

    def log(self, name):
        return (self.node(name) / "node.log").read_text()

    def leader(self):
        return self.until(lambda: [node.name for node in self.pool.ps() if node.leader is True])[0]

    def host(self, name):
        return next(host for host in self.client.hosts() if host.name == name)

    def job_processes(self, host):
        """Everything under the host's agent, parents first."""
        [node] = self.pool.select([host])
        return process_tree.tree(self.pool.process(node).pid)[1:]

    def submit(self, *arguments):
        return self.run("submit", *arguments).stdout.strip()

    def record(self, *flags, **variables):
        """Submits recorder.sh, which runs until `finish`."""
        settings = [f"--env={name}={value}" for name, value in variables.items()]
        is_saved_by_hand = self.snapshots and "ONE_SAVE" in variables
        every = "1h" if is_saved_by_hand else "1s"
        flags = ("-i", RECORDER, *self.saving, "--checkpoint-every", every, *flags, *settings)
        job = self.submit(*flags, "--", "sh", RECORDER.name)
        if is_saved_by_hand:
            runner = self.node(self.status(job, lambda view: view.state == "running").host)
            record = f"data/work/*/{self.work}/record"
            self.until(lambda: any(each.stat().st_size >= BEGUN_BYTES for each in found_in(runner, record)))
            self.run("save", job)
        return job

    def until(self, condition):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not (result := condition()):
            assert time.monotonic() < deadline, list(self.client.jobs())
            time.sleep(0.05)
        return result

    def status(self, job, condition=lambda view: True):
        """The first status that meets the condition."""
        return self.until(lambda: condition(view := self.client.status(job)) and view)

    def next_save(self, job):
        before = self.status(job).saved_checkpoint
        return self.status(job, lambda view: view.saved_checkpoint > before and view.state == "running")

    def saved(self, job):
        least = BEGUN_BYTES * self.snapshots
        return self.status(job, lambda view: view.saved_checkpoint and view.output_bytes >= least)

    def restored(self, job, before):
        return self.status(job, lambda view: view.epoch > before.epoch and view.state == "running")

    def instances(self, job):
        return self.client.history(job).instances

    def tmp_folders(self, host):
        """What its jobs see as /tmp."""
        return found_in(self.node(host), "data/work/*/*/tmp")

    def tell_to_finish(self, job, host):
        for scratch in self.tmp_folders(host):
            with suppress(FileNotFoundError):
                (scratch / f"finish-{job}").touch()

    def finish(self, job):
        """Ends a recorder, checks that it shows one whole history, and returns its lines as words."""
        self.status(job, lambda view: view.is_over or (view.host and self.tell_to_finish(job, view.host)))
        self.run("wait", job)
        self.run("fetch", job, self.folder / job)
        output = self.run("logs", job).stdout
        assert output == (self.folder / job / "record").read_text()
        lines = [line.split() for line in output.splitlines()]
        assert [int(line[0]) for line in lines] == list(range(1, len(lines) + 1))
        assert [line for line in lines if line[2] == "end"] == [lines[-1]]
        granted = {each.epoch: each.resumed_from for each in self.instances(job) if not each.on_trial}
        assert all(granted[int(line[1])] == int(line[3]) for line in lines if line[2] == "start")
        assert not self.snapshots or [line for line in lines if line[2] == "start"] == lines[:1]
        return lines

    def _end(self):
        self.pool.kill(*(node.name for node in self.pool.nodes))
        for node in self.pool.nodes:
            print(f"--- {node.name}\n{self.log(node.name)[-4000:]}")
        assert not [node.name for node in self.pool.nodes if UNEXPECTED in self.log(node.name)]


@pytest.fixture
def checkpoint():
    """How the recorder is saved, unless the test is marked `both_ways`."""
    return "exit"


@pytest.fixture
def up(tmp_path, tidepool, checkpoint):
    """`up(*flags)` gives a `World` of one campus, by default with three labs of one host.

    `up(labs=[...])` gives each lab that text from a fleet file.
    """
    with ExitStack() as stack:

        def start(*flags, labs=3):
            settings = [""] * labs if isinstance(labs, int) else labs
            tables = (
                f'[[campus.lab]]\nname = "lab{number}"\nhosts = 1\n{text}\n'
                for number, text in enumerate(settings, 1)
            )
            (tmp_path / "fleet.toml").write_text('[[campus]]\nname = "campus1"\n' + "".join(tables))
            return World(tmp_path, tidepool, stack, ("--fleet", tmp_path / "fleet.toml", *flags), checkpoint)

        yield start
