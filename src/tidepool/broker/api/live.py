"""What the routes about a running job's processes and files do."""

from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace

from tidepool.broker.api.call import Call
from tidepool.broker.core import BrokerCore
from tidepool.model.access import Act
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.fleet import HostInfo
from tidepool.model.ids import JobId, UserName
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.live import Answer, FilePart, FileQuery, Folder, FolderQuery, Processes, Question
from tidepool.model.routes import Nothing
from tidepool.model.spec import VM
from tidepool.model.views import JobView

T = TypeVar("T")


@dataclass(frozen=True)
class Runner:
    record: JobRecord
    host: HostInfo | None  # unless it is out of reach
    is_vm: bool

    @classmethod
    def of(cls, core: BrokerCore, user: UserName, job: JobId) -> "Runner":
        record = core.storage.for_owner(user, job)
        return cls(record, core.sites.runner_in_reach(record), core.reports.spec(user, job).runtime == VM)

    async def ask(self, call: Call, question: Question, *, is_patient: bool = True) -> Answer:
        answer = await call.leadership.inspect(self.record, self._to_ask(), question, is_patient=is_patient)
        if answer is None:
            raise self._silence()
        if answer.refusal:
            raise answer.refusal.error()
        return answer

    def given(self, part: T | None) -> T:
        if part is None:
            raise self._silence()
        return part

    def _to_ask(self) -> HostInfo:
        job, state, host = self.record.id, self.record.state, self.host
        if self.is_vm:
            raise TidepoolError(Code.CONFLICT, f"Job {job} is a VM, and its host cannot see inside.")
        if state is not JobState.RUNNING:
            fetch = "fetch" if state in FINAL_STATES else "fetch --checkpoint"
            has_files = self.record.results if state in FINAL_STATES else self.record.saved
            remedy = f" `tidepool {fetch} {job}` gets its files." if has_files else ""
            raise TidepoolError(
                Code.CONFLICT, f"Job {job} is not running: its state is {state}.{remedy}", Subcode.NOT_RUNNING
            )
        if host is None or host.offer is None or self.record.lost_at:
            raise self._silence()
        if not host.offer.can_inspect:
            raise TidepoolError(
                Code.CONFLICT,
                f"Job {job} runs on {host.name}, which cannot show a job until it and its controller are "
                "upgraded to 0.6.",
            )
        return host

    def _silence(self) -> TidepoolError:
        return TidepoolError(
            Code.CONFLICT, f"The host of job {self.record.id} does not answer.", Subcode.NO_ANSWER
        )


async def with_use(call: Call, runner: Runner, view: JobView) -> JobView:
    """The rest of a status never depends on the host."""
    try:
        seen = runner.given((await runner.ask(call, Question(totals_only=True), is_patient=False)).processes)
    except TidepoolError as error:
        return replace(view, use_unknown=error.message)
    used = seen.used.joined(runner.record.use)
    return replace(
        view,
        cores_in_use=seen.cores_in_use,
        memory_in_use=seen.memory_in_use,
        processes=seen.count,
        peak_memory=used.peak_memory or None,
        peak_disk=used.peak_disk or None,
        cpu_seconds=used.cpu_seconds or None,
    )


async def processes(call: Call, _: Nothing) -> Processes:
    runner = await _runner(call)
    return runner.given((await runner.ask(call, Question())).processes)


async def folder(call: Call, query: FolderQuery) -> Folder:
    runner = await _runner(call)
    return runner.given((await runner.ask(call, Question(folder=query))).folder)


async def file(call: Call, query: FileQuery) -> FilePart:
    runner = await _runner(call)
    return runner.given((await runner.ask(call, Question(file=query))).file)


async def _runner(call: Call) -> Runner:
    def read(core: BrokerCore, user: UserName) -> Runner:
        runner = Runner.of(core, user, call.subject)
        core.accounts.note_read(call.token, user, Act.JOB_INSPECT, call.subject)
        return runner

    return await call.run(read)
