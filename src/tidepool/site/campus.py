"""The synchronous core that looks after one campus. It holds only soft state, and does no I/O.

Hand it events, each with the time, and then call `drain` for what to send. Call `drain` at `next_wake` too.
"""

from math import inf
from random import Random
from typing import NamedTuple, assert_never

from tidepool.model.fleet import CampusPlan
from tidepool.model.host_messages import (
    Abort,
    ExportEnded,
    Hello,
    Holding,
    JobOrder,
    JobReport,
    News,
    Prepare,
    Stocked,
    Tail,
    Transfer,
    TransferFailed,
    TransferFault,
    Vitals,
)
from tidepool.model.ids import Address, CampusName, HostName, JobId
from tidepool.model.job import Stamp
from tidepool.model.site_messages import (
    Assign,
    Book,
    CampusOrder,
    CampusRequest,
    Directory,
    Heard,
    JobNews,
    Load,
    Plans,
    Tell,
    Witness,
)
from tidepool.policy import links
from tidepool.policy.tuning import Tuning
from tidepool.site.attendance import Attendance
from tidepool.site.desk import LEASE_SECONDS, Desk
from tidepool.site.fleet import Host
from tidepool.site.guests import Guests
from tidepool.site.job import Job
from tidepool.site.openings import count_openings, is_last_resort
from tidepool.site.records import Records
from tidepool.site.tending.tending import Tending
from tidepool.site.transfers import Transfers
from tidepool.site.uplink_gauge import UplinkGauge

CHORES_SECONDS = 2.0
RESYNC_SECONDS = 300.0


class Mail(NamedTuple):
    to_hosts: list[tuple[HostName, JobOrder]]
    to_broker: list[CampusRequest]


