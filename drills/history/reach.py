"""A scenario that never meets the feature that it is for would pass on nothing."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from itertools import pairwise

from drills.history import account, borders, lines
from drills.history.disruption import KEPT_SECONDS, STALL_SECONDS
from drills.history.errands.answers import LOST_ANSWERS
from drills.history.evidence import DEATHS, Evidence, heads_of, holders_of
from drills.history.testimony import (
    AskedSave,
    Backup,
    Certificates,
    Drain,
    Gathered,
    Hold,
    ReadBack,
    Resumed,
    Revoked,
    Rot,
    Shelved,
    Signalled,
    Stock,
    Story,
    Survey,
)
from drills.history.upkeep import restarted
from drills.record import Withdraw
from drills.scenario import AMBUSHES, Action
from tidepool.model.line import FIRST_LENT_EPOCH

_SAVERS = ("exit", "exit-snapshots", "restart-files-snapshots", "background-snapshots", "vm")
_SNAPSHOTS = ["snapshots whose last link was read from a disk", "restores from a snapshot"]
_WANTED = {
    "promises-rescues": ["gaps in saved numbers", "drafts saved after their runner's death"],
    "promises-large-copies": ["restores on a holder"],
    "promises-deposed": ["leaders cut off"],
    "promises-upkeep": ["drains that emptied", "backups restored", "restarts on an old certificate"],
    "promises-vaults": ["exits of a broker without its vault", "jobs read back", "stocks of level vaults"],
    "promises-wipes": ["jobs read back", "stocks of level vaults", "stories of sharing", "stories of quota"],
    "promises-paced": ["jobs read back", "stories of sharing", "stories of quota"],
    "promises-signals": ["jobs signalled from outside"],
    "promises-frozen": ["saves held up in flight"],
    "promises-delayed": ["saves held up in flight"],
    "promises-relays": ["saves in flight at a holder's death"],
    "promises-bases": ["restores from a save after both holders were wiped"],
    "promises-savers": [f"restores from a save of a job of class {kind}" for kind in _SAVERS[:-1]],
    "promises-vms": ["restores from a save of a job of class vm"],
    "promises-storm-snapshots": [_SNAPSHOTS[0]],
    "promises-power-off-snapshots": _SNAPSHOTS,
    "promises-stampede-snapshots": _SNAPSHOTS,
    "promises-full-hosts": _SNAPSHOTS,
    "promises-full-hosts-small": _SNAPSHOTS,
    "promises-false-deaths": [*_SNAPSHOTS, "runners that woke to find themselves replaced"],
    "twenty-thousand": _SNAPSHOTS,
    "promises-reclaims": [*_SNAPSHOTS, "random ends", "reclaims that had to repeat nothing"],
    "promises-reboots": [*_SNAPSHOTS, "random ends", "reboots that had to repeat nothing", "erased disks"],
    "promises-trials": [
        *_SNAPSHOTS,
        "random ends",
        *(f"faults on a host that was {each}" for each in AMBUSHES),
    ],
    "promises-islands": [*_SNAPSHOTS, "random ends", "restores on a cut-off campus that were adopted"],
    "promises-absences": [*_SNAPSHOTS, "jobs taken over while their host was shut down"],
    "promises-holds": ["holds"],
    "promises-requests": ["saves of new work on request", "holds", "tokens revoked"],
    "promises-backlog": [*_SNAPSHOTS, "jobs left in the queue"],
    "promises-resume": ["cancelled jobs resumed"],
    "promises-workflows": ["mended sweeps gathered"],
    "promises-restricted": [
        "restores of restricted jobs",
        "restricted jobs relayed",
        *(f"unbound jobs in a southern host's {where}" for where in ("disk", "memory", "log")),
    ],
    "promises-decay": ["restores of a job with a damaged copy"],
    "promises-stale": ["restores of a job with a damaged copy"],
    "promises-long-cut": ["jobs taken from a campus after its five minutes"],
    "promises-alone": ["lines adopted that began without a broker"],
    "promises-lost-answers": ["lines adopted after a save whose answer was lost"],
    "promises-failing-uplink": ["lines adopted that began without a broker"],
    "promises-rot": ["jobs read back", "shelves rotted", "stories of sharing", "stories of quota"],
}
_SHORTEST_SAVE_SECONDS = 0.5  # no scenario saves twice a second
_COPY_SEEN_SECONDS = 15.0


def reached(run: Evidence) -> dict[str, int]:
    snapshots = {job for job, each in run.statuses.items() if each[0].view.get("checkpoint") == "snapshot"}
    return {
        "gaps in saved numbers": sum(_gaps(run)),
        "drafts saved after their runner's death": sum(_rescues(run)),
        "lines adopted that began without a broker": sum(
            each.get("from_draft", False) and each["epoch"] >= FIRST_LENT_EPOCH
            for instances in run.instances.values()
            for each in instances
        ),
        "lines adopted after a save whose answer was lost": sum(_adopted_after_lost_answers(run)),
        "restores on a holder": sum(_restores_on_holders(run)),
        "saves held up in flight": sum(_held_up(run)),
        "saves in flight at a holder's death": sum(_past_a_holders_death(run)),
        "restores from a save after both holders were wiped": sum(_restores_after_wipes(run)),
        **{
            f"restores from a save of a job of class {kind}": sum(_restores(run, run.jobs_of(kind)))
            for kind in _SAVERS
        },
        _SNAPSHOTS[0]: sum(
            copy.job in snapshots and bool(copy.chain) for each in run.every(Survey) for copy in each.copies
        ),
        _SNAPSHOTS[1]: sum(_restores(run, snapshots)),
        "runners that woke to find themselves replaced": sum(_false_deaths(run)),
        "cancelled jobs resumed": len(run.every(Resumed)),
        "mended sweeps gathered": len(run.every(Gathered)),
        **borders.met(run),
        **account.met(run),
        **lines.met(run),
        "saves of new work on request": sum(bool(each.live) for each in run.every(AskedSave)),
        "tokens revoked": len(run.every(Revoked)),
        "jobs left in the queue": len(run.every(Withdraw)),
        "holds": len(run.every(Hold)),
        "restores of a job with a damaged copy": sum(_restores_past_damage(run)),
        "jobs taken from a campus after its five minutes": sum(_taken_after_a_long_cut(run)),
        "leaders cut off": sum(
            (each.action, each.cause) == (Action.CUT_OFF, "leader") for each in run.outages
        ),
        "drains that emptied": sum(each.emptied is not None for each in run.every(Drain)),
        "backups restored": sum(bool(each.outputs) for each in run.every(Backup)),
        "restarts on an old certificate": sum(len(restarted(run, each)) for each in run.every(Certificates)),
        "segments sought in the vaults": len(run.every(Shelved)),
        "exits of a broker without its vault": sum(len(run.exits_during(each)) for each in run.outages),
        "jobs read back": len(run.every(ReadBack)),
        "stocks of level vaults": sum(each.jobs > 0 and not each.is_last for each in run.every(Stock)),
        "jobs signalled from outside": len(run.every(Signalled)),
        "shelves rotted": len(run.every(Rot)),
        "stories of sharing": sum(each.name == "sharing" for each in run.every(Story)),
        "stories of quota": sum(each.name == "quota" for each in run.every(Story)),
    }


def the_run_met_what_it_is_for(run: Evidence) -> Iterator[str]:
    for what in _WANTED.get(run.begin.scenario, ()):
        if not reached(run)[what]:
            yield f"it had no {what}"


def _gaps(run: Evidence) -> Iterator[bool]:
    """Between two reads that were too close together to have missed a save."""
    for statuses in run.statuses.values():
        for one, other in pairwise(statuses):
            is_close = other.at - one.sent < _SHORTEST_SAVE_SECONDS
            yield is_close and other.view["saved_checkpoint"] > one.view["saved_checkpoint"] + 1


def _saves(run: Evidence) -> Iterator[tuple[str, float, float]]:
    """Each one's job, and the times of its safe point and of its commit."""
    for job, statuses in run.statuses.items():
        steps = run.steps(job)
        for place, saved_at in {(heads_of(each.view)[0][0], each.view["saved_at"]) for each in statuses}:
            if place in steps and saved_at:
                yield job, steps[place], saved_at


