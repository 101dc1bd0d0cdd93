"""Reads back every job, input and byte that the pool has acknowledged."""

import hashlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

from msgspec.structs import replace

from drills.jobs import standard
from drills.procedures.machines import READER, READER_LABEL, STEP_SECONDS, Machines
from drills.procedures.users import Job, Owed
from drills.real.answers import WrongAnswer, unbroken
from drills.real.version import Refused
from tidepool.broker.core.recovery.lost_saves import HAS_ENDED
from tidepool.client import Client, JobState, Stream
from tidepool.model.views import JobView


def read_back(machines: Machines, jobs: list[Job]) -> Counter[str]:
    """Returns how many jobs met each fate."""
    machines.step("fleet", "apply", machines.fleet("10Gbit"))
    machines.start(READER)
    with Client(machines.client_file) as client, ThreadPoolExecutor(3) as threads:
        listed = {view.id for view in client.jobs()}
        if len({job.id for job in jobs}) < len(jobs) or listed - {job.id for job in jobs}:
            raise WrongAnswer("the pool has other jobs than those that it acknowledged")
        if lost := [job.id for job in jobs if job.id not in listed and job.owed is not Owed.NOTHING]:
            raise WrongAnswer(f"jobs {lost} are lost")
        fates = Counter(threads.map(partial(_fate, machines, client), (j for j in jobs if j.id in listed)))
    machines.step("backup", "take", machines.dir(machines.leader()), machines.folder / "last-backup")
    machines.step("backup", "verify", machines.folder / "last-backup")
    fates["right in the backlog"] = machines.backlog.check()
    machines.check_nodes()
    return fates + Counter({"gone with the ledger": len(jobs) - len(listed)})


def _fate(machines: Machines, client: Client, job: Job) -> str:
    _check_input(client, job)
    is_owed = job.owed in (Owed.ALL, Owed.ALL_BUT_GAPS)
    view = _at_rest(client, job.id)
    if view.state is JobState.HELD and view.reason.startswith("Every copy of checkpoint") and not is_owed:
        return "held, as the copies of its backed-up save are gone"
    if view.state is JobState.HELD and view.reason == HAS_ENDED and not is_owed:
        _check_ended(machines, client, job, view)
        return "held, as it had ended since the backup"
    if view.state is not JobState.SUCCEEDED or (is_owed and view.saved_checkpoint < job.saved):
        raise WrongAnswer(f"job {job.id} is {view.state} at save {view.saved_checkpoint}: {view.reason}")
    try:
        output = machines.new("logs", job.id)  # whole, if a salvaged vault has filled its gaps
    except Refused as refusal:
        if not view.gaps or job.owed is Owed.ALL:
            raise
        _check_around_gaps(machines, client, job, view, refusal.stdout)
        return "right, but for a named gap"
    if is_owed and not output.startswith(job.output):
        raise WrongAnswer(f"the output of job {job.id} changed after it was read")
    try:
        machines.new.check(job.id, job.kind, job.length, output, machines.folder / "answers" / job.id)
    except WrongAnswer as error:
        raise WrongAnswer(f"job {job.id}: {error}") from None
    return "right"


def _check_ended(machines: Machines, client: Client, job: Job, view: JobView) -> None:
    """That it had indeed: its salvaged output is whole, or its holders have deleted their copies."""
    if view.may_lack_end:
        client.release(job.id)
        if not _at_rest(client, job.id).reason.startswith("Every copy of checkpoint"):
            raise WrongAnswer(f"job {job.id} was held as ended, but could have gone on")
        return
    lines, _ = unbroken(output := machines.new("logs", job.id))
    steps = [int(line["step"]) for line in lines if line["kind"] != "start"]
    if steps != [*range(1, standard.steps_in(job.length, job.kind.step) + 1)] or not output.startswith(
        job.output
    ):
        raise WrongAnswer(f"job {job.id} is held as ended, but its salvaged output is not whole")


def _at_rest(client: Client, job: str) -> JobView:
    try:
        views = client.watch(job, timeout=STEP_SECONDS)
        return next(view for view in views if view.is_over or view.state is JobState.HELD)
    except TimeoutError:
        raise WrongAnswer(f"job {job} does not end: {client.status(job).reason}") from None


def _check_input(client: Client, job: Job) -> None:
    """Only a job can read inputs."""
    spec = replace(client.spec(job.id), command=("sha256sum", str(standard.INPUT)), labels=(READER_LABEL,))
    view = _at_rest(client, client.submit(replace(spec, results=())))
    right = hashlib.sha256(Random(job.key).randbytes(job.kind.input_size)).hexdigest()
    if not b"".join(client.logs(view.id)).startswith(right.encode()):
        raise WrongAnswer(f"the input of job {job.id} is lost or wrong: {view.reason}")


def _check_around_gaps(machines: Machines, client: Client, job: Job, view: JobView, rest: str) -> None:
    shown = job.output if job.owed is Owed.ALL_BUT_GAPS else ""
    gaps = sorted((gap.before.length, gap.after.length) for gap in view.gaps if gap.stream is Stream.STDOUT)
    for start, end in reversed(gaps):
        shown = shown[:start] + shown[end:]
    if not rest.startswith(shown) or len(rest) + sum(end - start for start, end in gaps) != view.output_bytes:
        raise WrongAnswer(f"job {job.id} lacks more output than its gaps")
    client.fetch(job.id, folder := machines.folder / "answers" / job.id)
    chain = rest.split()[-1] if gaps[-1][1] < view.output_bytes else None
    if chain and (folder / standard.RESULT).read_bytes() != standard.result_of(chain, job.kind.result_size):
        raise WrongAnswer(f"the result of job {job.id} does not follow from its output")
