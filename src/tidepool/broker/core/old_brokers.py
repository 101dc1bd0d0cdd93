"""Keeps out of the ledger what a broker of 0.5.1 would ignore or fail on, while one may yet lead."""

from collections.abc import Collection, Mapping

import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec

_KEYS_OF_0_5 = frozenset(
    (
        *("command", "name", "inputs", "results", "env", "array", "memory", "disk", "cores", "labels"),
        *("architecture", "time_limit", "retries", "checkpoint_every", "checkpoint_signal", "runtime"),
        *("software", "flavour", "resume", "data", "restart_files", "checkpoint", "success_codes", "each"),
        *("excerpts", "after", "job_data", "container", "campuses", "only_inputs", "gathered", "excerpted"),
    )
)


class OldBrokers:
    def __init__(self) -> None:
        self._names: set[str] = set()

    def hear(self, brokers: Collection[str], is_old: Mapping[str, bool]) -> None:
        """One that falls silent stays as it was last heard."""
        self._names = {name for name in brokers if is_old.get(name, name in self._names)}

    def require_none(self, what: str) -> None:
        if self._names:
            raise TidepoolError(
                Code.CONFLICT,
                f"{what} needs every broker to be of release 0.6 or later. An administrator has yet to "
                f"upgrade {', '.join(sorted(self._names))}.",
            )

    def require_readable(self, spec: JobSpec) -> None:
        if self._names and (new := msgspec.to_builtins(spec).keys() - _KEYS_OF_0_5):
            self.require_none(f"`{min(new)}`")
        if spec.activates:
            self.require_none("An environment that sets variables")
