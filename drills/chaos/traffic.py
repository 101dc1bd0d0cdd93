"""Overhears every message: to count the rare ones, and to catch a loop that spins."""

from collections import Counter
from collections.abc import Callable

from drills.chaos.verdict import require
from drills.simulator.clock import Clock
from tidepool.model.host_messages import Hello, Holding, TransferFailed, TurnAway
from tidepool.model.site_messages import Change, Claim, End, Heard, JobNews, Note, Tell

WINDOW_SECONDS = 10.0
MOST_IN_A_WINDOW = 1500  # about one job or from one timer; a job that saves every second needs a third


class Traffic:
    def __init__(self, clock: Clock, note: Callable[..., None]) -> None:
        self.messages = 0
        self._clock = clock
        self._note = note
        self._window = 0.0
        self._counts: Counter[str] = Counter()

    def count(self, subject: str) -> None:
        if self._clock.now > self._window + WINDOW_SECONDS:
            self._window = self._clock.now
            self._counts.clear()
        self._counts[subject] += 1
        require(self._counts[subject] <= MOST_IN_A_WINDOW, "spin", f"a loop spins around {subject}")

    def overhear(self, sender: str, receiver: str, item: object) -> None:
        self.messages += 1
        inner = item.order if isinstance(item, Tell) else item.report if isinstance(item, Heard) else item
        job = inner.record.id if isinstance(inner, JobNews) else getattr(inner, "job", None)
        whom = f" to {receiver}" if isinstance(item, TurnAway) else ""  # there may be hundreds of clones
        self.count(f"job {job}" if job else f"{sender}'s {type(item).__name__}{whom}")
        if isinstance(item, Hello) and item.stamp:  # each of which its controller passes on, once
            self._counts[f"{receiver}'s Witness"] -= 1
        if rarity := _rarity(item):
            self._note(rarity)


def _rarity(item: object) -> str:
    match item:
        case Change(action=End() as end):
            return f"end: {end.ending.outcome.cause}"
        case Change(action=Claim() as claim):
            return f"claim{' on trial' * claim.on_trial}: {claim.why.split(' before ')[0] or 'no runner'}"
        case Change(action=Note() as note):
            return f"note: {note.state}{', and the trial is void' * note.void_trial}"
        case Change(action=action):
            return f"change: {type(action).__name__}"
        case JobNews(refusal=refusal) if refusal:
            return f"refused: {'a revoked host' if 'revoked' in refusal else refusal}"
        case TransferFailed(fault=fault) | Heard(report=TransferFailed(fault=fault)):
            return f"transfer failed: {fault}"
        case TurnAway(reason=reason):
            return f"turned away: {' '.join(reason.split()[:5])}"
        case Holding(instance=instance) if instance and instance.ending and not instance.epoch:
            return f"candidate failed: {instance.ending.outcome.cause}"
        case Tell(order=order):
            return f"to another campus: {type(order).__name__}"
    return ""
