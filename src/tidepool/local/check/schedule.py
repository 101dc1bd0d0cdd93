"""The order of a check's runs, and the share of its time that each gets."""

import os
import shutil
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tree import remove_tree
from tidepool.client.containers import packed_container
from tidepool.client.drives import drives_of
from tidepool.client.inputs import container_named, data_sources, input_sources
from tidepool.client.job_file import JobFile
from tidepool.client.software import software_at
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.sandbox import memory_folders
from tidepool.drivers.sandbox.bubblewrap import give_to_jobs
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.drivers.vm.runtime import VmRuntime
from tidepool.files.pack import pack_inputs
from tidepool.files.unpack import unpack
from tidepool.local.check import verdict
from tidepool.local.check.comparison import Comparison, compare
from tidepool.local.check.runs import JOB, MOST_RESTORES, Run, Runner, Subject
from tidepool.local.check.verdict import Answer, Verdict
from tidepool.model.costs import describe_cost
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import DATA_ENTRY, VM, JobSpec
from tidepool.model.units import counted, format_duration, format_size
from tidepool.node.folder import writing_in
from tidepool.tasks import in_thread

STAGES = 10  # of a job that ends in time, each of which gets a restore
Say = Callable[[str, str], None]  # a label, and what has just been measured


async def check(job: JobFile, task: int, seconds: float, say: Say, kvm: bool = False) -> Verdict:
    """Runs the job for at most about `seconds` in all, in a temporary folder that it removes."""
    with writing_in(Path(tempfile.gettempdir())):
        folder = Path(tempfile.mkdtemp(prefix="tidepool-check-"))
        try:
            subject = await in_thread(_prepare, job, task, folder)
            await subject.runtime.probe(folder)
            if subject.spec.runtime == VM:
                subject = await _in_a_vm(subject, folder, kvm, say)
            return await _try(subject, folder, seconds, say)
        finally:
            await in_thread(remove_tree, folder)


def _prepare(job: JobFile, task: int, folder: Path) -> Subject:
    spec, software = job.spec(), job.software_folder()
    if spec.runtime == VM and software is None:
        advice = "Make one with `tidepool image build DIR`, and name it in `image`."
        raise TidepoolError(Code.INVALID, f"`check` uses no pool, so a VM needs its own image. {advice}")
    if task >= (spec.array or 1):
        raise TidepoolError(Code.INVALID, f"The job has no task {task}. Its last is {(spec.array or 1) - 1}.")
    if software is not None:
        with software_at(Path(software)) as packed:
            unpack(packed.bundle, packed.blob, folder / "software")
        spec = replace(spec, software=packed.bundle)
        give_to_jobs(folder / "software")
    root = None
    if image := container_named(spec):
        with packed_container(image, spec.architecture) as container:
            unpack(root := container.bundle, container.blob, folder / "container")
        give_to_jobs(folder / "container")
    spec = replace(spec, container=root)
    data, given = {}, data_sources(job.data)
    with drives_of(job.guest_software(), given if spec.runtime == VM else {}) as drives:
        sources = given | {name: drive.file for name, drive in drives.items()}
        for number, (name, source) in enumerate(sources.items()):
            packed, into = pack_inputs([(DATA_ENTRY, source)]), folder / f"data{number}"
            unpack(packed.bundle, packed.blob, into)
            give_to_jobs(into)
            data[name] = into / DATA_ENTRY
            if name in drives:
                spec = replace(spec, data=spec.data | {name: drives[name].described(packed.bundle)})
    return Subject(
        spec,
        task,
        pack_inputs(input_sources(job.inputs)),
        folder / "software" if software else None,
        data,
        SnapshotRuntime() if spec.snapshots else ProcessRuntime(),
        folder / "container" if root else None,
    )


async def _in_a_vm(subject: Subject, folder: Path, kvm: bool, say: Say) -> Subject:
    runtime = VmRuntime(kvm)
    flavours = await runtime.flavours(folder)
    if not flavours:
        raise TidepoolError(
            Code.UNFIT_MACHINE, "A VM needs QEMU 7.2 or newer: sudo apt install qemu-system-x86"
        )
    if runtime.kvm_problem:
        raise TidepoolError(Code.UNFIT_MACHINE, f"Cannot use KVM: {runtime.kvm_problem}.")
    say("Machine", f"{flavours[0]}" if kvm else f"{flavours[0]}, emulated: --kvm is several times quicker")
    return subject._replace(spec=replace(subject.spec, flavour=flavours[0]), runtime=runtime)


