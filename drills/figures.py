"""The figures of a run, worked out from its record alone."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from msgspec import Struct

from drills import record
from drills.eligibility import Life, eligible_times
from drills.record import Event, Json, only
from drills.scenario import Action

LINK_WINDOW_SECONDS = 10
_IN_FLIGHT_SECONDS = 0.25  # a save this soon after a server's fault may have passed that server before it
_UNFOLLOWED_SECONDS = 2.0  # a job that nobody asked for until so long after its end counts to the commit
_LEAST_IDLE_SHARE = 0.05
_FATAL = (Action.KILL, Action.POWER_OFF, Action.WIPE, Action.RECLAIM, Action.SHUT_DOWN)


class Spread(Struct, frozen=True):
    count: int
    median: float
    p99: float
    worst: float


class Stall(Struct, frozen=True):
    """Seconds from a server's fault. None if it never happened."""

    fault: str
    submission: float | None
    save: float | None
    had_jobs: bool = True  # on the campuses that it hit or not yet placed, then or later


class Restart(Struct, frozen=True):
    job: str
    fault: str  # empty if there was none on its host
    stopped: float
    again: float


class LinkUse(Struct, frozen=True):
    link: str  # a campus or a lab
    since: float
    until: float
    share: float  # of its budget, in the busier direction


class Figures(Struct, frozen=True):
    jobs: int
    withdrawn: int
    problems: list[str]  # the run passes only if there are none
    lost_time: float  # the mean, by job hours
    lost_time_by_job: Spread | None
    lost_time_by_class: dict[str, float]
    goodput: float
    uplink_bytes_a_job_hour: float | None
    saves: int
    restores: int
    unprovoked_restores: int  # of instances whose host was under no fault
    stranded: int
    running_again: dict[str, Spread]  # by the fault that ended the instance
    stalls: list[Stall]
    peak_link_use: dict[str, float]  # by campus or lab, as a share of its budget
    saturated_seconds: float  # for which the machine had next to no idle CPU


@dataclass
class _Job:
    kind: str
    length: float
    submitted: float
    started: float = math.inf
    ended: float = math.inf  # when a follower saw it
    eligible: float = math.inf
    withdrawn: bool = False
    answer: record.Answer | None = None
    views: list[Json] = field(default_factory=list)
    instances: list[Json] = field(default_factory=list)  # without the trials that came to nothing

    @property
    def is_right(self) -> bool:
        return self.answer is not None and not self.answer.problem

    @property
    def lost(self) -> float:
        return 1 - self.length / (self.ended - self.eligible) if self.is_right else 1.0

    def worked_by(self, cutoff: float) -> float:
        if not self.answer or self.answer.problem:
            return 0.0
        if self.answer.worked is not None:
            return self.answer.worked
        return self.length * min(1, max(0, (cutoff - self.started) / (self.ended - self.started)))


def figures_of(events: list[Event]) -> Figures:
    (begin,) = only(record.Begin, events)
    everyone = _jobs(events)
    _mark_eligible(list(everyone.values()), only(record.Lent, events))
    jobs = {name: job for name, job in everyone.items() if not job.withdrawn}
    kinds = sorted({job.kind for job in jobs.values()})
    kept = sum(job.length for job in jobs.values() if job.is_right)
    cutoff = min(begin.at + begin.duration, events[-1].at)
    links = only(record.Links, events)
    campuses = {node.campus for node in begin.nodes}
    crossed = sum(links[-1].bytes[name][0] - links[0].bytes[name][0] for name in campuses) if links else 0
    delays: defaultdict[str, list[float]] = defaultdict(list)
    for restart in restarts(events):
        delays[restart.fault].append(restart.again - restart.stopped)
    return Figures(
        jobs=len(jobs),
        withdrawn=len(everyone) - len(jobs),
        problems=_problems(jobs, events),
        lost_time=_lost_time(list(jobs.values())),
        lost_time_by_job=spread_of([job.lost for job in jobs.values()]) if jobs else None,
        lost_time_by_class={kind: _lost_time([j for j in jobs.values() if j.kind == kind]) for kind in kinds},
        goodput=sum(job.worked_by(cutoff) for job in jobs.values()) / _lent_seconds(events, cutoff),
        uplink_bytes_a_job_hour=crossed / kept * 3600 if links and kept else None,
        saves=sum(max((view["saved_checkpoint"] for view in job.views), default=0) for job in jobs.values()),
        restores=sum(map(len, delays.values())),
        unprovoked_restores=len(delays.get("", ())),
        stranded=sum(_times_stranded(job) for job in jobs.values()),
        running_again={fault: spread_of(seconds) for fault, seconds in sorted(delays.items()) if fault},
        stalls=_stalls(begin, events),
        peak_link_use=_peak_link_use(begin, links),
        saturated_seconds=_saturated_seconds(only(record.Cores, events)),
    )


