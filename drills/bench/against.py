"""Runs a benchmark on an older commit and on this checkout, alternately.

    python -m drills.bench.against [--old e6ae0a1] [--rounds 3] [--bench traffic] [-- ITS OPTIONS]

The old commit gets this checkout's load and readers, and its own servers, hosts' core and clients.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from drills.bench.trials import parser_of

CHECKOUT = Path(__file__).parents[2]
LOAD = ("traffic.py", "printing.py", "audience.py", "emulated.py", "crowd.py", "imitation.py", "leader.py")


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--old", default="e6ae0a1", help="a commit, or the folder of a checkout")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--bench", choices=("traffic", "emulated", "leader"), default="traffic")
    parser.add_argument("options", nargs="*")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tidepool-old-") as folder:
        _lay_out(options.old, old := Path(folder))
        for number in range(1, options.rounds + 1):
            for name, tree in ((options.old, old), ("This checkout", CHECKOUT)):
                print(f"== {name}, round {number}", flush=True)
                command = [sys.executable, "-m", f"drills.bench.{options.bench}", *options.options]
                if subprocess.call(command, cwd=tree, env=os.environ | {"PYTHONPATH": f"{tree}/src:{tree}"}):
                    print("That run failed.", flush=True)


def _lay_out(source: str, folder: Path) -> None:
    if Path(source).is_dir():
        for part in ("src", "drills"):
            shutil.copytree(Path(source, part), folder / part)
    else:
        archive = subprocess.check_output(["git", "archive", source, "src", "drills"], cwd=CHECKOUT)
        subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    for name in LOAD:
        shutil.copy(CHECKOUT / "drills/bench" / name, folder / "drills/bench")


if __name__ == "__main__":
    main()
