"""Fetching the files of an array's jobs, each job's into a folder of its own."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from tidepool.client.ahead import ahead
from tidepool.client.downloads import Fetching, NotAllFetched, cannot_write
from tidepool.client.inputs import as_file_name
from tidepool.client.progress import Progress, ignore
from tidepool.client.table import Table
from tidepool.files.syncing import MOST_SINGLY, sync_disk_of
from tidepool.files.wire import in_batches
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest, JobId, task_of
from tidepool.model.rows import as_sent, filled
from tidepool.model.spec import Bundle
from tidepool.model.units import counted
from tidepool.model.views import JobView

_ADVICE = "Name other columns, or {task}."


class Wanted(NamedTuple):
    bundle: Bundle
    folder: Path
    how: Fetching


def table_of(views: Sequence[JobView]) -> Table:
    for view in views:
        if view.lacks_row:
            raise TidepoolError(Code.UNAVAILABLE, f"The pool could not read the row of {view.id}. Try again.")
    return Table([view.row or {} for view in views], [f"Job {view.id}" for view in views], "The array")


def folders_for(views: Sequence[JobView], directory: Path, template: str) -> dict[JobId, Path]:
    """No value leads out of the template's fixed folders, and no job's folder is or holds another's."""
    if not views:
        return {}
    rows = [{"id": view.id, "task": str(task_of(view.id))} | (view.row or {}) for view in views]
    columns = replace(table_of(views), rows=rows).require_columns([template]) if "{" in template else []
    if not columns:
        template, columns, rows = f"{template}/{{id}}", ["id"], [{"id": view.id} for view in views]
    template = as_sent(template, columns)
    fixed = template[: template.rfind("/", 0, min(template.index(f"{{{name}}}") for name in columns)) + 1]
    owners: dict[Path, JobId] = {}
    for view, row in zip(views, rows, strict=True):
        path = Path(as_file_name(filled(template.removeprefix(fixed), row)))
        if path.is_absolute() or ".." in path.parts or not path.parts or not all(map(row.get, columns)):
            raise TidepoolError(
                Code.INVALID, f"The row of {view.id} makes {str(path)!r} its folder. {_ADVICE}"
            )
        if (other := owners.setdefault(path, view.id)) != view.id:
            raise TidepoolError(
                Code.INVALID, f"{other} and {view.id} would both go into {str(path)!r}. {_ADVICE}"
            )
    for path, job in owners.items():
        for other in filter(None, map(owners.get, path.parents)):
            raise TidepoolError(
                Code.INVALID, f"The folder of {job} would be inside that of {other}. {_ADVICE}"
            )
    return {job: _below(directory / as_file_name(filled(fixed, {})), path) for path, job in owners.items()}


def _below(directory: Path, path: Path) -> Path:
    """Refuses a link on the way there, which may be an earlier job's result."""
    for name in path.parts:
        if (directory := directory / name).is_symlink():
            raise TidepoolError(Code.CONFLICT, f"Remove the link {directory}, which is in the way.")
    return directory


def fetch_each(
    wanted: Mapping[JobId, Wanted],
    fetch: Callable[[JobId, Bundle, Path, Progress, Fetching], list[str]],
    progress: Progress,
    get_batch: Callable[[list[JobId]], list[dict[Digest, bytes]]] | None,
) -> dict[JobId, list[str]]:
    syncs_once = len(wanted) > MOST_SINGLY
    incomplete: list[NotAllFetched] = []

    def fetch_one(job: JobId, blobs: dict[Digest, bytes] | None = None) -> list[str]:
        bundle, folder, how = wanted[job]
        try:
            return fetch(
                job,
                bundle,
                folder,
                ignore,
                replace(how, blobs=blobs, sync=ignore if syncs_once else how.sync),
            )
        except NotAllFetched as error:
            incomplete.append(error)
            return []

    def fetch_all() -> Iterator[tuple[JobId, list[str]]]:
        lacking = {job: each.bundle for job, each in wanted.items()}
        for batch, bundles in ahead(get_batch, list(in_batches(lacking))) if get_batch else ():
            for job, blobs in zip(batch, bundles, strict=False):
                if blobs:  # unpacked here, since threads would only contend for the interpreter
                    del lacking[job]
                    yield job, fetch_one(job, blobs)
        yield from ahead(fetch_one, lacking)

    fetched, done, total = {}, 0, sum(each.bundle.size for each in wanted.values())
    for job, paths in fetch_all():
        fetched[job] = paths
        progress(done := done + wanted[job].bundle.size, total)
    if syncs_once:
        disks = {folder.stat().st_dev: folder for _, folder, _ in wanted.values() if folder.exists()}
        for folder in disks.values():
            try:
                sync_disk_of(folder)
            except OSError as error:
                raise cannot_write(folder, error) from error
    if incomplete:
        others = f"\nThe same goes for {counted(len(incomplete) - 1, 'other job')}." * (len(incomplete) > 1)
        raise NotAllFetched(Code.CONFLICT, incomplete[0].message + others)
    return {job: fetched[job] for job in wanted}
