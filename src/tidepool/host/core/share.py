"""All that a host has of one job: the latest record that it has seen, at most one instance, and copies."""

from tidepool.host.core.copies import Copies, DiskUse
from tidepool.host.core.effects import Effect, HandIn, Unpark
from tidepool.host.core.instance import Instance
from tidepool.model.host_messages import Ahead, Parked, Phase, TransferFailed, TransferFault
from tidepool.model.ids import HostName, JobId
from tidepool.model.job import Checkpoint, CommittedSave, JobRecord, JobState, SegmentReceipt, beyond
from tidepool.model.line import joined, seen_by


class Share:
    def __init__(self, host: HostName, job: JobId, effects: list[Effect], sequence: int) -> None:
        self.job = job
        self.record: JobRecord | None = None  # None until there is news; a holder needs none to keep a copy
        self.ahead: Ahead | None = None
        self._line: JobRecord | None = None  # `record`, with all that it has been told ahead of the ledger
        self.instance: Instance | None = None
        self.copies = Copies(host, job, effects)
        self.save: CommittedSave | None = None  # the latest that it has had on its disk
        self.parked: Parked | None = None
        self.parking: Parked | None = None  # a capture that has outlasted its job, once its writing has begun
        self.uploading = 0  # as in `Holding`
        self.receipts: tuple[SegmentReceipt, ...] = ()  # likewise
        self._is_handing_in = False
        self.must_report = False
        self.recall = ""
        self.recalled_at = sequence  # no report up to this one can be the ground for giving up a copy
        self.disk = DiskUse()  # as it was last counted
        self._host, self._effects = host, effects
        self._reported_instance: object = None

    @property
    def is_empty(self) -> bool:
        return not (self.instance or self.copies.kept or self.copies.transfers or self.is_checking)

    @property
    def is_checking(self) -> bool:
        return self.copies.unchecked is not None

    @property
    def own_record(self) -> JobRecord | None:
        """As its instance sees it."""
        return self._line and seen_by(self._line, self.instance.run.epoch if self.instance else 0)

    @property
    def has_lost_jobs_work(self) -> bool:
        """Whether it has a capture that a job which runs on no other host may be waiting for."""
        line = self._line
        if line is None or (line.trial and line.trial.host != self._host):
            return self.parked is not None and line is None
        has_draft = any(each in self.copies.kept for each in line.drafts)
        is_parked = self.parked is not None and not line.has_outlived(self.parked.checkpoint)
        return is_parked or (has_draft and line.state is not JobState.RUNNING)

    @property
    def has_unsaved_copy(self) -> bool:
        """Only a controller knows whether the job's runner is still there to make another."""
        line = self._line
        return any(
            not (line and (each == line.checkpoint or line.has_outlived(each))) for each in self.copies.kept
        )

    @property
    def unsaved_on_their_way(self) -> list[Checkpoint]:
        """The job's drafts and last captures that it is sending."""
        last = self.instance.save.latest if self.instance else None
        unsaved = [each.checkpoint for each in (last, self.parked) if each]
        unsaved += self._line.drafts if self._line else ()
        sent = (each.checkpoint for each in self.copies.transfers.values() if each.source.name == self._host)
        return [each for each in sent if each in unsaved]

    def has_only_work(self, *, counts_disk: bool) -> bool:
        """Whether the job's furthest work would go with the agent."""
        instance, record = self.instance, self.own_record
        if not counts_disk and self.parked and self.has_lost_jobs_work:
            return True
        if not (instance and record) or (counts_disk and instance.is_parked):
            return False
        last = instance.only_here(record)
        is_kept = last is not None and last.checkpoint in self.copies.kept
        is_safe = last is not None and counts_disk and self.copies.is_on_disk(last.checkpoint)
        return instance.is_being_captured or instance.has_only_end(record) or (is_kept and not is_safe)

    @property
    def lost_save(self) -> CommittedSave | None:
        if not (self.save and self.record):
            return None
        checkpoint = self.save.saved.checkpoint
        return (
            self.save
            if self.record.may_have_lost(checkpoint) and self.copies.is_on_disk(checkpoint)
            else None
        )

    def learn(self, record: JobRecord, ahead: Ahead | None = None) -> None:
        if self.record and record.version <= self.record.version:
            if ahead is None or ahead == self.ahead:
                return
            record = self.record
        line = joined(record, self._line) if self._line and self.ahead else record
        line = joined(line, ahead.record) if ahead else line
        self.record, self._line = record, line
        self.ahead = None if line is record else ahead or self.ahead
        if instance := self.instance:
            instance.learn(line)
            # The ledger may have adopted one that it knows, unknown to a controller that has dropped it.
            if instance.is_stale(record if 0 < instance.run.epoch <= record.last_epoch else line):
                self.remove_instance()
        self.copies.prune(record)
        self.receipts = beyond(record.output, self.receipts)
        if self.ahead:
            self.copies.free_memory(line)
        self.must_report |= self.lost_save is not None

    def recall_line(self, ahead: Ahead) -> None:
        """From an earlier run of the agent, before any news."""
        self.ahead, self._line = ahead, ahead.record

    def give_up_surplus(self, record: JobRecord, seen: int) -> None:
        saved = record.checkpoint
        instance = self.instance
        is_read = instance is not None and not (instance.is_runner and instance.run.phase is Phase.RUNNING)
        is_latest = self.record is not None and record.version == self.record.version
        is_unneeded = is_latest and self._host not in record.holders and not is_read
        if saved and is_unneeded and seen > self.recalled_at and self.copies.is_on_disk(saved):
            if instance:
                instance.allotment.shared_disk = 0
            self.copies.drop(saved)
            self.must_report = True

    def keep_drafts(self) -> None:
        """Writes those of other hosts to the disk, since the agent's memory is about to go."""
        own = self.instance.run.epoch if self.instance else 0
        for checkpoint in self.copies.listed(in_memory=True):
            if checkpoint.epoch != own and not (self.record and checkpoint == self.record.checkpoint):
                self.copies.persist(checkpoint, may_write=True)

    def hand_in(self, checkpoint: Checkpoint) -> None:
        if checkpoint in self.copies.kept and not self._is_handing_in:
            self._is_handing_in = True
            self._effects.append(HandIn(self.job, checkpoint))

    def handed_in(self, receipts: tuple[SegmentReceipt, ...]) -> None:
        self.receipts, self._is_handing_in, self.must_report = receipts, False, True

    def unpark(self) -> None:
        if self.parked:
            self._effects.append(Unpark(self.job, self.parked.checkpoint))
            self.parked, self.must_report = None, True

    def remove_instance(self) -> None:
        if self.instance:
            self.instance.remove()
            self.instance = None

    def refuse_arrivals(self, only_drafts: bool = False) -> None:
        for order in list(self.copies.transfers.values()):
            if order.target.name == self._host and order.in_memory >= only_drafts:
                self._fail(order.id, TransferFault.FULL)

    def break_transfers(self) -> None:
        for transfer_id in list(self.copies.transfers):
            self._fail(transfer_id, TransferFault.BROKEN)

    def _fail(self, transfer_id: str, fault: TransferFault) -> None:
        self.copies.cancel(transfer_id)
        self._effects.append(TransferFailed(self.job, transfer_id, fault))

    def _free_draft(self, instance: Instance, record: JobRecord) -> None:
        """A runner's own capture is no vouch, so rule 5 does not pin it."""
        copy = self.copies.kept.get(instance.save.draft.checkpoint) if instance.save.draft else None
        if copy and copy.until_saved and not (instance.needs_draft(record) or self.copies.transfers):
            self.copies.drop(copy.checkpoint)
            self.must_report = True

    def _free_saved_draft(self, record: JobRecord) -> None:
        """Once a peer has a later one. Memory is no vouch, and the next save may be hours away."""
        copy = self.copies.kept.get(record.saved.checkpoint) if record.saved and record.drafted_at else None
        if copy and copy.in_memory and not self.copies.transfers:
            self.copies.drop(copy.checkpoint)
            self.must_report = True

    def advance(self, now: float) -> None:
        record, state = self.record, None
        if parked := self.parked and self.parked.checkpoint:
            is_decided = record and (parked == record.checkpoint or record.has_outlived(parked))
            if is_decided or not self.copies.is_on_disk(parked):
                self.unpark()
        if record and not self.instance:
            self._free_saved_draft(record)
        if record and record.saved and self.copies.is_on_disk(record.saved.checkpoint) and not self.lost_save:
            self.save = record.committed(record.saved)
        if instance := self.instance:
            own = self.own_record
            assert own is not None
            self._free_draft(instance, own)
            instance.advance(own, now)
            trouble = instance.notes.trouble, instance.allotment.cramped_captures
            state = (
                instance.ticket,
                instance.run.phase,
                instance.run.epoch,
                instance.offered,
                instance.stays_stopped,
                instance.is_vacating,
                trouble,
                instance.notes.receipts,
                instance.allotment.grown,
            )
        if state != self._reported_instance:
            self._reported_instance = state
            self.must_report = True
