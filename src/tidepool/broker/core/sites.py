"""The controllers' connections, and what they say. Beats and silence are the shell's business."""

from contextlib import suppress
from typing import assert_never

from msgspec.structs import replace

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.accounts.storage import Storage
from tidepool.broker.core.jobs.changes import Changes
from tidepool.broker.core.jobs.records import Jobs, looked_after_by
from tidepool.broker.core.outbox import LinkId, Outbox
from tidepool.broker.core.placement.assignments import Assignments, Controller
from tidepool.broker.core.placement.bulletin import Bulletin
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.recovery.lost_saves import LostSaves
from tidepool.broker.core.recovery.trust import LedgerTrust
from tidepool.broker.core.settings import Clock
from tidepool.model import site_messages
from tidepool.model.campuses import allows
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostInfo
from tidepool.model.host_messages import (
    AskTail,
    Holding,
    Inspect,
    Inspected,
    News,
    Prepare,
    Tail,
    Transfer,
    WakeHosts,
)
from tidepool.model.ids import CampusName, HostName, JobId, UserName
from tidepool.model.job import JobRecord, Stamp, Stream
from tidepool.model.site_messages import (
    CampusRequest,
    Change,
    FromCampus,
    Heard,
    Invite,
    Load,
    Plans,
    SiteHello,
    Stranger,
    Tell,
    Witness,
)
from tidepool.model.views import Member, Role

VACANT_SECONDS = 5.0  # for a controller to come back, before another address may have its name
SLICE_ITEMS = 250  # of a controller's, between other work (rule 21)