class CampusCore:
    def __init__(self, name: CampusName, tuning: Tuning, random: Random, now: float) -> None:
        self.desk = desk = Desk(name, tuning, random, now)
        self._transfers = Transfers(desk)
        self._guests = Guests(desk, self._transfers)
        self._gauge = UplinkGauge(desk.fleet.uplink, self._transfers)
        self._attendance = Attendance(desk)
        self._tending = Tending(desk, self._transfers)
        self._records = Records(desk, self._attendance, self._tending)
        self._guest_bookings: dict[tuple[Host, JobId], float] = {}
        self._jobs_seen = 0
        self._load: Load | None = None
        self._link_use: dict[str, float] = {}
        self._load_stale = True
        self._chores_at = now
        self._resync_at = now + RESYNC_SECONDS

    @property
    def next_wake(self) -> float:
        return min(self.desk.next_wake, self._chores_at, self._gauge.next_wake)

    def host(self, name: HostName) -> Host | None:
        """One of this campus's own hosts, if the broker has told of it."""
        host = self.desk.fleet.hosts.get(name)
        return host if host and host.local else None

    def doubt(self, now: float, *, is_busy: bool) -> None:
        self.desk.now = now
        if is_busy:
            self.desk.doubts.note_busy(now)
        self._attendance.doubt()

    def controller_replaced(self, campus: CampusName, now: float) -> None:
        """Another campus's controller is gone, and will never give back what it booked here."""
        self.desk.now = now
        self._guests.dismiss_all_of(campus)

    def witness(self, stamp: Stamp) -> None:
        self.desk.to_broker.append(Witness(stamp))

    def host_joined(self, host: Host, hello: Hello, address: Address, now: float) -> None:
        self.desk.now = now
        if hello.stamp:
            self.witness(hello.stamp)
        for job in list(self.desk.watchers.get(host, ())):
            self._transfers.cancel_with(job, host)
            job.due = None
        self._attendance.joined(host, hello, address)
        self._stop_leftovers(host, [Abort(*each) for each in hello.transfers if each[0] in self.desk.jobs])
        for holding in hello.holdings:
            self._report(host, holding, greeting=True)

    def host_said(self, host: Host, message: Vitals | Stocked | JobReport, now: float) -> None:
        self.desk.now = now
        if isinstance(message, Vitals):
            self._attendance.vitals(host, message)
        elif isinstance(message, Stocked):
            self._tending.stocking.heard(host, message)
        else:
            self._report(host, message)

    def host_probed(self, host: Host, address: Address | None, now: float) -> None:
        """`address` is None if the host could not be dialled."""
        self.desk.now = now
        self._attendance.probed(host, address)

    def host_silent(self, host: Host, last_heard: float, now: float) -> None:
        self.desk.now = now
        self._attendance.fell_silent(host, last_heard)

    def host_heard_again(self, host: Host, now: float) -> None:
        """A silent host has spoken on the same connection. It has missed the orders of that time."""
        self.desk.now = now
        self._attendance.heard_again(host)
        self._stop_leftovers(host, [])
        for holding in list(host.holdings.values()):
            self._announce(host, holding)

    def host_died(self, host: Host, now: float) -> None:
        """Its agent is known to have ended."""
        self.desk.now = now
        self._attendance.died(host)

    def from_broker(self, items: tuple[CampusOrder, ...], stamp: Stamp, now: float) -> None:
        self.desk.now = now
        self._records.stamp = stamp
        for item in items:
            match item:
                case JobNews():
                    self._jobs_seen += item.dispatched
                    self._load_stale |= item.spec is not None
                    self._records.take(item)
                case Directory():
                    for info in item.hosts:
                        self._attendance.read_directory(info)
                case Heard():
                    if item.report.job in self.desk.jobs:
                        self._report(self.desk.fleet.hosts[item.host], item.report)
                case Tell():
                    if host := self.host(item.host):
                        self._pass_on(host, item.order, item.sender)
                case Plans():
                    self._replan(item.plans)
                case Assign():
                    self._assigned(item)
                case _:
                    assert_never(item)

    def drain(self, now: float, wall: float) -> Mail:
        desk = self.desk
        desk.now, desk.wall_offset = now, wall - now
        desk.ring_timers()
        if now >= self._chores_at:
            self._do_chores()
        self._settle()
        self._publish()
        mail = Mail(desk.to_hosts, desk.to_broker)
        desk.to_hosts, desk.to_broker = [], []
        return mail

    def _settle(self) -> None:
        desk = self.desk
        while True:
            self._attendance.review_quarantines()
            if not (desk.stirred or desk.slot_freed):
                self._transfers.grant()
                if not desk.stirred:
                    return
            if desk.slot_freed:
                desk.slot_freed = False
                self._offer_slots()
            stirred, desk.stirred = desk.stirred, {}
            for job in sorted(stirred, key=_is_new) if len(stirred) > 1 else stirred:
                if desk.jobs.get(job.id) is job:
                    self._tending.tend(job)

    def _offer_slots(self) -> None:
        """Restores get free slots first (rule 13), in the order in which they began to wait."""
        waiting = self._tending.restoration.waiting
        for job in sorted(waiting, key=_is_new):
            if not any(lab.free for lab in self.desk.fleet.labs.values()):
                return
            self._tending.tend(job)

    def _report(self, host: Host, report: JobReport, *, greeting: bool = False) -> None:
        desk = self.desk
        job = desk.jobs.get(report.job)
        if isinstance(report, Holding) and not self._attendance.holding(host, report):
            return
        if job is None or isinstance(report, Tail):
            self._report_abroad(host, report)
            return
        desk.stirred[job] = None
        if isinstance(report, Holding):
            self._records.heard(job, host, report, greeting=greeting)
        elif isinstance(report, TransferFailed):
            self._transfers.failed(job, report)
        elif isinstance(report, ExportEnded):
            self._tending.exports.heard(job, host, report)

    def _report_abroad(self, host: Host, report: JobReport) -> None:
        self.desk.report_abroad(host, report)
        if isinstance(report, Holding):
            if report.instance and self._guest_bookings.pop((host, report.job), None):
                self.desk.unbook(host, report.job)
            if not (report.instance or report.copies):
                self._attendance.forget_holding(host, report.job)

    def _stop_leftovers(self, host: Host, listed: list[Abort]) -> None:
        """No link is booked for them any more. What is still wanted is ordered afresh, and resumes."""
        for abort in dict.fromkeys([*host.missed_aborts, *listed]):
            self.desk.order(host, abort)
        host.missed_aborts = []

    def _announce(self, host: Host, holding: Holding) -> None:
        if job := self.desk.jobs.get(holding.job):
            job.due = None
            self._records.tell(job, host)
        else:
            self.desk.report_abroad(host, holding)

    def _pass_on(self, host: Host, order: JobOrder | Book, sender: CampusName | None) -> None:
        """Carry out another campus's order, as far as this campus's slots and links allow."""
        desk = self.desk
        if isinstance(order, Book):
            if order.job not in desk.jobs and (order.job in host.bookings or host.unbooked.fits(order.needs)):
                self._guest_bookings[host, order.job] = desk.now + LEASE_SECONDS
                desk.book(host, order.job, order.needs)
            return
        if isinstance(order, Transfer) and not self._guests.admit(order, sender):
            desk.report_abroad(host, TransferFailed(order.job, order.id, TransferFault.BUSY))
            return
        if isinstance(order, Prepare) and not self._guests.admit_inputs(order, host):
            return  # its controller hears nothing, and tries another host
        if isinstance(order, Abort):
            self._guests.dismiss(order.id)
        over = isinstance(order, News) and (order.record is None or order.record.is_settled)
        if over and order.job not in desk.jobs and host.in_touch:  # or it is told when it returns
            self._attendance.forget_holding(host, order.job)
        desk.order(host, order)

    def _replan(self, plans: tuple[CampusPlan, ...]) -> None:
        for host in self.desk.fleet.replan(links.Plans(plans)):
            self.desk.host_changed(host)
            self.desk.stir_watchers(host)
        self.desk.timetable.plans = self.desk.fleet.plans
        self._chores_at = -inf

    def _assigned(self, assign: Assign) -> None:
        """Whatever was on its way over the last connection may be lost, so start from what is said now."""
        desk = self.desk
        self._replan(assign.plans)
        desk.broker_takes_drafts = assign.takes_drafts
        desk.to_broker = [item for item in desk.to_broker if isinstance(item, Witness)]
        for info in assign.hosts:
            self._attendance.read_directory(info)
        for lab in desk.fleet.other_labs:
            for host in lab.hosts:
                self._attendance.forget_holdings(host)
        self._attendance.doubt()
        self._records.take_all(assign.jobs)
        self._jobs_seen, self._load, self._resync_at = 0, None, -inf

    def _do_chores(self) -> None:
        desk = self.desk
        self._chores_at = desk.now + CHORES_SECONDS
        self._load_stale = True
        desk.slot_freed = True  # an uplink may have cleared for a waiting restore
        self._measure_links()
        desk.health.expire(desk.now)
        self._guests.dismiss_lapsed()
        for host, job in [key for key, until in self._guest_bookings.items() if until < desk.now]:
            del self._guest_bookings[host, job]
            attempt = desk.jobs[job].attempt if job in desk.jobs else None
            if not (attempt and attempt.host is host):  # the job may have come here, and taken it over
                desk.unbook(host, job)
        for lab in desk.fleet.labs.values():
            lab.closes = desk.now + desk.timetable.closes_in(
                lab.campus, lab.name, desk.now + desk.wall_offset
            )
        if desk.now >= self._resync_at:
            self._resync_at = desk.now + RESYNC_SECONDS
            for job_id, hosts in desk.present.items():
                if job_id not in desk.jobs:
                    desk.to_broker += [Heard(h.name, h.holdings[job_id]) for h in hosts if h.in_touch]

    def _measure_links(self) -> None:
        fleet = self.desk.fleet
        duplexes = [fleet.uplink, *(lab.link for lab in fleet.home_labs)]
        for duplex in duplexes:
            duplex.sample_use()
        is_idle = not (self.desk.jobs or self.desk.present)  # then its past says nothing of its future
        self._link_use = {each.outward.name: 0.0 if is_idle else round(each.use, 1) for each in duplexes}

    def _publish(self) -> None:
        desk = self.desk
        if desk.unpublished:
            # A host that has not had time to find this controller stays listed as it was.
            hosts = [host for host in desk.unpublished if host.run or not desk.unsettled]
            if hosts:
                desk.to_broker.insert(0, Directory(tuple(host.info for host in hosts)))
                self._load_stale = True
            for host in hosts:
                del desk.unpublished[host]
        if self._gauge.has_moved(desk.now) or self._load_stale:
            self._load_stale = False
            self._publish_load()

    def _publish_load(self) -> None:
        desk, waiting = self.desk, self._tending.restoration.waiting
        restores = sum(placeable for job, placeable in waiting.items() if job.is_restore)
        openings = count_openings(desk, sum(waiting.values()))
        load = Load(
            openings, self._jobs_seen, restores, self._link_use, is_last_resort(desk), self._gauge.granted
        )
        if load != self._load:
            self._load = load
            desk.to_broker.append(load)


def _is_new(job: Job) -> bool:
    return not job.is_restore
