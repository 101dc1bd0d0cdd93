"""Keeps out of the ledger what an older broker would ignore or fail on, while one may yet lead.

The ledger has the level that every broker is known to understand, so a broker that is off counts too.
"""

from collections.abc import Mapping

import msgspec

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import ONLY, LedgerRows, Table
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.levels import OWN_LEVEL, Level
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

_RELEASES = {Level.V0_6: "of release 0.6 or later", Level.AFTER_0_6: "of a later release than 0.6.0"}
_KEYS_OF_0_5 = frozenset(
    (
        *("command", "name", "inputs", "results", "env", "array", "memory", "disk", "cores", "labels"),
        *("architecture", "time_limit", "retries", "checkpoint_every", "checkpoint_signal", "runtime"),
        *("software", "flavour", "resume", "data", "restart_files", "checkpoint", "success_codes", "each"),
        *("excerpts", "after", "job_data", "container", "campuses", "only_inputs", "gathered", "excerpted"),
    )
)
_KEYS_OF_0_6 = _KEYS_OF_0_5 | {
    *("leftovers", "max_memory", "max_disk", "priority", "max_running", "notify", "notify_optional"),
    *("workdir", "folders", "unsent", "unlisted"),
}


class OldBrokers:
    def __init__(self, ledger: LedgerRows, outbox: Outbox, members: Members) -> None:
        self._outbox = outbox
        self._members = members
        self._heard: Mapping[str, int] = {}
        self._level = ledger.row(Table.LEVEL, ONLY, int) or 0
        if ledger.is_empty:
            self._store(OWN_LEVEL)

    def hear(self, levels: Mapping[str, int]) -> None:
        """By brokers' names. One that has not been heard is taken to be as the ledger says."""
        self._heard = levels
        level = min((levels.get(name, self._level) for name in self._brokers()), default=self._level)
        if level != self._level and not self._outbox.halt:
            self._store(level)

    def all_know(self, level: Level) -> bool:
        return self._level >= level

    def require_none(self, what: str, level: Level = Level.V0_6) -> None:
        if not self.all_know(level):
            names = (name for name in self._brokers() if self._heard.get(name, 0) < level)
            raise TidepoolError(
                Code.CONFLICT,
                f"{what} needs every broker to be {_RELEASES[level]}. An administrator has yet to "
                f"upgrade {', '.join(names)}, or to start or revoke any that is off.",
            )

    def require_may_join(self, level: int | None) -> None:
        """A broker of 0.6.0 or earlier does not say, so it is let in only where one of 0.6.0 still is."""
        if (Level.V0_6 if level is None else level) < self._level:
            raise TidepoolError(
                Code.CONFLICT,
                "This pool's brokers run a later Tidepool than this machine, which could lose their data. "
                "Upgrade it, and join again.",
            )

    def require_readable(self, spec: JobSpec) -> None:
        for level, known in ((Level.AFTER_0_6, _KEYS_OF_0_6), (Level.V0_6, _KEYS_OF_0_5)):
            if not self.all_know(level) and (new := msgspec.to_builtins(spec).keys() - known):
                self.require_none(f"`{min(new)}`", level)
        if spec.activates:
            self.require_none("An environment that sets variables")

    def _brokers(self) -> list[str]:
        return [each.name for each in self._members.of_role(Role.BROKER) if not each.revoked]

    def _store(self, level: int) -> None:
        self._level = level
        self._outbox.put(Table.LEVEL.key(ONLY), level)
