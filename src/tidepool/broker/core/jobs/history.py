"""Each job's instances and how they ended. It has its own keys, so that a save never rewrites it."""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.jobs.endings import OWN_FAILURES
from tidepool.broker.core.jobs.transitions import RECOVERED, clipped
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.ids import HostName, JobId
from tidepool.model.job import Cause, Checkpoint, JobRecord, JobState, Outcome, Placement, Trial
from tidepool.model.limits import MAX_HISTORY
from tidepool.model.line import left_out, placements_of, saved_seconds, seen_by, trials_of
from tidepool.model.reasons import Reason
from tidepool.model.views import InstanceView

MAX_HISTORY_BYTES = 256 << 10

_decode = msgspec.msgpack.Decoder(list[InstanceView]).decode


class Histories:
    def __init__(self, ledger: LedgerRows, outbox: Outbox, directory: Directory, clock: Clock) -> None:
        self.encoded = ledger.raw(Table.HISTORY)
        self.archived: Callable[[JobId], bytes | None] = lambda job: None
        self._outbox = outbox
        self._directory = directory
        self._clock = clock

    def of(self, job: JobId) -> list[InstanceView]:
        encoded = self.encoded.get(job) or self.archived(job)
        return _decode(encoded) if encoded else []

    def shown(self, record: JobRecord) -> tuple[InstanceView, ...]:
        """A lost runner's epoch stays open until the takeover, but it is not running."""
        lost = record.runner.epoch if record.runner and record.lost_at else None
        instances = self.of(record.id)
        for at, each in enumerate(instances):
            if each.ended_at is None and record.has_closed(each.epoch):  # by a recovery, which has no clock
                latest = instances[at + 1].started_at if at + 1 < len(instances) else self._clock.wall
                instances[at] = replace(each, ended_at=latest, ended=RECOVERED)
        if record.state is JobState.CANCELLED and all(record.reason not in each.ended for each in instances):
            instances[-1:] = [replace(x, ended=f"{x.ended}; later: {record.reason}") for x in instances[-1:]]
        return tuple(
            replace(each, lost_at=record.lost_at) if each.epoch == lost else each for each in instances
        )

    def seconds_run(self, record: JobRecord) -> float:
        """By the top of its line, with all the work that that started from (rule 18)."""
        top = trials_of(record)[-1] if record.trial else None
        placement = top.placement if top else record.runner
        if placement is None:
            return record.ran_seconds
        until = (top.lost_at if top else record.stopped_at) or self._clock.wall
        started = (each.started_at for each in self.of(record.id) if each.epoch == placement.epoch)
        return (top.ran_before if top else record.ran_seconds) + max(until - next(started, until), 0.0)

    def seconds_on_trial(self, record: JobRecord) -> float:
        """The work of its line that is not saved."""
        return max(0.0, self.seconds_run(record) - saved_seconds(record)) if record.trial else 0.0

    def killed_on(self, record: JobRecord) -> list[HostName]:
        """The record's faults that were kills, with no save since. An exit may have kept older ones."""
        if not record.faults:
            return []
        faults = [each for each in self.of(record.id) if each.cause in OWN_FAILURES]
        saved = record.saved.checkpoint.number if record.saved else 0
        kills = (each for each in faults[-len(record.faults) :] if each.cause is Cause.KILLED)
        return [each.host for each in kills if each.saved_checkpoint >= saved]

    def follow(
        self, old: JobRecord, new: JobRecord, why: str, outcome: Outcome | None = None, ran: float = 0.0
    ) -> None:
        """Notes the instances that this change starts, promotes or ends. The rest is of the old runner."""
        if old.runner == new.runner and old.trial == new.trial:
            return
        instances = {each.epoch: each for each in self.of(new.id)}
        number = new.saved.checkpoint.number if new.saved else 0
        placed, trials = placements_of(old), trials_of(old)
        is_adoption = new.runner is not None and new.runner == old.trial
        heirs = dict(zip(reversed(placed[:-1]), reversed(trials), strict=False))
        if is_adoption:  # a trial from the saved checkpoint has nothing of those below it but the runner
            fresh = [each.placement for each in trials if each.origin == old.checkpoint][-1:]
            passed = placed[bool(old.runner) : placed.index(fresh[0])] if fresh else []
            heirs = {each: heir for each, heir in heirs.items() if each not in passed}
            heirs |= {old.runner: trials[len(passed)]} if old.runner and passed else {}
        else:  # a long line's first trial is written with those that it leaves out
            ends = {trials[0].placement, *left_out(new)} if trials and left_out(new) else set()
            heirs = {each: heir for each, heir in heirs.items() if each in ends}
        for placement in placed:
            is_over = new.has_closed(placement.epoch) or placement in heirs
            if not (is_over and placement.epoch in instances) or instances[placement.epoch].ended_at:
                continue
            ended = replace(instances[placement.epoch], ended_at=self._clock.wall, saved_checkpoint=number)
            heir = heirs.get(placement)
            if heir and heir.origin and heir.origin != old.checkpoint:
                ended = self._handed_on(ended, seen_by(old, placement.epoch), heir, heir.origin)
            elif placement is old.runner and heir and old.trials:
                ended = self._ended(ended, old, new, why or heir.why, heir.outcome, heir.replaced_seconds)
            elif placement is old.runner:
                ended = self._ended(ended, old, new, why, outcome, ran)
            else:
                ended = self._discarded(ended, old, new, why)
            instances[placement.epoch] = ended
        for placement in (*placed, *left_out(old)) if is_adoption else ():
            if placement.epoch in instances and (placement in heirs or placement in left_out(old)):
                instances[placement.epoch] = replace(instances[placement.epoch], on_trial=False)
        on_trial = {each.placement: each for each in trials_of(new)}
        for placement in placements_of(new):
            started = instances.get(placement.epoch) or self._started(placement, on_trial.get(placement), new)
            instances[placement.epoch] = replace(started, on_trial=placement in on_trial)
        self._store(new, list(instances.values()))

    def _ended(
        self,
        ended: InstanceView,
        old: JobRecord,
        new: JobRecord,
        why: str,
        outcome: Outcome | None,
        ran: float,
    ) -> InstanceView:
        """A runner whose work since the saved checkpoint is lost."""
        kept_until = max(ended.started_at, new.saved.captured_at if new.saved else 0.0)
        unsaved = max(0.0, (old.lost_at or self._clock.wall) - kept_until)
        saved = new.saved if new.saved and new.saved.checkpoint.epoch == ended.epoch else None
        if outcome and saved and (outcome.used or ran >= saved.ran_seconds):  # its host has said
            unsaved = min(unsaved, max(0.0, ran - saved.ran_seconds))  # it may have stood still
        ended = replace(ended, stopped_at=old.lost_at, unsaved_seconds=unsaved)
        if outcome or new.runner:  # otherwise no host or controller has said
            ended = replace(ended, ran_seconds=max(ran, new.ran_seconds - old.ran_seconds))
        if outcome:
            return replace(ended, ended=clipped(why), cause=outcome.cause, exit_code=outcome.shown_code)
        if old.lost_at and new.state in (JobState.HELD, JobState.CANCELLED) and not self._only_stands(old):
            return replace(ended, ended=clipped(f"its host was lost; then: {why}"))
        return replace(ended, ended=clipped(why))

    def _only_stands(self, record: JobRecord) -> bool:
        """The agent that started its runner is still there, and has stopped it for a last save."""
        assert record.runner is not None
        host = self._directory.lines[record.runner.host]
        return host.state.is_lent and record.runner.ticket.startswith(f"{host.run}-")

    def _discarded(self, ended: InstanceView, old: JobRecord, new: JobRecord, why: str) -> InstanceView:
        """A trial whose work will never count."""
        if old.runner and new.runner == old.runner and new.reason_code != Reason.TRIAL_LOST:
            return replace(ended, ended="its trial start was not needed")
        trial = next(each for each in trials_of(old) if each.placement.epoch == ended.epoch)
        ran = max(0.0, (trial.lost_at or self._clock.wall) - ended.started_at)
        words = f"its trial was discarded: {why or 'another instance took over'}"
        return replace(ended, ended=clipped(words), stopped_at=trial.lost_at, unsaved_seconds=ran)

    def _handed_on(
        self, ended: InstanceView, seen: JobRecord, heir: Trial, draft: Checkpoint
    ) -> InstanceView:
        """A runner or trial whose draft an adopted line went on from."""
        stopped_at = (heir.origin_at or seen.drafted_at or self._clock.wall) + heir.behind
        return replace(
            ended,
            ended=heir.why,
            cause=heir.outcome.cause if heir.outcome else None,
            saved_checkpoint=draft.number,
            stopped_at=min(max(stopped_at, ended.started_at), self._clock.wall),
            unsaved_seconds=heir.behind,
            ran_seconds=max(heir.replaced_seconds, heir.ran_before - seen.ran_seconds),
        )

    def forget(self, job: JobId) -> None:
        if self.encoded.pop(job, None):
            self._outbox.delete(Table.HISTORY.key(job))

    def _started(self, placement: Placement, trial: Trial | None, record: JobRecord) -> InstanceView:
        host, origin = self._directory.lines[placement.host], trial.origin if trial else record.checkpoint
        at = min((trial and trial.started_at) or self._clock.wall, self._clock.wall)
        started = InstanceView(
            placement.epoch, host.name, host.lab, host.campus, origin.number if origin else 0, at
        )
        return replace(started, from_draft=origin != record.checkpoint)

    def _store(self, record: JobRecord, instances: list[InstanceView]) -> None:
        encoded = msgspec.msgpack.encode(instances)
        while len(instances) > MAX_HISTORY or len(encoded) > MAX_HISTORY_BYTES:
            # The first stays, because it says when the job started.
            instances.remove(next(each for each in instances[1:] if each.ended_at is not None))
            encoded = msgspec.msgpack.encode(instances)
        self.encoded[record.id] = encoded
        self._outbox.put_encoded(Table.HISTORY.key(record.id), encoded)
