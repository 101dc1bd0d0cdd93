"""Fetching the files of an array's jobs, each job's into a folder of its own."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from pathlib import Path

from tidepool import linux
from tidepool.client.ahead import ahead
from tidepool.client.downloads import Fetching, NotAllFetched, cannot_write
from tidepool.client.progress import Progress, ignore
from tidepool.files.syncing import MOST_SINGLY
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.spec import Bundle
from tidepool.model.units import counted


def below(directory: Path, path: str) -> Path:
    """Refuses a link on the way there, which may be an earlier job's result."""
    for name in Path(path).parts:
        if (directory := directory / name).is_symlink():
            raise TidepoolError(Code.CONFLICT, f"Remove the link {directory}, which is in the way.")
    return directory


def fetch_each(
    wanted: Mapping[JobId, tuple[Bundle, Path]],
    fetch: Callable[[JobId, Bundle, Path, Progress, Fetching], list[str]],
    progress: Progress,
    how: Fetching,
) -> dict[JobId, list[str]]:
    syncs_once = len(wanted) > MOST_SINGLY
    each_way = replace(how, sync=ignore) if syncs_once else how
    incomplete: list[NotAllFetched] = []

    def fetch_one(job: JobId) -> list[str]:
        try:
            return fetch(job, *wanted[job], ignore, each_way)
        except NotAllFetched as error:
            incomplete.append(error)
            return []

    fetched, done, total = {}, 0, sum(bundle.size for bundle, _ in wanted.values())
    for job, paths in ahead(fetch_one, wanted):
        fetched[job] = paths
        progress(done := done + wanted[job][0].size, total)
    if syncs_once:
        disks = {folder.stat().st_dev: folder for _, folder in wanted.values() if folder.exists()}
        for folder in disks.values():
            try:
                linux.sync_file_system(folder)
            except OSError as error:
                raise cannot_write(folder, error) from error
    if incomplete:
        others = f"\nThe same goes for {counted(len(incomplete) - 1, 'other job')}." * (len(incomplete) > 1)
        raise NotAllFetched(Code.CONFLICT, incomplete[0].message + others)
    return fetched
