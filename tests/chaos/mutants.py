"""Each takes one safeguard out of every layer that enforces it."""

from msgspec.structs import replace

from drills.chaos import disk, worker
from tidepool.broker.core import changes
from tidepool.broker.vault.questions import WriteForJob
from tidepool.model.job import FINAL_STATES, JobRecord
from tidepool.site.tending import choosing, copies, saving


def no_epoch_check(patch):
    def take_any_proposal(self, job, *_):
        wanted = (job.record.checkpoint.number if job.record.saved else 0) + 1
        for host in self._desk.present.get(job.id, ()):
            proposal = (instance := job.instance_on(host)) and instance.proposal
            if proposal and proposal.checkpoint.number == wanted:
                job.proposal = job.proposal or proposal

    def let_anyone_write(self, core):
        runner = core.storage.record(self.job).runner
        return put_to(replace(self, host=runner.host, epoch=runner.epoch) if runner else self, core)

    put_to, runner_of = WriteForJob.put_to, changes._runner_of
    patch(JobRecord, "has_closed", lambda record, epoch: record.state in FINAL_STATES)
    patch(WriteForJob, "put_to", let_anyone_write)
    patch(saving.Saving, "_take_proposal", take_any_proposal)
    patch(changes, "_runner_of", lambda record, epoch: runner_of(record, record.epoch))


def no_second_lab(patch):
    def any_holder(self, job, runner, beside, nearer_than=None):
        hosts = (host for host in self._desk.fleet.hosts.values() if host.in_touch and host.address)
        return None if nearer_than else next((h for h in hosts if h is not runner and h not in beside), None)

    holders = changes.Changes._holders
    patch(choosing.Chooser, "holder", any_holder)
    patch(copies, "spans_two_labs", lambda hosts: len(hosts) > 1)
    patch(
        changes.Changes, "_holders", lambda *given: [replace(each, lab=each.name) for each in holders(*given)]
    )


def no_sync(patch):
    patch(disk.Disk, "sync", lambda self: None)


def no_verification(patch):
    patch(disk, "is_intact", lambda checkpoint, state: True)


def output_apart_from_checkpoint(patch):
    """A save commits the checkpoint and leaves the output for later."""
    save = changes.Changes._save
    patch(changes.Changes, "_save", lambda self, old, new: replace(save(self, old, new), output=old.output))
    patch(changes.Changes, "_check_chain", lambda *_: None)
    patch(worker, "covers", lambda state, committed: True)


def output_past_safe_point(patch):
    """A save uploads all that has been printed by then, and not only what its checkpoint covers."""
    upload = worker.Worker._upload

    async def upload_all(self, epoch, lines, committed):
        await worker.sleep(3.0)
        return await upload(self, epoch, self.run.lines, committed)

    patch(worker.Worker, "_upload", upload_all)


CAUGHT_BY = {
    no_epoch_check: {"P3"},
    no_second_lab: {"P1"},
    no_sync: {"P1"},
    no_verification: {"P1", "P2"},
    output_apart_from_checkpoint: {"rule 2"},
    output_past_safe_point: {"rule 2"},
}
