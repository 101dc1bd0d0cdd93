"""Follows each procedure of the manual on a pool of its own: under load, on thin links, and with kills.

    python -m drills.procedures [NAME...] [--pairs N] [--seed N]

FIRST+SECOND follows two, with a timed backup between them. Then it reads back every job, input and
byte that the pool had acknowledged.
"""

import argparse
import random
import signal
import sys
import tempfile
from pathlib import Path
from subprocess import TimeoutExpired

from drills.procedures.machines import CAMPUSES, READER_LABEL, Machines
from drills.procedures.manual import PROCEDURES, draw_pairs, procedure_named
from drills.procedures.reading_back import read_back
from drills.procedures.users import Users
from drills.real.answers import WrongAnswer
from drills.real.folders import remove
from tidepool.model.errors import TidepoolError


def passes(name: str, folder: Path, options: argparse.Namespace) -> bool:
    print(f"== {name}, with seed {options.seed}", flush=True)
    procedure = procedure_named(name)
    folder.mkdir(parents=True)
    machines = Machines(folder, procedure.old, options.seed)
    users = Users(machines, options.length)
    try:
        machines.bring_up(procedure.brokers, options.uplink)
        if not options.no_backlog:
            machines.say("the pool holds " + machines.backlog.lay_down(READER_LABEL, CAMPUSES[0]))
        with users.at_work():
            procedure.follow(machines, users)
            users.await_progress()
        fates = read_back(machines, users.jobs)
    except (WrongAnswer, TidepoolError, TimeoutExpired, TimeoutError) as error:
        print(f"FAILED {name}: {error}. The logs are in {folder}.", flush=True)
        return False
    finally:
        machines.shut_down()
    print(f"Passed {name}: " + "; ".join(f"{count} {fate}" for fate, count in fates.items()), flush=True)
    remove(folder)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: " + ", ".join(PROCEDURES))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="chooses the kills")
    parser.add_argument(
        "--pairs", type=int, default=0, metavar="N", help="that many pairs, drawn by the seed"
    )
    parser.add_argument("--uplink", default="16Mbit", help="of each campus, of which the pool may use half")
    parser.add_argument("--length", type=float, default=45, help="of a long job, in seconds")
    parser.add_argument("--no-backlog", action="store_true", help="only running jobs, which saves minutes")
    parser.add_argument("--folder", type=Path, help="where the pools of failed procedures stay")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the pool is shut down
    if unknown := {each for name in options.names for each in name.split("+")} - set(PROCEDURES):
        parser.error(f"there is no procedure called {min(unknown)}")
    folder = (options.folder or Path(tempfile.mkdtemp(prefix="tidepool-procedures-"))).absolute()
    names = [*options.names, *draw_pairs(options.pairs, random.Random(options.seed))]
    if failed := [name for name in names or PROCEDURES if not passes(name, folder / name, options)]:
        sys.exit(f"These failed: {', '.join(failed)}.")


if __name__ == "__main__":
    main()
