"""Cuts the power to real brokers' file systems while jobs run, and checks all that was acknowledged.

    sudo unshare --mount python -m drills.power_cuts [--brokers 1] [--file-system xfs] [--faults all,full]

Killing a broker leaves its unsynced writes in the kernel. Here each broker has a file system of its own,
which is shut down without a flush, so they are lost as in a power cut.
"""

import argparse
import fcntl
import os
import random
import secrets
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import cycle
from math import inf
from pathlib import Path

from msgspec.structs import replace

from drills.real.answers import WrongAnswer
from tidepool.client import Client
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.local import processes
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec

USERS = 20
PATIENCE_SECONDS = 240
NOTICE_SECONDS = 5  # in which a broker must see that its disk has room again
DISK_BYTES = 1500 << 20
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)  # the same for ext4 and XFS
COUNT = """n=$(cat n 2>/dev/null || echo 0)
while [ "$n" -lt "$STEPS" ]; do
    n=$((n + 1)); echo "$TIDEPOOL_JOB $n"; echo "$n" >n
    sleep 0.2; [ ! -e "$TIDEPOOL_DUE" ] || exit 85
done
echo "$TIDEPOOL_JOB" >result"""


def run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)


class Volume:
    """Takes the place of a folder."""

    def __init__(self, image: Path, folder: Path, kind: str) -> None:
        self._image, self.folder = image, folder
        self._options = "loop,nouuid" if kind == "xfs" else "loop"
        run("truncate", "--size", DISK_BYTES, image)
        run(f"mkfs.{kind}", "-q", image)
        contents = folder.rename(image.with_suffix(".old"))
        folder.mkdir()
        run("mount", "-o", self._options, image, folder)
        run("cp", "--archive", f"{contents}/.", folder)
        run("sync", "--file-system", folder)

    def lose_power(self) -> None:
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUT_DOWN, WITHOUT_FLUSH)
        os.close(descriptor)

    def regain_power(self) -> None:
        """From a copy of the image, since jobs' sandboxes may keep the old one mounted."""
        run("umount", "--lazy", self.folder)
        run("cp", "--sparse=always", self._image, copy := self._image.with_suffix(".next"))
        run("mount", "-o", self._options, copy.rename(self._image), self.folder)

    def fill(self) -> None:
        with open(self.folder / "filler", "wb") as filler:
            for size in (1 << power for power in range(30, 11, -1) for _ in range(2)):
                with suppress(OSError):
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
        (self.folder / "node.log").write_bytes(b"")  # starting a local node takes a block


