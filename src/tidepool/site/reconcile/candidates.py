"""Makes a candidate for a job: a host with a slot and a verified directory. Every start takes this path."""

from collections.abc import Callable
from itertools import islice
from math import inf

from msgspec.structs import replace

from tidepool.model.fleet import disk_lent_to_mounts, least_room
from tidepool.model.host_messages import OVERLAPS, Discard, InstanceReport, Phase, Prepare
from tidepool.model.job import Cause, Outcome
from tidepool.model.line import placements_of
from tidepool.model.reasons import HostReason, Reason
from tidepool.model.sharing import unused_memory
from tidepool.model.site_messages import Hold
from tidepool.model.units import counted, format_size
from tidepool.policy.bandwidth import Priority
from tidepool.site.copies.gap import Gap
from tidepool.site.copies.origins import Origin, could_be_saved_from, keepers_of
from tidepool.site.copies.save import Capture
from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Candidate, Job, RunPhase
from tidepool.site.links.inputs import Inputs
from tidepool.site.links.transfers import Shipping, Transfers
from tidepool.site.placement.disk import (
    can_fetch,
    disk_to_restore,
    room_beside_copy,
)
from tidepool.site.placement.runners import RunnerPlacement
from tidepool.site.placement.sharing import SharedPlacement
from tidepool.site.services.detector import Verdict
from tidepool.site.services.health import doubled
from tidepool.site.state import CampusState

DISCARD_SECONDS = 0.2  # for a host to clear away a stray
MOST_REOFFERED = 20  # queued restores at a time, since a controller is then at its busiest


