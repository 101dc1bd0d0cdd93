"""Measures real brokers on loopback: python scripts/measure_brokers.py rates|failover|faults|storms

Every run ends by checking that each acknowledged submission is there exactly once.
"""

import argparse
import itertools
import multiprocessing
import random
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from tidepool.client import Client
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

Answer = tuple[float, float, str]  # when it was asked, when it was answered, and the job's id
TRIALS = 5
STORMS = 15


def submit_until(config: Path, stop: Path, pause: float) -> list[Answer]:
    answers = []
    with Client(config, patience=300) as client:
        while not stop.exists():
            asked = time.monotonic()
            job = client.submit(JobSpec(("true",)))
            answers.append((asked, time.monotonic(), job))
            if pause:
                time.sleep(pause)
    return answers


class Bench:
    def __init__(self, pool: LocalPool) -> None:
        self.pool = pool
        self.brokers = pool.with_role(Role.BROKER)
        self.names = [broker.name for broker in self.brokers]
        self.acknowledged: list[str] = []

    def under_load(self, clients: int, during: Callable[[], object], pause: float = 0.0) -> list[Answer]:
        stop = self.pool.path / "stop"
        stop.unlink(missing_ok=True)
        with ProcessPoolExecutor(clients, multiprocessing.get_context("fork")) as processes:
            loads: list[Future[list[Answer]]] = [
                processes.submit(submit_until, self.pool.client_file, stop, pause) for _ in range(clients)
            ]
            try:
                time.sleep(1)
                during()
            finally:
                stop.touch()
        answers = sorted((answer for load in loads for answer in load.result()), key=lambda each: each[1])
        self.acknowledged += [job for _, _, job in answers]
        return answers

    def rates(self) -> None:
        with Client(self.pool.client_file) as client:
            started = time.monotonic()
            for _ in range(1000):
                client.me()
        print(f"1 client, reading only: {1000 / (time.monotonic() - started):.0f} a second")
        for clients in (1, 32):
            self.rate(clients)

    def rate(self, clients: int) -> None:
        answers = self.under_load(clients, lambda: time.sleep(4))
        waits = statistics.quantiles((end - start for start, end, _ in answers), n=100)
        rate = len(answers) / (answers[-1][1] - answers[0][0])
        print(f"{clients} clients: {rate:.0f} a second, p50 {waits[49]:.1e} s, p99 {waits[98]:.1e} s")

    def outages(self, title: str, fault: Callable[[], object], trials: int = TRIALS) -> None:
        def fault_then_settle() -> None:
            fault()
            self.pool.wait_for(
                self.brokers, lambda left: [b for b in left if not self.pool.broker_state(b).ready], "ready"
            )
            time.sleep(1)

        gaps = []
        for _ in range(trials):
            answers = self.under_load(4, fault_then_settle, pause=0.02)
            gaps.append(max(later[1] - earlier[1] for earlier, later in itertools.pairwise(answers)))
        print(f"{title}: no submission for {', '.join(f'{gap:.1f}' for gap in sorted(gaps))} s", flush=True)

    def for_a_while(
        self, fault: Callable[..., None], repair: Callable[..., None], seconds: float, *names: str
    ) -> None:
        fault(*names)
        time.sleep(seconds)
        repair(*names)

    def one_that_leads(self, leads: bool) -> str:
        return next(b.name for b in self.brokers if self.pool.broker_state(b).leader == leads)

    def failover(self) -> None:
        pool, spell = self.pool, self.for_a_while
        self.outages("leader killed", lambda: spell(pool.kill, pool.start, 6, self.one_that_leads(True)))
        self.outages("leader paused", lambda: spell(pool.pause, pool.resume, 6, self.one_that_leads(True)))

    def faults(self) -> None:
        pool, spell = self.pool, self.for_a_while
        self.outages("follower killed", lambda: spell(pool.kill, pool.start, 3, self.one_that_leads(False)))
        self.outages("all killed and started", lambda: spell(pool.kill, pool.start, 0, *self.names))
        self.outages("all paused for 40 s", lambda: spell(pool.pause, pool.resume, 40, *self.names), 1)

    def storms(self, chance: random.Random) -> None:
        self.outages("storms", lambda: self.storm(chance), STORMS)

    def storm(self, chance: random.Random) -> None:
        """Faults that land in the middle of each other's recovery. One of them spoils a disk."""
        pool, victim = self.pool, chance.choice(self.brokers)
        data, old = pool.folder(victim) / "data", pool.path / f"old-{victim.name}"
        if not old.exists():  # it is kept for several storms, and so may be generations old
            pool.pause(victim.name)
            shutil.copytree(data, old)
            pool.resume(victim.name)
        spoiled_at = chance.randrange(5)
        for step in range(5):
            names = chance.sample(self.names, chance.randint(1, len(self.names)))
            if step == spoiled_at:
                pool.kill(victim.name, *names)
                pool.wipe(victim.name)
                if chance.random() < 0.5:
                    shutil.copytree(old, data)
                pool.start(victim.name, *names)
            else:
                fault, repair = chance.choice([(pool.kill, pool.start), (pool.pause, pool.resume)])
                self.for_a_while(fault, repair, chance.uniform(0, 3), *names)
            time.sleep(chance.uniform(0, 4))

    def check(self) -> None:
        with Client(self.pool.client_file) as client:
            if sorted(job.id for job in client.jobs()) != sorted(self.acknowledged):
                raise SystemExit("The pool's jobs are not those that it acknowledged.")
        print(f"All {len(self.acknowledged)} acknowledged jobs are there, once each.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["rates", "failover", "faults", "storms"])
    parser.add_argument("--brokers", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=0, help="to put in the ledger first")
    parser.add_argument("--seed", type=int, default=0, help="of the storms")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tidepool-") as folder:
        plan = replace(new_plan(regular_fleet(campuses=1, labs=0)), brokers=options.brokers)
        bench = Bench(bring_up(Path(folder), plan))
        try:
            while len(bench.acknowledged) < options.jobs:
                bench.under_load(32, lambda: time.sleep(2))
            match options.what:
                case "rates":
                    bench.rates()
                case "failover":
                    bench.failover()
                case "faults":
                    bench.faults()
                case "storms":
                    bench.storms(random.Random(options.seed))
            bench.check()
        finally:
            bench.pool.down()


if __name__ == "__main__":
    main()
