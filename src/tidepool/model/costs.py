"""What saving costs, in words."""

from collections.abc import Mapping

from tidepool.model.job import SaveCost
from tidepool.model.units import format_duration


def describe_cost(cost: SaveCost) -> str:
    return seconds_by_cause(
        {
            "writing its own state": cost.own,
            "paused": cost.pause,
            "starting again": cost.restart,
            "waiting for a core": cost.cpu,
        }
    )


def seconds_by_cause(parts: Mapping[str, float]) -> str:
    return ", ".join(
        f"{f'{seconds:.3g}s' if seconds < 60 else format_duration(round(seconds))} {cause}"
        for cause, exact in parts.items()
        if (seconds := round(exact, 3))
    )
