"""Measures how long submissions stop when real brokers fail.

    python -m drills.bench.brokers failover|faults|storms [--jobs N] [--seed N]

Every run ends by checking that each acknowledged submission is there exactly once.
"""

import argparse
import random
import shutil
import time
from collections.abc import Callable

from drills.bench.gauges import (
    connect,
    leader_of,
    local_pool,
    longest_gap,
    require_exactly,
    show,
    spread,
    submit_singly,
    trickle,
    wait_for_brokers,
)
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId, UserName
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

TRIALS = 5
STORMS = 15
JOB = JobSpec(("true",))


class Bench:
    def __init__(self, pool: LocalPool) -> None:
        self.pool = pool
        self.brokers = pool.with_role(Role.BROKER)
        self.names = [broker.name for broker in self.brokers]
        self.acknowledged: dict[UserName, list[JobId]] = {}

    def failover(self) -> None:
        pool = self.pool
        self._outages("Leader killed", lambda: _spell(pool.kill, pool.start, 6, leader_of(pool).name))
        self._outages("Leader paused", lambda: _spell(pool.pause, pool.resume, 6, leader_of(pool).name))

    def faults(self) -> None:
        pool = self.pool
        self._outages("Follower killed", lambda: _spell(pool.kill, pool.start, 3, self._follower()))
        self._outages("All killed and started", lambda: _spell(pool.kill, pool.start, 0, *self.names))
        self._outages("All paused for 40 s", lambda: _spell(pool.pause, pool.resume, 40, *self.names), 1)

    def storms(self, chance: random.Random) -> None:
        self._outages("Storms", lambda: self._storm(chance), STORMS)

    def _outages(self, title: str, fault: Callable[[], None], trials: int = TRIALS) -> None:
        gaps = []
        for _ in range(trials):
            with trickle(self.pool, JOB) as trickled:
                fault()
                wait_for_brokers(self.pool)
                time.sleep(1)
            gaps.append(longest_gap(trickled.moments))
            self.acknowledged[trickled.user] = trickled.jobs
        show(f"{title}, gap in submissions", spread(gaps))

    def _follower(self) -> str:
        leader = leader_of(self.pool).name
        return next(name for name in self.names if name != leader)

    def _storm(self, chance: random.Random) -> None:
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
                _spell(fault, repair, chance.uniform(0, 3), *names)
            time.sleep(chance.uniform(0, 4))


def _spell(fault: Callable[..., None], repair: Callable[..., None], seconds: float, *names: str) -> None:
    fault(*names)
    time.sleep(seconds)
    repair(*names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["failover", "faults", "storms"])
    parser.add_argument("--jobs", type=int, default=0, help="to submit one by one first")
    parser.add_argument("--seed", type=int, default=0, help="of the storms")
    options = parser.parse_args()
    with local_pool(regular_fleet(campuses=1, labs=0), brokers=3) as pool, connect(pool) as client:
        bench, earlier = Bench(pool), submit_singly(client, JOB, options.jobs)
        match options.what:
            case "failover":
                bench.failover()
            case "faults":
                bench.faults()
            case "storms":
                bench.storms(random.Random(options.seed))
        require_exactly(client, earlier)
        for user, jobs in bench.acknowledged.items():
            with connect(pool, user) as owner:
                require_exactly(owner, jobs)


if __name__ == "__main__":
    main()