def _held_up(run: Evidence) -> Iterator[bool]:
    """For long enough that the work at risk would be seen to be wrong, if it were counted from the commit."""
    return (committed > taken + STALL_SECONDS + 1 for _, taken, committed in _saves(run))


def _holders_at(run: Evidence, job: str, moment: float) -> set[str]:
    statuses = run.statuses.get(job, [])
    seen = bisect_right(statuses, moment, key=lambda status: status.at)
    return holders_of(statuses[seen - 1]) if seen else set()


def _past_a_holders_death(run: Evidence) -> Iterator[bool]:
    every = [each for each in run.outages if each.action in DEATHS]  # in order
    times = [each.begins for each in every]
    for job, taken, committed in _saves(run):
        deaths = every[bisect_right(times, taken) : bisect_left(times, committed)]
        yield any(_holders_at(run, job, each.begins).intersection(each.nodes) for each in deaths)


def _restores(run: Evidence, jobs: Iterable[str]) -> Iterator[bool]:
    for job in jobs:
        yield from (each["resumed_from"] > 0 for each in run.instances.get(job, ()))


def _restores_after_wipes(run: Evidence) -> Iterator[bool]:
    for wipe in (each for each in run.outages if each.action is Action.WIPE):
        for job, instances in run.instances.items():
            if len(_holders_at(run, job, wipe.begins).intersection(wipe.nodes)) >= 2:
                yield any(each["started_at"] > wipe.begins and each["resumed_from"] for each in instances)


