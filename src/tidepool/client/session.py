"""The jobs that a program such as a workflow engine submits one by one, with the same settings."""

import os
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from copy import copy
from threading import Event
from typing import Any, TypeVar

from msgspec.structs import replace

from tidepool.client.client import Client
from tidepool.client.inputs import Inputs
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import Cause, JobState, Stream
from tidepool.model.limits import MAX_NAME_CHARACTERS
from tidepool.model.reasons import Reason
from tidepool.model.spec import NO_CONTAINER, JobSpec
from tidepool.model.units import format_size, parse_duration, parse_size
from tidepool.model.views import JobView

Answer = TypeVar("Answer")

RETRY_SECONDS = 2.0
SHOWN_BYTES = 4000  # of a failed job's stderr
_UPLOADED = ("inputs", "software", "data", "guest_software")
_COMPLETED = ("inputs", "software", "data", "excerpts", "job_data")
_PARSERS: dict[str, Callable[[str], object]] = {
    "campuses": lambda text: tuple(map(str.strip, text.split(","))),
    "memory": parse_size,
    "disk": parse_size,
    "max_memory": parse_size,
    "max_disk": parse_size,
    "time_limit": parse_duration,
    "checkpoint_every": parse_duration,
}


class Session:
    """Uploads what `settings` name once, and keeps it until `close`. Requests outlast any outage.

    The pool drops an upload with the last job that names it, so a cancelled job names these throughout.
    """

    def __init__(self, client: Client, owner: str, settings: Mapping[str, Any]) -> None:
        self.client, self.given_up = client, Event()
        files = {key: value for key, value in settings.items() if key in _UPLOADED}
        fields: dict[str, Any] = {
            key: _PARSERS[key](value) if key in _PARSERS and isinstance(value, str) else value
            for key, value in settings.items()
            if key not in files
        }
        spec = JobSpec(("true",), **fields)
        self._name = f"uploads of {owner}"
        self._keeper = client.submit(replace(spec, name=self._name), **files)
        client.cancel(self._keeper)
        complete = client.spec(self._keeper)
        self.spec = replace(spec, **{key: getattr(complete, key) for key in _COMPLETED})
        self.default_container = None if spec.container else complete.container
        if (
            not self.default_container
        ):  # which is only lent, so a job cannot name it once it has been replaced
            self.spec = replace(self.spec, container=complete.container or NO_CONTAINER)

    def with_inputs(self, inputs: Inputs) -> "Session":
        """Another, which shares this one's other uploads."""
        other, spec = copy(self), replace(self.spec, name=self._name, inputs=None, excerpts=())
        other._keeper = self.client.submit(spec, inputs=inputs)
        self.client.cancel(other._keeper)
        complete = self.client.spec(other._keeper)
        other.spec = replace(self.spec, inputs=complete.inputs, excerpts=complete.excerpts)
        return other

    def with_uploads(self, **changes: Any) -> "Session":
        """Another, which keeps the bundles in `changes` too."""
        other = copy(self)
        other.spec = replace(self.spec, **changes)
        spec, key = replace(other.spec, name=self._name), os.urandom(12).hex()
        other._keeper = self.patiently(lambda: self.client.submit(spec, key=key))
        self.patiently(lambda: self.client.cancel(other._keeper))
        return other

    def close(self) -> None:
        self.discard(self._keeper)

    def patiently(self, request: Callable[[], Answer]) -> Answer:
        while True:
            try:
                return request()
            except (TidepoolError, TimeoutError) as error:
                passes = isinstance(error, TimeoutError) or error.code in (Code.UNAVAILABLE, Code.OVERLOADED)
                if not passes or self.given_up.wait(RETRY_SECONDS):
                    raise

    def submit(self, name: str, files: Inputs = (), **changes: Any) -> JobId:
        name = "".join(filter(str.isprintable, self.spec.name or name))[:MAX_NAME_CHARACTERS]
        spec, key = replace(self.spec, name=name, **changes), os.urandom(12).hex()
        return self.patiently(lambda: self.client.submit(spec, inputs=files, key=key))

    def statuses(self, jobs: Iterable[JobId]) -> dict[JobId, JobView]:
        """Without those that have been removed."""
        wanted = list(jobs)
        try:
            return {view.id: view for view in self.patiently(lambda: self.client.statuses(wanted))}
        except TidepoolError as error:
            if error.code is not Code.NOT_FOUND:
                raise
        half = len(wanted) // 2
        return self.statuses(wanted[:half]) | self.statuses(wanted[half:]) if half else {}

    def failure(self, view: JobView) -> str:
        """Why a job has stopped. It is cancelled if it was held, and kept for its owner to look at."""
        stderr = b""
        with suppress(TidepoolError):  # it may have been removed since
            self.patiently(lambda: self.client.cancel(view.id))
            for piece in self.client.logs(view.id, Stream.STDERR):
                stderr = (stderr + piece)[-SHOWN_BYTES:]
        state = "was held, and is now cancelled" if view.state is JobState.HELD else f"ended as {view.state}"
        where = '\nIt ran in the pool\'s default container. To run outside it, name the container "none".'
        story = f"Job {view.id} {state}. {_reason(view)}\n{stderr.decode(errors='replace')}".strip()
        return story + where * bool(self.default_container)

    def discard(self, job: JobId) -> None:
        try:
            self.patiently(lambda: self.client.cancel(job))
            self.patiently(lambda: self.client.remove(job))
        except TidepoolError as error:
            if error.code is not Code.NOT_FOUND:
                raise


def _reason(view: JobView) -> str:
    """The pool's own words for these advise `release`, which a cancelled job is past."""
    reasons: dict[str, str] = {
        Cause.MEMORY_LIMIT: f"It passed its memory limit of {format_size(view.needs.memory)}. Ask for more.",
        Cause.DISK_LIMIT: f"It passed its disk limit of {format_size(view.needs.disk)}. Ask for more.",
        Cause.OVER_QUOTA: f"The pool had no room for its files. See `tidepool history {view.id}`.",
    }
    return reasons.get(view.reason_code, view.reason)


def has_stopped(view: JobView) -> bool:
    """Whoever holds a job by hand means to release it, but nobody may be there to see the pool hold one."""
    return view.is_over or (view.state is JobState.HELD and view.reason_code != Reason.HELD_BY_OWNER)
