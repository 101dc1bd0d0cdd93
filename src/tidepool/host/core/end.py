"""How an instance ends: with its job's own end, which is handed in, or with nothing to commit.

    OPEN --reach--> REACHED --begin_upload--> UPLOADING --settle--> SETTLED     (`settle` may skip any)

- `outcome` is set once, when the job stops. An instance that is abandoned before that never has one.
- `ending` is set exactly when the stage is SETTLED, and is reported once the instance has ended.
- An end that the host's shutdown may have caused is never reported as the job's (rule 12).
"""

from enum import Enum, auto
from math import inf

from tidepool.model.host_messages import Prepare
from tidepool.model.job import Cause, Ending, Outcome, ResourceUse

SLOW_END_SECONDS = 20.0  # an end that takes longer than this to upload is also saved as a checkpoint
# A shutdown may kill one of a job's processes a moment before its signal reaches process 1 or the
# agent, and the rest may end at once. So a host that would not see that signal believes an end only once
# the agent has outlived it.
SUCCESS_DOUBT_SECONDS = 0.25
FAILURE_DOUBT_SECONDS = 1.0

OWN_CAUSES = frozenset({Cause.EXITED, Cause.MISSING_RESULT})  # unless a signal has gone unseen
UPLOADED_CAUSES = OWN_CAUSES | {Cause.TIME_LIMIT, Cause.KILLED, Cause.CANNOT_START}


class Stage(Enum):
    OPEN = auto()
    REACHED = auto()
    UPLOADING = auto()
    SETTLED = auto()


class End:
    def __init__(self, order: Prepare) -> None:
        saved, resume = order.record.saved, order.spec.resume
        exported = Outcome(Cause.EXITED, 0, own_code=resume.own_code) if resume and resume.is_end else None
        self.stage = Stage.OPEN
        self.saved = saved.end if saved else exported  # the end that the job's checkpoint holds
        self.outcome: Outcome | None = None
        self.ending: Ending | None = None
        self.refusal: Outcome | None = None  # the vault has no room for the results
        self.use: ResourceUse | None = None
        self.believe_at = -inf
        self.capture_at = inf  # if the upload is still going on then

    def may_be_captured(self, *, is_resumable: bool) -> bool:
        """A saved end is final, so it must be one that no retry and no second lab would follow.

        Nor may a failed job's directory take the place of a checkpoint that it could be resumed from.
        """
        assert self.outcome is not None
        is_final = self.outcome.cause is Cause.TIME_LIMIT or self.outcome.is_of_leftovers
        return self.outcome.is_success or (is_final and not is_resumable)

    def reach(self, outcome: Outcome) -> None:
        assert self.stage is Stage.OPEN, (self.stage, outcome)
        self.stage, self.outcome = Stage.REACHED, outcome

    def doubt(self, now: float) -> None:
        assert self.outcome is not None
        is_success = self.outcome.exit_code == 0
        self.believe_at = now + (SUCCESS_DOUBT_SECONDS if is_success else FAILURE_DOUBT_SECONDS)

    def begin_upload(self, now: float) -> None:
        assert self.stage is Stage.REACHED, self.stage
        self.stage, self.capture_at = Stage.UPLOADING, now + SLOW_END_SECONDS

    def refuse(self, detail: str, now: float) -> None:
        self.refusal, self.capture_at = Outcome(Cause.OVER_QUOTA, detail=detail), now

    def settle(self, ending: Ending) -> None:
        self.stage, self.ending = Stage.SETTLED, ending

    def settle_with_nothing(self, outcome: Outcome) -> None:
        self.settle(Ending(outcome, use=self.use))
