"""`python -m drills.bench.longest_step`: for how long the largest requests hold the leader's core up."""

import gc
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from tidepool.broker.core import BrokerCore
from tidepool.broker.signer import Signer
from tidepool.model import limits
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.spec import Excerpt, JobSpec
from tidepool.model.views import EditRequest, RerunRequest, SubmitRequest, UserRequest

USER = "ada"
RECORDS = 100_000


class Leader:
    def __init__(self) -> None:
        self.core = BrokerCore((), "term", Signer(bytes(32)), now=0.0, wall=0.0)
        self.core.accounts.set_user(UserRequest(USER))

    def submit(self, spec: JobSpec) -> JobId:
        return self.core.admission.submit(USER, SubmitRequest(spec)).id

    def show(self, what: str, request: Callable[[], object], array: JobId = "") -> None:
        """The request with the commit that follows it, and then each further slice of that array."""
        gc.collect()
        gc.freeze()
        steps, began = [], time.thread_time()
        with suppress(TidepoolError):
            request()
        while True:
            self.core.drain()
            steps.append(time.thread_time() - began)
            began = time.thread_time()
            if not self.core.long_changes.is_under_way(array):
                break
        print(f"{what:<62} longest {max(steps):6.3f} s, in all {sum(steps):6.3f} s", flush=True)


def submissions(leader: Leader) -> None:
    array = leader.submit(JobSpec(("true",), array=limits.MAX_PARENTS))
    parents = tuple(f"{array}.{task}" for task in range(limits.MAX_PARENTS))
    folders = tuple(f"/home/ada/survey/part{number}" for number in range(64))
    excerpts = tuple(Excerpt("out", f"in{n}", job=each) for n, each in enumerate(parents[:1000]))
    for what, spec in (
        ("64 folders, 64 data", JobSpec(("true",), folders=folders, job_data=parents[:64])),
        ("64 folders, 10,000 data", JobSpec(("true",), folders=folders, job_data=parents)),
        ("10,000 parents, 1,000 inputs", JobSpec(("true",), after=parents, excerpts=excerpts)),
    ):
        leader.show(f"submit: {what}", partial(leader.submit, spec))


def reruns(leader: Leader) -> None:
    core, array = leader.core, leader.submit(JobSpec(("true",), array=limits.MAX_ARRAY))
    leader.submit(JobSpec(("true",), after=(array,)))
    core.control.cancel(USER, f"{array}.7")
    core.control.remove(USER, f"{array}.7")
    for number, latest in enumerate((array, str(int(array) + 2)), 1):
        leader.show(
            f"cancel {number}: 1,000,000 jobs and a child", partial(core.control.cancel, USER, latest)
        )
        leader.show(f"rerun {number}: the same", partial(core.admission.rerun, USER, array, RerunRequest()))


def changes(leader: Leader) -> None:
    core, array = leader.core, leader.submit(JobSpec(("true",), array=RECORDS))
    for task in range(RECORDS):
        core.control.hold(USER, f"{array}.{task}")
    core.drain()
    for what, request in (
        ("release", partial(core.control.release, USER, array)),
        ("edit --memory", partial(core.editor.edit, USER, array, EditRequest(memory=1 << 30))),
        ("edit --priority", partial(core.editor.edit, USER, array, EditRequest(priority=1))),
        ("edit --max-running", partial(core.editor.edit, USER, array, EditRequest(max_running=10))),
        ("edit --max-running 0", partial(core.editor.edit, USER, array, EditRequest(max_running=0))),
        ("hold", partial(core.control.hold, USER, array)),
        ("cancel", partial(core.control.cancel, USER, array)),
        ("rerun", partial(core.admission.rerun, USER, array, RerunRequest())),
        ("remove", partial(core.control.remove, USER, array)),
    ):
        leader.show(f"{what}: {RECORDS:,} jobs that each have a record", request, array)


if __name__ == "__main__":
    for trial in (submissions, reruns, changes):
        trial(Leader())
