"""Gives a host's name to a new key, as when its machine has been imaged afresh.

The old certificate stays valid, so each has the number of its enrolment, and earlier ones are refused.
"""

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.assignments import Assignments
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.settings import Clock
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.hardware import Hardware
from tidepool.model.views import Member, Role

ARRIVAL_SECONDS = 20.0  # for a host that runs to find a controller that has just started


class Replacements:
    def __init__(
        self, outbox: Outbox, members: Members, directory: Directory, assignments: Assignments, clock: Clock
    ) -> None:
        self._outbox = outbox
        self._members = members
        self._directory = directory
        self._assignments = assignments
        self._clock = clock

    def make_way(self, token: str, name: str, key: str, hardware: Hardware | None) -> None:
        """Before `Members.enrol`. Without `hardware`, a person has said that it is the same machine."""
        self._outbox.refuse_if(self._outbox.doubt.copied or self._outbox.doubt.review)
        grant, known = self._members.grant_of(token), self._members.get(name)
        if known is None or (known.key == key and not known.revoked):
            return
        if (known.role, known.campus, known.lab) != (Role.HOST, grant.campus, grant.lab):
            raise _taken(f"{name} is not a host of that token's lab. Join under another name.")
        is_itself = hardware.is_same_as(known.hardware) if hardware and known.hardware else None
        if is_itself is False:
            raise _taken(f"{name} is another machine. Join under another name.")
        if not known.revoked and hardware and not is_itself:
            raise _taken(f"{name} may be another machine. Join under another name.")
        if not known.revoked and self._is_in_touch(known):
            raise TidepoolError(
                Code.CONFLICT,
                f"{name} is in touch with the pool. Stop its agent first, or join under another name.",
                Subcode.NAME_IN_USE,
            )
        # From the clock, so that a ledger which has lost a replacement does not give its number again.
        enrolment = max(known.enrolment + 1, int(self._clock.wall))
        self._members.replace_host(known, key, enrolment, hardware, token)

    def _is_in_touch(self, host: Member) -> bool:
        """A new leader lists every host as away, so only a controller's word counts."""
        line = self._directory.lines[host.name]
        if line.offer is None:  # it has never connected
            return False
        appointment = self._assignments.appointments.get(host.campus)
        controller = self._assignments.connected.get(appointment.controller) if appointment else None
        if not (controller and (line.run or self._clock.now >= controller.since + ARRIVAL_SECONDS)):
            raise TidepoolError(
                Code.UNAVAILABLE, f"No controller has said yet whether {host.name} is running. Try again."
            )
        return line.state.in_touch


def _taken(message: str) -> TidepoolError:
    return TidepoolError(Code.CONFLICT, message, Subcode.NAME_TAKEN)
