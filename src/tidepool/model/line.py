"""A job's line: its runner, and the trials that go on from the runner's work. See journal/trials.md.

    saved -- runner -- draft -- trial -- draft -- trial -- draft

Each trial started from the draft of the instance below it, or beside a silent one from the saved checkpoint.
These functions leave the record's version alone, and none changes what is saved or committed.
"""

from msgspec.structs import replace

from tidepool.model.job import (
    EPOCHS_PER_ERA,
    FINAL_STATES,
    Checkpoint,
    JobRecord,
    JobState,
    LentEpochs,
    Placement,
    Proposal,
    Saved,
    Trial,
)

TRIALS = "trials"  # the feature of a host that understands lines
SKIPS = "skips"  # and of one that takes `skipped` for an answer to its proposal
MOST_TRIALS = 6  # in the ledger. It keeps a job's record small, and frees the disk of old drafts.
FIRST_LENT_EPOCH, LENT_EPOCHS = 1000, 20  # so a job's epochs count up from 1 unless it has run on a lent one


def trials_of(record: JobRecord) -> tuple[Trial, ...]:
    """A broker of 0.5.1 records only the placement, of a trial from the saved checkpoint."""
    if record.trial and not record.trials:
        return (Trial(record.trial, record.checkpoint, saved_seconds(record)),)
    return record.trials


def placements_of(record: JobRecord) -> list[Placement]:
    """From the bottom up."""
    placed = [each.placement for each in trials_of(record)]
    return [record.runner, *placed] if record.runner else placed


def saved_seconds(record: JobRecord) -> float:
    """For which the job had run when its saved checkpoint was captured."""
    return record.committed(record.saved).ran_seconds if record.saved else record.ran_seconds


def seen_by(record: JobRecord, epoch: int) -> JobRecord:
    """As if that trial were the runner. Until it has a draft of its own, its unsaved origin is the draft."""
    if record.trial is None:
        return record
    latest: JobRecord | Trial = record
    for trial in trials_of(record):
        if trial.draft or trial.origin == record.checkpoint:
            latest = trial
        elif trial.origin_proposal:
            latest = replace(
                trial, draft=trial.origin, drafted_at=trial.origin_at, draft_proposal=trial.origin_proposal
            )
        if trial.placement.epoch == epoch:
            return replace(
                record,
                runner=trial.placement,
                epoch=epoch,
                trial=None,
                trials=(),
                ran_seconds=trial.ran_before,
                draft=latest.draft,
                drafted_at=latest.drafted_at,
                draft_proposal=latest.draft_proposal,
                skipped=trial.skipped,
            )
    return record


def is_only_trial_from(record: JobRecord, draft: Checkpoint) -> bool:
    """Whether the line is still whole once that draft of the runner's has been saved."""
    return [(each.origin, each.draft) for each in record.trials] == [(draft, None)]


def with_trials(record: JobRecord, trials: tuple[Trial, ...]) -> JobRecord:
    top = trials[-1].placement if trials else None
    last_epoch = max(record.last_epoch, top.epoch if top else 0)
    return replace(record, trial=top, trials=trials, last_epoch=last_epoch)


def with_draft(record: JobRecord, draft: Checkpoint, at: float | None, kept: Proposal | None) -> JobRecord:
    """It outlives its instance's earlier draft."""
    skipped = skipped_after(seen_by(record, draft.epoch), draft)
    return _with_level(record, draft.epoch, draft=draft, drafted_at=at, draft_proposal=kept, skipped=skipped)


def with_skipped(record: JobRecord, skipped: Checkpoint) -> JobRecord:
    """Its instance's draft stays, since that may be all that would outlast the instance (rule 17)."""
    return _with_level(record, skipped.epoch, skipped=skipped)


def skipped_after(seen: JobRecord, checkpoint: Checkpoint) -> Checkpoint | None:
    """No number is given back, as the instance may yet return."""
    return seen.skipped if seen.skipped and seen.skipped.number > checkpoint.number else None


def _with_level(record: JobRecord, epoch: int, **changes: object) -> JobRecord:
    """Trials above that instance no longer descend from its latest, and are closed."""
    below = tuple(each for each in trials_of(record) if each.placement.epoch <= epoch)
    if not below:
        return with_trials(replace(record, **changes), ())
    return with_trials(record, (*below[:-1], replace(below[-1], **changes)))


def without_top(record: JobRecord) -> JobRecord:
    return with_trials(record, trials_of(record)[:-1])


def with_trial(
    record: JobRecord, trial: Trial, draft: Proposal | None, at: float, keeps_draft: bool = False
) -> JobRecord:
    """`draft` is what it starts from, captured `at`. None for the saved checkpoint. See `Claim`."""
    if draft is None:
        return with_trials(record, (*trials_of(record), replace(trial, ran_before=saved_seconds(record))))
    # The trial's host has all of it, so it no longer builds on anything.
    origin, earlier = replace(draft, base=None), seen_by(record, draft.checkpoint.epoch).draft
    if keeps_draft and earlier and earlier.number < draft.checkpoint.number:
        record = with_skipped(record, draft.checkpoint)
        trial = replace(trial, origin_at=at, origin_proposal=origin)
    else:
        record = with_draft(record, draft.checkpoint, at, origin)
    ran = seen_by(record, draft.checkpoint.epoch).ran_seconds + draft.ran_seconds
    return with_trials(record, (*record.trials, replace(trial, ran_before=ran)))


