"""Prints figures as rows. A figure named ROW/WHAT stands beside the product's figure for ROW."""

import statistics
from collections.abc import Mapping, Sequence

ROWS = {
    "size": "The job's memory, GB",
    "changed": "Changed between saves, %",
    "cpu-per-gb": "CPU s on three hosts for each GB changed (target: 6, and half of the best peer's)",
    "cpu": "CPU s of a save (target: 1, for minimap2, where about 1% changes)",
    "sent": "MB that a holder receives",
    "writes": "What a holder writes, over what it receives (roofline: 1; target: 1.1)",
    "memory": "The agent's peak memory, over the job's (target: 1.1, and 0.2 where little changes)",
    "pause": "The pause by the job's clock, s (targets: 0.25; scattered, cold 0.5; processes 1; forked 1.5)",
    "read": "MB that the runner reads from disk for a save (target: none of them in the pause)",
    "restore": "A killed host to computing again, s (target: 1.5; large 9)",
    "stat": "Slowdown of calling stat, before and after a restore, % (target: 3)",
    "brief programs": "Slowdown of starting brief programs, before and after a restore, % (target: 10)",
}


def show(cases: Mapping[str, Mapping[str, Sequence[float]]]) -> None:
    """Medians, with the range where there are several."""
    for row, title in ROWS.items():
        lines = {case: _cells(row, figures) for case, figures in cases.items()}
        if any(lines.values()):
            print(title, *(f"  {case:10} {cells}" for case, cells in lines.items() if cells), sep="\n")


def _cells(row: str, figures: Mapping[str, Sequence[float]]) -> str:
    cells = []
    for name, values in figures.items():
        if (parts := name.partition("/"))[0] == row:
            spread = f" ({_short(min(values))} to {_short(max(values))})" if len(values) > 1 else ""
            is_floor = parts[2] == "roofline"
            cells.append(
                f"{parts[2]} {_short(statistics.median(values))}{'' if is_floor else spread}".strip()
            )
    return "; ".join(cells)


def _short(value: float) -> str:
    return f"{value:.3g}" if abs(value) < 100 else f"{value:.0f}"
