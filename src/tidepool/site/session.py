"""A host's session with its controller, and the words with which one is refused or ended."""

from collections.abc import Hashable
from dataclasses import dataclass
from typing import TypeAlias

from tidepool.model.host_messages import TurnAway
from tidepool.model.ids import Address
from tidepool.model.job import Stamp
from tidepool.site.campus import CampusCore
from tidepool.site.fleet import Host

Connection: TypeAlias = Hashable  # whatever the shell uses to tell connections apart

REVOKED = TurnAway(
    "This host was revoked. To lend it again, run `tidepool host join` with --replace.",
    needs_person=True,
    revoked=True,
)
REPLACED = TurnAway(
    "Another folder has joined under this host's name, in place of this one. Run `tidepool host leave`.",
    needs_person=True,
    revoked=True,
)
CONNECTED_AGAIN = TurnAway("This host has connected again.")
LOST_WRITES = (
    "If this lasts, the pool's ledger has lost writes: run `tidepool broker recover` on a broker. "
    "Nothing need be done on this host."
)


@dataclass(slots=True)
class Session:
    """A host's latest connection. It outlives the connection, until the host makes another."""

    connection: Connection
    campus: CampusCore
    host: Host
    address: Address
    heard_at: float
    enrolment: int  # in its certificate
    is_open: bool = True
    stamp: Stamp | None = None  # the latest that it was sent on a beat
    stamp_due_at: float = 0.0
    was_dialled: bool = False
    is_erased: bool = False  # by its latest welcome
    contested_at: float | None = None  # when another run first came under the same name
