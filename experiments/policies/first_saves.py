"""First saves wait outside the link scheduler until both hops have room, and only then get their holders.

It makes checkpoints younger, but leaves links idle: see journal/link-scheduler.md.
To run it, give experiments.crowds `gate=FILL`.
"""

from collections import defaultdict
from math import log

from tidepool.policy.links import path
from tidepool.site.campus import CampusCore
from tidepool.site.copies.gap import Gap
from tidepool.site.copies.keeper import Keeper


class Gate:
    def __init__(self, campus, fill):
        self.state, self.fill = campus.state, fill
        self.holders = campus._reconciler._keeper._holders
        self.waiting, self.admitted = {}, {}

    def holds(self, job):
        if job.record.saved or job.save.is_rescue or len(job.save.holders) < 2 or job in self.admitted:
            return False
        self.waiting[job] = None
        return True

    def admit(self):
        self.taken, self.own = defaultdict(list), defaultdict(float)
        for jobs in (self.waiting, self.admitted):
            for job in [job for job in jobs if job.record.saved or not job.record.runner]:
                del jobs[job]
        for job in list(self.admitted):
            self._take(job) if job.save.capture else self.admitted.pop(job)
        for job in self.waiting:
            self.own[self._lab(job)] += job.size / self._lab(job).link.outward.budget
        for job in sorted(self.waiting, key=self._turn):
            if job.save.capture and (holders := self._route(job)):
                self.admitted[job] = self.waiting.pop(job)
                self.holders._set(job, holders, self.state.runner_of(job))
                self._take(job)
                self.state.mark(job)

    def _lab(self, job):
        return self.state.runner_of(job).lab

    def _turn(self, job):
        """Within a band, the lab with the most left to send."""
        return int(log(max(job.size, 1), 4)), -self.own[self._lab(job)], job.size

    def _take(self, job):
        holders = job.save.holders
        for source, target in zip((self.state.runner_of(job), *holders), holders, strict=False):
            if not target.has_copy(job.id, job.save.capture.proposal.checkpoint):
                for link in (links := path(source, target)):
                    self.taken[link].append((job.size, min(each.budget for each in links)))

    def _has_room(self, job, link):
        return sum(rate for size, rate in self.taken[link] if size < 4 * job.size) < self.fill * link.budget

    def _route(self, job):
        runner, placement = self.state.runner_of(job), self.holders._placement
        if not self._has_room(job, runner.lab.link.outward):
            return None
        others = (lab for lab in self.state.fleet.home_labs if lab is not runner.lab)
        labs = [lab for lab in others if self._has_room(job, lab.link.inward)]
        relays = [lab for lab in labs if self._has_room(job, lab.link.outward)]
        if len(labs) < 2 or not relays:
            return None
        relay = min(relays, key=lambda lab: self.own[lab])
        holders = [
            placement._best_holder(job, runner, [], iter([tier]), lambda host: host.takes_more)
            for tier in ([relay], [lab for lab in labs if lab is not relay])
        ]
        return holders if all(holders) else None


def gate(fill):
    """`fill`: of a link's budget, at their full rates, beyond which no more are let in."""
    gates, settle, send, is_queued = {}, CampusCore._settle, Gap._bring, Keeper.is_queued

    def settle_and_admit(self):
        own = gates.setdefault(self.state, Gate(self, fill))
        settle(self)
        own.admit()
        settle(self)

    def send_unless_held(self, job, copy, sources):
        is_held = job.save.capture and copy.host in job.save.holders and gates[self._state].holds(job)
        return is_held or send(self, job, copy, sources)

    CampusCore._settle, Gap._bring = settle_and_admit, send_unless_held
    Keeper.is_queued = lambda self, job: (
        bool(job.save.capture) if job in gates[self._state].waiting else is_queued(self, job)
    )