class Sites:
    def __init__(
        self,
        outbox: Outbox,
        members: Members,
        directory: Directory,
        jobs: Jobs,
        storage: Storage,
        dispatcher: Dispatcher,
        assignments: Assignments,
        changes: Changes,
        lost_saves: LostSaves,
        trust: LedgerTrust,
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._members = members
        self._directory = directory
        self._jobs = jobs
        self._storage = storage
        self._dispatcher = dispatcher
        self._assignments = assignments
        self._changes = changes
        self._lost_saves = lost_saves
        self._trust = trust
        self._clock = clock
        self.bulletin = Bulletin(outbox, directory, dispatcher, clock)
        self._names: dict[LinkId, str] = {}
        self._last_link = 0
        self._runs: dict[str, str] = {}  # of each controller's latest link
        self._left_at: dict[str, float] = {}
        self._began_at: float | None = None  # when the first controller called
        members.on_member = self._member_changed
        members.on_plans = self._send_plans

    def recognise(self, name: str, campus: CampusName) -> None:
        """Only a lost write explains a controller that has the pool's certificate and is not enrolled."""
        if self._members.get(name) is None:
            if self._outbox.has_recovered:
                self._members.add(Member(name, Role.SITE, campus))
            else:
                self._outbox.stop(0, f"it has no record of {name}, which has this pool's certificate")
                self.witness(None)

    def connect(self, name: str, hello: SiteHello) -> LinkId:
        """A link that is refused for a halt or a doubt, or replaced by this one, is in `Batch.closes`."""
        member = self._members.require(name, Role.SITE)
        self._refuse_copy(member, hello)
        self._runs[name] = hello.run
        if replaced := self._assignments.connected.get(name):
            self._close(replaced.link)
        link = self._last_link = self._last_link + 1
        self._names[link] = name
        if hello.keeps_offers:
            self.bulletin.keep_offers.add(link)
        self.witness(hello.stamp)
        if not self._outbox.halt:
            seen = hello.stamp.sequence if hello.stamp and self._outbox.lost_last(hello.stamp) else 0
            for known in hello.saves if self._outbox.has_recovered else ():
                for host, (campus, lab) in known.places.items():
                    self.readmit(Member(host, Role.HOST, campus, lab))
                holders = list(filter(None, map(self._directory.usable, known.holders)))
                if known.has_copies:
                    self._lost_saves.note_listed(known.job)
                self._lost_saves.take_back(known.job, known.save, holders, member.campus, seen=seen)
                if known.has_ended:
                    self._lost_saves.note_ended(known.job, known.save)
            self._trust.hear(name, hello)
            if self._trust.is_grave or (self._members.get(name) or member).revoked:
                self._close(link)
                return link
            if hello.revocations is not None:
                self._outbox.add_witness(link, hello.revocations)
            if (member.address, member.inside) != (hello.address, hello.inside):
                self._members.add(replace(member, address=hello.address, inside=hello.inside))
            now = self._clock.now
            self._assignments.arrive(
                Controller(
                    name,
                    member.campus,
                    hello.address,
                    link,
                    now,
                    hello.is_forwarded,
                    hello.shares_specs,
                )
            )
            self._trust.tick()
        return link

    def disconnect(self, link: LinkId) -> None:
        self._outbox.witnesses.discard(link)
        self.bulletin.keep_offers.discard(link)
        if name := self._names.pop(link, None):
            self._left_at[name] = self._clock.now
            self._assignments.leave(name)

    def receive(self, link: LinkId, message: FromCampus) -> None:
        serves = self._outbox.routes.get(message.campus) == (link, message.generation)
        for item in _witnesses_first(message):
            if link not in self._names or self._outbox.halt:
                return
            if isinstance(item, Stranger) and item.is_astray:
                self._assignments.hear_astray(message.campus, self._names[link])
            elif serves or isinstance(item, Stranger):
                self._handle(message.campus, item)

    def witness(self, stamp: Stamp | None) -> None:
        if stamp:
            self._outbox.witness(stamp)
        if self._outbox.halt:
            self._assignments.connected.clear()
            for link in list(self._names):
                self._close(link)

    def ask_tail(self, user: UserName, job: JobId, question: str, stream: Stream, after: int) -> bool:
        """Whether there is a runner to ask. Its answer, if one comes, is in `Batch.tails` under that id."""
        record = self._storage.for_owner(user, job)
        runner, host = record.runner, self.runner_in_reach(record)
        if runner is None or host is None:
            return False
        self._outbox.send(host.campus, Tell(host.name, AskTail(job, question, runner.epoch, stream, after)))
        return True

    def inspect(self, host: HostInfo, order: Inspect) -> None:
        """The answer comes as a tail's does."""
        self._outbox.send(host.campus, Tell(host.name, order))

    def runner_in_reach(self, record: JobRecord) -> HostInfo | None:
        host = self._directory.usable(record.runner.host) if record.runner else None
        return host if host and host.campus in self._outbox.routes else None

    def _refuse_copy(self, member: Member, hello: SiteHello) -> None:
        """The link of a controller that has died soon falls silent, and a copy's original goes on beating."""
        now, name = self._clock.now, member.name
        self._began_at = now if self._began_at is None else self._began_at
        vacant_at = self._left_at.get(name, self._began_at) + VACANT_SECONDS
        if present := self._assignments.connected.get(name):
            if (present.address, self._runs[name]) != (hello.address, hello.run):
                raise TidepoolError(
                    Code.CONFLICT,
                    f"Another {name} is running at {present.address}. If this folder is a copy, stop it and "
                    "delete it. A new controller joins under a name of its own.",
                )
        elif hello.run and member.address not in (None, hello.address) and now < vacant_at:
            raise TidepoolError(Code.CONFLICT, f"{name} was just at {member.address}, and may be back.")

    def _handle(self, campus: CampusName, item: CampusRequest) -> None:
        match item:
            case Change():
                self._changes.apply(campus, item)
            case site_messages.Borrow():
                self._changes.lend(campus, item)
            case site_messages.Directory():
                self.bulletin.take(campus, item.hosts)
                self._trust.hear_hosts(campus, item.hosts)
                self._dispatcher.wake()
            case Load():
                self._dispatcher.take_load(campus, item)
            case Heard():
                self._pass_report(campus, item)
            case Tell():
                self._pass_order(campus, item)
            case Invite():
                if self._may_give(campus, item.job, item.host):
                    self._storage.invite(item.host, item.job)
            case Witness():
                self.witness(item.stamp)
                for job, epoch in () if self._outbox.halt else item.ends.items():
                    self._lost_saves.note_seen_to_end(job, epoch)
                if item.ends_since and not self._outbox.halt:
                    self._trust.hear_notes(campus, *item.ends_since)
            case Stranger():
                self.witness(item.stamp)
                self.readmit(Member(item.host, Role.HOST, campus, item.lab))
            case _:
                assert_never(item)

    def renewer(self, holder: Member) -> Member:
        """A host whose certificate has expired cannot reach a controller to be taken back."""
        if holder.role is Role.HOST and not self._trust.is_grave:
            self.readmit(holder)
            self._members.learn_replacement(holder.name, holder.enrolment)
        return self._members.require(holder.name)

    def readmit(self, host: Member) -> None:
        """A recovery takes back the hosts whose enrolment was lost, so that nobody need visit them."""
        if self._outbox.has_recovered and not self._outbox.halt and not self._members.get(host.name):
            with suppress(TidepoolError):  # its name, or its lab's, has since been given to something else
                self._members.add(host)

    def _pass_report(self, campus: CampusName, heard: Heard) -> None:
        host, job = self._directory.usable(heard.host), heard.report.job
        if host is None or host.campus != campus:
            return
        record = self._storage.record(job)
        if record and not record.is_settled and not self._storage.may_have(host.name, job):
            return  # or a claim to have a copy would make it a holder
        lost_save = heard.report.lost_save if isinstance(heard.report, Holding) else None
        if lost_save:
            self._lost_saves.take_back(job, lost_save, [host], campus)
            record = self._storage.record(job)
        if isinstance(heard.report, Tail | Inspected):
            if record and record.runner and record.runner.host == host.name:
                self._outbox.hand_over(heard.report)
        elif record and (keeper := looked_after_by(record)):
            if not (lost_save and keeper == campus):  # which has it, and would pass it up again
                self.bulletin.hurry(host)
                self._outbox.send(keeper, heard)
        elif record or self._jobs.was_removed(job):  # an empty report too: it asks whether files can go
            news = News(job, record, self._outbox.stamp(), may_return=self._storage.may_return(job))
            self._outbox.send(campus, Tell(host.name, news))

    def _pass_order(self, campus: CampusName, tell: Tell) -> None:
        host, order = self._directory.usable(tell.host), tell.order
        if host is None or isinstance(order, WakeHosts):  # a controller runs no command on another campus
            return
        if not isinstance(order, Prepare | Transfer) or self._may_give(campus, order.job, host.name):
            self._outbox.send(host.campus, tell)

    def _may_give(self, campus: CampusName, job: JobId, name: HostName) -> bool:
        family, host = self._jobs.on_campus[campus].get(job), self._directory.usable(name)
        return bool(family and host and allows(family.submission.spec.campuses, host.campus))

    def _close(self, link: LinkId) -> None:
        del self._names[link]
        self._outbox.close(link)

    def _member_changed(self, member: Member) -> None:
        match member.role:
            case Role.HOST:
                campus_is_new = member.campus not in self._directory.campuses
                line = self._directory.enrol(member)
                if campus_is_new:
                    self._send_plans()
                self.bulletin.announce(line)
                if campus_is_new:
                    self._assignments.review()
                    self._trust.tick()
            case Role.SITE:
                if member.revoked and (controller := self._assignments.connected.get(member.name)):
                    self._close(controller.link)
                    self._assignments.leave(member.name)
            case Role.BROKER:
                self._send_plans()  # which say whose uplinks lie between brokers
                self._assignments.review(announce=True)

    def _send_plans(self) -> None:
        plans = Plans(self._assignments.plans())
        for campus in self._outbox.routes:
            self._outbox.send(campus, plans)


def slices_of(message: FromCampus) -> list[FromCampus]:
    if len(message.items) <= SLICE_ITEMS:
        return [message]
    items = _witnesses_first(message)
    return [replace(message, items=items[at : at + SLICE_ITEMS]) for at in range(0, len(items), SLICE_ITEMS)]


def _witnesses_first(message: FromCampus) -> tuple[CampusRequest, ...]:
    """What a host has shown counts before its presence does, which the same message may report first."""
    if Witness not in map(type, message.items):
        return message.items
    return tuple(sorted(message.items, key=lambda each: not isinstance(each, Witness)))
