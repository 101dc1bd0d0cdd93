"""The one record of failures, for hosts, labs and jobs. See "Health" in docs/scheduling.md.

A failure is at first evidence only against the pair of a job and a host, and that job backs off from that
host. It becomes the host's fault when the host says so, or when the job then does well elsewhere. It becomes
the job's fault when it repeats in several labs.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from enum import Enum, auto
from math import inf
from typing import NamedTuple

from tidepool.model.host_messages import InstanceReport, TransferFault
from tidepool.model.ids import HostName, JobId, Ticket, UserName, submission_of
from tidepool.model.job import Cause, Outcome
from tidepool.model.reasons import HostReason
from tidepool.policy.tuning import Tuning
from tidepool.site.clock import Clock
from tidepool.site.fleet import Fleet, Host, Lab
from tidepool.site.job import Job

REPEATED = 3  # so many failures with no success between them are a pattern
PERSISTENT = 6  # and so many will not go away
MOST_DOUBLINGS = 20
START_SECONDS = 1.0
MILD_BACKOFF_SECONDS = 60.0  # at most, for a job that saved first, was refused, or failed by its own fault
_SOURCES_FAULTS = (TransferFault.BAD_SOURCE, TransferFault.NO_BASE)
FAILS_JOBS = "Jobs that run elsewhere fail here, so it is rested and will be tried again"


class Kind(Enum):
    NO_ROOM = auto()  # lost or refused: never the job's fault, and the host's own reports show its state
    INPUTS = auto()  # its inputs cannot be had, which no host is to blame for
    SET_UP = auto()  # the host could not make or keep a sandbox
    START = auto()  # a program is missing, on this host or on all
    EXIT = auto()  # it failed or was killed


# In how many labs each kind must be met before the job is blamed, if the pool has so many.
LABS_TO_BLAME = {Kind.INPUTS: 6, Kind.SET_UP: 6, Kind.START: 3, Kind.EXIT: 2}


@dataclass(slots=True)
class Failure:
    user: UserName
    host: Host
    ticket: Ticket
    kind: Kind
    outcome: Outcome
    at: float
    ran_seconds: float
    unsaved_seconds: float  # which the next instance must run to get as far
    is_new: bool  # it is not the failure before it over again
    is_hosts_fault: bool = False  # the job has since done well elsewhere


@dataclass(slots=True)
class _JobHealth:
    touched_at: float
    failures: dict[Host, Failure] = field(default_factory=dict)  # the latest on each, since it last did well
    first_at: float = inf
    counts: dict[Host | Lab, int] = field(default_factory=dict)  # of those failures
    until: dict[Host | Lab, float] = field(default_factory=dict)
    exits: int = 0  # in all. One that fails again and again says little about any host.
    recent_exits: int = 0  # since it last did well
    reprieved_epoch: int = 0  # it would have failed then, had its array not worked on other hosts
    breaks: int = 0  # of its transfers, since one arrived
    broke_at: dict[tuple[Host, Host], float] = field(default_factory=dict)  # by source and target
    unreachable: dict[Host, Host] = field(default_factory=dict)  # and who dialled each, since its last save
    full: set[Host] = field(default_factory=set)  # they had no room for its copy, since its last save


@dataclass(slots=True)
class _HostHealth:
    accused: dict[JobId, Failure] = field(default_factory=dict)  # by the jobs that failed on it
    strikes: int = 0  # quarantines in a row

    @property
    def convictions(self) -> int:
        return sum(each.is_hosts_fault for each in self.accused.values())


@dataclass(slots=True)
class _LabHealth:
    first_at: float
    convicted: set[Host] = field(default_factory=set)  # since any of its hosts did well
    strikes: int = 0
    until: float = -inf


@dataclass(slots=True)
class _ArrayHealth:
    touched_at: float = 0.0
    good: set[Host] = field(default_factory=set)
    bad: set[Host] = field(default_factory=set)  # its program failed there
    starts: dict[Host, float] = field(default_factory=dict)  # its last start there counts as good from then
    unstarted: set[JobId] = field(default_factory=set)  # its jobs that have failed to start somewhere

    def mostly_fails_to_start(self, array: JobId) -> bool:
        """If more of its jobs run than have failed to, the commands of those are likelier at fault."""
        holdings = (each for host in self.starts for each in host.holdings.values() if each.instance)
        running = sum(
            submission_of(each.job) == array and each.job not in self.unstarted for each in holdings
        )
        return len(self.unstarted) > max(running, 1)

    @property
    def has_rare_needs(self) -> bool:
        """It works on few hosts, which are odd ones in their labs, or else in few labs."""
        good, bad = ({host.lab for host in hosts} for hosts in (self.good, self.bad))
        if len(bad - good) >= LABS_TO_BLAME[Kind.START] and len(bad - good) > len(good):
            return True  # so many labs would blame a single job, too
        is_odd = good <= bad or len(bad) > REPEATED * len(good)
        return is_odd and len(self.bad) > REPEATED * len(self.good)


class _Quarantine(NamedTuple):
    until: float
    why: str
    code: str = ""
    is_for_failures: bool = False  # of jobs, which may yet prove to be those jobs' own


class Health:
    def __init__(self, clock: Clock, fleet: Fleet, tuning: Tuning) -> None:
        self._clock = clock
        self._fleet = fleet
        self._tuning = tuning
        self._jobs: dict[JobId, _JobHealth] = {}  # it outlasts a job's return to the queue
        self._hosts: dict[Host, _HostHealth] = {}
        self._arrays: dict[JobId, _ArrayHealth] = {}  # a lone job counts as one too
        self._served: dict[Host, dict[JobId, float]] = {}  # when each ran its last two submissions
        self._labs: dict[Lab, _LabHealth] = {}
        self._quarantined: dict[Host, _Quarantine] = {}
        self._changed: dict[Host, None] = {}
        self._no_moves_until: dict[tuple[JobId, HostName], float] = {}  # kept when the job leaves the campus

    # Hosts and labs

    def quarantine_reason(self, host: Host) -> tuple[str, str] | None:
        """In words, and as a code."""
        return (it.why, it.code) if (it := self._quarantined.get(host)) else None

    def take_changed(self) -> Iterable[Host]:
        """The hosts that have gone into quarantine or come out of it since the last call."""
        if not self._changed:
            return ()
        changed, self._changed = self._changed, {}
        return changed

    def host_admitted_fault(self, host: Host, detail: str) -> None:
        self._quarantine(host, f"{HostReason.FAILED_A_START.words}: {detail}", HostReason.FAILED_A_START)

    def expire(self) -> None:
        """The next job that a released host gets is its probe."""
        for host in [host for host, each in self._quarantined.items() if each.until <= self._clock.now]:
            self._release(host)
        self._no_moves_until = {key: at for key, at in self._no_moves_until.items() if at > self._clock.now}
        stale = self._clock.now - self._tuning.longest_quarantine_seconds
        for job in [job for job, known in self._jobs.items() if known.touched_at < stale]:
            del self._jobs[job]
        self._arrays = {array: each for array, each in self._arrays.items() if each.touched_at >= stale}
        for known in self._hosts.values():
            known.accused = {job: each for job, each in known.accused.items() if each.at >= stale}

    # Where a job should not go

    def avoids(self, job: Job, host: Host) -> bool:
        known, now = self._jobs.get(job.id), self._clock.now
        return known is not None and (
            known.until.get(host, -inf) > now
            or (known.until.get(host.lab, -inf) > now and not self._may_be_sound(host, known))
        )

    def _may_be_sound(self, host: Host, known: _JobHealth) -> bool:
        """A host that admits a fault says nothing of its neighbours, and each is quickly tried once."""
        if host in self._hosts or host in known.failures or host.lab not in known.counts:
            return False
        there = (each for each in known.failures.values() if each.host.lab is host.lab)
        return all(each.outcome.cause is Cause.HOST_FAULT for each in there)

    def note_failed_restores(self, job: Job) -> None:
        """Call it when the job gets a runner, whose first save will take them out of the record."""
        for name in job.record.failed_restores:
            self._no_moves_until[job.id, name] = self._clock.now + self._tuning.stay_seconds

    def bars_move(self, job: Job, host: Host) -> bool:
        return self._no_moves_until.get((job.id, host.name), -inf) > self._clock.now

    def retry_at(self, job: Job) -> float:
        """When it next stops avoiding a host."""
        known = self._jobs.get(job.id)
        return min((at for at in known.until.values() if at > self._clock.now), default=inf) if known else inf

    def back_off(self, job: Job, host: Host, seconds: float) -> None:
        """For a passing trouble, which is evidence of nothing."""
        until = self._of(job).until
        until[host] = max(until.get(host, -inf), self._clock.now + seconds)

    def failed_on(self, job: Job) -> list[Host]:
        """Since it last did well. The ledger remembers some that an earlier controller saw."""
        known = self._jobs.get(job.id)
        recorded = (self._fleet.hosts[name] for name in job.record.faults)
        return list(dict.fromkeys((*recorded, *(known.failures if known else ()))))

    def times_failed_on(self, job: Job, host: Host) -> int:
        """A failed start or restore counts for more, as its cause stays, while a host's trouble passes."""
        known = self._jobs.get(job.id)
        if known is None or host not in known.failures:
            return 0
        last = known.failures[host]
        will_repeat = last.kind is Kind.START or last.outcome.cause is Cause.CANNOT_RESTORE
        return known.counts.get(host, 0) + REPEATED * will_repeat

    def last_failure(self, job: Job) -> Failure | None:
        known = self._jobs.get(job.id)
        return max(known.failures.values(), key=lambda each: each.at, default=None) if known else None

    def has_untried_host(self, job: Job) -> bool:
        """Outside the labs where its failures are a pattern."""
        tried = self.failed_on(job)
        closed = {lab for lab, count in Counter(host.lab for host in tried).items() if count >= REPEATED}
        closed |= self._closed_labs(job)
        return any(host not in tried and host.lab not in closed for host in self._eligible(job))

    def has_failed_everywhere(self, job: Job, outcome: Outcome) -> bool:
        """In that way. A host that has only just left may be back soon."""
        kind = _kind_of(outcome, started=True)
        alike = {
            *self._recorded(job, kind),
            *(each.host for each in self._failures(job) if each.kind is kind),
        }
        return alike.issuperset(self._within_reach(job))

    def bars_faults(self, job: Job) -> bool:
        """Whether it waits for an untried host, rather than go back to one where it failed."""
        last = self.last_failure(job)
        is_fresh = last is not None and not self._clock.reached(last.at + self._tuning.second_opinion_seconds)
        return is_fresh and self.has_untried_host(job) and not self.labs_to_return_to(job)

    def spent_labs(self, job: Job) -> set[Lab]:
        """Where one more failure would settle nothing, since another lab's word is awaited."""
        record = job.record
        has_exited = record.faults_until > 0 and bool(self._recorded(job, Kind.EXIT))
        labs = {self._fleet.hosts[name].lab for name in record.faults}
        if not (has_exited or (len(record.faults) >= PERSISTENT and len(labs) == 1)):
            return set()
        if self.labs_to_return_to(job):
            return set()
        useless = labs | self._closed_labs(job) | self._labs.keys()
        hosts = (host for host in self._within_reach(job) if host.takes_more or self._failures(job))
        return labs if any(host.lab not in useless for host in hosts) else set()

    def last_resorts(self, job: Job) -> set[Host] | None:
        """The only hosts that it may go to, if it awaits the word of one where its array works."""
        known, last = self._jobs.get(job.id), self.last_failure(job)
        if not (known and last and known.reprieved_epoch and (hosts := self._works_on(job, last.kind))):
            return None
        return {host for host, at in hosts.items() if self._clock.reached(at)}

    def labs_to_return_to(self, job: Job) -> set[Lab]:
        """If it has failed at two different points, an upgrade may be going from lab to lab.

        That has then been through the labs where the job failed, and is yet to come to the others.
        """
        last = self.last_failure(job)
        if not (last and last.is_new and last.outcome.cause is Cause.EXITED):
            return set()
        return {each.host.lab for each in self._failures(job) if each.kind is Kind.EXIT}

    # Instances

    def started(self, job: Job, host: Host) -> None:
        served, submission = self._served.setdefault(host, {}), submission_of(job.id)
        served[submission] = self._clock.now
        if len(served) > 2:
            del served[min(served, key=served.__getitem__)]
        if submission != job.id:
            self._array_of(job).starts.setdefault(host, self._clock.now + self._tuning.proof_seconds)

    def failed(self, job: Job, host: Host, instance: InstanceReport, outcome: Outcome) -> None:
        """A candidate or an instance came to nothing."""
        if outcome.cause is Cause.LOST and outcome.footprint > job.record.footprint:
            return  # it only starts again with more memory, and a new job would take its slot meanwhile
        kind, tuning = _kind_of(outcome, started=instance.epoch > 0), self._tuning
        if kind is None or (kind is Kind.NO_ROOM and instance.ran_seconds > tuning.cheap_rerun_seconds):
            self.back_off(job, host, tuning.backoff_seconds)
            return
        known = self._of(job)
        if host in known.failures and known.failures[host].ticket == instance.ticket:
            return
        if outcome.cause is Cause.CANNOT_RESTORE:
            self._recall_restores(job, known, outcome)
        saved, last, ran = job.record.saved, self.last_failure(job), instance.ran_seconds
        own_save = saved if kind is Kind.EXIT and saved and saved.checkpoint.epoch == instance.epoch else None
        kept = own_save.ran_seconds if own_save else 0.0
        is_new = last is not None and self._is_unlike(last, ran, kept)
        failure = known.failures[host] = Failure(
            job.record.user, host, instance.ticket, kind, outcome, self._clock.now, ran, ran - kept, is_new
        )
        known.first_at = min(known.first_at, self._clock.now)
        known.exits += kind is Kind.EXIT
        known.recent_exits += kind is Kind.EXIT
        self._count(job, host, MILD_BACKOFF_SECONDS if own_save or outcome.cause is Cause.NO_ROOM else inf)
        if kind in (Kind.SET_UP, Kind.START, Kind.EXIT) and not own_save:
            self._hosts.setdefault(host, _HostHealth()).accused[job.id] = failure
            if kind is not Kind.SET_UP:
                self._array_of(job).bad.add(host)
            if kind is Kind.START:
                self._served.get(host, {}).pop(submission_of(job.id), None)
                self._array_of(job).starts.pop(host, None)
                self._array_of(job).unstarted.add(job.id)

    def ran_well(self, job: Job, host: Host) -> None:
        """Its instance there has succeeded, or has run for `proof_seconds`."""
        if record := self._hosts.get(host):
            # A host may lack only what one user's programs need.
            record.accused = {k: each for k, each in record.accused.items() if each.user != job.record.user}
            record.strikes = 0
            if not record.accused:
                del self._hosts[host]
        self._labs.pop(host.lab, None)
        self._release(host)
        if failures := [each for each in self._failures(job) if each.host is not host]:
            (array := self._array_of(job)).good.add(host)
            array.bad.discard(host)
            if array.has_rare_needs:
                self._acquit(submission_of(job.id), array.bad)
        self._convict(job, failures)

    def awaits_proof(self, job: Job, host: Host) -> bool:
        """Whether anything is held against the job, the host or its lab."""
        return host in self._hosts or host.lab in self._labs or bool(self._failures(job))

    def proof_seconds(self, job: Job, host: Host) -> float:
        """How long an instance must run to show that job and host work: well past where either failed."""
        on_host = self._hosts[host].accused.values() if host in self._hosts else ()
        longest = max((each.ran_seconds for each in (*self._failures(job), *on_host)), default=0.0)
        return 2 * longest + self._tuning.proof_seconds

    def left_campus(self, job: Job) -> None:
        """Another campus has set it up, and this one will hear no more of it. Its restore may yet fail."""
        failures = (each for each in self._failures(job) if each.outcome.cause is Cause.HOST_FAULT)
        self._convict(job, failures)

    def doubts_end(self, job: Job, host: Host, outcome: Outcome) -> bool:
        """Whether that host's word is too little for the job to fail on. Call `failed` first."""
        kind, record = _kind_of(outcome, started=True), job.record
        if kind not in (Kind.START, Kind.EXIT) or (record.saved and record.saved.end):
            return False
        assert kind is not None
        if self._needs_more_hosts(job, host, kind, outcome):
            return True
        known = self._of(job)
        if not known.reprieved_epoch and self._works_on(job, kind):
            known.reprieved_epoch = record.epoch
        return known.reprieved_epoch == record.epoch

    def _works_on(self, job: Job, kind: Kind) -> dict[Host, float]:
        """The untried hosts that have what its array needs, and from when that is certain."""
        array = self._arrays.get(submission_of(job.id))
        if array is None or submission_of(job.id) == job.id:
            return {}
        tried = self.failed_on(job)
        is_missing = kind is Kind.START and array.mostly_fails_to_start(submission_of(job.id))
        hosts = array.starts if is_missing else {}
        if kind is Kind.EXIT and array.good.isdisjoint(tried) and array.has_rare_needs:
            hosts = dict.fromkeys(array.good, -inf)
        lately = self._clock.now - self._tuning.cheap_rerun_seconds
        return {
            host: at
            for host, at in hosts.items()
            if host not in tried and job.could_run_on(host) and not (host.drained or host.is_revoked)
            if host.takes_more or host.since > lately
        }

    def _needs_more_hosts(self, job: Job, host: Host, kind: Kind, outcome: Outcome) -> bool:
        seen = [*self._recorded(job, kind), host]
        if self.labs_to_return_to(job) and len({each.lab for each in seen}) == len(seen) < PERSISTENT:
            return True  # until one lab has seen it fail twice
        if self.has_failed_everywhere(job, outcome):
            return False
        known = self._hosts.get(host) or _HostHealth()
        if known.convictions:
            return True
        failed_hosts, eligible = set(seen), self._within_reach(job)
        if kind is Kind.EXIT and outcome.cause is not Cause.KILLED:
            # A plain exit is seldom a host's fault, so it gets only a second opinion, from one lab.
            if len(seen) == 1:
                return self._wants_second_lab(job, host, eligible)
            closed = self._closed_labs(job)
            eligible = [each for each in eligible if each is host or each.lab not in closed]
        elif len(seen) >= PERSISTENT:  # the hosts that it has still not got to may be of no use to it
            labs = {each.lab for each in failed_hosts}
            broken = self._closed_labs(job) & {
                f.host.lab for f in self._failures(job) if f.kind is Kind.SET_UP
            }
            return len(labs) < min(2, len(labs | {each.lab for each in eligible} - broken))
        return not self._are_enough(failed_hosts, LABS_TO_BLAME[kind], eligible)

    def _wants_second_lab(self, job: Job, host: Host, eligible: list[Host]) -> bool:
        """While the other labs are drained or off, its retries come first, and their word last."""
        others = [each for each in eligible if each.lab is not host.lab]
        exits = (each for each in self._failures(job) if each.kind is Kind.EXIT)
        if not others or any(each.host.lab is not host.lab for each in exits):
            return self._jobs[job.id].recent_exits <= 1
        has_retries = job.record.failures < job.spec.retries
        return not has_retries or any(each.in_touch and not each.drained for each in others)

    def cannot_be_set_up(self, job: Job) -> bool:
        """Whether the job is to blame, and not the hosts."""
        last = self.last_failure(job)
        if last is None or last.kind not in (Kind.SET_UP, Kind.INPUTS):
            return False
        failed_hosts = {each.host for each in self._failures(job) if each.kind is last.kind}
        if last.kind is Kind.INPUTS:
            if self._clock.now < self._jobs[job.id].first_at + self._tuning.outlasts_failover_seconds:
                return False
        elif (
            len(failed_hosts) < 2
            or sum(self._jobs[job.id].counts[h] for h in failed_hosts) < LABS_TO_BLAME[last.kind]
        ):
            return False  # in a small pool, the same hosts must fail it again
        # A sound lab may only be switched off for the night.
        eligible = list(self._eligible(job, away_since=self._clock.now - self._tuning.overnight_seconds))
        if failed_hosts.issuperset(eligible):
            return True
        untried = {host.name for host in eligible if host not in failed_hosts}
        saved = job.record.saved  # 0.5.1 did not say which of its former holders took it
        rehearsers = [saved.taken_on] if saved and saved.taken_on else job.record.former_holders
        if last.outcome.cause is Cause.CANNOT_RESTORE and untried.intersection(rehearsers):
            return False
        return self._are_enough(failed_hosts, LABS_TO_BLAME[last.kind], eligible)

    def blame(self, job: Job) -> None:
        """It fails everywhere, so its failures say nothing against the hosts."""
        for host in self.failed_on(job):
            if known := self._hosts.get(host):
                known.accused.pop(job.id, None)
                if not known.convictions:
                    known.strikes = 0
                    self._release(host)
        self.forget(job)

    def retried(self, job: Job) -> None:
        """Failures that have cost it a retry were its own, so it need not keep away from those hosts."""
        if (last := self.last_failure(job)) and last.kind is Kind.START:
            self.forget(job)
        elif known := self._jobs.get(job.id):
            self._ease_backoffs(known)

    def _ease_backoffs(self, known: _JobHealth) -> None:
        for place in known.counts:
            known.until[place] = min(known.until.get(place, -inf), self._clock.now + MILD_BACKOFF_SECONDS)

    def forget(self, job: Job) -> None:
        self._jobs.pop(job.id, None)

    # Transfers

    def transfer_failed(
        self, job: Job, source: Host, target: Host, fault: TransferFault, sources: Iterable[Host]
    ) -> None:
        """`sources` are all the hosts that could send it."""
        known, seconds = self._of(job), self._tuning.transfer_backoff_seconds
        known.breaks += 1
        if fault is TransferFault.BROKEN and known.breaks < REPEATED:
            return  # it resumes, so the same pair is worth another try
        if fault in (TransferFault.BROKEN, TransferFault.UNREACHABLE):
            untried = [each for each in sources if self.broke_at(job, each, target) == -inf]
            known.broke_at[source, target] = self._clock.now
            if source in untried and len(untried) > 1:
                return  # it may only be the way between these two
        suspect, other = (source, target) if fault in _SOURCES_FAULTS else (target, source)
        self.back_off(job, suspect, seconds)
        if fault is TransferFault.FULL:
            known.full.add(target)
        else:  # either end may be to blame, so try others for both
            self.back_off(job, other, self._tuning.backoff_seconds)
        if fault is TransferFault.UNREACHABLE:
            dialled, dialler = (target, source) if target.address else (source, target)
            known.unreachable[dialled] = dialler
            if sum(each.lab is target.lab for each in known.unreachable) >= REPEATED:
                known.until[target.lab] = self._clock.now + seconds

    def broke_at(self, job: Job, source: Host, target: Host) -> float:
        """When a transfer between the two last failed, if it did lately."""
        known = self._jobs.get(job.id)
        at = known.broke_at.get((source, target), -inf) if known else -inf
        return at if self._clock.now < at + self._tuning.longest_backoff_seconds else -inf

    def transfer_arrived(self, job: Job, target: Host) -> None:
        if known := self._jobs.get(job.id):
            known.breaks = 0
            known.unreachable.pop(target, None)

    def saved(self, job: Job) -> None:
        if known := self._jobs.get(job.id):
            known.unreachable.clear()
            known.full.clear()

    def was_full(self, job: Job, host: Host) -> bool:
        return job.id in self._jobs and host in self._jobs[job.id].full

    def unreachable(self, job: Job) -> dict[Host, Host]:
        """The hosts that are in touch with us but did not answer a peer, and that peer."""
        known = self._jobs.get(job.id)
        return {host: peer for host, peer in known.unreachable.items() if host.in_touch} if known else {}

    def _of(self, job: Job) -> _JobHealth:
        known = self._jobs.setdefault(job.id, _JobHealth(self._clock.now))
        known.touched_at = self._clock.now
        return known

    def _array_of(self, job: Job) -> _ArrayHealth:
        if (known := self._arrays.get(array := submission_of(job.id))) is None:
            known = self._arrays[array] = _ArrayHealth()
        known.touched_at = self._clock.now
        return known

    def _acquit(self, array: JobId, hosts: set[Host]) -> None:
        """Of failing that array's program."""
        for host in hosts & self._hosts.keys():
            known = self._hosts[host]
            known.accused = {
                job: each
                for job, each in known.accused.items()
                if submission_of(job) != array or each.kind is Kind.SET_UP
            }
        for host, quarantine in list(self._quarantined.items()):
            if host in hosts and quarantine.is_for_failures and not self._is_convicted(host):
                self._release(host)
        for lab, health in list(self._labs.items()):
            if health.convicted <= hosts and not any(map(self._is_convicted, health.convicted)):
                del self._labs[lab]
                for host in lab.hosts:
                    self._release(host)

    def _is_convicted(self, host: Host) -> bool:
        return host in self._hosts and self._hosts[host].convictions > 0

    def _failures(self, job: Job) -> list[Failure]:
        known = self._jobs.get(job.id)
        return list(known.failures.values()) if known else []

    def _is_unlike(self, last: Failure, ran: float, kept: float) -> bool:
        """Whether the next instance saved beyond where that one failed, or failed far sooner or later."""
        had_begun = last.unsaved_seconds < last.ran_seconds or last.ran_seconds > self._tuning.proof_seconds
        sooner, later = sorted((ran, last.unsaved_seconds))
        is_elsewhere = kept > last.unsaved_seconds or later > 2 * sooner + START_SECONDS
        return last.kind is Kind.EXIT and had_begun and is_elsewhere

    def _closed_labs(self, job: Job) -> set[Lab]:
        """Those that have failed it again and again, and never got as far as starting it."""
        failures = self._failures(job)
        started = {each.host.lab for each in failures if each.kind in (Kind.START, Kind.EXIT)}
        labs = {each.host.lab for each in failures} - started
        return {lab for lab in labs if self._jobs[job.id].counts[lab] >= REPEATED}

    def _count(self, job: Job, host: Host, most_seconds: float = inf) -> None:
        """The job backs off from the host at once, and from the lab once failures there are a pattern."""
        known, tuning = self._of(job), self._tuning
        first, longest = tuning.backoff_seconds, min(most_seconds, tuning.longest_backoff_seconds)
        on_host = known.counts[host] = known.counts.get(host, 0) + 1
        in_lab = known.counts[host.lab] = known.counts.get(host.lab, 0) + 1
        known.until[host] = self._clock.now + doubled(first, on_host, longest)
        if in_lab >= REPEATED:
            eligible = self._eligible(job, away_since=self._clock.now - tuning.overnight_seconds)
            if all(each.lab is host.lab for each in eligible):
                longest = min(longest, MILD_BACKOFF_SECONDS)  # it has nowhere else to go
            tried = sum(isinstance(each, Host) and each.lab is host.lab for each in known.counts)
            times = min(in_lab, REPEATED * tried)  # or one host would close its lab for ever longer
            known.until[host.lab] = self._clock.now + doubled(first, times, longest)

    def _recall_restores(self, job: Job, known: _JobHealth, outcome: Outcome) -> None:
        """A restore fails only once the job has gone to that host's campus, so no controller sees all."""
        for name, times in Counter(job.record.failed_restores).items():
            host = self._fleet.hosts[name]
            for _ in range(times - known.counts.get(host, 0)):
                known.failures[host] = Failure(
                    job.record.user, host, "", Kind.SET_UP, outcome, -inf, 0, 0, False
                )
                self._count(job, host)

    def _recorded(self, job: Job, kind: Kind | None) -> list[Host]:
        """A host for each failure of that kind in the ledger, which outlasts controllers and moves."""
        faults, starts = Counter(job.record.faults), Counter(job.record.failed_starts)
        names = faults & starts if kind is Kind.START else faults - starts
        return [self._fleet.hosts[name] for name in names.elements()]

    def _within_reach(self, job: Job) -> list[Host]:
        """Those that could give a second opinion soon. One that is away, drained or in use may return,
        and one that has only lately become unfit may be mended."""
        known, lately = self._jobs.get(job.id), self._clock.now - self._tuning.cheap_rerun_seconds
        is_fresh = known is None or known.first_at > lately
        fit_after = lately if is_fresh else self._clock.now
        hosts = (h for h in self._eligible(job, lately, drained_too=is_fresh) if h.unfit_since > fit_after)
        full = {
            h for h, since in job.run.clearing.items() if -inf < since <= lately and not job.has_slot_on(h)
        }
        hosts = (host for host in hosts if is_fresh or host not in full)  # of copies that have nowhere to go
        return [host for host in hosts if is_fresh or host.takes_more or not host.in_touch]

    def _eligible(self, job: Job, away_since: float = inf, *, drained_too: bool = False) -> Iterator[Host]:
        """The hosts that could run it, counting those that went out of touch after that time."""
        record = job.record
        holdings = (self._fleet.hosts[name].holdings.get(job.id) for name in record.holders)
        copy = min(
            (each.largest for each in holdings if each and each.disk),
            default=record.saved.size if record.saved else 0,
        )
        for host in self._fleet.hosts.values():
            is_there = host.in_touch or (host.since > away_since and not host.is_revoked)
            if is_there and (drained_too or not host.drained) and job.could_be_restored_on(host, copy):
                yield host

    def _are_enough(self, failed_hosts: set[Host], labs: int, eligible: Iterable[Host]) -> bool:
        """A lab with a convicted host does not count. In a pool of few labs, more hosts make up for them."""
        credible = {host for host in failed_hosts if host.lab not in self._labs}
        hosts = [host for host in eligible if host.lab not in self._labs]
        has_labs = len({host.lab for host in credible}) >= min(labs, len({host.lab for host in hosts}))
        return has_labs and len(credible) >= max(1, min(labs, len(hosts)))

    def _convict(self, job: Job, failures: Iterable[Failure]) -> None:
        for failure in failures:
            host, known = failure.host, self._hosts.get(failure.host)
            if known is None or known.accused.get(job.id) is not failure or not host.local:
                continue  # it was never accused, or has done well since
            if failure.kind is Kind.EXIT and self._jobs[job.id].exits > 1:
                continue
            failure.is_hosts_fault = True
            if failure.kind is Kind.EXIT and known.convictions < PERSISTENT - 1:
                continue  # some programs fail by chance
            if failure.kind is Kind.START and self._lacks_only_its_program(job, host):
                continue
            if failure.outcome.cause is Cause.CANNOT_RESTORE and self._has_failed_no_other(job, host):
                continue  # its limits may only be lower than that snapshot needs
            if failure.kind is not Kind.SET_UP:
                self._quarantine(
                    host, f"{FAILS_JOBS} (the last {_in_brief(failure.outcome)}).", is_for_failures=True
                )
            self._convict_lab(host, failure.at)
        if known_job := self._jobs.get(job.id):
            self._ease_backoffs(known_job)  # or it could await the word of a lab that it still avoids
            known_job.failures, known_job.counts, known_job.first_at = {}, {}, inf
            known_job.recent_exits = known_job.reprieved_epoch = 0

    def _lacks_only_its_program(self, job: Job, host: Host) -> bool:
        """The host has lately run other work, and has failed nothing but this job's array."""
        array, lately = submission_of(job.id), self._clock.now - self._tuning.longest_quarantine_seconds
        has_served = any(each != array and at > lately for each, at in self._served.get(host, {}).items())
        return array != job.id and self._has_failed_no_other(job, host) and has_served

    def _has_failed_no_other(self, job: Job, host: Host) -> bool:
        return all(submission_of(each) == submission_of(job.id) for each in self._hosts[host].accused)

    def _convict_lab(self, host: Host, failed_at: float) -> None:
        lab = host.lab
        known = self._labs.setdefault(lab, _LabHealth(failed_at))
        known.convicted.add(host)
        if len(known.convicted) < REPEATED or self._clock.now < known.until:
            return
        known.strikes += 1
        known.until = self._clock.now + self._quarantine_seconds(known.strikes + REPEATED - 1)
        why = f"{len(known.convicted)} hosts of its lab failed jobs that run elsewhere, so it is rested."
        for each in lab.hosts:
            is_idle = each.offer is not None and each.room.slots == each.offer.slots
            may_be_mended = each.since > known.first_at
            if (is_idle and not may_be_mended) or each in self._quarantined:
                own = self._quarantined.get(each, _Quarantine(self._clock.now, why))
                self._quarantined[each] = own._replace(until=max(own.until, known.until))
                self._changed[each] = None

    def _quarantine(self, host: Host, why: str, code: str = "", *, is_for_failures: bool = False) -> None:
        if host.local and host not in self._quarantined:
            known = self._hosts.setdefault(host, _HostHealth())
            known.strikes += 1
            until = self._clock.now + self._quarantine_seconds(known.strikes)
            self._quarantined[host] = _Quarantine(until, why, code, is_for_failures)
            self._changed[host] = None

    def _quarantine_seconds(self, strikes: int) -> float:
        return doubled(self._tuning.quarantine_seconds, strikes, self._tuning.longest_quarantine_seconds)

    def _release(self, host: Host) -> None:
        if self._quarantined.pop(host, None):
            self._changed[host] = None


def doubled(first: float, times: int, longest: float) -> float:
    return min(first * (1 << min(times - 1, MOST_DOUBLINGS)), longest)


def _in_brief(outcome: Outcome) -> str:
    """Anyone may read a host's reason, so it has none of the job's own words."""
    if outcome.cause is Cause.EXITED:
        return f"exited with code {outcome.exit_code}"
    return {Cause.KILLED: "was killed", Cause.CANNOT_START: "could not start"}.get(
        outcome.cause, "left no result"
    )


def _kind_of(outcome: Outcome, *, started: bool) -> Kind | None:
    match outcome.cause:
        case Cause.LOST | Cause.NO_ROOM:
            return Kind.NO_ROOM
        case Cause.HOST_FAULT | Cause.CANNOT_RESTORE:
            return Kind.SET_UP
        case Cause.CANNOT_START:
            return Kind.START if started else Kind.INPUTS
        case Cause.EXITED if outcome.exit_code == 0 or outcome.is_of_leftovers:
            return None
        case Cause.EXITED if outcome.is_failed_start:
            return Kind.START
        case Cause.EXITED | Cause.KILLED | Cause.MISSING_RESULT:
            return Kind.EXIT
        case _:
            return None
