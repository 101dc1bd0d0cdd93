"""Plays the shell, the ledger and the controllers. After each step a rebuilt core must equal the live one."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from tidepool.broker.core import BrokerCore, Settings
from tidepool.broker.core.placement.dispatch import MOST_UNSEEN
from tidepool.broker.signer import Signer
from tidepool.model import site_messages as site
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import HostInfo, HostState, Offer, Room
from tidepool.model.job import Cause, Checkpoint, Ending, Head, Outcome, Output, Proposal, Stream
from tidepool.model.spec import CHECKPOINT, GIB, SNAPSHOTS, JobSpec, Resources
from tidepool.model.views import Member, Role, SubmitRequest, UserRequest

SIGNER = Signer(b"s" * 32)
OFFER = Offer(1, Resources(8 * GIB, 50 * GIB, 4), "x86_64", features=(CHECKPOINT, SNAPSHOTS), version="0.5.1")
_unique = itertools.count()


def refused(code, call, *arguments, **options):
    with pytest.raises(TidepoolError) as caught:
        call(*arguments, **options)
    assert caught.value.code is code, caught.value
    return caught.value.message


def build(ledger, settings=None, now=0.0):
    return BrokerCore(ledger.items(), f"term{next(_unique)}", SIGNER, settings, now=now, wall=now)


def commit(ledger, writes):
    assert len(writes) <= 500
    assert sum(len(key) + len(value or b"") for key, value in writes.items()) <= 1 << 20
    for key, value in writes.items():
        if value is None:
            ledger.pop(key, None)
        else:
            ledger[key] = value


def durable_state(core):
    """All that must survive a restart, the indexes included."""
    jobs = core._jobs
    families = [jobs.numbered(number) for each in jobs.portfolios.values() for number in each.numbers]
    records = {each.job_id(task): jobs.record(each, task) for each in families for task in each.records}
    return {
        "users": core.reports.users(),
        "members": [core.members.of_role(role) for role in Role],
        "plans": core.members.plans(),
        "offers": core.sites._directory.offers,
        "appointments": core._assignments.appointments,
        "families": {
            each.number: (each.submission, each.counts, each.removed, each.stored_bytes) for each in families
        },
        "unpacked": set(jobs.families),
        "records": records,
        "histories": {job: jobs._histories.of(job) for job, record in records.items() if record},
        "portfolios": {
            user: (each.numbers, each.keys, +each.inputs)
            for user, each in jobs.portfolios.items()
            if each.numbers
        },
        "campuses": {campus: set(ids) for campus, ids in jobs.on_campus.items() if ids},
        "lines": {
            (user, kind): line.places
            for user, lines in jobs._queue._lines.items()
            for kind, line in lines.items()
        },
        "slots": {user: jobs._queue.slots(user) for user in core.accounts.names()},
        "counts": +jobs.counts,
        "inputs": core.storage._inputs,
        "halted": core.halted,
    }


class Pool:
    """Campuses north and south, each with labs a, b and c of two hosts, named as in "north-a1"."""

    def __init__(self, **settings):
        self.settings = Settings(**settings)
        self.ledger, self.now, self.checking = {}, 0.0, True
        self.restart()
        for user in ("ada", "bob"):
            self.core.accounts.set_user(UserRequest(user))
        for campus in ("north", "south"):
            self.core.members.add(Member(f"{campus}-site", Role.SITE, campus))
            for lab, number in itertools.product("abc", "12"):
                self.core.members.add(Member(f"{campus}-{lab}{number}", Role.HOST, campus, f"{campus}-{lab}"))
        self.connect("north", "south")
        for campus in ("north", "south"):
            self.report(campus, *(f"{campus}-{lab}{n}" for lab in "abc" for n in "12"))

    def restart(self):
        self.core = build(self.ledger, self.settings, self.now)
        self.links, self.routes, self.seen, self.mail, self.closed, self.stamp = {}, {}, {}, [], [], None

    def flush(self):
        batches = self.core.drain()
        for batch in batches:
            commit(self.ledger, batch.writes)
            self.closed += batch.closes
            for link, message in batch.messages:
                self._deliver(link, msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=site.ToSite))
        if self.checking:
            assert durable_state(build(self.ledger)) == durable_state(self.core)
        return batches

    def _deliver(self, link, message):
        if isinstance(message, site.Roster):
            self.roster = message
            self.routes.update(
                {each.campus: (link, each.generation) for each in message.postings if each.yours}
            )
            return
        assert self.routes[message.campus] == (link, message.generation), "a roster must come first"
        self.stamp = message.stamp
        for item in message.items:
            self.mail.append((message.campus, item))
            if isinstance(item, site.Assign):
                self.seen[message.campus] = 0
            elif isinstance(item, site.JobNews):
                self.seen[message.campus] += item.dispatched

    def take_mail(self, kind):
        mail, self.mail = self.mail, []
        return [(campus, item) for campus, item in mail if isinstance(item, kind)]

    def wait(self, seconds):
        self.now += seconds
        self.core.set_time(self.now, self.now)
        self.core.tick()
        self.flush()

    def connect(self, *campuses, stamp=None):
        for campus in campuses:
            self.links[campus] = self.core.sites.connect(
                f"{campus}-site", site.SiteHello(f"{campus}:1", stamp, has_relay=True)
            )
        self.flush()

    def disconnect(self, campus):
        self.core.sites.disconnect(self.links.pop(campus))
        self.flush()

    def say(self, campus, *items):
        link, generation = self.routes[campus]
        self.core.sites.receive(link, site.FromCampus(campus, generation, items))
        return self.flush()

    def report(self, campus, *hosts, state=HostState.READY, offer=OFFER, slots=None):
        room = Room(offer.slots if slots is None else slots, offer.total)
        lines = tuple(HostInfo(host, campus, host[:-1], state, offer=offer, room=room) for host in hosts)
        self.say(campus, site.Directory(lines))

    def open(self, campus, openings, restores=0, link_use=None):
        """Returns the jobs that are dispatched in answer."""
        self.mail.clear()
        self.say(campus, site.Load(openings, self.seen[campus], restores, link_use or {}))
        jobs = self.dispatched()
        if len(jobs) == MOST_UNSEEN < openings:  # a controller reports again once it has seen them
            jobs += self.open(campus, openings - len(jobs), restores, link_use)
        return jobs

    def dispatched(self):
        return [news.record.id for _, news in self.take_mail(site.JobNews) if news.dispatched]

    def submit(self, user="ada", key=None, **spec):
        job = self.core.admission.submit(user, SubmitRequest(JobSpec(("work",), **spec), key)).id
        self.flush()
        return job

    def record(self, job):
        return self.core.storage.record(job)

    def status(self, job):
        return self.core.reports.status(
            self.core._jobs.numbered(int(job.partition(".")[0])).submission.user, job
        )

    def change(self, job, action, campus=None, version=None):
        """Returns the refusal, or "" if the change was applied."""
        self.flush()
        before = self.record(job)
        campus, version = campus or before.campus, before.version if version is None else version
        start = len(self.mail)
        self.say(campus, site.Change(job, version, action))
        [answer] = [item for to, item in self.mail[start:] if to == campus and item.answers == version]
        if answer.refusal:
            assert answer.record == self.record(job) == before
        else:
            assert answer.record.version == version + 1
        return answer.refusal

    def claim(self, job, host, on_trial=False, ticket=None, ran_seconds=0.0):
        origin = self.record(job).checkpoint
        return self.change(
            job, site.Claim(host, ticket or f"t{next(_unique)}", origin, on_trial, ran_seconds, "silent")
        )

    def running(self, host="north-a1", **spec):
        job = self.submit(**spec)
        assert self.open("north", 1) == [job]
        assert not self.claim(job, host)
        return job

    def proposal(self, job, written=10, **changes):
        record = self.record(job)
        before = record.output.stdout
        after = Head(before.length + written, f"head{before.length + written}") if written else before
        receipts = (SIGNER.segment(job, Stream.STDOUT, before, after),) if written else ()
        checkpoint = Checkpoint(record.epoch, (record.checkpoint.number if record.saved else 0) + 1, "root")
        return replace(Proposal(checkpoint, Output(after), receipts, 100, 10, 0.01, 5.0), **changes)

    def save(self, job, holders=("north-b1", "north-c1"), **proposal):
        return self.change(job, site.Save(self.proposal(job, **proposal), holders))

    def end(self, job, cause=Cause.EXITED, code=0, last_resort=False, **ending):
        proposal = self.proposal(job)
        ending = replace(Ending(Outcome(cause, code), proposal.output, proposal.receipts), **ending)
        return self.change(job, site.End(self.record(job).epoch, ending, 7.0, last_resort))
