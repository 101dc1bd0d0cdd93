"""Everything that a researcher can ask of a pool."""

import functools
import os
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path, PurePath
from typing import Self, TypeVar

from msgspec import structs

from tidepool.client import contents, live, saves
from tidepool.client.admin import Admin
from tidepool.client.calls import Caller, batches, why_unsendable
from tidepool.client.checkpoints import exported
from tidepool.client.config import ClientConfig, client_file
from tidepool.client.datasets import Datasets, bundle_of
from tidepool.client.inputs import (
    Inputs,
    Rows,
    as_inputs,
    container_named,
    data_sources,
    dataset_named,
    input_source,
    is_address,
    is_in_pool,
    is_numbered,
    listed,
)
from tidepool.client.progress import Progress, ignore
from tidepool.client.transport import FOREVER, PATIENCE_SECONDS, Transport
from tidepool.client.waiting import BRIEF_STATUS, Waiting, held_before
from tidepool.model import routes
from tidepool.model.access import Me
from tidepool.model.data import AllowedOrigin
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.fleet import HostInfo
from tidepool.model.ids import CampusName, JobId, UserName, task_of
from tidepool.model.job import JobState, Stream
from tidepool.model.job_paths import DATA
from tidepool.model.limits import MAX_PAGE
from tidepool.model.live import FolderEntry, Processes
from tidepool.model.routes import (
    HostsQuery,
    JobsQuery,
    LiveTail,
    Nothing,
    OutputPart,
    OutputQuery,
    Route,
    StatusQuery,
    TailQuery,
    TasksQuery,
)
from tidepool.model.spec import DATA_ENTRY, HOST_ARCHITECTURE, VM, Bundle, InputSource, JobSpec
from tidepool.model.views import (
    CheckpointView,
    EditRequest,
    History,
    JobPage,
    JobView,
    PoolView,
    ReleaseRequest,
    RerunRequest,
    Saving,
    SubmitRequest,
)

RESUME_TRIES = 3
LOOK_FOR_OUTPUT_SECONDS = 60.0
POLL_SECONDS = 2.0  # short, because a paused broker looks just like one with no news

Listing = TypeVar("Listing", bound=JobsQuery)


