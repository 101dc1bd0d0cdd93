"""Each takes one safeguard out, at a seam that outlasts a rewrite of what lies behind it.

The seams are the messages on the wire, the events and effects of a host's core, the batches of a broker's,
the records' own methods, and the imitated shells.
"""

from msgspec.structs import replace

from drills.chaos import disk, network, servers, shell, worker
from tidepool.broker.core import Batch, BrokerCore
from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.changes import Changes
from tidepool.broker.vault.questions import WriteForJob
from tidepool.host.core import HostCore, effects, events, share
from tidepool.model import fleet, line
from tidepool.model.host_messages import Due, Holding, News
from tidepool.model.job import FINAL_STATES, Cause, Ending, JobRecord, JobState, Outcome
from tidepool.model.platforms import ANYWHERE, Cpu
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import (
    Change,
    End,
    FromCampus,
    Hold,
    JobNews,
    Load,
    Note,
    Save,
    ToCampus,
)
from tidepool.site import job as site_job
from tidepool.site import records, seals


def on_the_wire(patch, tamper):
    """`tamper(item, records)` returns the items to send in its place. `records` are as last announced."""
    send, records = network.End.send, {}

    def send_others(end, message):
        if not isinstance(message, FromCampus | ToCampus):
            for each in tamper(message, records):
                send(end, each)
            return
        records.update((item.record.id, item.record) for item in message.items if isinstance(item, JobNews))
        send(
            end, replace(message, items=tuple(new for item in message.items for new in tamper(item, records)))
        )

    patch(network.End, "send", send_others)


def controllers_ask(patch, rewrite):
    """`rewrite(action, record)` returns the action that the broker gets, or None to leave it."""

    def tamper(item, records):
        action = isinstance(item, Change) and rewrite(item.action, records[item.job])
        return [replace(item, action=action) if action else item]

    on_the_wire(patch, tamper)


def hosts_act(patch, act):
    """`act(event, handle, now)` returns the effects, and may have the real core `handle` any event."""
    handle = HostCore.handle
    patch(HostCore, "handle", lambda core, event, now: act(event, lambda each: handle(core, each, now), now))


def no_epoch_check(patch):
    """A stale instance runs to its end, and that is taken for its successor's."""
    put_to, ends = WriteForJob.put_to, {}

    def let_anyone_write(question, core):
        runner = core.storage.record(question.job).runner
        return put_to(replace(question, host=runner.host, epoch=runner.epoch) if runner else question, core)

    def tamper(item, records):
        if isinstance(item, Holding) and item.instance and item.instance.ending:
            ends.setdefault(item.job, item.instance.ending)
        if isinstance(item, Change) and isinstance(item.action, Save | End) and item.job in ends:
            return [replace(item, action=End(records[item.job].epoch, ends[item.job], 0.0))]
        return [item]

    patch(JobRecord, "has_closed", lambda record, epoch: record.state in FINAL_STATES)
    patch(WriteForJob, "put_to", let_anyone_write)
    on_the_wire(patch, tamper)


def every_host_is_its_own_lab(patch):
    member = servers.Member

    def enrol(name, role, campus, lab=None, **more):
        return member(name, role, campus, lab and f"lab-of-{name}", **more)

    patch(servers, "Member", enrol)


def no_sync(patch):
    patch(disk.Disk, "sync", lambda self: None)


def no_verification(patch):
    patch(disk, "is_intact", lambda checkpoint, state: True)


def output_apart_from_checkpoint(patch):
    """A save commits the checkpoint and leaves the output for later."""

    def rewrite(action, record):
        if isinstance(action, Save):
            return replace(action, proposal=replace(action.proposal, output=record.output, receipts=()))
        return None

    controllers_ask(patch, rewrite)


def output_past_safe_point(patch):
    """A save uploads all that has been printed by then, and not only what its checkpoint covers."""
    upload = worker.Worker._upload

    async def upload_all(self, epoch, lines, committed):
        await worker.sleep(3.0)
        return await upload(self, epoch, self.run.lines, committed)

    patch(worker.Worker, "_upload", upload_all)


def shared_blocks_are_never_read_again(patch):
    patch(shell.Shell, "reads_back_whole", lambda self, older: True)


def copies_go_with_their_runner(patch):
    """Hosts take a job that has lost its runner for one that was removed."""

    def act(event, handle, now):
        is_lost = isinstance(event, News) and event.record and event.record.state is JobState.RESTORING
        return handle(replace(event, record=None) if is_lost else event)

    hosts_act(patch, act)


def copies_go_when_their_job_is_cancelled(patch):
    outlived = JobRecord.has_outlived
    patch(
        JobRecord, "has_outlived", lambda record, each: record.state in FINAL_STATES or outlived(record, each)
    )


def a_trial_takes_itself_for_the_runner(patch):
    def act(event, handle, now):
        if not (isinstance(event, News) and event.record and (trial := event.record.trial)):
            return handle(event)
        promoted = replace(event, record=replace(event.record, runner=trial, trial=None))
        return handle(promoted) + handle(Due(event.job, trial.epoch, event.record.next_number, 0.0, 1.0))

    hosts_act(patch, act)


def a_trial_is_adopted_with_its_draft_unsaved(patch):
    save = Changes._save

    def adopt_only(changes, record, order):
        if order.adopts:
            return replace(changes._adopt(record, order.adopts), version=record.version + 1)
        return save(changes, record, order)

    patch(Changes, "_save", adopt_only)


def a_controller_alone_takes_the_next_epoch(patch):
    patch(line, "next_lent_epoch", lambda record, author: record.last_epoch + 1)


