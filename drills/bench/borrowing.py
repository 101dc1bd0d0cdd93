"""Has a job grow, as fast as it can, into memory that its agent has borrowed, and watches the sum of the two.

    python -m drills.bench.borrowing [--state 400]

The hosts lend 2 GiB, and the job is promised all of it. It bumps a counter in a fifth of its file's pages for
each save, which is cheap to send only if the runner has kept the former state. Then it takes all that it may.
"""

import argparse
import re
import time
from pathlib import Path

from drills.bench.gauges import connect, local_pool, pid_of, require, resident_mib, show, wait_until
from tidepool import process_tree
from tidepool.local.launcher import LOG_FILE
from tidepool.local.plan import regular_fleet
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

LENT_MIB, GROWS_BY_MIB, SAVES = 2048, 1950, 5
JOB = """
import mmap, os, sys, time
size, grows_by = (int(mib) << 20 for mib in sys.argv[1:])
with open("state", "w+b") as file:
    for _ in range(size >> 20):
        file.write(os.urandom(1 << 20))
    time.sleep(3)
    while not os.path.exists("/tmp/grow"):
        for at in range(0, size, 5 * 4096):
            os.pwrite(file.fileno(), os.urandom(8), at)
        time.sleep(1)
taken = mmap.mmap(-1, grows_by, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
time.sleep(600)
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--state", type=int, default=400, help="MiB")
    command = ("python3", "-c", JOB, str(parser.parse_args().state), str(GROWS_BY_MIB))
    with local_pool(regular_fleet(1, 3, 1)) as pool, connect(pool) as client:
        job = client.submit(JobSpec(command, checkpoint_every=8))
        wait_until("its saves", lambda: client.status(job).saved_checkpoint >= SAVES, every=0.5)
        host = next(each for each in pool.with_role(Role.HOST) if each.name == client.status(job).host)
        folder, agent = pool.folder(host), pid_of(pool, host)
        deltas = re.findall(r"delta (\d+)", (folder / LOG_FILE).read_text())
        show("deltas, MB", ", ".join(f"{int(each) / 1e6:.1f}" for each in deltas))
        processes, samples, began = process_tree.tree(agent), [], time.monotonic()
        Path(f"/proc/{processes[-1]}/root/tmp/grow").touch()
        while time.monotonic() < began + 10:
            samples.append([resident_mib(pid, "RssAnon") for pid in processes])
            time.sleep(0.005)
        require(max(samples[-1]) > GROWS_BY_MIB and client.status(job).epoch == 1, "the job grew undisturbed")
        show("the agent, MiB", f"{samples[0][0]:.0f} before, and {samples[-1][0]:.0f} after")
        show(
            f"with the job, of {LENT_MIB} lent",
            f"at most {max(map(sum, samples)):.0f}, and {sum(samples[-1]):.0f} after",
        )


if __name__ == "__main__":
    main()
