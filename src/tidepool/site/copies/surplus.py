"""Orders a saved copy off a disk that is wanted, and takes such orders back.

An order may arrive at any later time. So a host that may have been given one, by any controller, is not named
as a holder until it has answered a recall that was made after it (rules 5 and 11).
"""

from math import inf

from msgspec.structs import replace

from tidepool.model.host_messages import Ask, News
from tidepool.model.job import Checkpoint
from tidepool.site.copies.plan import Wanted
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.state import CampusState
from tidepool.site.tokens import Tokens


class Surplus:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._tokens = Tokens(state.random, state.clock.now, state.fleet.campus)

    def shed(self, job: Job, surplus: list[Wanted]) -> None:
        state = self._state
        if not (surplus and state.clock.reached(job.shed_at + state.tuning.recheck_seconds)):
            return
        job.shed_at, job.recall = state.clock.now, ""
        for host, checkpoint in ((each.host, each.checkpoint) for each in surplus):
            holding = host.holdings[job.id]
            seen = holding.run, holding.sequence
            state.order(host, News(job.id, job.ledger, state.stamp, is_surplus=True, seen=seen))
            job.shedding[host] = checkpoint
            # So that nothing is fetched from it meanwhile. If it keeps the copy, it says so.
            host.holdings[job.id] = replace(
                holding, copies=tuple(c for c in holding.copies if c != checkpoint)
            )
            state.order(host, Ask(job.id))

    def may_yet_shed(self, job: Job, checkpoint: Checkpoint, host: Host) -> bool:
        if host.name in job.record.holders:
            return False
        answer = host.holdings[job.id].recall
        may_be_told = checkpoint in (job.shedding.get(host), job.inherited)
        return may_be_told and not (answer and answer == job.recall)

    def recall(self, job: Job, host: Host) -> None:
        state = self._state
        if state.clock.reached(job.recalled_at.get(host, -inf) + state.tuning.retry_seconds):
            job.recall, job.recalled_at[host] = job.recall or self._tokens.new(), state.clock.now
            state.order(host, Ask(job.id, job.recall))
            state.clock.again_in(state.tuning.retry_seconds)
