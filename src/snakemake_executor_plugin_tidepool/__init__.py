"""`snakemake --executor tidepool`. Snakemake finds this package by its name."""

import os
import shlex
from collections.abc import AsyncIterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Optional

from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor
from snakemake_interface_executor_plugins.settings import CommonSettings, ExecutorSettingsBase

from snakemake_executor_plugin_tidepool.environment import own_environment
from snakemake_executor_plugin_tidepool.files import JobFiles
from snakemake_executor_plugin_tidepool.reads import SnakefileReads
from tidepool.client import Client, JobState, JobView, TidepoolError
from tidepool.client.ahead import ahead
from tidepool.client.session import Session, has_stopped
from tidepool.model.spec import NO_CONTAINER

SNAKEMAKE_MEGABYTES = 256  # of memory, for the copy of it that runs the rule
GUESSED_DISK_MEGABYTES = 50_000  # its default for a rule with no inputs, which few desktops lend
STATUS_SECONDS = 1

common_settings = CommonSettings(
    non_local_exec=True,
    implies_no_shared_fs=True,
    job_deploy_sources=False,
    can_transfer_local_files=True,
    auto_deploy_default_storage_provider=False,
    pass_default_storage_provider_args=False,
    pass_envvar_declarations_to_cmd=False,
)
_reads = SnakefileReads()


@dataclass
class ExecutorSettings(ExecutorSettingsBase):  # type: ignore[misc]
    # Snakemake cannot read `str | None`.
    software: Optional[str] = field(  # noqa: UP045
        default=None,
        metadata={"help": "An environment with Snakemake and the rules' tools. Default: the one in use."},
    )
    container: Optional[str] = field(  # noqa: UP045
        default=None, metadata={"help": "An image that has them, or for --tidepool-software to run in."}
    )
    campuses: Optional[str] = field(  # noqa: UP045
        default=None, metadata={"help": "Keep the jobs and their data on these, as in north,west."}
    )

    def __post_init__(self) -> None:
        if self.campuses == "":  # as from a variable that is not set, which must not allow them all
            raise WorkflowError("--tidepool-campuses is empty. Name a campus, or leave it out.")
        _reads.start()  # nothing else of this plugin runs before the Snakefile is read


class Executor(RemoteExecutor):  # type: ignore[misc]
    def __post_init__(self) -> None:
        if self.workflow.deployment_settings.deployment_method:
            raise WorkflowError(
                "Jobs have no network, so they cannot deploy a rule's software. Put the tools beside "
                "Snakemake, or name them with --tidepool-software or --tidepool-container."
            )
        self.next_seconds_between_status_checks = STATUS_SECONDS
        self._unfinished: set[str] = set()

    @cached_property
    def _sources(self) -> list[str]:
        return list(self.dag.get_sources())

    @cached_property
    def _most_cores(self) -> int:
        """A rule's `threads` is only the most that it can use."""
        hosts = self._session.patiently(lambda: list(self._session.client.hosts()))
        return max((host.offer.total.cores for host in hosts if host.offer), default=1)

    @cached_property
    def _session(self) -> Session:
        """Made for the first job, since Snakemake does not shut down an executor that had none."""
        given = {key: value for key, value in vars(self.workflow.executor_settings).items() if value}
        try:
            with own_environment() as own:
                has_another = "software" in given or given.get("container", NO_CONTAINER) != NO_CONTAINER
                return Session(Client(), "a Snakemake workflow", given if has_another else own | given)
        except TidepoolError as error:
            raise WorkflowError(error.message) from None

    def get_snakefile(self) -> str:
        return os.path.relpath(str(self.workflow.main_snakefile))

    def additional_general_args(self) -> str:
        return "--directory ."  # the job starts where any `workdir` has led

    def run_jobs(self, jobs: list[Any]) -> None:
        """Snakemake's objects are touched only in its own threads, and ours do the uploads."""
        for (job, files, _), outcome in ahead(self._submit, map(self._prepare, jobs)):
            if isinstance(outcome, TidepoolError):
                self.report_job_error(SubmittedJobInfo(job), msg=f"{outcome}\n")
            else:
                self.report_job_submission(SubmittedJobInfo(job, outcome, {"files": files}))

    def run_job(self, job: Any) -> None:
        self.run_jobs([job])

    async def check_active_jobs(self, active_jobs: list[Any]) -> AsyncIterator[SubmittedJobInfo]:
        if not active_jobs:  # as at the first check, which may come before `__post_init__`
            return
        views = self._session.statuses(each.external_jobid for each in active_jobs)
        ended = []
        for each in active_jobs:
            if has_stopped(views[each.external_jobid]):
                ended.append(each)
            else:
                yield each
        for each, failure in ahead(lambda e: self._collect(views[e.external_jobid], e.aux["files"]), ended):
            if failure:
                self.report_job_error(each, msg=f"{failure}\n")
            else:
                self.report_job_success(each)

    def cancel_jobs(self, active_jobs: list[SubmittedJobInfo]) -> None:
        """`shutdown` follows, and ends them. That list lacks those that are being checked."""
        if "_session" in vars(self):
            self._session.given_up.set()

    def shutdown(self) -> None:
        super().shutdown()
        if "_session" in vars(self):
            list(ahead(self._session.discard, self._unfinished))
            self._session.close()

    def _prepare(self, job: Any) -> tuple[Any, JobFiles, dict[str, Any]]:
        self.run_job_pre(job)
        files, resources = JobFiles(job, self._sources, _reads), job.resources
        start = f"{files.setup} && cd ./{shlex.quote(files.working_folder)}"
        spec: dict[str, Any] = {
            "name": " ".join([job.name, *(() if job.is_group() else job.wildcards)]),
            "command": ("sh", "-c", f"{start} && {self.format_job_exec(job)}"),
            "results": files.results,
            "env": {"XDG_CACHE_HOME": "/tmp/cache", **self._session.spec.env, **self.envvars()},
            "cores": max(1, min(job.threads, self._most_cores)),
        }
        if isinstance(megabytes := resources.get("mem_mb"), int):
            spec["memory"] = (megabytes + SNAKEMAKE_MEGABYTES) << 20
        if isinstance(megabytes := resources.get("disk_mb"), int) and megabytes != GUESSED_DISK_MEGABYTES:
            spec["disk"] = max(megabytes << 20, self._session.spec.disk)  # its default forgets outputs
        if isinstance(minutes := resources.get("runtime"), int):
            spec["time_limit"] = 60.0 * minutes
        return job, files, spec

    def _submit(self, prepared: tuple[Any, JobFiles, dict[str, Any]]) -> str | TidepoolError:
        _, files, spec = prepared
        try:
            self._unfinished.add(job := self._session.submit(files=files.inputs(), **spec))
        except TidepoolError as error:
            return error
        return job

    def _collect(self, view: JobView, files: JobFiles) -> str:
        """Brings the job's files home. Returns why it failed, if it did."""
        session, client = self._session, self._session.client
        self._unfinished.discard(view.id)
        if view.state is not JobState.SUCCEEDED:
            if files.logs:
                with suppress(TidepoolError):
                    client.fetch(view, files.root, only=files.logs, overwrite=True, partial=True)
            return session.failure(view)
        try:
            if files.results:
                session.patiently(lambda: client.fetch(view, files.root, only=files.results, overwrite=True))
        except TidepoolError as error:
            return f"Job {view.id} succeeded, but its results are still in the pool. {error}"
        session.discard(view.id)
        return ""
