"""The programs: job.c in each style of saving and class of change, and the examples made endless."""

import subprocess
from dataclasses import dataclass
from pathlib import Path

_EXAMPLES = Path(__file__).parents[2] / "examples"


@dataclass(frozen=True)
class Program:
    """After t seconds, `working_mib` x (1 - exp(-t / `change_seconds`)) of its state has changed."""

    style: str
    state_mib: int = 32
    working_mib: int = 32
    change_seconds: float = 400
    save_seconds: float = 0
    start_seconds: float = 0
    inputs: tuple[Path, ...] = ()
    verifies_itself = True

    def command(self) -> list[str]:
        sizes = (self.state_mib, self.working_mib)
        times = (self.change_seconds, self.save_seconds, self.start_seconds)
        return ["./job", self.style, *map(str, (*sizes, *times))]

    def flags(self) -> list[str]:
        """A dump is in memory once, and in the directory twice while it replaces the last."""
        if self.style == "plain":
            return [f"--memory={self.state_mib + 300}MB", "--disk=100MB"]
        versions = 1 if self.style == "mapped" else 2
        return [
            "--checkpoint=exit",
            f"--memory={self.state_mib + 300}MB",
            f"--disk={versions * self.state_mib + 300}MB",
        ]


@dataclass(frozen=True)
class Example:
    """`drills.programs` checks that these resume exactly. The hosts must have their software."""

    name: str
    set_up: str
    program: str
    verifies_itself = False

    @property
    def inputs(self) -> tuple[Path, ...]:
        return tuple(path for path in (_EXAMPLES / self.name).iterdir() if path.is_file())

    def command(self) -> list[str]:
        return ["sh", "-ec", f"{self.set_up}; export OMP_NUM_THREADS=1; exec ./job watch {self.program}"]

    def flags(self) -> list[str]:
        return []


_CLASSES = {"light": (150, 600), "medium": (600, 300), "heavy": (2000, 30)}
PROGRAMS: dict[str, Program | Example] = {
    "mapped": Program("mapped"),
    "dumps-1.3": Program("dumps", save_seconds=1.3),
    "dumps-5": Program("dumps", save_seconds=5),
    "exits": Program("dumps", save_seconds=1.3, start_seconds=5),
    "small-plain": Program("plain"),
    **{f"{name}-plain": Program("plain", 2000, *change) for name, change in _CLASSES.items()},
    **{name: Program("mapped", 2000, *change) for name, change in _CLASSES.items()},
    **{f"{name}-dumps": Program("dumps", 2000, *change) for name, change in _CLASSES.items()},
    **{f"{name}-exits": Program("dumps", 2000, *change, 0, 3) for name, change in _CLASSES.items()},
    "gromacs": Example(
        "gromacs",
        "gmx -quiet solvate -cs spc216.gro -box 4 -o water.gro -p water.top >&2; "
        "gmx -quiet grompp -f water.mdp -c water.gro -p water.top -o md.tpr >&2",
        "gmx -quiet mdrun -deffnm md -nsteps -1 -nt 1",
    ),
    "lammps": Example(
        "lammps",
        "sed -i 's/^run 30000/run 30000000/; /^fix report/d' melt.in",
        "lmp -in melt.in -log none -screen none",
    ),
    "lightning": Example(
        "lightning",
        "sed -i 's/max_epochs=30/max_epochs=-1/' train.py",
        "/usr/bin/python3 train.py",
    ),
    "numpy": Example("training", "sed -i '/print(f/d' train.py", "/usr/bin/python3 train.py 100000000"),
}


def build(folder: Path) -> Path:
    source, program = Path(__file__).with_name("job.c"), folder / "job"
    subprocess.run(["gcc", "-O2", "-Wall", "-o", program, source], check=True)
    return program
