"""Times the restores and the repairs after a full host is lost, on a real pool.

    python -m drills.bench.lost_host [--mib 100] [--silent]

Four hosts run eight jobs each, and so hold about sixteen copies each. Two more then come, with nothing.
Each job checks its state once it is restored, and says when it ran again.
"""

import time

import click

from drills.bench.gauges import connect, local_pool, require, show, spread, wait_until
from tidepool.client import Client
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.model.spec import JobSpec
from tidepool.model.views import JobView, Role

MIB, SLOTS, FULL_HOSTS = 2**20, 8, 4
PROGRAM = """
import os, sys, time, zlib
state = os.urandom(int(sys.argv[1]) << 20)
total, booted = zlib.crc32(state), time.time() - time.monotonic()
while (now := time.time()) - time.monotonic() < booted + 0.1:  # a restore moves that
    time.sleep(0.05)
print(now, zlib.crc32(state) == total, flush=True)
time.sleep(3600)
"""


def is_repaired(view: JobView, lost: str) -> bool:
    return (
        len({each.lab for each in view.holders if each.in_touch and each.host not in (lost, view.host)}) > 1
    )


def ran_again_at(client: Client, job: str) -> float:
    at, is_exact = wait_until("its line", lambda: b"".join(client.logs(job)) or client.tail(job).data).split()
    require(is_exact == b"True", f"job {job} found its state exact")
    return float(at)


@click.command(help=__doc__)
@click.option("--mib", type=click.IntRange(1), default=100)
@click.option("--silent", is_flag=True, help="Pause the host, and do not kill it.")
def main(mib: int, silent: bool) -> None:
    labs = tuple(LabEntry(f"lab{number}", hosts=1, slots=SLOTS) for number in range(FULL_HOSTS + 2))
    command, memory = ("python3", "-c", PROGRAM, str(mib)), (2 * mib + 50) * MIB
    with local_pool(Fleet((CampusEntry("campus", labs=labs),))) as pool, connect(pool) as client:
        lost, *_, one, other = (host.name for host in pool.with_role(Role.HOST))
        pool.kill(one, other)
        array = client.submit(JobSpec(command, memory=memory, disk=10 * MIB, array=SLOTS * FULL_HOSTS))
        wait_until("the saves", lambda: all(view.saved_checkpoint > 1 for view in client.tasks(array)))
        pool.start(one, other)
        wait_until("the empty hosts", lambda: all(host.state == "ready" for host in client.hosts()))
        views = list(client.tasks(array))
        runners = [view.id for view in views if view.host == lost]
        waiting = {view.id for view in views if any(each.host == lost for each in view.holders)}
        began, repairs = time.time(), []
        (pool.pause if silent else pool.kill)(lost)

        def are_repaired() -> bool:
            for view in client.tasks(array):
                if view.id in waiting and is_repaired(view, lost):
                    waiting.remove(view.id)
                    repairs.append(time.time() - began)
            return not waiting

        wait_until("the repairs", are_repaired, every=0.1)
        show(f"{len(runners)} restores", spread([ran_again_at(client, job) - began for job in runners]))
        show(f"{len(repairs)} repairs", spread(repairs))


if __name__ == "__main__":
    main()