def _restores_past_damage(run: Evidence) -> Iterator[bool]:
    for job, instances in run.instances.items():
        for instance in instances[1:]:
            yield any(run.is_damaged(host, job, 0, instance["started_at"]) for host in run.damaged_hosts(job))


def _taken_after_a_long_cut(run: Evidence) -> Iterator[bool]:
    for instances in run.instances.values():
        for lost in instances[:-1]:
            cuts = (each for each in run.outages_of(lost["host"]) if each.action is Action.CUT_OFF)
            yield any(each.begins + KEPT_SECONDS <= lost["ended_at"] < each.ends for each in cuts)


def _adopted_after_lost_answers(run: Evidence) -> Iterator[bool]:
    """The job's host died in the cut that followed, and a trial that began on that campus went on."""
    for deaf in (each for each in run.outages if each.cause == LOST_ANSWERS):
        for job, instances in run.instances.items():
            saves = (each.view["saved_at"] or 0 for each in run.statuses[job])
            if any(deaf.begins < at < deaf.ends for at in saves):
                yield any(
                    lost["started_at"] < deaf.begins
                    and any(
                        cut.action is Action.CUT_OFF and cut.begins < following["started_at"] < cut.ends
                        for cut in run.outages_of(following["host"])
                    )
                    for lost, following in pairwise(instances)
                )


def _false_deaths(run: Evidence) -> Iterator[bool]:
    """Only if the job was still running then, so that there was something to commit to."""
    for instances in run.instances.values():
        for lost in instances[:-1]:
            pauses = (each for each in run.outages_of(lost["host"]) if each.action is Action.PAUSE)
            over_at = instances[-1]["ended_at"] or math.inf
            yield any(each.begins < lost["ended_at"] < each.ends < over_at for each in pauses)


def _rescues(run: Evidence) -> Iterator[bool]:
    """A gap that opened while the runner was dead can only have been filled from a neighbour."""
    for job, instances in run.instances.items():
        for lost, following in pairwise(instances):
            views = [each.view for each in run.statuses.get(job, ())]
            origin = following["resumed_from"]
            saved_at = next((view["saved_at"] for view in views if view["saved_checkpoint"] == origin), None)
            before = max((v["saved_checkpoint"] for v in views if v["saved_checkpoint"] < origin), default=0)
            deaths = [each for each in run.outages_of(lost["host"]) if each.action in DEATHS]
            yield origin > before + 1 and any(
                lost["started_at"] < each.begins < (saved_at or 0) for each in deaths
            )


def _restores_on_holders(run: Evidence) -> Iterator[bool]:
    surveys = [each for each in run.every(Survey) if any(not copy.problem for copy in each.copies)]
    for job, instances in run.instances.items():
        for instance in instances[1:]:
            yield any(
                (each.job, each.host) == (job, instance["host"])
                and 0 < instance["started_at"] - each.at < _COPY_SEEN_SECONDS
                for each in surveys
            )
