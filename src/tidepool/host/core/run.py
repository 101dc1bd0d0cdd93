"""How far an instance has got, what the ledger lets it do, and how long its job has worked.

- The phase moves only along `_NEXT_PHASES`, so an instance starts at most once (rule 7).
- It starts only with an epoch, which it gets from a record that names its ticket.
- Its running time leaves out the time for which the job only waited for the pool.
"""

from enum import Enum, auto
from math import inf

from tidepool.model.host_messages import Phase


class Role(Enum):
    CANDIDATE = auto()  # no record has named it, and its epoch is 0
    TRIAL = auto()  # it runs, and commits nothing (rule 6)
    OLD_TRIAL = auto()  # likewise, by the word of a broker of 0.5.1, which would take no capture of it
    RUNNER = auto()


_CAPTURING_ROLES = (Role.RUNNER, Role.TRIAL)
_COMMITTING_ROLES = (Role.RUNNER,)
_NEXT_PHASES = {
    Phase.PREPARING: (Phase.READY, Phase.ENDED),
    Phase.READY: (Phase.RUNNING, Phase.ENDED),
    Phase.RUNNING: (Phase.FINISHING, Phase.ENDED),
    Phase.FINISHING: (Phase.ENDED,),
    Phase.ENDED: (),
}


class Run:
    def __init__(self) -> None:
        self.phase = Phase.PREPARING
        self.role = Role.CANDIDATE
        self.epoch = 0
        self.is_restoring = False  # it has started, but its processes are still being made
        self.began_at = inf
        self.started_at = inf  # moved on by each wait for the pool
        self.stood_at = inf  # since when it has waited for the pool
        self.stopped_at = inf

    @property
    def may_capture(self) -> bool:
        return self.role in _CAPTURING_ROLES

    @property
    def may_commit(self) -> bool:
        """Whether its end may go to the vault, and count as the job's."""
        return self.role in _COMMITTING_ROLES

    def seconds(self, now: float) -> float:
        return 0.0 if self.started_at == inf else min(now, self.stopped_at, self.stood_at) - self.started_at

    def grant(self, role: Role, epoch: int) -> None:
        self.role, self.epoch = role, epoch

    def become_ready(self) -> None:
        self._enter(Phase.READY)

    def start(self, now: float) -> None:
        assert self.epoch, self.role
        self._enter(Phase.RUNNING)
        self.began_at = self.started_at = now

    def stand(self, now: float) -> None:
        self.stood_at = now

    def go_on(self, now: float) -> None:
        self.started_at += max(now - self.stood_at, 0.0)
        self.stood_at = inf

    def finish(self, now: float) -> None:
        self._enter(Phase.FINISHING)
        self.stopped_at = now

    def end(self, now: float) -> None:
        self._enter(Phase.ENDED)
        self.stopped_at = min(self.stopped_at, now)

    def _enter(self, phase: Phase) -> None:
        assert phase in _NEXT_PHASES[self.phase], (self.phase, phase)
        self.phase = phase