async def _try(subject: Subject, folder: Path, seconds: float, say: Say) -> Verdict:
    await in_thread(lambda: Tracker(JOB, folder, folder).close())  # loads numpy, and not in the job's time
    deadline = time.monotonic() + seconds
    plain = await Runner(subject, folder / "plain").undisturbed(seconds / 4)
    say("Plain run", _describe(plain))
    if failure := verdict.failure_of(plain, "even when it is left alone"):
        return failure

    # How long to wait for a safe point or the end.
    longest = 5 * plain.seconds + 30 if plain.outcome else plain.seconds
    kept_back = min(seconds / 4, longest)  # for a second undisturbed run
    store = await in_thread(CopyStore, folder / "copies", shutil.disk_usage(folder).free)

    async def disturb(running: Awaitable[Run]) -> Run:
        try:
            return await running
        finally:
            await in_thread(store.drop_job, JOB)

    def repeat(directory: Path | None = None) -> Awaitable[Run]:
        left = max(deadline - time.monotonic(), kept_back)
        return Runner(subject, folder / "again").undisturbed(left, directory)

    is_vm, until = subject.spec.runtime == VM, deadline - kept_back
    gap = plain.seconds * (0.4 if is_vm else 0.25)  # a guest first has to boot
    resumed = await disturb(Runner(subject, folder / "resumed").disturbed(store, gap, longest, until))
    _report(resumed, say)
    found = await _judge(subject, plain, resumed, repeat, say)
    found = verdict.with_causes(found, resumed, subject.spec)
    found = verdict.with_untried_logs(found, plain, resumed, subject.spec)
    if (
        found.answer is not Answer.RESUMES or not plain.outcome or is_vm
    ):  # a guest is saved whole at any stage
        return verdict.with_unseen_stages(found, plain, subject.spec)

    async def once_more(name: str, gap: float, most: int, end: float) -> Run | Verdict:
        runner = Runner(subject, folder / name)
        with _in_memory(subject.spec) as elsewhere:
            run = await disturb(runner.disturbed_throughout(store, gap, longest, end, elsewhere, most))
        say("Once more", f"with {counted(len(run.restores), 'restore')} along its way, {_describe(run)}")
        with _in_memory(subject.spec) as elsewhere:
            fault = verdict.failure_of(run, "after a restore from a later stage") or await _judge_difference(
                subject, plain, await in_thread(compare, plain, run), partial(repeat, elsewhere), say
            )
        if not fault:
            return run
        may_list = elsewhere and not subject.spec.snapshots
        return verdict.with_causes(verdict.with_listings(fault) if may_list else fault, run, subject.spec)

    if isinstance(
        later := await once_more("throughout", plain.seconds / STAGES, MOST_RESTORES, until), Verdict
    ):
        return later
    found = verdict.with_later_stages(found, later, is_late=time.monotonic() >= until)
    if found.answer is not Answer.RESUMES or not later.outcome or subject.spec.snapshots:
        return found
    # A job that saves itself may do so wrongly at a single exit.
    everywhere = await once_more("everywhere", 0.0, sys.maxsize, min(until, time.monotonic() + longest))
    return everywhere if isinstance(everywhere, Verdict) else verdict.with_brief_stages(found, everywhere)


@contextmanager
def _in_memory(spec: JobSpec) -> Iterator[Path | None]:
    """A name for the job's directory where folders are listed in another order, as on another host."""
    is_usable = memory_folders.size() and memory_folders.is_like_a_disk()
    if not is_usable or shutil.disk_usage(memory_folders.ROOT).free < (spec.max_disk or spec.disk):
        yield None
        return
    memory_folders.sweep(os.geteuid())
    folder = memory_folders.MemoryFolder()
    try:
        folder.directory.rmdir()
        yield folder.directory
    finally:
        folder.remove()


async def _judge(
    subject: Subject, plain: Run, resumed: Run, repeat: Callable[[], Awaitable[Run]], say: Say
) -> Verdict:
    if failure := verdict.failure_of(resumed, "after a restore" if resumed.restores else "when it is saved"):
        return failure
    if not resumed.saves:
        return verdict.no_exit(resumed) if subject.spec.saves_at_exit else verdict.no_snapshot(resumed)
    if failure := verdict.ended_early(plain, resumed):
        return failure

    found = await in_thread(compare, plain, resumed)
    if difference := await _judge_difference(subject, plain, found, repeat, say):
        return difference
    if plain.outcome and not resumed.outcome:
        took = (
            f"{format_duration(resumed.seconds)}, although a whole run took {format_duration(plain.seconds)}"
        )
        return Verdict(Answer.UNKNOWN, [f"After a restore the job did not end in {took}. It may be stuck."])
    return verdict.judge_agreement(plain, resumed, found, subject.spec)


async def _judge_difference(
    subject: Subject, plain: Run, found: Comparison, repeat: Callable[[], Awaitable[Run]], say: Say
) -> Verdict | None:
    declared = bool(subject.spec.results)
    if not (found.stdout.parting or verdict.differing(found, declared)):
        return None
    again = await repeat()
    say("Plain run", _describe(again))
    return verdict.failure_of(again, "at times when it is left alone") or verdict.judge_difference(
        found, await in_thread(compare, plain, again), subject.spec
    )


def _report(run: Run, say: Say) -> None:
    for number, saved in enumerate(run.saves, 1):
        sealed = saved.sealed
        delta = f", delta {format_size(sealed.delta_size)}" if number > 1 else ""
        pause = f"pause {saved.cost.pause * 1000:,.0f} ms"
        say("Saved", f"checkpoint {number}: {pause}, size {format_size(sealed.size)}{delta}")
        for restored in run.restores:
            if restored.saved is saved:
                say("Killed", f"and restored from checkpoint {number} in {restored.seconds * 1000:,.0f} ms")
    if run.saves:
        say("Each save", describe_cost(run.saves[-1].cost))
    if run.restores:
        say("Resumed", _describe(run))


def _describe(run: Run) -> str:
    return f"{'ended' if run.outcome else 'stopped unfinished'} after {format_duration(run.seconds)}"
