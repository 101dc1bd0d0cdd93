"""Brings the jobs of a ledger that was set aside into the one that went on without it. No broker leads then.

This ledger skipped the numbers that the other may have issued, and vaults keep the files under those. So
they come back under their own ids. See journal/bugs/921-newest-disk-erased-on-its-return.md.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from typing import TypeAlias

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import pages_to_add
from tidepool.broker.core.accounts.sign_ins import claims_by_members
from tidepool.broker.core.accounts.storage import REVIVED, UPLOAD_COUNTER
from tidepool.broker.core.core import BrokerCore
from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.archive import rows_in
from tidepool.broker.core.jobs.dependencies import Dependencies
from tidepool.broker.core.jobs.family import Volume
from tidepool.broker.core.jobs.records import SUBMISSION_COUNTER
from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.outbox import CUT_AT_BYTES, CUT_AT_WRITES, REVOCATION_COUNTER
from tidepool.broker.core.recovery import twins
from tidepool.broker.core.recovery.merged_datasets import merged_datasets
from tidepool.broker.core.schema import (
    BLANK_SUBJECT,
    LEAST_SKIP,
    Account,
    Dataset,
    Inputs,
    Kept,
    LedgerRows,
    SkippedNumbers,
    Submission,
    Sweep,
    Table,
)
from tidepool.broker.signer import Signer
from tidepool.model.ids import JobId, UserName, submission_of, task_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState, Output
from tidepool.model.reasons import Reason
from tidepool.model.revocations import Revocation, Revoked
from tidepool.model.spec import Bundle
from tidepool.model.views import Member, Role

Writes: TypeAlias = dict[str, bytes | None]

CAME_BACK = "it came back from a broker that had been given up"
_encode = msgspec.msgpack.encode
_decode_record = msgspec.msgpack.Decoder(JobRecord | None).decode


def merge(
    ours: Iterable[tuple[str, bytes]],
    theirs: Iterable[tuple[str, bytes]],
    name: str,
    *,
    is_heir: bool = False,
) -> list[Writes]:
    """Batches to commit in order. The ledger is consistent after each, and a repeat adds only the rest.

    If theirs `is_heir`, it has every write of ours, so its jobs have no other history, only a longer one.
    """
    batches: list[Writes] = [{}]
    size = 0
    pairs = list(ours)
    merger = partial(_Merger, LedgerRows(pairs), LedgerRows(theirs), is_heir)
    for step in merger(cache(lambda: _rehearsed(pairs, merger(None)))).steps():
        if batches[-1] and (len(batches[-1]) + len(step) > CUT_AT_WRITES or size >= CUT_AT_BYTES):
            batches.append({})
            size = 0
        batches[-1] |= step
        size += sum(len(key) + len(value or b"") for key, value in step.items())
    batches[-1][Table.MERGED.key(name)] = _encode(True)
    return batches


class _Merger:
    def __init__(
        self, ours: LedgerRows, theirs: LedgerRows, is_heir: bool, outcome: Callable[[], Dependencies] | None
    ) -> None:
        """`outcome` has every parent as the merge will leave it."""
        self._ours = ours
        self._theirs = theirs
        self._our_jobs, self._their_jobs = StoredJobs(ours), StoredJobs(theirs)
        self._is_heir = is_heir
        self._outcome = outcome
        self._removed_there = cache(self._their_jobs.removed_tasks)
        self._unpacked: set[str] = set()
        self._ended: set[JobId] = set()
        self._last_number = max(
            each.row(Table.COUNTER, SUBMISSION_COUNTER, int) or 0 for each in (ours, theirs)
        )
        if ours.raw(Table.UNVOUCHED):  # the next ids may have been given already
            chance = int.from_bytes(blake3(_encode(sorted(ours.raw(Table.TERM)))).digest())
            self._last_number += LEAST_SKIP + chance % LEAST_SKIP
        self._floors = ours.floors()
        self._revived: set[str] = set()
        self._skipped = SkippedNumbers(ours)
        self._keys = {
            (each.user, each.key): int(job) for job, each in ours.rows(Table.SUBMISSION, Submission)
        }
        for _, volume in ours.rows(Table.VOLUME, Volume):
            for key, number in zip(volume.keys, volume.members, strict=False):  # an array's has no keys
                self._keys[volume.group.user, key] = number

    def steps(self) -> Iterator[Writes]:
        for counter in (SUBMISSION_COUNTER, UPLOAD_COUNTER, REVOCATION_COUNTER):
            ours, theirs = (each.row(Table.COUNTER, counter, int) or 0 for each in (self._ours, self._theirs))
            if skip := self._skipped.add(counter, ours, theirs):  # its numbers have jumped further than ours
                yield {Table.COUNTER.key(counter): _encode(theirs), **skip}
        for user, account in self._theirs.rows(Table.USER, Account):
            if user not in self._ours.raw(Table.USER):  # with no access, which nobody here could have revoked
                yield {Table.USER.key(user): _encode(replace(account, admin=False))}
        for key in (
            *claims_by_members(self._ours, self._theirs),
            *claims_by_members(self._theirs, self._ours),
        ):
            yield {key: _encode(True)}
        for table in (Table.SUBJECT, Table.GROUP_HOME):  # or the first to sign in would get what comes back
            for name, row in self._theirs.raw(table).items():
                if self._ours.raw(table).get(name) in (None, BLANK_SUBJECT):
                    yield {table.key(name): row}
        for key, page in pages_to_add(self._ours, self._theirs).items():
            yield {key: page}
        yield from merged_datasets(self._ours, self._theirs, self._skipped, self._revive, _claim)
        lost = [each for each in self._their_jobs.numbers() if self._skipped.has(SUBMISSION_COUNTER, each)]
        yield from self._late_uploads()
        yield from self._links_to_reruns(set(lost))
        for table in (Table.NOTICE, Table.LOST_RESULTS):
            for key, row in self._theirs.raw(table).items():
                if self._skipped.has(SUBMISSION_COUNTER, int(submission_of(key.partition("/")[0]))):
                    yield {table.key(key): row}
        for number in lost:
            yield from self._submission(number, self._their_jobs.rows(number))
        for number in sorted(set(self._their_jobs.numbers()).difference(lost)):
            yield from self._ends(number)
            yield from self._twin(number)
        yield from self._checkpoints_of_stopped_jobs()
        for name, revocation in self._theirs.rows(Table.REVOCATION, Revocation):
            if self._skipped.has(REVOCATION_COUNTER, revocation.number) and not self._is_of_a_server(
                revocation
            ):
                yield {Table.OWED.key(name): _encode(revocation)} | _claim(REVOCATION_COUNTER, int(name))

    def _late_uploads(self) -> Iterator[Writes]:
        """Of the datasets and jobs that came back earlier, from a ledger that lacked those rows."""
        uploads = {(each.bundle, each.owner) for _, each in self._ours.rows(Table.DATASET, Dataset)}
        for counter, _, number in (name.partition("/") for name in self._ours.raw(Table.MERGED)):
            if counter == SUBMISSION_COUNTER and (submission := self._our_jobs.submission(int(number))):
                uploads.update(submission.uploads.items())
        for bundle, owner in sorted(uploads, key=lambda each: (each[0].digest, each[1])):
            if f"{owner}/{bundle.digest}" not in self._ours.raw(Table.INPUTS):
                yield self._upload(owner, bundle) or {}
        for job in sorted(self._theirs.raw(Table.KEPT).keys() - self._ours.raw(Table.KEPT).keys()):
            if f"{SUBMISSION_COUNTER}/{submission_of(job)}" in self._ours.raw(Table.MERGED):
                record, other = (each.record(job) for each in (self._our_jobs, self._their_jobs))
                if record and other and record.checkpoint == other.checkpoint:
                    yield self._kept(other, job)

    def _links_to_reruns(self, lost: set[int]) -> Iterator[Writes]:
        """A job that both ledgers knew lists the reruns that come back, since those stand for it."""
        for number in self._their_jobs.that_may_have_reruns():
            theirs = self._their_jobs.submission(number)
            reruns = lost.intersection(theirs.reruns if theirs else ())
            if not (reruns and (ours := self._our_jobs.submission(number))):
                continue
            # Its lower number would put it before a rerun made here, whose results may have been read.
            taken = {
                task for each in set(ours.reruns) - lost for task in self._our_jobs.tasks_not_failed(each)
            }
            reruns = {each for each in reruns if taken.isdisjoint(self._their_jobs.tasks_not_failed(each))}
            removed = self._our_jobs.removed_tasks(number)  # a reader may have gone on without them
            reruns = {each for each in reruns if removed.isdisjoint(self._their_jobs.tasks(each))}
            yield self._unpack(number)
            linked = replace(ours, reruns=tuple(sorted(reruns.union(ours.reruns))))
            yield {Table.SUBMISSION.key(str(number)): _encode(linked)}

    def _unpack(self, number: int) -> Writes:
        volume = self._our_jobs.volume_of_single(number)
        if not volume or volume.key in self._unpacked:
            return {}
        self._unpacked.add(volume.key)
        return {volume.key: None, **dict(rows_in(volume))}

    def _ends(self, number: int) -> Iterator[Writes]:
        """Of jobs that both know, unless that would take back what was shown here. And an heir's saves."""
        volume = self._our_jobs.volume_of_single(number)
        if (volume and volume.state in FINAL_STATES) or self._our_jobs.is_over(number):
            return
        ours, theirs = self._our_jobs.submission(number), self._their_jobs.submission(number)
        if not (ours and theirs and (ours.user, ours.at) == (theirs.user, theirs.at)):
            return
        if ours.is_waiting and not self._is_held_for_a_parent(number) and self._has_the_same_parents(theirs):
            rest = JobState.QUEUED if ours.held_for else ours.rest
            ours = replace(ours, is_waiting=False, gathered=theirs.gathered, held_for=None, rest=rest)
            started: Writes = {Table.SUBMISSION.key(str(number)): _encode(ours)}
        else:
            started = {}
        reads_the_same = not ours.is_waiting and ours.gathered == theirs.gathered
        if not (reads_the_same or (self._is_heir and ours.is_waiting)):
            return
        our_rows, rows = self._our_jobs.rows(number), self._their_jobs.rows(number)
        records = self._our_jobs.records(number)
        for task, later in self._their_jobs.records(number).items():
            record = records.get(task)
            state = record.state if record else None if task in records else ours.rest
            if not (later and state and state not in FINAL_STATES):
                continue
            has_gone_on = later.state not in FINAL_STATES
            is_later = self._is_heir and later.checkpoint not in (None, record and record.checkpoint)
            if not (is_later if has_gone_on else reads_the_same):
                continue
            kept = self._kept(later, later.id)
            history = rows.get(key := Table.HISTORY.key(later.id))
            if later.state is not JobState.SUCCEEDED and record and not has_gone_on:
                reached = later.checkpoint.number if kept and later.checkpoint else 0
                has_saved_more = record.checkpoint and record.checkpoint.number > reached
                if has_saved_more or twins.starts_in(our_rows.get(key)) - twins.starts_in(history):
                    continue
            if record is None or has_gone_on or twins.leads_to(record, our_rows.get(key), later, history):
                self._ended.add(later.id)
                version = max(later.version, record.version if record else self._floors.version) + 1
                export = later.export if has_gone_on else None
                ended = replace(self._stopped(later, ours, ""), version=version, export=export)
                yield self._unpack(number)
                yield started | {Table.JOB.key(later.id): _encode(ended), key: history, **kept}

    def _is_held_for_a_parent(self, number: int) -> bool:
        """In part, and for good, as nothing releases a job that waits no more."""
        records = self._our_jobs.records(number).values()
        is_held = any(each and each.reason_code == Reason.DEPENDENCY_FAILED for each in records)
        return is_held and not self._their_jobs.is_over(number)

    def _has_the_same_parents(self, theirs: Submission) -> bool:
        """Whether all that it waited for there has succeeded here too, by now, and with the same results."""
        for name in theirs.spec.parents:
            number = int(submission_of(name))
            here, there = self._our_jobs.records(number), self._their_jobs.records(number)
            for task in [task_of(name)] if "." in name else self._their_jobs.tasks(number) | set(here) or [0]:
                record, other = here.get(task), there.get(task)
                if not (other and other.state is JobState.SUCCEEDED):
                    return False
                is_same = record and (record.state, record.results) == (other.state, other.results)
                if not (is_same or other.id in self._ended):
                    return False
        return not theirs.is_waiting

    def _kept(self, record: JobRecord, job: JobId) -> Writes:
        """Gives `job` that record's last checkpoint, if the other ledger has it in the vault."""
        kept, last = self._theirs.row(Table.KEPT, record.id, Kept), record.resumable
        if not (kept and kept.origin and last and kept.origin.number == last.number):
            return {}
        upload = self._upload(kept.user, kept.origin.bundle)
        return {} if upload is None else upload | {Table.KEPT.key(job): _encode(kept)}

    def _checkpoints_of_stopped_jobs(self) -> Iterator[Writes]:
        """A cancellation may have come by a controller, after the holders had deleted their copies."""
        for job, ours in self._ours.rows(Table.KEPT, Kept):
            if ours.origin or job not in self._theirs.raw(Table.KEPT):
                continue
            record, other = (each.record(job) for each in (self._our_jobs, self._their_jobs))
            if not (record and other and record.state in FINAL_STATES):
                continue
            if record.checkpoint == other.checkpoint and (kept := self._kept(other, job)):
                if record.export:
                    kept[Table.JOB.key(job)] = _encode(
                        replace(record, version=record.version + 1, export=None)
                    )
                yield kept

    def _twin(self, number: int) -> Iterator[Writes]:
        """Of those jobs that both ledgers know, and whose output or results would otherwise be lost."""
        volumes = self._our_jobs.volume_of_single(number), self._their_jobs.volume_of_single(number)
        if volumes[1] and (
            not volumes[1].stored_bytes or (volumes[0] and volumes[0].rows == volumes[1].rows)
        ):
            return
        ours, theirs = self._our_jobs.submission(number), self._their_jobs.submission(number)
        if not (ours and theirs and (ours.user, ours.at) == (theirs.user, theirs.at)):
            return
        our_rows, rows = self._our_jobs.rows(number), self._their_jobs.rows(number)
        records, others = self._our_jobs.records(number), {}
        for task, other in self._their_jobs.records(number).items():
            record = records.get(task)
            was_removed = record is None and task in records
            if not other or was_removed:
                continue
            is_own_save = other.state in FINAL_STATES and other.checkpoint != (record and record.checkpoint)
            has_own_save = is_own_save and bool(self._kept(other, other.id))
            if not (other.results or other.output != Output() or has_own_save):
                continue
            key = Table.HISTORY.key(other.id)
            is_here = (
                record is not None
                and not has_own_save
                and other.results in (None, record.results)
                and twins.leads_to(other, rows.get(key), record, our_rows.get(key))
            )
            if not (is_here or self._has_come_back(other)):
                others[task] = other
        if others:
            self._last_number += 1
            yield {Table.COUNTER.key(SUBMISSION_COUNTER): _encode(self._last_number)}
            *first, last = twins.rows_of_twin(self._last_number, ours, others, rows, self._kept)
            yield from first
            yield last | _claim(SUBMISSION_COUNTER, self._last_number)

    def _has_come_back(self, record: JobRecord) -> bool:
        twin = self._ours.row(Table.TWIN, twins.name_of(record), str)
        is_whole = twin and f"{SUBMISSION_COUNTER}/{submission_of(twin)}" in self._ours.raw(Table.MERGED)
        return bool(is_whole) or record.id in self._ended

    def _as_reader(self, number: int, submission: Submission) -> tuple[Submission, bool]:
        """It waits again unless it would read what it did. Also whether part of an array has gone since."""
        if not (self._outcome and submission.spec.read_jobs) or self._their_jobs.is_over(number):
            return submission, False
        removed = {name: self._removed_there(int(name)) for name in submission.gathered if "." not in name}
        left_out = {name: tasks for name, tasks in removed.items() if tasks} | submission.left_out
        submission = replace(submission, left_out=left_out)
        is_partial = self._outcome().would_read_only_part(submission)
        if not self._outcome().would_read_the_same(submission):
            submission = replace(submission, is_waiting=True, gathered={}, left_out={})
        return submission, is_partial

    def _submission(self, number: int, rows: dict[str, bytes]) -> Iterator[Writes]:
        """Its own row goes last. A leader ignores the records of a submission that is not there."""
        submission = msgspec.msgpack.decode(rows.pop(Table.SUBMISSION.key(str(number))), type=Submission)
        hold = ""
        if submission.key is not None and (twin := self._keys.get((submission.user, submission.key))):
            submission = replace(submission, key=None)
            hold = (
                f"{CAME_BACK}, and job {twin} has taken its key since. Cancel it, or release it to run both."
            )
        for bundle, owner in submission.uploads.items():
            if (upload := self._upload(owner, bundle)) is None:
                hold = f"{CAME_BACK}, but its inputs have been removed since. Submit it again."
            yield upload or {}
        submission, is_partial = self._as_reader(number, submission)
        if is_partial and not hold:
            hold = (
                f"{CAME_BACK}, but part of an array that it reads has been removed since. Cancel it, or "
                "release it to read only the rest."
            )
        if hold and (submission.rest is JobState.QUEUED or submission.held_for):
            sweep = Sweep(JobState.HELD, reason=hold)
            submission = replace(submission, rest=JobState.HELD, rest_hold=sweep, held_for=None)
        for key, row in rows.items():
            if key.startswith(Table.HISTORY.key("")):
                yield {key: row}
            elif key.startswith(Table.JOB.key("")):
                record = _decode_record(row)
                yield {key: _encode(record and self._stopped(record, submission, hold))}
            elif (kept := msgspec.msgpack.decode(row, type=Kept)).origin is None:
                yield {key: row}
            elif (upload := self._upload(kept.user, kept.origin.bundle)) is not None:
                yield upload | {key: row}
        yield {Table.SUBMISSION.key(str(number)): _encode(submission)} | _claim(SUBMISSION_COUNTER, number)

    def _upload(self, user: UserName, bundle: Bundle) -> Writes | None:
        """None if this ledger once had it and dropped it, after which its files may be deleted any time."""
        name = f"{user}/{bundle.digest}"
        ours, theirs = (ledger.row(Table.INPUTS, name, Inputs) for ledger in (self._ours, self._theirs))
        if ours and ours.whole:
            return {Table.INPUTS.key(name): _encode(replace(ours, is_uncharged=False))}
        if not (theirs and (name in self._revived or self._skipped.has(UPLOAD_COUNTER, theirs.number))):
            return None
        row = _encode(replace(theirs, is_default_image=False, is_default_container=False))
        return {Table.INPUTS.key(name): row} | _claim(UPLOAD_COUNTER, theirs.number)

    def _revive(self, user: UserName, bundle: Bundle) -> Writes:
        """Even one that this ledger dropped, as the disk that has the other ledger has kept its files."""
        name = f"{user}/{bundle.digest}"
        if (upload := self._upload(user, bundle)) is not None:
            return upload
        if not (theirs := self._theirs.row(Table.INPUTS, name, Inputs)):
            return {}
        self._revived.add(name)
        return (self._upload(user, bundle) or {}) | _claim(REVIVED, theirs.number)

    def _stopped(self, record: JobRecord, submission: Submission, hold: str) -> JobRecord:
        """Hosts were told that there was no such job, so none still runs it."""
        if record.state in FINAL_STATES:
            return record
        if submission.is_waiting and record.saved and submission.spec.job_data:  # a checkpoint has no `data`
            hold = hold or transitions.read_lost_results(submission.spec.read_jobs)
            record = replace(record, lost_reads_epoch=record.last_epoch)
        if hold:
            record = transitions.held(record, hold, code=Reason.LEDGER_RECOVERED)
        elif record.state is not JobState.HELD:
            state = JobState.QUEUED if submission.is_waiting else transitions.waiting_state(record)
            record = transitions.closed(record, state, CAME_BACK, code=Reason.LEDGER_RECOVERED)
        return replace(
            record,
            campus=record.campus if record.saved else None,
            version=max(record.version, self._floors.version),
            last_epoch=max(record.last_epoch, self._floors.epoch),
        )

    def _is_of_a_server(self, revocation: Revocation) -> bool:
        """The other side of a split may have revoked the very servers that went on here."""
        member = self._ours.row(Table.MEMBER, revocation.name, Member)
        return revocation.kind is Revoked.MEMBER and member is not None and member.role is not Role.HOST


def _rehearsed(ours: list[tuple[str, bytes]], merger: _Merger) -> Dependencies:
    ledger: Writes = dict(ours)
    for step in merger.steps():
        ledger |= step
    pairs = [(key, row) for key, row in ledger.items() if row is not None]
    return BrokerCore(pairs, "rehearsal", Signer(bytes(32)), now=0.0, wall=0.0).dependencies


def _claim(counter: str, number: int) -> Writes:
    """From now on the number is this ledger's own, so what is removed under it stays removed."""
    return {Table.MERGED.key(f"{counter}/{number}"): _encode(True)}
