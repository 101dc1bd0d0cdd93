"""The paths at which a job may see its directory in place of /work."""

from collections.abc import Iterable
from itertools import pairwise

from tidepool.model.job_paths import DATA, OWN_SOFTWARE, SCRATCH, SHARED_MEMORY, SOFTWARE
from tidepool.model.software_links import is_plain, is_within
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
    for needed in (*SCRATCH, "/run"):
        if is_within(needed, at):
            return f"it would hide {needed}"
    for taken in (*_SANDBOXES, *(f"{DATA}/{name}" for name in (*spec.data, *spec.job_data))):
        is_inside = is_within(at, taken) and not is_within(at, SHARED_MEMORY)
        if is_inside or is_within(taken, at):
            return f"the job needs {taken} for something else"
    for link in spec.software_links:
        if is_within(at, link.path):
            return f"its software was installed in {link.path}"
    return ""
