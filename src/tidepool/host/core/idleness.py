"""Whether a machine is idle, judged from a series of looks. It is quick to give back, and slow to lend."""

from math import inf

from msgspec import Struct

UNMEASURED = "its agent has only just started"
OUT_OF_HOURS = "it is outside the hours in which it is lent"
ON_BATTERY = "it is on battery"
IN_USE = "someone is using it"
UNTOLD = "logind does not say whether someone is using it"
SAID_IN_USE = "its idle_command says that it is in use"
COMMAND_FAILS = "its idle_command fails, or does not answer"
LOADED = "it is busy with other work"

PATIENCE_SECONDS = 10.0  # a burst of load, or one failed question, is not worth a job's unsaved work
SETTLE_SECONDS = 60.0


class Look(Struct, frozen=True):
    in_hours: bool = True
    on_battery: bool = False
    in_use: bool | None = False  # None if logind did not answer
    other_cores: float | None = 0.0  # kept busy by others since the last look; None if that is not known
    said_in_use: bool | None = False  # by the owner's command; None if that did not answer


class Idleness:
    def __init__(self, busy_cores: float) -> None:
        self._busy_cores = busy_cores
        self._measured = False
        # Trouble that is there from the start is owed no patience, as no job would lose by it.
        self._loaded_since = self._untold_since = self._failing_since = -inf
        self._reason, self._reason_until = "", -inf

    def judge(self, look: Look, now: float) -> str:
        """Why the machine is not to be lent, or nothing."""
        if look.other_cores is not None:
            self._measured = True
            self._loaded_since = min(self._loaded_since, now) if look.other_cores > self._busy_cores else inf
        self._untold_since = min(self._untold_since, now) if look.in_use is None else inf
        self._failing_since = min(self._failing_since, now) if look.said_in_use is None else inf
        if reason := self._objection(look, now):
            self._reason, self._reason_until = reason, now + SETTLE_SECONDS
        if not look.in_hours:
            return OUT_OF_HOURS
        if now < self._reason_until:
            return self._reason
        return "" if self._measured else UNMEASURED

    def _objection(self, look: Look, now: float) -> str:
        if look.on_battery:
            return ON_BATTERY
        if look.in_use:
            return IN_USE
        if look.said_in_use:
            return SAID_IN_USE
        if now - self._failing_since >= PATIENCE_SECONDS:
            return COMMAND_FAILS
        if now - self._untold_since >= PATIENCE_SECONDS:
            return UNTOLD
        return LOADED if self._measured and now - self._loaded_since >= PATIENCE_SECONDS else ""
