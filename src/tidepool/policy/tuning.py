"""The figures that a site controller decides by. None of them bears on safety."""

from msgspec import Struct


class Tuning(Struct, frozen=True, forbid_unknown_fields=True):
    # Saving
    link_fill: float = 0.7  # of a link's budget that saves are planned to use; the rest is for repair
    save_cost_seconds: float = 0.02  # what a save is taken to cost beyond its pause
    first_save_seconds: float = 20.0
    longest_interval_seconds: float = 1800.0  # unless the links demand more
    draft_ratio: float = 2.0  # a job gets drafts once its links make its interval this much too long
    earliest_save: float = 0.7  # of such a job's interval; sooner than that, every capture is a draft
    standby_free_share: float = 0.2  # of a campus's slots; with fewer free, a busy holder is not replaced
    holder_patience_seconds: float = 45.0  # the longest wait for a silent holder before it is replaced

    # Restoring
    usual_trial_seconds: float = 45.0
    longest_trial_seconds: float = 600.0
    move_backlog_seconds: float = 10.0  # no restore joins a longer queue for an uplink

    # Health
    backoff_seconds: float = 1.0  # a job avoids a host that failed it for this long, doubled each time
    longest_backoff_seconds: float = 300.0
    transfer_backoff_seconds: float = 15.0  # after a copy could not be sent to it
    quarantine_seconds: float = 15.0  # doubled each time
    longest_quarantine_seconds: float = 3600.0
    proof_seconds: float = 5.0  # an instance that lasts this long has started well
    cheap_rerun_seconds: float = 600.0  # a doubtful failure within this long gets a second opinion
    outlasts_failover_seconds: float = 30.0
    overnight_seconds: float = 16 * 3600.0

    # Doubting oneself
    settle_seconds: float = 6.0  # silence counts for nothing this long after a start, a lag or a late host
    straggler_seconds: float = 45.0  # a host may need this long to find a controller after an outage
    cut_off_seconds: float = 300.0  # how long a campus that is wholly out of touch keeps its jobs

    # Moving
    evacuate_seconds: float = 1800.0  # jobs and copies leave a lab over this long before it closes
    thin_interval_seconds: float = 600.0  # a job that its uplink saves less often than this moves away
