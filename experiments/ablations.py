"""python -m experiments.ablations COMPILED OUT [PART PARTS]: each scheduling rule switched off by itself.

COMPILED is a folder made by `python -m drills.simulator.compile`. journal/controller.md has the results.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SEEDS = (8101, 8102)
OFF = {
    "as-is": (),
    "replicas": ("replica_share=0.0",),
    "replicas+staging": ("replica_share=0.0", "ready_restores=-99.0"),
    "with-ahead": ("send_ahead_seconds=10800.0",),
    "short-first": ("shortest_life_seconds=1e9",),
    "evacuation": ("evacuate_seconds=0.0",),
    "free-holder": ("standby_free_share=2.0",),
    "strained-labs": ("strained_link=1e9",),
    "may-be-off": ("power_off_loss_seconds=0.0",),
}
LOST_CAMPUS = """extends = "reference.toml"
fault = [{ at = "10h", action = "power_off", target = "any-campus", lasts = "2h" }]
"""
# A scenario, the hours that count, and the rules that could matter in them
RUNS = (
    (
        "full",
        17,
        21,
        ("as-is", "replicas", "replicas+staging", "with-ahead", "short-first"),
    ),
    ("lost-campus", 7, 13, ("as-is", "replicas")),
    ("reference", 15, 20, ("as-is", "replicas", "evacuation", "free-holder", "strained-labs", "may-be-off")),
    ("surprise-building", 3, 5, ("as-is", "replicas", "free-holder", "strained-labs", "may-be-off")),
)


def main(compiled: Path, out: Path, part: int = 0, parts: int = 1) -> None:
    (compiled / "drills/scenarios/lost-campus.toml").write_text(LOST_CAMPUS)

    def run(task: tuple[str, int, int, str, int]) -> None:
        scenario, first, last, off, seed = task
        command = [
            sys.executable,
            "-m",
            "drills.simulator",
            f"drills/scenarios/{scenario}.toml",
            "--no-drain",
        ]
        command += [f"--seed={seed}", f"--from={first}h", f"--duration={last}h"]
        command += [f"--tune={each}" for each in OFF[off]]
        name = f"{scenario}.{off}.{seed}"
        with (out / f"{name}.json").open("w") as figures, (out / f"{name}.err").open("w") as errors:
            environment = {**os.environ, "PYTHONPATH": str(compiled)}
            subprocess.run(command, cwd=compiled, env=environment, stdout=figures, stderr=errors, check=False)

    tasks = [
        (name, first, last, off, seed) for name, first, last, offs in RUNS for off in offs for seed in SEEDS
    ]
    with ThreadPoolExecutor(os.cpu_count()) as workers:
        list(workers.map(run, tasks[part::parts]))


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), *map(int, sys.argv[3:]))
