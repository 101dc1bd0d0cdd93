"""Sums up the results of arrays that others read, a slice at a time (rule 21)."""

from itertools import islice

from tidepool.broker.core.jobs.parents import Parent
from tidepool.broker.core.jobs.records import Jobs
from tidepool.model.ids import JobId, task_of
from tidepool.model.parents import JobResults, summed
from tidepool.model.spec import Bundle

SLICE_JOBS = 4_000
REMEMBERED = 20_000  # many times what one job can read


class Sums:
    def __init__(self, jobs: Jobs) -> None:
        self._jobs = jobs
        self._known: dict[object, Bundle] = {}  # by `Parent.version`
        self._wanted: dict[JobId, None] = {}
        self._begun: tuple[object, list[JobResults]] = None, []  # of the first that is wanted
        self._left = SLICE_JOBS  # for small arrays, which need not wait behind the large

    def of(self, parent: Parent) -> Bundle:
        """Only once it has succeeded. It is quick if `are_ready` has said so."""
        return self._known.get(parent.version) or parent.gathered

    def are_ready(self, parents: list[Parent]) -> bool:
        """If not, `go_on` will name one of them when it is."""
        lacking = [each for each in parents if each.is_array and each.version not in self._known]
        for parent in lacking:
            if len(parent.tasks) <= self._left:
                self._left -= len(parent.tasks)
                self._keep(parent, parent.gathered)
            else:
                self._wanted[parent.name] = None
        return all(each.version in self._known for each in lacking)

    def go_on(self) -> list[JobId]:
        """Returns those that it has done with."""
        done, self._left, left = list[JobId](), SLICE_JOBS, SLICE_JOBS
        while self._wanted and left > 0:
            parent = Parent(self._jobs, next(iter(self._wanted)))
            if parent.is_array and parent.has_succeeded() and parent.version not in self._known:
                if self._begun[0] != parent.version:
                    self._begun = parent.version, []
                listing = self._begun[1]
                more = list(islice(parent.results(task_of(listing[-1].job) + 1 if listing else 0), left))
                listing += more
                if not (left := left - len(more)):
                    break
                self._keep(parent, summed(listing))
            del self._wanted[parent.name]
            self._begun = None, []
            done.append(parent.name)
        return done

    def _keep(self, parent: Parent, total: Bundle) -> None:
        self._known[parent.version] = total
        if len(self._known) > REMEMBERED:
            del self._known[next(iter(self._known))]