def _jobs(events: list[Event]) -> dict[str, _Job]:
    jobs: dict[str, _Job] = {}
    for event in events:
        match event:
            case record.Submit(id=str()):
                jobs |= {
                    id: _Job(event.kind, task.length, event.at)
                    for id, task in zip(event.jobs, event.tasks, strict=True)
                }
            case record.Status():
                job = jobs[event.job]
                job.views.append(event.view)
                job.submitted = min(job.submitted, event.view["submitted_at"])
                if event.view["started_at"] is not None:
                    job.started = min(job.started, event.view["started_at"])
            case record.Output(final=True):
                job = jobs[event.job]
                over = job.views[-1].get("ended_at") if job.views else None
                is_unfollowed = over and not event.is_awaited and event.sent > over + _UNFOLLOWED_SECONDS
                job.ended = min(job.ended, over if over and is_unfollowed else event.at)
            case record.History():
                jobs[event.job].instances = [each for each in event.instances if not each["on_trial"]]
            case record.Withdraw():
                jobs[event.job].withdrawn = True
            case record.Answer():
                jobs[event.job].answer = event
    return jobs


def _lost_time(jobs: list[_Job]) -> float:
    hours = sum(job.length for job in jobs)
    return sum(job.length * job.lost for job in jobs) / hours if hours else 1.0


def _mark_eligible(jobs: list[_Job], lent: list[record.Lent]) -> None:
    lives = [Life(job.submitted, job.started, job.ended) for job in jobs]
    for job, at in zip(
        jobs, eligible_times(lives, [(change.at, change.slots) for change in lent]), strict=True
    ):
        job.eligible = at


def _problems(jobs: dict[str, _Job], events: list[Event]) -> list[str]:
    crashes = [crash for crash in only(record.Crash, events) if not crash.lost_its_vault]
    problems = [f"{crash.node} ended by itself, with {crash.code}" for crash in crashes]
    problems += [f"{each.node} logged: {each.line}" for each in only(record.Erred, events)]
    for name, job in jobs.items():
        if job.answer is None:
            last = job.views[-1] if job.views else {"state": "unseen", "reason": ""}
            problems.append(f"{name} was not done in time. It was {last['state']}: {last['reason']}")
        elif job.answer.problem:
            problems.append(f"{name}: {job.answer.problem}")
    submissions = only(record.Submit, events)
    unanswered = {each.key for each in submissions} - {each.key for each in submissions if each.id}
    problems += [f"submission {key} was never acknowledged" for key in sorted(unanswered)]
    if not isinstance(events[-1], record.End):
        problems.append("the run was cut short")
    return problems if jobs else [*problems, "no job was acknowledged"]


def _lent_seconds(events: list[Event], cutoff: float) -> float:
    changes = [change for change in only(record.Lent, events) if change.at <= cutoff]
    ends = [change.at for change in changes[1:]] + [cutoff]
    return (
        sum(change.slots * (end - change.at) for change, end in zip(changes, ends, strict=True)) or math.inf
    )


