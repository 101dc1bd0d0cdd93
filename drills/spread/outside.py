"""Jobs that compute are measured against the same program on the same machines, with no pool."""

import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

from drills.computing.measure import share_outside
from drills.computing.programs import build
from drills.figures import Figures
from drills.spread.kit import Kit
from drills.spread.notes import Note, Outside


def run_outside(kit: Kit, address: str, seconds: float) -> Iterator[Outside]:
    homes = kit.homes()
    hosts = [node.settings.host for node in kit.nodes() if node.settings.host and homes[node.name] == address]
    for kind in kit.scenario.jobs:
        slots = sum(host.slots for host in hosts if set(kind.labels) <= set(host.labels))
        if kind.computes and slots:
            with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(slots) as threads:
                arguments = kind.computes, build(Path(folder)), seconds
                for run in [threads.submit(share_outside, *arguments) for _ in range(slots)]:
                    yield Outside(kind.name, run.result())


def describe_classes(figures: Figures, notes: dict[str, list[Note]]) -> Iterator[str]:
    """A computing job's length is of CPU time, which takes a little longer outside too."""
    runs = [note for own in notes.values() for note in own if isinstance(note, Outside)]
    for kind, lost in figures.lost_time_by_class.items():
        line = f"{kind:<15}lost {lost:.2%}"
        if useful := [run.useful for run in runs if run.kind == kind]:
            line += f" against its CPU time, and {1 - (1 - lost) / fmean(useful):.2%} against {len(useful)} "
            line += f"runs outside, which lost {1 - max(useful):.2%} to {1 - min(useful):.2%}"
        yield line
