"""Lets a run take over the jobs of an earlier one that was cut off, as by closing its terminal."""

import hashlib
import pickle
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from tidepool.client import Code, JobState, TidepoolError
from tidepool.client.session import Session, has_stopped

FOLDER = Path(".snakemake", "tidepool")
VARIABLE = "SNAKEMAKE_JOB_NOTE"


class Note:
    """Names the job that is making some files. Snakemake's lock lets only one run make them.

    `given` is all that they depend on.
    """

    def __init__(self, products: Iterable[Path], given: object) -> None:
        self._path = FOLDER.absolute() / _digest(sorted(map(str, products)))
        self.mark = (
            f"{self._path.name} {_digest(given)}"  # in the job's variables, as ids repeat across pools
        )

    def take_over(self, session: Session) -> str | None:
        """The earlier job, if it was given the same and may yet succeed. Any other is removed."""
        try:
            job = self._path.read_text()
            mark = session.patiently(lambda: session.client.spec(job)).env.get(VARIABLE, "")
        except FileNotFoundError:
            return None
        except TidepoolError as error:
            if error.code not in (Code.NOT_FOUND, Code.FORBIDDEN, Code.INVALID):
                raise
            return None
        if mark.startswith(self._path.name) and (view := session.statuses([job]).get(job)):
            if mark == self.mark and (view.state is JobState.SUCCEEDED or not has_stopped(view)):
                return job
            session.discard(job)
        return None

    def write(self, job: str) -> None:
        with suppress(OSError):  # the job can do without it
            self._path.parent.mkdir(exist_ok=True)
            self._path.write_text(job)

    def remove(self) -> None:
        self._path.unlink(missing_ok=True)


def _digest(value: object) -> str:
    return hashlib.sha256(pickle.dumps(value)).hexdigest()[:32]
