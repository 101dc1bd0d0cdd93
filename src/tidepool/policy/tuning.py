"""The figures that a site controller decides by. None of them bears on safety."""

from msgspec import Struct

# Shares of a link's budget. Brokers go by these too, so no one controller can change them.
PAYLOAD_SHARE = 0.9  # is granted; the rest is for headers, acknowledgements, beats and output
VAULTS_SHARE = 0.8  # of an uplink, with checkpoints; the rest is for headers, bursts and late news
VAULTS_LEAST_SHARE = 0.05  # their floor, out of what is never granted
VAULTS_BOOKED_SHARE = 0.25  # besides, while they are held back by checkpoints
LEDGER_SHARE = 0.4  # of the thinnest uplink that has a broker, while one of them catches up
# Messages must not wait, so a thin link sets their bytes aside before it grants any. See journal/uplinks.md.
MESSAGES_RATE = 600e3  # bytes a second, on an uplink between brokers
HOST_MESSAGES_RATE = 10e3  # on a lab's link, for each host
MESSAGES_SHARES = (0.03, 0.2)  # what the shares above leave for them; the most that is set aside


class Tuning(Struct, frozen=True, forbid_unknown_fields=True):
    # Pacing
    link_fill: float = 1.0  # of a link's budget, for saves, drafts and the usual repairs
    save_cost_seconds: float = 0.01  # what a save is taken to cost beyond what its host measures
    # The share of an agent's CPU time that its host's jobs lose: with no spare core, with one, and with more
    cpu_shares: tuple[float, float, float] = (1.0, 0.4, 0.03)
    cpu_seconds_a_save: float = 0.05  # on each host that it passes
    send_seconds_a_gigabyte: float = 0.8  # to hash a delta and send it
    take_seconds_a_gigabyte: float = 0.8  # to receive it
    keep_seconds_a_gigabyte: float = 0.5  # to write it, read it back and pass it on
    # More for pages that pack, by their size before that: on the runner, and on each host that receives
    pack_seconds_a_gigabyte: float = 3.5
    unpack_seconds_a_gigabyte: float = 0.7
    survey_seconds_a_gigabyte: float = 0.7  # of the whole state, at each capture
    wear_seconds_a_gigabyte: float = 0.2  # of a job's time, that it is worth to spare an owner's disk
    # Past that price of a write, in jobs' seconds, no whole copy is made that a save does not need.
    dear_seconds_a_gigabyte: float = 3.0
    usual_life_seconds: float = 16 * 3600.0  # of a job
    oldest_save_seconds: float = (
        5 * 3600.0
    )  # whatever disks and drafts say, so that one is done within six hours
    first_save_seconds: float = 20.0
    stock_after_seconds: float = 5.0  # a job that has run so long has its software and data sent to a holder
    longest_interval_seconds: float = 1800.0  # unless the links demand more
    least_draft_gain: float = 0.0001  # of a job's time, which drafts must be expected to save
    new_peer_loss: float = 0.0002  # of its time, for the first copy that a neighbour needs
    far_exposure: float = 0.05  # the share of runners' losses that take a draft in another lab too
    near_exposure: float = 0.3  # and one in their own
    # A job with drafts is saved no sooner than this many of the intervals that it would have without them.
    # It gains nothing, so it is off. The fault simulation sets it to get more drafts. See journal/pacing.md.
    earliest_save: float = 0.0

    # The hazard: how often a host stops being lent
    prior_hazard: float = 0.07 / 3600
    prior_host_seconds: float = 20_000.0  # small, so that a far less steady pool is recognised within minutes
    prior_host_losses: float = 6.0  # a newcomer counts as average until it has a record of about this size
    least_hazard: float = 0.02 / 3600
    hazard_memory_seconds: float = 2 * 24 * 3600.0
    burst_seconds: float = 60.0
    burst_share: float = 0.06  # of the hosts: no more losses than that count in one burst
    restart_seconds: float = (
        600.0  # an agent that was stopped and is back within this long was only restarted
    )
    pause_seconds: float = 90.0  # a host that is heard again within this long has kept its jobs
    least_reclaim_exposure: float = 0.1  # the share of reclaims that lose the work of a snapshot's job

    # The link scheduler. A transfer's band is its bytes over its weight; a save's weight is 1.
    restore_weight: float = 256.0
    repair_weight: float = 64.0
    first_save_weight: float = 16.0
    band_ratio: float = 4.0  # from one band to the next
    shortest_first_seconds: float = 600.0  # a first save gives way to its band's smaller ones this long
    least_band_bytes: int = 16 << 10
    floor_share: float = 0.1  # of a link, for each band; a rate rises by half of that or not at all
    spare_share: float = 0.5  # of a link, at most, for all that nothing waits for
    least_fixed_share: float = 0.2  # of its path, to start a transfer whose rate cannot rise later
    trickle_rate: int = 8 << 10  # what one keeps that makes way, so that neither end thinks it stalled
    shortest_transfer_seconds: float = 0.1  # a small one takes this long at any rate, so it gets no more
    brief_seconds: float = 0.5  # behind a queue it may take this long, and more go at once
    quick_transfer_seconds: float = 3.0  # one that its links could carry in this time gets one rate
    impatient_share: float = 0.25  # of what it could use, that it takes from its like after a long wait
    least_top_rate: int = 1 << 20
    relays: bool = True  # a holder passes a checkpoint on while it arrives
    fetches_from_two: bool = True
    rebinds_holders: bool = True  # a first copy that waits goes to a lab with a shorter queue
    least_first_saves: int = 12  # of one size, that may queue for a lab's link; or more, if they are brief
    drafts_young_jobs: bool = True  # one whose first save waits for a link has a draft in its lab meanwhile
    recapture_share: float = 0.01  # of its time, at most, for keeping a queued save fresh
    discardable_share: float = 0.5  # of a stalled save, that may be sent in vain for a newer capture
    repeat_transfer_seconds: float = 30.0
    quick_retry_seconds: float = 0.4  # for an order to another campus, while it is new
    unpaced_results_seconds: float = 0.3  # most results are small, and have arrived by then
    usual_results: int = 16 << 20
    crowding_seconds: float = 0.5  # small inputs are shared, if one for each job fills a link this long
    least_shared_bytes: int = 16 << 10  # less costs no more than the messages about it
    longest_export_backoff_seconds: float = 6 * 3600.0  # each try writes the whole checkpoint out

    # Placement: what each thing is expected to cost a job
    restore_chance: float = 0.5  # that a placement ends in a restore, and not with the job's end
    link_loss: float = 1.5  # of the interval that a lab's link affords a job: its own loss, and the others'
    power_off_loss_seconds: float = 200.0  # a lab that has just lost a host, and so may have lost power
    full_lab_loss_seconds: float = 100.0  # a lab with no other slot free, and in proportion
    full_memory_seconds_a_gigabyte: float = 120.0  # that the job asks for, in a lab with no other memory free
    last_room_loss_seconds: float = 60.0  # a host on which the campus's largest jobs would no longer fit
    eviction_loss_seconds: float = 100.0  # a host that would drop other jobs' drafts
    remote_loss_seconds: float = 400.0  # another campus
    closing_loss_seconds: float = 800.0  # a lab that is about to close
    erased_seconds_a_gigabyte: float = 600.0  # that the job asks for, in a lab that it must leave at a boot
    erased_copy_seconds: float = 300.0  # such a lab, for a copy
    write_back_loss_seconds: float = 1000.0  # a host without the memory for a directory that changes fast
    last_core_loss_seconds: float = 450.0  # a host with no core to spare, whose jobs pay for its agent's CPU
    class_share: float = 0.75  # of a lab's hosts, that a class takes
    closing_worth: float = 0.5  # of the room in a lab that closes, for the jobs that a class displaces
    class_loss_seconds: float = 4000.0  # for each hour that a job may wait for them to come back
    stranding_loss_seconds: float = 1200.0  # a host whose snapshots no other lab could resume
    failure_loss_seconds: float = 2000.0  # a place like those where the job has failed
    # A displaced job shares a host if that costs less than the wait for a slot. See journal/sharing-hosts.md.
    shared_memory_loss_seconds: float = 10.0
    shared_cores_loss_seconds: float = 60.0
    most_jobs_slowed: float = 1.01  # by one that comes to share cores, in whole jobs' speed
    capture_share: float = 1.0  # of a shared host's largest capture, for which memory must be left
    # At a class, the median job is then down for a third as long. It is off as jobs lose more time in all.
    # Turn it on where a wait is worse than a slowdown. See journal/sharing-hosts.md.
    shares_cores_after_any_loss: bool = False
    longest_sharing_loss_seconds: float = 3000.0  # that beats having no slot in sight. With 0, none shares.
    usual_size: int = 3 << 30  # of a job that has not yet been captured
    usual_delta: int = 400 << 20
    bearable_save_seconds: float = 60.0
    strained_lab_seconds: float = (
        180.0  # of `link_loss`: past that, a restore weighs other labs than its holders'
    )
    jobs_a_free_slot: int = 4  # that may count on it for their restores
    strained_link: float = 1.2  # times the usual load of a campus's lab links
    standby_free_share: float = 0.2  # of a campus's slots; with fewer free, a busy holder is not replaced
    spare_from_seconds: float = 5.0  # a job whose whole copy takes longer keeps an old one in a third lab
    wear_weight: float = 0.1  # of the time by which a shared disk delays saves, as drafts make up the rest
    worn_seconds_a_gigabyte: float = 400.0  # of a copy, on a host that will write all that it may
    hoarding_loss_seconds: float = 100.0  # a lab whose hosts hold too many copies, for each average too many
    draws: int = 12  # hosts of a lab that are compared
    noise: float = 0.15

    # Starting and restoring
    retry_seconds: float = 3.0  # whatever crosses the broker to another campus may be lost, and is repeated
    recheck_seconds: float = 10.0
    revisit_seconds: float = 60.0  # every job is reconciled this often, whatever events came
    answer_seconds: float = 1.5  # for a host to begin preparing, doubled for each that has not
    longest_answer_seconds: float = 12.0
    overlap_bytes: int = 64 * 2**20  # a copy of this size is restored while it arrives
    prepare_seconds: float = 600.0  # to be ready, beyond its bytes' time; doubled for each that was not
    usual_disk_rate: float = 200e6  # bytes a second
    slowest_disk: float = 10e6
    hand_back_seconds: float = 1.0  # a new job that finds no slot returns to the broker's queue
    ripe_seconds: float = 4.0  # a new job that waits here leaves a freed slot to other campuses' restores
    usual_trial_seconds: float = 45.0
    longest_trial_seconds: float = 600.0
    quick_move_seconds: float = 5.0  # a restore goes to another campus if its copy gets there this soon
    move_backlog_seconds: float = 120.0  # no restore joins a longer queue for an uplink
    shortest_life_seconds: float = 3600.0  # added to a job's run time, when its wait is weighed against that

    # Replicas on other campuses
    replica_share: float = 0.5  # of an uplink's budget, for keeping them current
    exchange_loss_seconds: float = 240.0  # at most, to a job that moves so that a restore gets its slot

    # Moving
    evacuate_seconds: float = 1800.0  # jobs and copies leave a lab over this long before it closes
    drain_patience_seconds: float = 120.0  # how long a drained job's copy may take to another campus
    move_seconds: float = 240.0  # beyond its copy's time, for which a move may at first put off saves
    longest_move_seconds: float = 960.0  # that doubles each time that it runs out
    least_moves: int = (
        4  # off shared cores, whose whole copies may be bound for a lab at a time, or more if brief
    )
    fresh_seconds: float = 2.0  # beyond its way: a move from an older save takes another first
    last_save_margin: float = 2.0  # since a save before a stop crosses lab links twice
    stay_seconds: float = 60.0  # at least, after a move that found no better place

    # Health
    backoff_seconds: float = 1.0  # a job avoids a host that failed it for this long, doubled each time
    longest_backoff_seconds: float = 300.0
    transfer_backoff_seconds: float = 15.0  # after a copy could not be sent to it
    quarantine_seconds: float = 15.0  # doubled each time
    longest_quarantine_seconds: float = 3600.0
    proof_seconds: float = 5.0  # an instance that lasts this long has started well
    cheap_rerun_seconds: float = 600.0  # a host that loses a job sooner is avoided; one away less may return
    second_opinion_seconds: float = 30.0  # a job waits this long for another host before it tries the same
    outlasts_failover_seconds: float = 30.0
    overnight_seconds: float = 16 * 3600.0

    # The failure detector
    grace_seconds: float = 6.0  # silence counts for nothing this long after a start, a lag or a late host
    longest_grace_seconds: float = 120.0
    straggler_seconds: float = 45.0  # a host may need this long to find a controller after an outage
    failover_seconds: float = 1.5  # most need only this long
    cheap_copy_seconds: float = 0.2  # a holder that is this quick to replace is given only that
    holder_patience_seconds: float = 45.0  # the longest wait for a silent holder before it is replaced
    silence_window_seconds: float = 15.0
    lone_silence_share: float = 0.02  # of a campus's hosts: so few silences in that window are not our fault
    cut_off_silences: int = 3  # in that window, besides the one that leaves the campus out of touch
    cut_off_share: float = 0.1  # of each lab's hosts: with no more in touch, the campus is cut off
    cut_off_seconds: float = 300.0  # how long such a campus keeps its jobs

    def trial_seconds(self, unsaved_seconds: float) -> float:
        """A trial saves and shows nothing, and a host that was silent for a minute seldom wakes soon."""
        return min(max(self.usual_trial_seconds, unsaved_seconds / 10), self.longest_trial_seconds)

    def cpu_share(self, spare_cores: int | None) -> float:
        return 0.0 if spare_cores is None else self.cpu_shares[min(spare_cores, 2)]

    @property
    def closing_seconds(self) -> float:
        """Nothing new goes to a lab that closes sooner."""
        return 1.5 * self.evacuate_seconds

    @property
    def lease_seconds(self) -> float:
        """Of a booking on another campus."""
        return 4 * self.retry_seconds
