"""What sets the baselines apart. journal/baselines.md says how their settings were chosen."""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from tidepool.model.fleet import GBIT

Positive = Annotated[float, Meta(gt=0)]


class Plan(Struct, frozen=True, forbid_unknown_fields=True):
    keeper: Literal["nobody", "any peers", "campus peers", "server"]
    sends: Literal["memory", "state", "delta"] = "state"  # a keeper with no copy yet gets the whole state
    server_rate: Positive = 10 * GBIT

    interval: Annotated[float, Meta(ge=0)] = 0.0  # 0 gives each job the best that its links can afford
    fill: Positive = 0.9  # of a link's budget that those intervals are planned to use
    queue_seconds: Positive = 20.0  # no save begins while its tightest link has this much still to carry
    placement: Literal["random", "load"] = "load"  # by load also avoids labs that are known to close
    headroom: Annotated[float, Meta(ge=0, le=1)] = 0.15  # of a campus, that placing by load fills last
    keeps_room: bool = False  # a job avoids the hosts on which one of the largest class would still fit
    roommate: bool = False  # one of two campus peers is in the runner's own lab
    patience: Annotated[float, Meta(ge=0)] = 40.0  # after a silence is noticed, in case the host wakes
    trials: bool = (
        True  # a silent host's job starts elsewhere at once, and goes on where it was if that wakes
    )
    local_copy: bool = True  # the runner writes each save to its own disk too
    cpu_weight: Annotated[float, Meta(ge=0)] = 0.0  # the share of a save's CPU that intervals take to be lost
    movers: Annotated[int, Meta(ge=0)] = 2  # restores that may be leaving a full campus at once

    step: Positive = 5.0  # seconds for which the links' shares are worked out at a time


def _untuned(keeper: Literal["any peers", "campus peers"]) -> Plan:
    """All memory every 15 minutes to two random peers, with no limit on saves and no patience."""
    return Plan(
        keeper, "memory", interval=900, queue_seconds=1e9, placement="random", patience=0, trials=False
    )


PLANS = {
    "restart": Plan("nobody"),
    "classic_untuned": _untuned("any peers"),
    "campus_untuned": _untuned("campus peers"),
    "classic": Plan("any peers", "memory", interval=900, queue_seconds=600),
    "campus": Plan("campus peers", "memory", fill=1.0, queue_seconds=35, headroom=0.3, roommate=True),
    "server": Plan("server", fill=1.4),
    "server_deltas": Plan("server", "delta", queue_seconds=35, headroom=0.35, local_copy=False),
}
# Where a variant is better served by other settings.
RETUNED: dict[tuple[str, str], dict[str, float]] = {
    **{
        ("server_deltas", variant): {
            "cpu_weight": 0.4,
            "headroom": 0.15,
            "fill": 0.7,
            "queue_seconds": 20,
            "movers": 0,
        }
        for variant in ("whole", "small-whole", "small-whole-14")
    },
    **{
        ("server_deltas", variant): {"queue_seconds": 80, "cpu_weight": 0.2}
        for variant in ("target", "target-mixed")
    },
    **{
        ("server_deltas", variant): {"local_copy": True, "fill": 1.4, "cpu_weight": 0.1}
        for variant in ("teaching-week", "teaching-week-full", "small-week", "small-week-full")
    },
    ("server_deltas", "reboot"): {"local_copy": True},
    ("campus", "thin"): {"queue_seconds": 120, "fill": 1.4},
    ("server", "thin"): {"queue_seconds": 80},
    ("server_deltas", "thin"): {"queue_seconds": 25, "fill": 1.0},
}


def plan_for(policy: str, variant: str) -> Plan:
    return replace(PLANS[policy], **RETUNED.get((policy, variant), {}))
