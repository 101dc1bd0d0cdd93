"""Measures what a real leader spends on each job, while a whole pool's jobs start, save and end together.

    python -m drills.bench.rush [--jobs 3000] [--users 30] [--readers 20]

The brokers, etcd and the controllers are real, and the hosts are imitated, with eight slots each. Jobs come
in arrays with inputs, a few users own most of them, and readers ask for their statuses throughout.
At last each job's status, history, output and result are read back and checked.
"""

import itertools
import random
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from drills.bench.crowd import Crowd, empty_fleet, labs_of
from drills.bench.gauges import (
    connect,
    cpu_seconds,
    leader_of,
    local_pool,
    pid_of,
    require,
    server_processes,
    show,
    spread,
    timed,
    wait_until,
)
from drills.bench.printing import RESULT_FILE, SIGNAL_FILE, PrintingHost, ending_command, output_of, result_of
from drills.bench.trials import parser_of
from tidepool import durable
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId, UserName
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

SLOTS, SLOTS_A_JOB = 8, 1.2
ARRAY_SIZES = (10, 100)
SUBMITTERS, READERS_BACK = 4, 24
PATIENCE_SECONDS = 900.0


class Rush:
    def __init__(self, pool: LocalPool, crowd: Crowd, jobs: int, users: int) -> None:
        self._pool, self._crowd, self._jobs = pool, crowd, jobs
        self._admin = connect(pool)
        self._clients = {f"user{n}": connect(pool, f"user{n}") for n in range(users)}
        for user in self._clients:
            self._admin.admin.set_user(user)
        self._arrays: list[tuple[UserName, JobId]] = []
        self._waits: list[float] = []

    def run(self) -> None:
        with self._phase("Starts"):
            with ThreadPoolExecutor(SUBMITTERS) as threads:
                list(threads.map(self._submit, self._sizes()))
            seconds, _ = timed(lambda: self._until(lambda: self._count(JobState.RUNNING)))
            show("The last submission to the last start", f"{seconds:.1f} s")
        with self._phase("First saves"):
            self._until(lambda: len(self._crowd.jobs_with("save")))
        with self._phase("Ends"):
            durable.write_file(self._pool.path / SIGNAL_FILE, str(time.time()).encode())
            self._until(lambda: self._count(JobState.SUCCEEDED))
        with self._phase("Reading back"), ThreadPoolExecutor(READERS_BACK) as threads:
            list(threads.map(self._read_back, self._arrays))
        if self._waits:
            show("An array's jobs are read", spread(self._waits))

    def read(self, rate: float, stop: threading.Event) -> None:
        while rate and not stop.wait(1 / rate):
            if self._arrays:
                user, array = random.choice(self._arrays)
                began = time.monotonic()
                list(self._clients[user].tasks(array))
                self._waits.append(time.monotonic() - began)

    def _sizes(self) -> Iterator[int]:
        left = self._jobs
        while left:
            yield (size := min(left, random.randint(*ARRAY_SIZES)))
            left -= size

    def _submit(self, size: int) -> None:
        users = list(self._clients)
        [user] = random.choices(users, [rank**-1.4 for rank, _ in enumerate(users, 1)])
        (given := self._pool.path / f"input{time.time_ns()}").write_bytes(random.randbytes(1000))
        spec = JobSpec(ending_command(1, 0), array=size, checkpoint_every=600)
        self._arrays.append((user, self._clients[user].submit(spec, inputs=[given])))

    def _read_back(self, owned: tuple[UserName, JobId]) -> None:
        client = self._clients[owned[0]]
        for job in [each.id for each in client.tasks(owned[1])]:
            size, output = client.status(job).output_bytes, b"".join(client.logs(job))
            require(output and output == output_of(job, size), f"{job}'s output is right")
            require(client.history(job).instances[-1].exit_code == 0, f"{job}'s history has its end")
            with tempfile.TemporaryDirectory() as folder:
                client.fetch(job, folder)
                result = Path(folder, RESULT_FILE).read_bytes()
            require(result == result_of(job, size), f"{job}'s result follows from its output")

    def _count(self, state: JobState) -> int:
        return self._admin.pool().jobs.get(state, 0)

    def _until(self, count: Callable[[], int]) -> None:
        wait_until("every job", lambda: count() == self._jobs, every=0.5, seconds=PATIENCE_SECONDS)

    @contextmanager
    def _phase(self, title: str) -> Iterator[None]:
        leader = leader_of(self._pool)
        follower = next(each for each in self._pool.with_role(Role.BROKER) if each != leader)
        pids = {f"its {name}": [pid] for name, pid in server_processes(self._pool, leader).items()}
        pids["a follower"] = [pid_of(self._pool, follower)]
        pids["all controllers"] = [pid_of(self._pool, each) for each in self._pool.with_role(Role.SITE)]
        before = {pid: cpu_seconds(pid) for pid in itertools.chain(*pids.values())}
        show(f"{title} begin", f"the leader is process {pid_of(self._pool, leader)}")
        began = time.monotonic()
        yield
        spent = {name: sum(cpu_seconds(pid) - before[pid] for pid in own) for name, own in pids.items()}
        each = ", ".join(f"{name} {1000 * seconds / self._jobs:.2f}" for name, seconds in spent.items())
        show(f"{title}, in {time.monotonic() - began:.0f} s. CPU ms a job", each)


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--jobs", type=int, default=3000)
    parser.add_argument("--users", type=int, default=30)
    parser.add_argument("--readers", type=float, default=20, help="arrays read a second, at most")
    parser.add_argument("--imitators", type=int, default=2, help="processes for the hosts")
    options = parser.parse_args()
    campuses = labs_of(int(options.jobs * SLOTS_A_JOB / SLOTS))
    with local_pool(empty_fleet(campuses), brokers=3) as pool:
        crowd, stop = Crowd(pool, campuses, options.imitators, SLOTS), threading.Event()
        with crowd.running(PrintingHost), ThreadPoolExecutor(1) as reader:
            crowd.wait_until_ready()
            rush = Rush(pool, crowd, options.jobs, options.users)
            reading = reader.submit(rush.read, options.readers, stop)
            try:
                rush.run()
            finally:
                stop.set()
            reading.result()


if __name__ == "__main__":
    main()
