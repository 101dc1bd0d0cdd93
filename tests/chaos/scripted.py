"""An imitated pool for a test to script. The oracle watches every step of it."""

from drills.chaos import audit
from drills.chaos.layout import Layout, grid
from drills.chaos.program import Program
from drills.chaos.world import World
from tidepool.model.errors import TidepoolError
from tidepool.model.views import SubmitRequest
from tidepool.policy.tuning import Tuning

LONG = Program(steps=10, lingers=True)  # it runs until `finish` is called


class Pool(World):
    def __init__(self, desktops=None, plans=(), brokers=1, imitates_snapshots=False, **tuning):
        desktops = desktops or grid("north", 4, 1)
        super().__init__(
            Layout(desktops, plans, brokers, Tuning(**tuning), imitates_snapshots=imitates_snapshots)
        )
        self.run(60)  # until its controllers no longer doubt themselves

    def call(self, use):
        reply = self.ask(self.clients, use)
        self.until(lambda: reply.given)
        assert not isinstance(reply.given[0], TidepoolError), reply.given[0]
        return reply.given[0]

    def submit(self, program=LONG, **options):
        request = SubmitRequest(program.spec(**{"checkpoint_every": 5.0} | options))
        return self.call(lambda core: core.admission.submit("ada", request).id)

    def saved_job(self, program=LONG, seconds=120, **options):
        job = self.submit(program, **options)
        self.until_saved(job, seconds)
        return job

    def until(self, done, seconds=120):
        assert self.run_until(done, seconds, step=0.05), f"it did not happen within {seconds} s"

    def until_state(self, job, state, seconds=120):
        self.until(lambda: self.status(job).state == state, seconds)

    def until_saved(self, job, seconds=120):
        """Until its next checkpoint."""
        before = self.status(job).saved_checkpoint
        self.until(lambda: self.status(job).saved_checkpoint > before, seconds)

    def status(self, job):
        return self.leader.reports.status("ada", job)

    def host(self, name):
        return next(line for line in self.leader.reports.hosts().hosts if line.name == name)

    def runner(self, job):
        """The latest, even if it is lost."""
        view = self.status(job)
        instances = self.leader.reports.history("ada", job).instances
        return self.machines[view.host or next(each.host for each in instances if each.epoch == view.epoch)]

    def holders(self, job):
        return [self.machines[holder.host] for holder in self.status(job).holders]

    def starts(self, job):
        """The instances that really started, trials included."""
        return [run for run in self.oracle.runs.values() if run.job == job and run.epoch]

    def finish(self, *jobs):
        self.jobs_linger = False
        for job in jobs:
            self.until_state(job, "succeeded", 600)
        self.run(0.2)  # the leader shows an end a moment before the oracle has seen its write

    def until_clean(self, seconds=60):
        self.run_until(lambda: not any(audit.leaks(self)), seconds)
        assert not list(audit.leaks(self))

    def cut(self, side, others=None):
        others = others or {*self.machines, *self.controllers, *self.brokers, "ledger"} - set(side)
        self.network.blocked.update(
            path for one in side for other in others for path in ((one, other), (other, one))
        )

    def heal(self):
        self.network.blocked.clear()