class Candidates:
    def __init__(
        self, state: CampusState, placement: RunnerPlacement, transfers: Transfers, inputs: Inputs, gap: Gap
    ) -> None:
        self._gap = gap
        self._state = state
        self._placement = placement
        self._shared = SharedPlacement(state)
        self._transfers = transfers
        self._inputs = inputs
        self._fetching: dict[Job, None] = {}  # their candidates have lacked the copy
        self._with_targets: dict[Job, None] = {}  # that have a `move_target`

    def begin(
        self, job: Job, holders: list[Host], patience: float, no_better: Callable[[Host], bool] | None = None
    ) -> bool:
        """Pick a host and book its slot. On another campus, the copy must get there within `patience`."""
        if host := job.run.move_target or self._pick(job, holders, patience, no_better, may_share=True):
            job.run.move_target = None
            self._with_targets.pop(job, None)
            self._book(job, host, holders)
            return True
        return self._begin_beside_copies(job, holders, no_better)

    def begin_from(
        self, job: Job, origin: Origin, patience: float, no_better: Callable[[Host], bool]
    ) -> bool:
        """As `begin`, in place of any other candidate.

        Best is a host that has the draft, and next one that needs only its changes.
        """
        draft = origin.capture
        host = self._pick_for_draft(job, draft, patience, no_better, may_fetch=origin.is_worth_reaching)
        if host:
            self.abandon(job)
            self.give_up_move_target(job)
            self.give_up_kept_slot(job)
            self._book(job, host, self._based(job, draft))
        return host is not None

    def has_host(self, job: Job, holders: list[Host], patience: float) -> bool:
        """Whether `begin` would find one."""
        return bool(job.run.candidate or self._pick(job, holders, patience, may_share=True))

    def keep_slot(self, job: Job, host: Host) -> None:
        """From the moment that its host is heard, or a restore that has been waiting would take it."""
        if host.local and job.id not in host.bookings and not job.run.kept_slot:
            job.run.kept_slot = host
            self._state.book(host, job.id, room_beside_copy(job, host, [host]))

    def give_up_kept_slot(self, job: Job) -> None:
        if host := job.run.kept_slot:
            job.run.kept_slot = None
            if not job.is_prepared_on(host):
                self._state.unbook(host, job.id)

    def _based(self, job: Job, draft: Capture) -> list[Host]:
        state, saved = self._state, job.record.checkpoint
        return [*keepers_of(state, job, draft), *(state.holders(job, saved) if saved else ())]

    def _pick_for_draft(
        self,
        job: Job,
        draft: Capture,
        patience: float,
        no_better: Callable[[Host], bool],
        may_fetch: bool = True,
    ) -> Host | None:
        state, proposal = self._state, draft.proposal
        keepers = keepers_of(state, job, draft)

        def is_unfit(host: Host) -> bool:
            if job.only_lends(host, proposal.checkpoint) or not host.knows_lines or no_better(host):
                return True
            # A host that is kept for it afar was chosen for the saved checkpoint's platform.
            return not (job.could_run_on(host) and could_be_saved_from(state, job, host))

        # Bookings do not count against these, since a host tells of its room before its new candidates.
        for kept in filter(None, (job.run.kept_slot, job.run.move_target)):
            is_free = kept.takes_more and kept.room.fits(room_beside_copy(job, kept, keepers))
            is_barred = is_unfit(kept) or state.health.avoids(job, kept) or job.instance_on(kept)
            if is_free and not is_barred and (may_fetch or kept in keepers):
                return kept
        at_hand = [host for host in keepers if job.has_slot_on(host) and not is_unfit(host)]
        if at_hand and (host := self._pick(job, at_hand, 0.0, lambda each: each not in at_hand)):
            return host
        if not may_fetch:
            return None
        # The saved checkpoint spares its holders little if most of the state has changed since.
        near = keepers if 2 * proposal.delta_size > proposal.size else self._based(job, draft)
        return self._pick(
            job, near or state.sources(job, proposal.checkpoint), patience, is_unfit, may_share=True
        )

    def book_move_target(
        self, job: Job, holders: list[Host], patience: float, no_better: Callable[[Host], bool]
    ) -> bool:
        """As `begin`, for a job whose checkpoint is yet to be made."""
        job.run.move_target = self._pick(job, holders, patience, no_better, may_share=True)
        if job.run.move_target:
            self._with_targets[job] = None
            self._book_slot(job, job.run.move_target, holders)
        return job.run.move_target is not None

    def await_newer_save(self, job: Job) -> None:
        """The host that a move's whole copy has reached keeps its slot."""
        if candidate := job.run.candidate:
            self.abandon(job)
            job.run.move_target = candidate.host
            self._book_slot(job, candidate.host, [candidate.host])

    def give_up_move_target(self, job: Job) -> None:
        if target := job.run.move_target:
            job.run.move_target = None
            self._with_targets.pop(job, None)
            self._state.unbook(target, job.id)
            self._state.mark(job)

    def free_a_move_target_for(self, restore: Job) -> None:
        """A job that stands still goes before one that only wants to move."""
        state = self._state
        for job in reversed(self._with_targets):  # the last to book has got least far
            target = job.run.move_target
            if target and target.local and restore.could_run_on(target):
                self.give_up_move_target(job)
                # Or it might book the slot again before that is offered.
                job.run.stay_until = max(job.run.stay_until, state.clock.now + state.tuning.hand_back_seconds)
                return

    def advance(
        self, job: Job, holders: list[Host], origin: Origin | None = None
    ) -> tuple[Host, InstanceReport] | None:
        """Take the next step, and return the candidate once it is ready. One that fails is abandoned."""
        state, run, candidate = self._state, job.run, job.run.candidate
        assert candidate is not None
        host, instance = candidate.host, job.instance_on(candidate.host)
        is_arriving = candidate.awaits_copy and host not in holders
        if not host.in_touch or host.drained or candidate.origin != job.origin or not job.could_run_on(host):
            self.abandon(job)
        elif state.detector.has_lacked_brokers(host, 0.0) or self._inputs.is_outdated(job):
            self.abandon(job)  # what the host has fetched stays in its cache
        elif candidate.asked_at is None:
            self._fetch_then_prepare(job, candidate, holders, origin)
        elif is_arriving and (near := self._sooner_in_another_lab(job, holders)):  # it has had to make way
            self.abandon(job)
            self._book(job, near, holders)
        elif is_arriving and (state.health.avoids(job, host) or not self._ship(job, candidate, holders)):
            self._pass_over(job, host)
        elif instance and instance.origin == candidate.origin and not instance.epoch:
            candidate.ticket, run.unanswered = instance.ticket, 0
            copy = host.booked_copies.get(job.id)
            state.unbook(host, job.id)
            if is_arriving and copy:
                host.booked_copies[job.id] = copy
            if instance.ending:
                if run.from_draft and instance.ending.outcome.cause not in (Cause.NO_ROOM, Cause.LOST):
                    run.failed_trials.add(instance.ticket)
                self.failed(job, host, instance, instance.ending.outcome)
                self.abandon(job)
            elif is_arriving:
                candidate.due_at = max(candidate.due_at, state.clock.now + state.tuning.prepare_seconds)
            elif instance.phase is Phase.READY:
                self._inputs.done(job, host)
                return host, instance
            elif state.clock.reached(candidate.due_at):
                run.overdue += 1
                state.health.back_off(job, host, state.tuning.longest_backoff_seconds)
                self.abandon(job)
        elif candidate.ticket or state.clock.reached(candidate.asked_at + self._answer_seconds(job)):
            run.unanswered += candidate.ticket is None
            self._pass_over(job, host)
        return None

    def abandon(self, job: Job) -> None:
        """Whatever the host has made of it is then discarded as a stray."""
        if candidate := job.run.candidate:
            job.run.candidate = None
            self._inputs.done(job, None)
            self._state.unbook(candidate.host, job.id)
            self._state.mark(job)
            shipment = self._transfers.of(job).get(candidate.host)
            if shipment and candidate.host not in job.save.holders:
                self._transfers.cancel(shipment)

    def discard_strays(self, job: Job) -> None:
        state, record, candidate = self._state, job.recorded, job.run.candidate
        for host in state.present.get(job.id, ()):
            instance = host.holdings[job.id].instance
            if instance is None or not host.in_touch:
                continue
            if instance.epoch:
                if instance.epoch > job.ledger.last_epoch and record.has_closed(instance.epoch):
                    state.order(host, Discard(job.id, instance.ticket))  # a trial that no ledger knows
                continue
            wanted = candidate is not None and candidate.host is host and candidate.asked_at is not None
            granted = any(each.ticket == instance.ticket for each in placements_of(record))
            if not (wanted or granted):
                state.order(host, Discard(job.id, instance.ticket))
                state.health.back_off(job, host, DISCARD_SECONDS)

    def failed(self, job: Job, host: Host, instance: InstanceReport, outcome: Outcome) -> None:
        """A candidate or an instance came to nothing on that host. A job that can run nowhere is held."""
        health = self._state.health
        health.failed(job, host, instance, outcome)
        code = outcome.detail_code
        if code == HostReason.SHARED_MEMORY_IS_NEEDED and instance.epoch:
            job.run.needs_all_its_memory = True  # or one that grows would go from host to host
        if outcome.cause is Cause.LOST and code == HostReason.LENT_DISK_IS_FULL:
            job.run.outgrew, job.run.needs_all_its_disk = instance.origin, True
            lent = host.offer.total.disk if host.offer else 0
            if disk_lent_to_mounts(job.record.needs.disk, job.spec, lent) and self._holds_for_disk(job, lent):
                return
        # A hold closes the epoch, so a draft is saved first, and the next failure is from that.
        if not (job.run.from_draft or self._another_may_run(job, instance)) and health.cannot_be_set_up(job):
            tried = counted(len(health.failed_on(job)), "host")
            reason = f"It could not be set up on any of {tried}: {outcome.detail}"
            health.blame(job)
            self._state.change(job, Hold(reason, Reason.CANNOT_SET_UP))

    def _begin_beside_copies(
        self, job: Job, holders: list[Host], no_better: Callable[[Host], bool] | None
    ) -> bool:
        """Copies that have nowhere to go may take part of its `disk`, as few jobs use all of theirs.

        A restore gives up all that its checkpoint leaves, or a new job would take the slot (rule 13).
        """
        state, run = self._state, job.run
        spare = (job.record.needs.disk - job.stored_size) // (1 if job.is_restore else 2)
        for host, since in () if run.needs_all_its_disk else run.clearing.items():
            wanted, room = room_beside_copy(job, host, holders), host.room_for(job.id)
            needed = wanted.disk if host in holders else disk_to_restore(job, host, holders)
            short = needed - room.free.disk
            if (
                (job.is_restore or host.cleared_for == job.id)
                and job.could_run_on(host)
                and job.instance_on(host) is None
                and state.clock.reached(since + state.tuning.stay_seconds)
                and 0 < short <= spare
                and room.fits(replace(wanted, disk=0))
                and can_fetch(job, host, holders, short)
                and host.takes_more
                and not (state.health.avoids(job, host) or (no_better and no_better(host)))
            ):
                self._book_slot(job, host, holders)
                run.candidate, run.clearing = Candidate(host, job.record.checkpoint, borrowed_disk=short), {}
                return True
        return False

    def _holds_for_disk(self, job: Job, lent: int) -> bool:
        """It needs the part of its `disk` that its software took. False if a larger host may run it."""
        job.run.too_little_disk = max(job.run.too_little_disk, lent)
        if any(job.could_run_on(host) and not host.is_revoked for host in self._state.fleet.hosts.values()):
            return False
        job.run.too_little_disk = 0  # so that a release tries again
        reason = f"Its files and software together outgrew the {format_size(lent)} of disk that hosts lend."
        self._state.change(job, Hold(reason, Cause.DISK_LIMIT))
        return True

    def _pick(
        self,
        job: Job,
        holders: list[Host],
        patience: float,
        no_better: Callable[[Host], bool] | None = None,
        may_share: bool = False,
    ) -> Host | None:
        state, record, runner = self._state, job.record, self._state.runner_of(job)
        barred = [runner] if runner and job.instance_on(runner) else []
        is_move = runner is not None and runner.in_touch and bool(barred)
        barred += [*state.named(job.run.reserved), *self._with_instances(job)]
        if record.faults and state.health.bars_faults(job):
            barred += state.named(record.faults)
        only = None if is_move else state.health.last_resorts(job)
        spent = state.health.spent_labs(job) if only is None else set()

        def is_barred(host: Host) -> bool:
            if (only is not None and host not in only) or (state.is_alone and not host.knows_lines):
                return True
            if host in barred or host.lab in spent or (is_move and state.health.bars_move(job, host)):
                return True
            return no_better is not None and no_better(host)

        slot = self._placement.runner(job, holders, patience, is_barred)
        if may_share and self._is_displaced(job):
            return self._shared.instead_of(slot, job, holders, is_barred) or slot
        return slot

    def _with_instances(self, job: Job) -> list[Host]:
        """Of its line. Even one that has ended stays until its epoch is closed, and a host has only one."""
        hosts = self._state.fleet.hosts
        line = ((each, hosts[each.host]) for each in placements_of(job.recorded))
        return [host for placement, host in line if job.instance_of(placement, host)]

    def _is_displaced(self, job: Job) -> bool:
        """As against one that is retried or was released, or moves from cores of its own."""
        return job.run.seeks_cores if job.run.is_moving else job.has_lost_its_host

    def _book(self, job: Job, host: Host, holders: list[Host]) -> None:
        may_share = host.local and self._is_displaced(job) and bool(host.offer and host.offer.jobs_a_core)
        job.run.candidate = Candidate(host, job.origin, may_share=may_share, draft=job.run.from_draft)
        if may_share:
            host.booked_unused[job.id] = unused_memory(job.record, job.spec)
        if self._state.health.last_failure(job) is None:
            job.run.short_of_disk_since, job.run.clearing = inf, {}
        self._book_slot(job, host, holders)

    def _book_slot(self, job: Job, host: Host, holders: list[Host]) -> None:
        state, record = self._state, job.record
        room = min(least_room(record.footprint), host.unbooked.free.memory)
        needs = room_beside_copy(job, host, holders)
        if holders and host not in holders:
            host.booked_copies[job.id] = disk_to_restore(job, host, holders) - needs.disk
        state.book(host, job.id, replace(needs, memory=max(needs.memory, room)))
        state.watch(job, host)
        if holders and not host.local and all(each.lab.campus != host.lab.campus for each in holders):
            state.fleet.other_campuses[host.lab.campus].expects[job.id] = job.size

    def _sooner_at_home(self, job: Job, far: Host, holders: list[Host]) -> Host | None:
        """A slot or a share that is now to be had here, while a restore's copy has long to go by uplink."""
        state, campus = self._state, self._state.fleet.other_campuses.get(far.lab.campus)
        is_crossing = campus is not None and job.id in campus.expects and job.run.phase is RunPhase.PREPARING
        if not is_crossing or not any(h.local for h in holders):
            return None
        if (last := state.health.last_failure(job)) and last.outcome.cause is not Cause.LOST:
            return None  # it went there to be tried elsewhere, which a reclaim is no reason for
        is_slow = self._transfers.is_far_off(job, far, job.size) or self._transfers.is_held_up(job, far)
        has_slot = is_slow and (state.fleet.can_share or any(lab.free for lab in state.fleet.home_labs))
        failed = state.health.failed_on(job)
        if has_slot and (draft := job.run.from_draft):
            return self._pick_for_draft(job, draft, 0.0, lambda h: not h.local or h in failed)
        if not has_slot:
            return None
        return self._pick(job, holders, 0.0, lambda h: not h.local or h in failed, may_share=True)

    def queued(self) -> list[Job]:
        """Some of the restores whose copies would come far sooner to a lab that has a free slot."""
        self._fetching = {job: None for job in self._fetching if job.run.candidate}
        labs = self._state.fleet.home_labs if self._fetching else ()
        best = min(
            (lab for lab in labs if lab.free),
            key=lambda lab: (lab.link.inward.backlog_seconds, -lab.link.inward.budget),
            default=None,
        )
        found = list(
            islice((job for job in self._fetching if best and self._is_sooner_in(job, best)), MOST_REOFFERED)
        )
        for job in found:  # they take turns
            self._fetching[job] = self._fetching.pop(job)
        return found

    def _is_sooner_in(self, job: Job, lab: Lab) -> bool:
        host = job.run.candidate.host if job.run.candidate and job.run.phase is RunPhase.PREPARING else None
        if host is None or host.lab is lab:
            return False
        there, here = (lab.link.inward.owed_bytes + job.size) / lab.link.inward.budget, host.lab.link.inward
        if 2 * there + self._state.tuning.recheck_seconds >= here.backlog_seconds:
            return False
        shipment = self._transfers.of(job).get(host)
        return (
            shipment is not None and shipment.bottleneck is here and not self._transfers.has_set_out(shipment)
        )

    def _sooner_in_another_lab(self, job: Job, holders: list[Host]) -> Host | None:
        self._fetching.setdefault(job)
        labs = {lab for lab in self._state.fleet.home_labs if lab.free and self._is_sooner_in(job, lab)}
        if not labs:
            return None
        if draft := job.run.from_draft:
            return self._pick_for_draft(job, draft, 0.0, lambda host: host.lab not in labs)
        return self._pick(job, holders, 0.0, lambda host: host.lab not in labs, may_share=True)

    def _another_may_run(self, job: Job, failed: InstanceReport) -> bool:
        placement, runner = job.record.runner, self._state.runner_of(job)
        if placement is None or runner is None or placement.ticket == failed.ticket:
            return False
        if runner.in_touch:
            return job.instance_on(runner) is not None or not runner.has_told_of(job.id)
        return self._state.detector.verdict(runner) is not Verdict.DEAD

    def _fetch_then_prepare(
        self, job: Job, candidate: Candidate, holders: list[Host], origin: Origin | None
    ) -> None:
        state, host, now, draft = self._state, candidate.host, self._state.clock.now, job.run.from_draft
        if state.health.avoids(job, host):
            self.abandon(job)
        elif origin and host not in holders:
            self._fetch_draft(job, candidate, origin)
        elif host not in holders and (
            near := self._sooner_at_home(job, host, holders) or self._sooner_in_another_lab(job, holders)
        ):
            self.abandon(job)
            self._book(job, near, holders)
        elif (lacks_copy := bool(candidate.origin) and host not in holders) and not self._ship(
            job, candidate, holders
        ):
            self._pass_over(job, host)
        elif lacks_copy and not self._may_overlap(job, candidate, holders):
            pass
        elif order := self._inputs.prepare(job, host):
            candidate.awaits_copy, order = lacks_copy, replace(order, awaits_copy=lacks_copy)
            candidate.asked_at, candidate.due_at = now, now + self._prepare_seconds(job, order)
            state.invite(job)
            order = replace(order, borrowed_disk=candidate.borrowed_disk, may_share=candidate.may_share)
            order = replace(order, row=job.row if state.is_alone else None)
            state.order(host, replace(order, draft=draft.proposal if draft else None))
            state.clock.again_in(self._answer_seconds(job))

    def _ship(self, job: Job, candidate: Candidate, holders: list[Host]) -> bool:
        assert candidate.origin is not None
        # Hundreds leave shared hosts when a lab returns. They run meanwhile, unlike a later restore.
        priority = Priority.REPAIR if job.run.seeks_cores else Priority.RESTORE
        is_delta = job.run.is_moving and candidate.host.has_base(job.id)
        size = min(job.size, (is_delta and job.pace.delta_size) or job.size)
        shipping = Shipping(candidate.origin, size, self._state.clock.now, priority)
        return self._transfers.ship(job, shipping, holders, candidate.host)

    def _may_overlap(self, job: Job, candidate: Candidate, holders: list[Host]) -> bool:
        """Not while a better host may yet be chosen, nor where the copy and the job must share the disk."""
        host, shipment = candidate.host, self._transfers.of(job).get(candidate.host)
        return (
            job.size >= self._state.tuning.overlap_bytes
            and (host.has_base(job.id) or not job.run.is_moving)  # or a newer save may follow
            and bool(host.local and host.offer and OVERLAPS in host.offer.features)
            and all(each.local for each in holders)
            and (shipment is not None and self._transfers.has_set_out(shipment))
            and 2 * disk_to_restore(job, host, holders) <= host.room.free.disk
        )

    def _fetch_draft(self, job: Job, candidate: Candidate, origin: Origin) -> None:
        state, host, draft = self._state, candidate.host, origin.capture
        shipment, keepers = self._transfers.of(job).get(host), keepers_of(state, job, draft)
        if not host.takes_more:
            self.abandon(job)
        elif host in keepers:  # it has only to write it
            seconds = state.tuning.prepare_seconds + job.size / state.tuning.slowest_disk
            candidate.due_at = min(candidate.due_at, state.clock.now + seconds)
            if state.clock.reached(candidate.due_at):
                state.health.back_off(job, host, state.tuning.longest_backoff_seconds)
                self.abandon(job)
            else:
                self._gap.bring_origin(job, draft, host)
        elif any(map(job.has_slot_on, keepers)) and (
            keeper := self._pick_for_draft(job, draft, 0.0, lambda each: each not in keepers)
        ):
            self.abandon(job)
            self._book(job, keeper, self._based(job, draft))
        elif not origin.is_worth_reaching or (shipment and origin.is_outlasted_by(shipment)):
            job.save.forgo(draft)
            self.abandon(job)
        elif sooner := (
            self._sooner_at_home(job, host, state.sources(job, draft.proposal.checkpoint))
            or self._sooner_in_another_lab(job, [])
        ):
            self.abandon(job)
            self._book(job, sooner, self._based(job, draft))
        elif not self._gap.bring_origin(job, draft, host):
            self._pass_over(job, host)
        elif keepers:
            state.clock.again_in(state.tuning.retry_seconds)  # one of them may get a slot

    def _pass_over(self, job: Job, host: Host) -> None:
        self._state.health.back_off(job, host, self._state.tuning.retry_seconds)
        self.abandon(job)

    def _prepare_seconds(self, job: Job, order: Prepare) -> float:
        """Each try gets longer, so that a slow one still ends."""
        tuning, fetched = self._state.tuning, sum(bundle.size for bundle in job.spec.bundles())
        seconds = 2 * fetched / (order.input_rate or inf) + (fetched + job.size) / tuning.slowest_disk
        return doubled(tuning.prepare_seconds + seconds, job.run.overdue + 1, inf)

    def _answer_seconds(self, job: Job) -> float:
        """No restore waits on a silent host. But if host after host is late, we ourselves may be behind."""
        tuning = self._state.tuning
        return doubled(tuning.answer_seconds, job.run.unanswered + 1, tuning.longest_answer_seconds)