def a_line_outlasts_a_save(patch):
    joined = line.joined

    def regardless(record, other):
        is_new = other.trial and other.trial.epoch > record.last_epoch
        if is_new and other.trials[0].origin not in (record.checkpoint, *record.drafts):
            return line.with_trials(record, other.trials)
        return joined(record, other)

    for module in (line, records, share):
        patch(module, "joined", regardless)


def a_line_outlasts_a_save_unknown_to_hosts(patch):
    """Or the oracle would see it as they are told, before the ledger takes it in."""
    a_line_outlasts_a_save(patch)
    sealed, begun_from = seals.sealed, {}

    def unless_overtaken(record, key):
        is_overtaken = begun_from.setdefault(record.trial, record.checkpoint) != record.checkpoint
        return None if record.trial and is_overtaken else sealed(record, key)

    patch(seals, "sealed", unless_overtaken)


def a_killed_command_is_started_again(patch):
    starts = {}

    def act(event, handle, now):
        if isinstance(event, events.Stopped) and event.outcome.cause is Cause.KILLED:
            return [starts[event.ticket]]
        done = handle(event)
        starts.update((each.ticket, each) for each in done if isinstance(each, effects.Start))
        return done

    hosts_act(patch, act)


def copies_out_of_reach_are_given_up(patch):
    def rewrite(action, record):
        if isinstance(action, Note) and action.state is JobState.STRANDED:
            return Hold("No copy is left.", code=Reason.ALL_COPIES_GONE)
        return None

    controllers_ask(patch, rewrite)


def the_broker_speaks_before_it_stores(patch):
    drain, unwritten = BrokerCore.drain, []

    def write_next_time(core):
        batches = drain(core)
        if not any(batch.messages for batch in batches):
            batches, unwritten[:] = unwritten + batches, []
            return batches
        unwritten.extend(Batch(batch.writes) for batch in batches)
        return [Batch(messages=batch.messages, closes=batch.closes) for batch in batches]

    patch(BrokerCore, "drain", write_next_time)


def an_unanswered_save_is_followed_by_another(patch):
    captures = {}

    def act(event, handle, now):
        done = handle(event)
        captures.update((each.ticket, (each, now)) for each in done if isinstance(each, effects.Capture))
        if isinstance(event, events.SafePoint) and event.ticket in captures:
            last, at = captures[event.ticket]
            if now > at + 15:
                captures[event.ticket] = (again := replace(last, number=last.number + 1), now)
                return [again]
        return done

    hosts_act(patch, act)


def hosts_stop_when_servers_are_silent(patch):
    heard = {}

    def act(event, handle, now):
        if isinstance(event, events.Prepared | Due):
            heard[event.job] = now
        is_alone = isinstance(event, events.SafePoint) and now > heard[event.job] + 20
        return handle(events.Revoked() if is_alone else event)

    hosts_act(patch, act)


def a_lost_host_is_the_jobs_failure(patch):
    def act(event, handle, now):
        if isinstance(event, events.Lending) and not event.lending:
            return [
                each for start in starts for each in handle(events.Stopped(*start, Outcome(Cause.EXITED, 1)))
            ]
        done = handle(event)
        starts.extend((each.job, each.ticket) for each in done if isinstance(each, effects.Start))
        return done

    starts = []
    hosts_act(patch, act)


def one_broken_lab_holds_a_job(patch):
    failed = set()

    def tamper(item, records):
        if isinstance(item, Holding) and item.instance and item.instance.ending:
            failed.add(item.job)
        if isinstance(item, Change) and item.job in failed:
            return [replace(item, action=Hold("It cannot be set up.", code=Reason.CANNOT_SET_UP))]
        return [item]

    on_the_wire(patch, tamper)


def a_full_campus_evicts(patch):
    def tamper(item, records):
        running = [each for each in records.values() if each.runner and each.saved]
        if isinstance(item, Load) and not item.openings and running:
            end = End(running[0].epoch, Ending(Outcome(Cause.LOST)), 0.0)
            return [item, Change(running[0].id, running[0].version, end)]
        return [item]

    on_the_wire(patch, tamper)


def a_waiting_restore_is_passed_over(patch):
    """The ledger says that it waits for a slot, but its controller is told to forget it."""

    def tamper(item, records):
        if isinstance(item, Change) and getattr(item.action, "code", "") == Reason.RESTORE_WAITS_FOR_SLOT:
            return [replace(item, action=replace(item.action, is_remark=False))]  # so that it is answered
        if isinstance(item, JobNews) and item.record.reason_code == Reason.RESTORE_WAITS_FOR_SLOT:
            return [replace(item, record=replace(item.record, campus="elsewhere"))]
        if isinstance(item, News) and item.record and item.record.campus == "elsewhere":
            return []
        return [item]

    on_the_wire(patch, tamper)


def any_cpu_will_do(patch):
    _judge_cpus_by(patch, lambda *_: "")


def _judge_cpus_by(patch, lacks):
    """Past the cache, which has the right answers and must not keep the wrong ones."""
    patch(Cpu, "lacks", lacks)
    for module in (site_job, fleet):
        patch(module, "meets", fleet.meets.__wrapped__)


def saves_forget_their_platform(patch):
    def forget(action, _):
        return isinstance(action, Save) and replace(action, proposal=replace(action.proposal, platform=None))

    controllers_ask(patch, forget)


def only_the_same_cpu_will_do(patch):
    _judge_cpus_by(patch, lambda own, other: "" if other in (own, ANYWHERE.cpu) else "that very CPU")


def a_failed_restore_goes_back_to_the_inputs(patch):
    closed = transitions.closed

    def forget(*arguments, code="", **options):
        record = closed(*arguments, code=code, **options)
        return replace(record, saved=None, holders=()) if code == Cause.CANNOT_RESTORE else record

    patch(transitions, "closed", forget)
