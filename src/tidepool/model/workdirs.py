"""The paths at which a job may see its directory in place of /work."""

from collections.abc import Iterable
from itertools import pairwise
from pathlib import PurePosixPath

from tidepool.model.job_paths import DATA, OWN_SOFTWARE, SCRATCH, SHARED_MEMORY, SOFTWARE
from tidepool.model.software_links import is_plain
from tidepool.model.spec import VM, JobSpec

MOST_FOLDERS = 64
KEPT_IN_VAR = tuple(f"/var/lib/{name}" for name in ("texmf", "ghc", "ghostscript", "gems", "aspell"))
_SANDBOXES = (*SOFTWARE, *KEPT_IN_VAR, OWN_SOFTWARE, "/etc", "/proc", "/sys", "/dev")


def overlap(paths: Iterable[str]) -> bool:
    return any(b.startswith(a) for a, b in pairwise(sorted(f"{path}/" for path in paths)))


def objection_to_unlisted(at: str) -> str:
    """The job's data may be mounted in it."""
    return objection(JobSpec(()), at)


def objection(spec: JobSpec, at: str) -> str:
    """Why the job cannot have files of its own at that path, if it cannot."""
    if spec.runtime == VM:
        return "a VM's directory is always /work"
    if not is_plain(at):
        return "it must be an absolute path below /, of up to 1,024 printable bytes, with no `.` or `..`"
    if at.startswith("/run/tidepool"):
        return "the sandbox keeps its own files there"
    path = PurePosixPath(at)
    for needed in (*SCRATCH, "/run"):
        if PurePosixPath(needed).is_relative_to(path):
            return f"it would hide {needed}"
    for taken in (*_SANDBOXES, *(f"{DATA}/{name}" for name in (*spec.data, *spec.job_data))):
        is_inside = path.is_relative_to(taken) and not path.is_relative_to(SHARED_MEMORY)
        if is_inside or PurePosixPath(taken).is_relative_to(path):
            return f"the job needs {taken} for something else"
    for link in spec.software_links:
        if path.is_relative_to(link.path):
            return f"its software was installed in {link.path}"
    return ""
