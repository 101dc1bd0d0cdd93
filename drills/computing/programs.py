"""The programs, in three styles of saving and three classes of change."""

import subprocess
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Program:
    """After t seconds, `working_mib` x (1 - exp(-t / `change_seconds`)) of its state has changed."""

    style: str
    state_mib: int = 32
    working_mib: int = 32
    change_seconds: float = 400
    save_seconds: float = 0
    start_seconds: float = 0

    def command(self) -> list[str]:
        sizes = (self.state_mib, self.working_mib)
        times = (self.change_seconds, self.save_seconds, self.start_seconds)
        return ["./job", self.style, *map(str, (*sizes, *times))]

    def limits(self) -> list[str]:
        """A dump is in memory once, and in the directory twice while it replaces the last."""
        versions = 1 if self.style == "mapped" else 2
        return [f"--memory={self.state_mib + 300}MB", f"--disk={versions * self.state_mib + 300}MB"]


_CLASSES = {"light": (150, 600), "medium": (600, 300), "heavy": (2000, 30)}
PROGRAMS = {
    "mapped": Program("mapped"),
    "dumps-1.3": Program("dumps", save_seconds=1.3),
    "dumps-5": Program("dumps", save_seconds=5),
    "exits": Program("exits", save_seconds=1.3, start_seconds=5),
    **{name: Program("mapped", 2000, *change) for name, change in _CLASSES.items()},
    **{f"{name}-dumps": Program("dumps", 2000, *change) for name, change in _CLASSES.items()},
    **{f"{name}-exits": Program("exits", 2000, *change, 0, 3) for name, change in _CLASSES.items()},
}


def build(folder: Path) -> Path:
    source, program = Path(__file__).with_name("job.c"), folder / "job"
    subprocess.run(["gcc", "-O2", "-Wall", "-o", program, source], check=True)
    return program