class Drill:
    def __init__(self, folder: Path, brokers: int, kind: str) -> None:
        labs = tuple(LabEntry(f"lab{number}", hosts=1, slots=6) for number in range(4))
        plan = replace(new_plan(Fleet((CampusEntry("campus", labs=labs),))), brokers=brokers)
        self.pool = bring_up(folder / "pool", plan)
        self.names = [f"broker{number + 1}" for number in range(brokers)]
        self.volumes: dict[str, Volume] = {}
        self._folder, self._kind = folder, kind
        self._over = threading.Event()
        self._may_refuse_until = -inf
        self._finished: dict[str, int] = {}  # with their steps
        self._cancelled: dict[str, JobSpec] = {}

    def run(self, faults: list[str], seconds: float) -> None:
        self.pool.kill(*self.names)
        for node in self.pool.select(self.names):
            self.volumes[node.name] = Volume(self._folder / node.name, self.pool.folder(node), self._kind)
        self.pool.start(*self.names)
        self._tidepool("broker", "recover", self.volumes["broker1"].folder)  # they are copies
        with ThreadPoolExecutor(USERS + 1) as threads:
            users = [threads.submit(self._keep_computing) for _ in range(USERS)]
            users.append(threads.submit(self._keep_filling_the_ledger))
            try:
                end = time.monotonic() + seconds
                for fault in cycle(faults):
                    self._tidepool("brokers", "--wait")
                    time.sleep(random.uniform(6, 14))
                    if time.monotonic() > end or any(user.done() for user in users):
                        break
                    print(f"{fault}, after {len(self._finished)} jobs", flush=True)
                    FAULTS[fault](self)
            finally:
                self._over.set()
            for user in users:
                user.result()
        self.cut_all()
        self._check_everything()

    def cut_all(self) -> None:
        self._cut(*self.names)
        self.pool.start(*self.names)

    def cut_all_and_start_on_full_disks(self) -> None:
        self._cut(*self.names)
        self._may_refuse_until = inf
        for volume in self.volumes.values():
            volume.fill()
        with suppress(TidepoolError, OSError):
            self.pool.start(*self.names)
        time.sleep(5)
        for volume in self.volumes.values():
            (volume.folder / "filler").unlink()
        self._may_refuse_until = time.monotonic() + NOTICE_SECONDS
        self.pool.start(*self.names)

    def wipe_the_leader(self) -> None:
        self.pool.kill(leader := self._leader())
        self.pool.wipe(leader)
        self.pool.start(leader)

    def cut_the_leader_during_a_backup(self) -> None:
        leader, backup = self._leader(), self._folder / "backup"
        other = self.volumes[min(set(self.names) - {leader})]
        with ThreadPoolExecutor() as threads:
            taking = threads.submit(self._tidepool, "backup", "take", other.folder, backup)
            time.sleep(random.uniform(0.5, 3))
            self._cut(leader)
            time.sleep(2)
            self.pool.start(leader)
        taking.result()
        self._tidepool("backup", "verify", backup)

    def _cut(self, *names: str) -> None:
        running = [process for node in self.pool.select(names) if (process := self.pool.process(node))]
        self.pool.pause(*names)
        for name in names:
            self.volumes[name].lose_power()
        processes.kill(running)
        for name in names:
            self.volumes[name].regain_power()

    def _leader(self) -> str:
        return max(self.pool.select(self.names), key=lambda node: self.pool.broker_state(node).leader).name

    def _tidepool(self, *arguments: object) -> None:
        run(
            "env",
            f"TIDEPOOL_CONFIG={self.pool.client_file}",
            sys.executable,
            "-m",
            "tidepool.cli",
            *arguments,
        )

    def _client(self) -> Client:
        return Client(self.pool.client_file, patience=PATIENCE_SECONDS)

    def _submit(self, client: Client, spec: JobSpec) -> str:
        """A full disk is a reason to refuse. The last check sees that a refusal made no job."""
        while True:
            try:
                return client.submit(spec)
            except TidepoolError as error:
                if error.code is not Code.OVERLOADED or time.monotonic() > self._may_refuse_until:
                    raise
                time.sleep(0.2)

    def _keep_computing(self) -> None:
        with self._client() as client:
            while not self._over.is_set():
                steps = random.choice([1, 20, 60])
                job = self._submit(
                    client,
                    JobSpec(
                        ("sh", "-c", COUNT), env={"STEPS": str(steps)}, checkpoint="exit", checkpoint_every=1
                    ),
                )
                client.wait(job, timeout=PATIENCE_SECONDS)
                _check_job(client, job, steps)
                self._finished[job] = steps

    def _keep_filling_the_ledger(self) -> None:
        """So that cold files are made, and undone."""
        with self._client() as client:
            while not self._over.wait(0.05):
                spec = JobSpec(("true",), env={"NOISE": secrets.token_hex(15_000)})
                self._cancelled[job := self._submit(client, spec)] = spec
                client.cancel(job)
                if random.random() < 0.03:
                    del self._cancelled[job := random.choice(list(self._cancelled))]
                    with suppress(TidepoolError):  # a repeat finds it gone; the last check sees that it is
                        client.remove(job)

    def _check_everything(self) -> None:
        with self._client() as client:
            if odd := {job.id for job in client.jobs()} ^ {*self._finished, *self._cancelled}:
                raise WrongAnswer(f"these jobs were lost, or came back: {sorted(odd)}")
            for job, steps in self._finished.items():
                _check_job(client, job, steps)
            if odd := {job for job, spec in self._cancelled.items() if client.spec(job).env != spec.env}:
                raise WrongAnswer(f"these jobs have changed: {sorted(odd)}")
        print(f"All {len(self._finished)} finished and {len(self._cancelled)} cancelled jobs were right.")


def _check_job(client: Client, job: str, steps: int) -> None:
    if b"".join(client.logs(job)).decode() != "".join(f"{job} {step + 1}\n" for step in range(steps)):
        raise WrongAnswer(f"the output of job {job} is wrong")
    with tempfile.TemporaryDirectory() as folder:
        client.fetch(job, folder)
        if (Path(folder) / "result").read_text() != f"{job}\n":
            raise WrongAnswer(f"the result of job {job} is wrong")


FAULTS = {
    "all": Drill.cut_all,
    "full": Drill.cut_all_and_start_on_full_disks,
    "wipe": Drill.wipe_the_leader,
    "backup": Drill.cut_the_leader_during_a_backup,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--brokers", type=int, choices=(1, 3), default=3)
    parser.add_argument("--file-system", choices=("ext4", "xfs"), default="ext4")
    parser.add_argument(
        "--faults", help=f"taken in turn from {','.join(FAULTS)}; the last two need three brokers"
    )
    parser.add_argument("--seconds", type=float, default=120)
    options = parser.parse_args()
    faults = options.faults.split(",") if options.faults else list(FAULTS)[: 2 if options.brokers == 1 else 4]
    folder = Path(tempfile.mkdtemp(prefix="tidepool-power-"))
    drill = Drill(folder, options.brokers, options.file_system)
    try:
        drill.run(faults, options.seconds)
    except (WrongAnswer, TidepoolError, subprocess.CalledProcessError) as error:
        sys.exit(f"FAILED: {error}. The pool and the brokers' disks are in {folder}.")
    finally:
        drill.pool.kill(*(node.name for node in drill.pool.nodes))
        for volume in drill.volumes.values():
            run("umount", "--lazy", volume.folder)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
