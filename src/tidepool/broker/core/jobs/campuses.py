"""Settles a new job's `campuses`, once and for all."""

from collections.abc import Callable

from msgspec.structs import replace

from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import Submission
from tidepool.model.campuses import Campuses, allows
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostState


def confined(
    submission: Submission, lend: Callable[[Submission], Submission], jobs: Jobs, directory: Directory
) -> Submission:
    """A job that reads datasets or others' results is bound by their campuses as well as by its own."""
    own = submission.spec.campuses
    if not submission.rerun_of:
        require_known(own, directory)

    def require_same(campuses: Campuses, what: str) -> None:
        if submission.rerun_of and campuses != own:  # the first run's children would read it
            raise TidepoolError(
                Code.INVALID,
                f"{what} must stay on {_listed(campuses)}, and a rerun keeps the campuses "
                f"of {submission.rerun_of}. Submit a new job.",
            )

    submission = lend(submission)
    spec = submission.spec
    require_same(campuses := spec.campuses, "A dataset that it reads")
    for parent in spec.read_jobs:
        theirs = jobs.owned(submission.user, parent)[0].submission.spec.campuses
        what = f"The results of {parent}"
        require_same(campuses := narrowed(campuses, theirs, what), what)
    if not campuses:
        return submission
    _require_two_labs(campuses, directory)
    return replace(submission, spec=replace(spec, campuses=campuses))


def narrowed(own: Campuses, parents: Campuses, what: str) -> Campuses:
    both = tuple(each for each in own if allows(parents, each))
    if own and not both:
        raise TidepoolError(
            Code.INVALID,
            f"{what} must stay on {_listed(parents)}, and this job is bound to "
            f"{_listed(own)}, by its `campuses` or by other results or datasets that it reads.",
        )
    return both or parents


def require_known(campuses: Campuses, directory: Directory) -> None:
    for campus in campuses:
        if campus not in directory.campuses:
            known = _listed(tuple(sorted(directory.campuses))) or "no campus"
            raise TidepoolError(
                Code.INVALID, f"No host is enrolled on a campus called {campus}. The pool has {known}."
            )


def _require_two_labs(campuses: Campuses, directory: Directory) -> None:
    labs = set()
    for line in directory.lines.values():
        if allows(campuses, line.campus) and line.state is not HostState.REVOKED:
            labs.add(line.lab)
            if len(labs) > 1:
                return
    left = f"only the lab {labs.pop()}" if labs else "no lab"
    raise TidepoolError(
        Code.INVALID,
        f"The job is bound to {_listed(campuses)}, which leaves {left}, and a checkpoint is saved only "
        "in two labs. Allow another campus, or have an administrator enrol another lab.",
    )


def _listed(campuses: Campuses) -> str:
    return ", ".join(campuses)