def _times_stranded(job: _Job) -> int:
    return [state for state, _ in itertools.groupby(view["state"] for view in job.views)].count("stranded")


def restarts(events: list[Event]) -> Iterator[Restart]:
    by_host: defaultdict[str, list[record.Fault]] = defaultdict(list)
    for fault in only(record.Fault, events):
        for node in fault.nodes if fault.begins and fault.action is not Action.START else ():
            by_host[node].append(fault)
    for name, job in _jobs(events).items():
        for lost, following in itertools.pairwise([] if job.withdrawn else job.instances):
            own_word = job.answer.starts.get(following["epoch"]) if job.answer else None
            again: float = own_word or following["started_at"]
            hits = [each for each in by_host[lost["host"]] if lost["started_at"] <= each.at <= again]
            if blamed := [each for each in hits if each.action in _FATAL][:1] or hits[-1:]:
                yield Restart(name, _name(blamed[0]), blamed[0].at, again)
            else:
                yield Restart(name, "", lost["ended_at"] or again, again)


def _stalls(begin: record.Begin, events: list[Event]) -> list[Stall]:
    nodes = {node.name: node for node in begin.nodes}
    statuses = list(only(record.Status, events))
    views = [status.view for status in statuses if status.view["saved_at"]]
    stalls = []
    for fault in only(record.Fault, events):
        servers = [nodes[name] for name in fault.nodes if nodes[name].role != "host"]
        if not servers or not fault.begins or fault.action in (Action.START, Action.KILL_RELAY):
            continue
        only_sites = all(server.role == "site" for server in servers)
        campuses = {node.campus for node in (servers if only_sites else begin.nodes)}
        saves = (view["saved_at"] - fault.at for view in views if view["campus"] in campuses)
        probes = (probe.at - fault.at for probe in only(record.Probe, events) if probe.fault_at >= fault.at)
        save = min((delay for delay in saves if delay > _IN_FLIGHT_SECONDS), default=None)
        before = {each.job: each.view for each in statuses if each.at < fault.at}.values()
        later = (each.view for each in statuses if each.at >= fault.at)
        unfinished = (view for view in (*before, *later) if not view["ended_at"])
        had_jobs = any(not view["campus"] or view["campus"] in campuses for view in unfinished)
        name = f"{_name(fault)} at {fault.at - begin.at:.0f} s"
        stalls.append(Stall(name, min(probes, default=None), save, had_jobs))
    return stalls


def link_uses(begin: record.Begin, samples: list[record.Links]) -> Iterator[LinkUse]:
    for first, last in zip(samples, samples[LINK_WINDOW_SECONDS:], strict=False):
        seconds = max(last.at - first.at, LINK_WINDOW_SECONDS)
        for name, budget in begin.budgets.items():
            carried = max(last.bytes[name][way] - first.bytes[name][way] for way in (0, 1))
            yield LinkUse(name, first.at, last.at, carried / seconds / budget)


def _peak_link_use(begin: record.Begin, samples: list[record.Links]) -> dict[str, float]:
    peaks = dict.fromkeys(begin.budgets, 0.0) if samples else {}
    for use in link_uses(begin, samples):
        peaks[use.link] = max(peaks[use.link], use.share)
    return peaks


def _saturated_seconds(samples: list[record.Cores]) -> float:
    pairs = itertools.pairwise(samples)
    return sum(b.at - a.at for a, b in pairs if b.idle - a.idle < _LEAST_IDLE_SHARE * (b.total - a.total))


def _name(fault: record.Fault) -> str:
    return f"{fault.action} of {fault.cause}" if fault.cause != "churn" else f"{fault.action} by churn"


def spread_of(values: list[float]) -> Spread:
    ordered = sorted(values)
    median, p99 = (ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.99))
    return Spread(len(ordered), median, p99, ordered[-1])