class Client:
    """A connection to a pool, which threads may share. Every method raises `TidepoolError` if refused.

    `config` defaults to the file that TIDEPOOL_CONFIG names. A call outlasts an outage of `patience` seconds
    and then raises `unavailable`; `on_outage` is told when one drags on. An administrator may give `as_user`.
    """

    def __init__(
        self,
        config: ClientConfig | Path | str | None = None,
        *,
        patience: float = PATIENCE_SECONDS,
        on_outage: Callable[[str], None] = ignore,
        as_user: UserName | None = None,
    ) -> None:
        file = None if isinstance(config, ClientConfig) else client_file(config)
        self.config = config if isinstance(config, ClientConfig) else ClientConfig.load(file)
        self._transport = Transport(
            self.config, patience=patience, on_outage=on_outage, as_user=as_user, client_file=file
        )
        self._call = Caller(self._transport)
        self.admin = Admin(self._call, self.config)
        self.data = Datasets(self._call, self.upload_data)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def submit(
        self,
        spec: JobSpec,
        *,
        inputs: Inputs = (),
        each: "Rows | None" = None,
        software: Path | str | None = None,
        data: Iterable[Path | str] = (),
        guest_software: Path | str | None = None,
        key: str | None = None,
        progress: Progress = ignore,
    ) -> JobId:
        """Upload the inputs, the data and the software (for a VM, its image), and submit.

        An input, data or a container may be an address, which the pool fetches. Data may be `pool:NAME`.
        `inputs` may map names to paths or to bytes. `each` is a CSV or TSV file, or the rows themselves.
        A VM sees `guest_software` at /software. The same key from the same user gives the same job.
        Without a key it makes one up, so that its own retries create no second job.
        """
        if guest_software is not None and spec.runtime != VM:
            raise TidepoolError(Code.INVALID, "Only a VM has `guest_software`. Give it as `software`.")
        if "" in (software, guest_software):  # which as a path would be all of the working folder
            raise TidepoolError(
                Code.INVALID, "The software or image is an empty text. Name a file or a folder."
            )
        key = _new_key() if key is None else key
        inputs, data = as_inputs(inputs), listed(data)
        each = list(each) if isinstance(each, Iterator) else each
        named = (each, spec.each, software, guest_software, container_named(spec))
        has_files = inputs or data or is_numbered(spec, ()) or any(x is not None for x in named)
        may_upload_again = bool(has_files)
        while True:
            complete, sources = spec, list[InputSource]()
            if has_files:
                from tidepool.client.submission import uploading

                with uploading(self._transport, progress) as uploads:
                    complete = uploads.for_submission(spec, inputs, each, software, data, guest_software)
                sources = uploads.sources
            try:
                return self._call(routes.SUBMIT, _submission_of(complete, key, sources)).id
            except TidepoolError as error:
                if not (may_upload_again and error.subcode == Subcode.INPUTS_GONE):
                    raise _with_key(error, key) from None
            may_upload_again = False

    def submit_many(self, specs: Iterable[JobSpec], *, key: str | None = None) -> list[JobId | TidepoolError]:
        """Each spec's id or its refusal, in order. Far quicker than `submit` in a loop.

        The spec at index N gets the key KEY-N, so the same call with the same key gives the same jobs.
        """
        key = _new_key() if key is None else key
        upload, requests = functools.cache(self.upload_container), []
        bad_tables: dict[int, TidepoolError] = {}
        for index, spec in enumerate(specs):
            if name := container_named(spec):
                spec = structs.replace(spec, container=upload(name, spec.architecture))
            if is_numbered(spec, ()) or not isinstance(spec.each, Bundle | None):
                from tidepool.client.submission import uploading

                try:
                    with uploading(self._transport, ignore) as uploads:
                        spec = uploads.for_submission(spec, (), None, None, (), None)
                except TidepoolError as error:
                    bad_tables[index] = error
            requests.append(_submission_of(spec, f"{key}-{index}"))
        refusals = [bad_tables.get(index) or why_unsendable(each) for index, each in enumerate(requests)]
        requests = [request for request, refusal in zip(requests, refusals, strict=True) if not refusal]
        outcomes: list[JobId | TidepoolError] = []
        try:
            for batch in batches(requests):
                for each in self._call(routes.SUBMIT_BATCH, batch).outcomes:
                    outcomes.append(each if isinstance(each, str) else each.error())
        except TidepoolError as error:  # raising it would lose the ids so far
            outcomes += [_with_key(error, key)] * (len(requests) - len(outcomes))
        answers = iter(outcomes)
        return [refusal or next(answers) for refusal in refusals]

    def upload(self, inputs: Sequence[Path | str], *, progress: Progress = ignore) -> Bundle:
        """Each path lands under its base name. `.` or a trailing slash means a folder's contents.

        Many specs may have the bundle as their `inputs`. It is kept for an hour, or until the last job that
        names it is removed.
        """
        from tidepool.client.vault import upload_inputs

        return upload_inputs(self._transport, list(map(input_source, listed(inputs))), progress)

    def upload_folder(self, folder: Path | str, *, progress: Progress = ignore) -> Bundle:
        """Software, or an image. The bundle also says where it was installed, for jobs to find it there."""
        from tidepool.client.vault import upload_software

        return upload_software(self._transport, Path(folder), progress)

    def upload_environment(self, file: Path | str, name: str, *, progress: Progress = ignore) -> Bundle:
        """What an environment.yml or a requirements.txt describes, made to be the `data` of that name."""
        from tidepool.client.environments import environment_of
        from tidepool.client.vault import upload

        return upload(self._transport, environment_of(Path(file), progress, f"{DATA}/{name}"), progress)

    def upload_data(self, path: Path | str, *, progress: Progress = ignore) -> Bundle:
        """One file, folder, address or `pool:NAME`, for `JobSpec.data`."""
        from tidepool.client.fetching import Fetcher
        from tidepool.client.vault import upload_inputs

        if is_address(path):
            return Fetcher(self._transport, progress).fetch(str(path))
        if (name := dataset_named(path)) is not None:
            return bundle_of(self._call, name)
        if is_in_pool(path):
            raise TidepoolError(Code.INVALID, "A job's results are in the pool already. Name them in `data`.")
        [source] = data_sources([path]).values()
        return upload_inputs(self._transport, [(DATA_ENTRY, source)], progress)

    def upload_container(
        self, image: Path | str, architecture: str = HOST_ARCHITECTURE, *, progress: Progress = ignore
    ) -> Bundle:
        """Anything that `JobSpec.container` may name.

        The bundle has the folder `root`, and the file `variables` with each NAME=VALUE and a zero byte.
        """
        from tidepool.client.vault import upload_container

        return upload_container(self._transport, image, architecture, progress)

    def origins(self) -> tuple[AllowedOrigin, ...]:
        """The prefixes of the addresses that the pool may fetch."""
        return self._call(routes.ORIGINS, Nothing()).origins

    def default_container(self) -> Bundle | None:
        return self._call(routes.DEFAULT_CONTAINER, Nothing()).container

    def default_image(self) -> Bundle | None:
        return self._call(routes.DEFAULT_IMAGE, Nothing()).image

    def status(self, job: JobId) -> JobView:
        return self._call(routes.STATUS, StatusQuery(), job)

    def statuses(self, jobs: Iterable[JobId], *, timeout: float = PATIENCE_SECONDS) -> list[JobView]:
        """Far quicker than `status` in a loop. An outage of `timeout` seconds raises `TimeoutError`."""
        return Waiting(self._call, jobs, timeout).look()

    def spec(self, job: JobId) -> JobSpec:
        return self._call(routes.SPEC, Nothing(), job)

    def history(self, job: JobId) -> History:
        return self._call(routes.HISTORY, Nothing(), job)

    def histories(self, array: JobId) -> Iterator[History]:
        """Of those of an array's jobs that have started, in order."""
        query = JobsQuery(limit=MAX_PAGE)
        while True:
            page = self._call(routes.HISTORIES, query, array)
            yield from page.histories
            if page.next is None:
                return
            query = structs.replace(query, after=page.next)

    def jobs(self, *, state: JobState | None = None, page: int = MAX_PAGE) -> Iterator[JobView]:
        """Your jobs and arrays, newest first, fetched `page` at a time."""
        return self._pages(routes.JOBS, "", JobsQuery(state, limit=page))

    def tasks(
        self, array: JobId, *, state: JobState | None = None, page: int = MAX_PAGE, started: bool = False
    ) -> Iterator[JobView]:
        """An array's jobs, in order. With `started`, only those that have had an instance."""
        return self._pages(routes.TASKS, array, TasksQuery(state, limit=page, started=started or None))

    def watch(
        self,
        job: JobId,
        *,
        timeout: float | None = None,
        refresh: float = POLL_SECONDS,
        until_held: bool = False,
    ) -> Iterator[JobView]:
        """The status now, at each change of state and every `refresh` seconds (2 to 30), until it is over.

        Outlasts any outage, but raises `TimeoutError` after `timeout` seconds. With `until_held` it also ends
        as soon as any of its jobs is held, or a job that it waits for.
        """
        deadline = time.monotonic() + (FOREVER if timeout is None else timeout)
        query, linger = BRIEF_STATUS, 0
        while True:
            try:
                view = self._call(
                    routes.STATUS, query, job, patience=deadline - time.monotonic(), linger=linger
                )
            except TidepoolError as error:
                if error.code is Code.UNAVAILABLE:
                    raise TimeoutError(error.message) from None
                raise
            yield view
            if view.is_over or (until_held and (view.has_held_jobs or self.held_before(view))):
                return
            left = deadline - time.monotonic()
            if left <= 0:
                raise TimeoutError(f"{job} is still {view.state}.")
            query = StatusQuery(round(min(POLL_SECONDS, left), 3), view.state, until_held or None)
            linger = int(min(refresh, left, routes.MAX_WAIT_SECONDS)) if refresh > POLL_SECONDS else 0

    def held_before(self, view: JobView) -> JobView | None:
        """A held job or array that this one waits for, directly or through others."""
        return held_before(self._call, view)

    def wait(self, job: JobId, *, timeout: float | None = None) -> JobView:
        """The status once the job, or every job of the array, is over. A held job is not over."""
        return next(view for view in self.watch(job, timeout=timeout, refresh=FOREVER) if view.is_over)

    def as_completed(self, jobs: Iterable[JobId], *, timeout: float | None = None) -> Iterator[JobView]:
        """The status of each job or array, once, as soon as it is seen to be over. Otherwise as `wait`."""
        return iter(Waiting(self._call, jobs, FOREVER if timeout is None else timeout))

    def wait_any(self, jobs: Iterable[JobId], *, timeout: float | None = None) -> list[JobView]:
        """The statuses of all that are over, as soon as one is. Otherwise as `wait`."""
        return Waiting(self._call, jobs, FOREVER if timeout is None else timeout).for_any()

    def logs(
        self,
        job: JobId,
        stream: Stream = Stream.STDOUT,
        *,
        offset: int = 0,
        follow: bool = False,
        era: int | None = None,
    ) -> Iterator[bytes]:
        """Committed output, each byte once. `follow` goes on to the job's end, through any outage."""
        look_at = time.monotonic() + LOOK_FOR_OUTPUT_SECONDS
        while True:
            if follow and time.monotonic() > look_at:
                self.commit_old_output(job, stream, wait=0)
                look_at = time.monotonic() + LOOK_FOR_OUTPUT_SECONDS
            query = OutputQuery(stream, offset, POLL_SECONDS if follow else 0)
            part = self._output(job, query, era, linger=routes.MAX_WAIT_SECONDS if follow else 0)
            if part.data:
                yield part.data
            offset, era = offset + len(part.data), part.era
            if offset >= part.length and (part.final or not follow):
                return

    def commit_old_output(self, job: JobId, stream: Stream = Stream.STDOUT, *, wait: float = 30.0) -> None:
        """Have one job saved, if it has printed since a save that is over ten minutes old."""
        saves.commit_old_output(self._call, job, stream, wait)

    def output(
        self, job: JobId, stream: Stream, offset: int, *, wait: float = 0, era: int | None = None
    ) -> OutputPart:
        """One step of `logs`. With `wait` it waits that long for more output, and outlasts any outage.

        Given the `era` of the part before, it refuses to go on from output that a restored ledger has lost.
        """
        return self._output(job, OutputQuery(stream, offset, wait), era)

    def _output(self, job: JobId, query: OutputQuery, era: int | None, linger: int = 0) -> OutputPart:
        part = self._call(routes.OUTPUT, query, job, patience=FOREVER if query.wait else None, linger=linger)
        if query.offset and era not in (None, part.era):
            raise TidepoolError(
                Code.CONFLICT,
                f"The pool went back to an earlier state, so what was shown of {job}'s output may no longer "
                "hold. Read it again from the start.",
            )
        return part

    def tail(self, job: JobId, stream: Stream = Stream.STDOUT, *, offset: int = 0) -> LiveTail:
        """The end of what the running instance has written past `offset`. It is not committed."""
        return self._call(routes.TAIL, TailQuery(stream, offset), job)

    def ps(self, job: JobId) -> Processes:
        """A running job's processes, and what they use."""
        return live.ask(self._call, routes.PROCESSES, Nothing(), job)

    def ls(self, job: JobId, path: str | PurePath = ".") -> Iterator[FolderEntry]:
        """What a folder of a running job holds now, in order of name."""
        return live.entries(self._call, job, live.as_given(path))

    def tail_file(
        self,
        job: JobId,
        path: str | PurePath,
        *,
        lines: int | None = 10,
        follow: bool = False,
        on_note: Callable[[str], None] = ignore,
    ) -> Iterator[bytes]:
        """The last lines of a running job's file as it is now, or with None all of it. It is not committed.

        `follow` goes on to the job's end, through restores and outages, of which `on_note` is told.
        """
        path = live.as_given(path)
        if follow:
            return iter(live.Follower(self._call, self._transport, job, path, lines, on_note))
        return live.last_lines(self._call, job, path, lines, on_note)

    def fetch(
        self,
        job: JobId | JobView,
        directory: Path | str,
        *,
        only: Sequence[str] = (),
        overwrite: bool = False,
        partial: bool = False,
        progress: Progress = ignore,
    ) -> list[str]:
        """Download the results of one job that is over, and return their paths within `directory`.

        Giving its status, as `tasks` yields it, saves a request. A job that was cut short has no results.
        `partial` then gives its files as they were at that instant, though any of them may be torn.
        """
        from tidepool.client.downloads import Fetching, fetch_results

        view = self._ended(job)
        files = view.results or (view.partial if partial else None)
        if files is None:
            return []
        return fetch_results(
            self._transport, view.id, files, Path(directory), progress, Fetching(overwrite, only)
        )

    def read(self, job: JobId | JobView, path: str) -> bytes:
        """One result of a job that has succeeded, without touching the disk."""
        from tidepool.client.downloads import read_result

        if (view := self._ended(job)).state is not JobState.SUCCEEDED:
            raise TidepoolError(
                Code.CONFLICT, f"{view.id} did not succeed, so its files may be torn. `fetch` gets them."
            )
        return read_result(self._transport, view.id, view.results, path)

    def _ended(self, job: JobId | JobView) -> JobView:
        view = job if isinstance(job, JobView) else self.status(job)
        job = view.id
        if view.counts is not None:
            raise TidepoolError(
                Code.INVALID, f"{job} is an array. Use `fetch_array`, or fetch a job such as {job}.0."
            )
        if not view.is_over:
            raise TidepoolError(
                Code.CONFLICT, f"{job} is {view.state}, and has results only once it is over. Wait for it."
            )
        return view

    def fetch_array(
        self,
        array: JobId,
        directory: Path | str = ".",
        *,
        into: str = ".",
        only: Sequence[str] = (),
        overwrite: bool = False,
        partial: bool = False,
        checkpoints: Sequence[CheckpointView] | None = None,
        progress: Progress = ignore,
    ) -> dict[JobId, list[str]]:
        """As `fetch`, for each of its jobs that has succeeded so far.

        `into` is each job's folder within `directory`. It may name its row's columns, `{id}` and `{task}`.
        If it names none, each job gets a folder within it, named by its id.
        `partial` adds the files of those that failed. Given its `checkpoints`, it fetches those instead.
        """
        from tidepool.client import arrays, downloads
        from tidepool.client.ahead import ahead

        only = list(map(str, listed(only)))
        if checkpoints is None:
            views = list(self.tasks(array, state=None if partial else JobState.SUCCEEDED, started=True))
            files = {view.id: (view.results or view.partial, "") for view in views}
        else:
            files = {view.id: (view.files, view.folder) for view in checkpoints}
            views = [view for _, view in ahead(self.status, files)]
        folders = arrays.folders_for([view for view in views if files[view.id][0]], Path(directory), into)
        wanted = {
            job: arrays.Wanted(bundle, folders[job], downloads.Fetching(overwrite, only, inner))
            for job, (bundle, inner) in files.items()
            if bundle
        }
        if checkpoints is not None:
            work = self.spec(next(iter(wanted))).work if wanted else ""
            fetch = functools.partial(downloads.fetch_checkpoint, self._transport, work=work)
            return arrays.fetch_each(wanted, fetch, progress, None)
        fetch = functools.partial(downloads.fetch_results, self._transport)
        get_batch = functools.partial(downloads.batch_of_results, self._transport)
        return arrays.fetch_each(wanted, fetch, progress, get_batch)

    def checkpoints(self, job: JobId) -> list[CheckpointView]:
        """Have the latest saved checkpoint of a job, or of each job of an array, brought to the vault.

        What is running is saved first. It waits for them. One that cannot get there has no `files`, and its
        `reason` says why.
        """
        if self.spec(job).runtime == VM:
            raise TidepoolError(
                Code.INVALID,
                f"The checkpoint of a VM is a running machine, not a set of files. `tidepool rerun {job} "
                "--resume` lets it finish, and its results can then be fetched.",
            )
        return exported(self._call, job)

    def fetch_checkpoint(
        self,
        job: JobId | CheckpointView,
        directory: Path | str,
        *,
        only: Sequence[str] = (),
        overwrite: bool = False,
        progress: Progress = ignore,
    ) -> list[str]:
        """As `fetch`, for the files of the latest saved checkpoint of one job that has not succeeded."""
        from tidepool.client.downloads import Fetching, fetch_checkpoint

        if isinstance(job, str):
            if self.status(job).counts is not None:
                raise TidepoolError(Code.INVALID, f"{job} is an array. Fetch each of its `checkpoints`.")
            [job] = self.checkpoints(job)
        if job.files is None:
            again = " Try again later." if job.pending or job.can_ask else ""
            raise TidepoolError(
                Code.CONFLICT, f"No checkpoint of {job.id} can be fetched. {job.reason}{again}"
            )
        return fetch_checkpoint(
            self._transport,
            job.id,
            job.files,
            Path(directory),
            progress,
            Fetching(overwrite, only, job.folder),
            self.spec(job.id).work,
        )

    def cancel(self, job: JobId) -> int:
        """Like `hold`, `release` and `remove`, takes a job or an array and returns how many jobs changed."""
        return self._call(routes.CANCEL, Nothing(), job).jobs

    def save(self, job: JobId, *, then_hold: bool = False) -> Saving:
        """Have what is running saved now, and wait. `unsaved` counts the jobs that could not be."""
        return self.begin_save(job, then_hold=then_hold)()

    def begin_save(self, job: JobId, *, then_hold: bool = False) -> Callable[[], Saving]:
        """As `save`, so that several go on at once. Call the result, which waits and finishes it."""
        return saves.begin_checked_save(self._call, job, then_hold=then_hold)

    def hold(self, job: JobId, *, now: bool = False) -> int:
        """What is running is saved first, and this waits. With `now` it loses its unsaved work."""
        if now:
            return self._call(routes.HOLD, Nothing(), job).jobs
        return saves.count_held(self.save(job, then_hold=True), self.status(job))

    def release(
        self,
        job: JobId,
        *,
        memory: int | None = None,
        disk: int | None = None,
        cores: int | None = None,
        time_limit: float | None = None,
    ) -> int:
        """Resume from the saved checkpoint, with any limit that is given raised."""
        return self._call(routes.RELEASE, ReleaseRequest(memory, disk, cores, time_limit), job).jobs

    def edit(
        self,
        job: JobId,
        *,
        memory: int | None = None,
        disk: int | None = None,
        time_limit: float | None = None,
        priority: int | None = None,
        max_running: int | None = None,
    ) -> int:
        """Change a job or an array that is not over, up or down. 0 lifts `time_limit` or `max_running`."""
        return self._call(routes.EDIT, EditRequest(memory, disk, time_limit, priority, max_running), job).jobs

    def remove(self, job: JobId) -> int:
        return self._call(routes.REMOVE, Nothing(), job).jobs

    def rerun(
        self,
        job: JobId,
        *,
        key: str | None = None,
        resume: bool = False,
        time_limit: float | None = None,
        memory: int | None = None,
        disk: int | None = None,
        inputs: Inputs = (),
        progress: Progress = ignore,
    ) -> JobId:
        """Run what failed again from its inputs, under a new id and with the same task numbers and rows.

        Any limit that is given replaces theirs, and so does an input of the same name.
        With `resume`, start from the latest saved checkpoints instead.
        """
        may_repeat, key = key is not None, _new_key() if key is None else key
        request = RerunRequest(key, resume, time_limit, memory, disk)
        if inputs := as_inputs(inputs):
            request = self._with_inputs(job, request, inputs, progress, may_repeat)
        for tries_left in reversed(range(RESUME_TRIES)):
            try:
                views = exported(self._call, job, to_resume=True) if resume else []
            except TidepoolError as error:
                if error.code is not Code.NOT_FOUND:
                    raise
                views = []  # the key may name a job that was resumed from it before it was removed
            try:
                return self._call(routes.RERUN, request, job).id
            except TidepoolError as error:
                if error.subcode == Subcode.SOURCES_UNKNOWN and self._lacks_nothing(job, request):
                    request = structs.replace(request, lacks_nothing=True)
                    continue
                # A new leader does not know when this began, and wants what a running job has saved since.
                is_behind = error.code is Code.CONFLICT and views and not any(each.pending for each in views)
                if not (is_behind and tries_left):
                    raise _with_key(error, key) from None
        raise AssertionError("the last try raises")

    def _lacks_nothing(self, job: JobId, request: RerunRequest) -> bool:
        from tidepool.client.old_files import lack_nothing

        shared = self.spec(job).inputs
        return shared is not None and lack_nothing(self._transport, request.excerpts, shared)

    def _with_inputs(
        self, job: JobId, request: RerunRequest, inputs: Inputs, progress: Progress, may_repeat: bool
    ) -> RerunRequest:
        from tidepool.client.arrays import table_of
        from tidepool.client.submission import uploading

        table, is_sweep = None, False
        try:
            is_sweep = bool(self.spec(job).each)
        except TidepoolError as error:  # the key may name a rerun from before it was removed
            if error.code is not Code.NOT_FOUND or not may_repeat:
                raise
        if is_sweep:
            failed = list(self.tasks(job, state=None if "." in job else JobState.FAILED))
            if "." not in job and (not failed or self.status(job).reruns):  # the failed may have been mended
                failed += self.tasks(job, state=JobState.CANCELLED)
            if not failed:
                raise TidepoolError(Code.CONFLICT, f"Nothing in {job} has failed.")
            table, request = (
                table_of(failed),
                structs.replace(request, tasks=tuple(task_of(v.id) for v in failed)),
            )
        with uploading(self._transport, progress) as uploads:
            request = structs.replace(request, excerpts=uploads.for_rerun(inputs, table))
        row = table.rows[0] if table and uploads.sources and len(table.rows) == 1 else {}
        request = structs.replace(request, contents=contents.of(request, uploads.done))
        return structs.replace(request, sources=tuple(uploads.sources), row=row)

    def hosts(self, *, campus: CampusName | None = None) -> Iterator[HostInfo]:
        query = HostsQuery(campus)
        while True:
            page = self._call(routes.HOSTS, query)
            yield from page.hosts
            if page.next is None:
                return
            query = structs.replace(query, after=page.next)

    def pool(self) -> PoolView:
        return self._call(routes.POOL, Nothing())

    def me(self) -> Me:
        return self._call(routes.ME, Nothing())

    def _pages(self, route: Route[Listing, JobPage], subject: str, query: Listing) -> Iterator[JobView]:
        while True:
            page = self._call(route, query, subject)
            yield from page.jobs
            if page.next is None:
                return
            query = structs.replace(query, after=page.next)


def _submission_of(spec: JobSpec, key: str, sources: Iterable[InputSource] = ()) -> SubmitRequest:
    sent = structs.replace(spec, data={name: contents.as_own(each) for name, each in spec.data.items()})
    return SubmitRequest(sent, key, contents.of(spec.without_datasets(), spec.uploads), tuple(sources))


def _new_key() -> str:
    return os.urandom(12).hex()


def _with_key(error: TidepoolError, key: str) -> TidepoolError:
    if error.code is not Code.UNAVAILABLE:
        return error
    return TidepoolError(
        error.code,
        f"{error} The job may or may not exist: repeat this with the key {key} to get exactly one.",
    )