def shortened(record: JobRecord) -> JobRecord:
    """Too long a line closes the trials just above its first. The later ones have all their work."""
    if len(record.trials) <= MOST_TRIALS:
        return record
    (first, *gone), (heir, *rest) = record.trials[: 1 - MOST_TRIALS], record.trials[1 - MOST_TRIALS :]
    earlier = tuple(placement for each in gone for placement in (*each.earlier, each.placement))
    return with_trials(record, (first, replace(heir, earlier=earlier + heir.earlier), *rest))


def left_out(record: JobRecord) -> list[Placement]:
    return [placement for each in record.trials for placement in each.earlier]


def drafted_seconds(record: JobRecord) -> float:
    """The job's running time at the latest draft that the top of its line has made or started from."""
    top: JobRecord | Trial = record.trials[-1] if record.trials else record
    before = top.ran_before if isinstance(top, Trial) else top.ran_seconds
    return max(
        before + (top.draft_proposal.ran_seconds if top.draft_proposal else 0.0), saved_seconds(record)
    )


def as_if_saved(record: JobRecord, draft: Proposal) -> JobRecord:
    """What an instance that starts from that draft is prepared with."""
    saved = Saved(
        draft.checkpoint,
        draft.size,
        0.0,
        draft.end,
        draft.ran_seconds,
        cost=draft.cost,
        platform=draft.platform,
        limits=draft.limits,
    )
    use = draft.use.joined(record.use) if draft.use else record.use
    return replace(record, saved=saved, output=draft.output, use=use)


def joined(record: JobRecord, ahead: JobRecord) -> JobRecord:
    """With all that a controller without a broker has added, and that still descends from `record`.

    It is `record` itself if there is nothing new. So it may be repeated, with any copies in any order.
    """
    new = record
    if (
        ahead.version > record.version
        or ahead.last_epoch // EPOCHS_PER_ERA != record.last_epoch // EPOCHS_PER_ERA
    ):
        return record  # one of them is from writes that the ledger has lost
    is_stopped = record.state in FINAL_STATES or record.state is JobState.HELD or record.awaits_turn
    # A save's answer may have been lost. A trial from that capture or a later one still descends from it.
    is_as_it_was = (ahead.runner, ahead.epoch) == (record.runner, record.epoch)
    levels: list[tuple[Placement | None, JobRecord | Trial]] = [(ahead.runner, ahead)]
    for placement, level in [] if is_stopped else levels + [(each.placement, each) for each in ahead.trials]:
        if placement and placement in placements_of(new):
            if not (record.saved and record.saved.end):
                new = _with_later_captures(new, level, seen_by(new, placement.epoch))
        elif isinstance(level, Trial) and is_as_it_was and level.placement.epoch > record.last_epoch:
            if level.origin == record.checkpoint:
                kept = (each for each in new.trials if each.placement in placements_of(ahead))
                new = with_trials(new, (*kept, level))
            elif level.origin and level.origin in new.drafts:
                below = (each for each in new.trials if each.placement.epoch <= level.origin.epoch)
                new = with_trials(new, (*below, level))
    # Any other trial that it began is thereby closed.
    return replace(new, last_epoch=ahead.last_epoch) if ahead.last_epoch > new.last_epoch else new


def _with_later_captures(record: JobRecord, level: JobRecord | Trial, seen: JobRecord) -> JobRecord:
    if level.draft and (level.draft.number >= seen.next_number or level.draft == seen.skipped):
        record = with_draft(record, level.draft, level.drafted_at, level.draft_proposal)
    if level.skipped and level.skipped.number >= seen.next_number:
        record = with_skipped(record, level.skipped)
    return record


def next_epoch(record: JobRecord) -> int:
    """For the ledger to grant. It passes over every block that has been lent."""
    epoch = record.last_epoch + 1
    is_among_lent = record.lent is not None and epoch % EPOCHS_PER_ERA >= FIRST_LENT_EPOCH
    return max(epoch, record.lent.first + LENT_EPOCHS) if record.lent and is_among_lent else epoch


def lending_to(record: JobRecord, author: int) -> JobRecord:
    """With an unused block of epochs for that controller, which may later have no broker to ask."""
    lent, last = record.lent, record.last_epoch
    if lent and lent.author == author and lent.first > last:
        return record
    first = max(
        last - last % EPOCHS_PER_ERA + FIRST_LENT_EPOCH, last + 1, lent.first + LENT_EPOCHS if lent else 0
    )
    return replace(record, lent=LentEpochs(author, first))


def next_lent_epoch(record: JobRecord, author: int) -> int | None:
    lent = record.lent
    if lent is None or lent.author != author or record.last_epoch + 1 >= lent.first + LENT_EPOCHS:
        return None
    return max(lent.first, record.last_epoch + 1)
