"""An instance, as the oracle knows it."""

from dataclasses import dataclass, field
from math import inf

from drills.chaos.hardware import Hardware
from drills.chaos.program import Lines, Program
from tidepool.model.job import Checkpoint, Outcome
from tidepool.model.platforms import Platform

MARGIN_BYTES = 269 << 20  # that an agent keeps for a job beyond what it uses


@dataclass(eq=False)
class Run:
    """What really became of one ticket, whatever its host reports."""

    job: str
    ticket: str
    machine: Hardware
    program: Program
    origin: Checkpoint | None
    began_with: Lines = ()
    lines: Lines = ()
    epoch: int = 0
    is_executing: bool = False
    fate: Outcome | None = None  # how its command really ended
    mishap: str = ""  # what happened to it from outside
    must_park: bool = False  # its agent has been told to stop
    platform: Platform | None = None  # its host's at its start, if it is saved as snapshots
    memory: int = 0  # that it uses
    has_place: bool = False  # on a host that shares, from its preparation until it stops
    is_guest: bool = False  # it came when its memory was promised to others
    was_crowded_out: bool = False  # and they came to need it
    met_a_broken_host: bool = False
    captured_ahead: dict[int, str] = field(default_factory=dict)  # for which stop, unless it has failed
    stepped_at: float = 0.0
    was_reclaimed: bool = False
    was_signalled: bool = False  # by its host's shutdown, which then leaves nothing to capture
    is_written_off: bool = False  # by its user's hold, or by a failure of its job
    outrun_by: "Run | None" = None  # the latest instance that started with less of the work
    lacks_disk_until: float = -inf  # for its snapshots. It is infinite from a failure until the next success.
