"""What the copies that a job has now amount to."""

from msgspec.structs import replace

from tidepool.model.job import Proposal, beyond, chain
from tidepool.site.copies.save import Capture
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.state import CampusState


def span_two_labs(hosts: list[Host]) -> bool:
    """That no one event, a boot included, would empty both of."""
    is_apart = is_lasting = False
    for host in hosts:
        is_apart |= host.lab is not hosts[0].lab
        is_lasting |= not host.lab.is_frail
    return is_apart and is_lasting


def counted(job: Job, holders: list[Host], runner: Host | None) -> list[Host]:
    """Neither the runner's copy nor its neighbour's is one of the two (rule 3)."""
    own_lab = runner.lab if runner else None
    lasting = (host for host in holders if not job.cannot_vouch(host) and host.keeps_copies)
    return [h for h in lasting if h.lab is not own_lab or (h in job.save.holders and h is not runner)]


def must_go(job: Job, holder: Host) -> bool:
    return holder.drained or holder.is_erased_now or holder.is_in_the_way(job.id)


def needs_repair(state: CampusState, job: Job, runner: Host | None) -> bool:
    """Whether the saved checkpoint is in reach, and in too few labs."""
    holders = state.holders(job, job.record.saved.checkpoint) if job.record.saved else []
    return bool(holders) and not span_two_labs([host for host in holders if host is not runner])


def lacks_base(state: CampusState, job: Job) -> bool:
    """Whether no holder of the saved checkpoint is in reach, so that a delta would be of no use."""
    saved = job.record.saved
    return saved is not None and not state.holders(job, saved.checkpoint) and not state.detector.is_in_grace()


def has_draft_beyond(state: CampusState, job: Job, host: Host) -> bool:
    """Whether the job's draft would outlast that host, even if its peer is now restarting."""
    draft, present = job.record.draft, state.present.get(job.id, ())
    return draft is not None and any(each is not host and each.can_send(job.id, draft) for each in present)


def has_base(job: Job, capture: Capture, host: Host) -> bool:
    """Whether the runner, which may hold only a delta, can serve that host."""
    return capture.proposal.base is None or job.is_followed_by(host, capture.proposal.base)


def can_be_sent(state: CampusState, job: Job, capture: Capture | None, runner: Host) -> bool:
    """A runner that holds only a delta needs some host to have what that builds on."""
    if capture is None or not (sources := state.sources(job, capture.proposal.checkpoint)):
        return False
    base, saved = capture.proposal.base, job.record.saved
    if base is None or any(host is not runner for host in sources):
        return True
    if base == job.record.draft:
        return any(host is not runner for host in state.sources(job, base))
    # A base that is later than the saved checkpoint is a draft that has since been outlived.
    return bool(saved and base.number <= saved.checkpoint.number and state.holders(job, saved.checkpoint))


def awaits_base(state: CampusState, job: Job, capture: Capture) -> bool:
    """Whether a delta that cannot be sent soon may be, as a host that had its base is restarting."""
    base = capture.proposal.base
    if base is None or not state.sources(job, capture.proposal.checkpoint):
        return False
    hosts = (*state.named(job.record.holders), *state.present.get(job.id, ()))
    return any(
        host.is_checking(job.id)
        if host.in_touch
        else state.detector.is_due_back(host)
        and (host.name in job.record.holders or host.can_send(job.id, base))
        for host in hosts
    )


def with_receipts(job: Job, proposal: Proposal, *hosts: Host) -> Proposal | None:
    """As the ledger would take it. None while the vault lacks output that the capture carries."""
    committed = job.record.output
    if not proposal.carries_output:  # a draft may have been saved since it was captured
        return (
            replace(proposal, receipts=beyond(committed, proposal.receipts))
            if proposal.receipts
            else proposal
        )
    holdings = filter(None, (host.holdings.get(job.id) for host in hosts))
    shown = [each for held in holdings for each in (*held.receipts, *(held.instance or held).receipts)]
    found, end = chain(committed, [*shown, *proposal.receipts], proposal.output)
    return replace(proposal, receipts=tuple(found)) if end == proposal.output else None


def uploaders_of(state: CampusState, job: Job, proposal: Proposal) -> list[Host]:
    """The hosts that could upload the output that the capture carries."""
    return [host for host in state.sources(job, proposal.checkpoint) if host.hands_in]


def can_be_committed(state: CampusState, job: Job, proposal: Proposal) -> bool:
    """As far as its output goes."""
    is_whole = with_receipts(job, proposal, *state.present.get(job.id, ())) is not None
    return is_whole or bool(uploaders_of(state, job, proposal))
