"""Stable codes for the reasons that `status` gives. Programs match on these, since the prose may change.

Records and messages carry a code as a plain string, so that a release can add one. When a reason tells how
an instance ended, its code is the value of that `Cause`.
"""

from enum import StrEnum

GAVE_ITS_SLOT = "moved to give its slot to a job that had lost its host"  # how an instance ended
LEFT_SHARED_HOST = "moved to a slot of its own"  # likewise
ON_ORDER = "on_order"  # the `detail_code` of an instance that was stopped at a capture, for a move or a hold


class Reason(StrEnum):
    NONE = ""
    OTHER = "other"  # written by a release that had no codes

    # In the queue
    NO_HOSTS = "no_hosts"
    NO_SUITABLE_HOST = "no_suitable_host"
    NO_ROOM_ON_HOSTS = "no_room_on_hosts"
    NO_CONTROLLER = "no_controller"
    BEHIND_RESTORES = "behind_restores"
    SLOTS_PROMISED = "slots_promised"
    NO_FREE_SLOT = "no_free_slot"
    PREPARING = "preparing"
    WAITING_FOR_JOBS = "waiting_for_jobs"
    MAX_RUNNING = "max_running"

    # Running
    RESUMING = "resuming"  # it has a runner, which is still making its processes
    NOTHING_SAVED = "nothing_saved"
    NO_SECOND_LAB = "no_second_lab"
    TOO_LARGE_TO_RESTORE = "too_large_to_restore"
    PEERS_UNREACHABLE = "peers_unreachable"
    CAPTURE_FAILED = "capture_failed"
    SNAPSHOT_DECLINED = "snapshot_declined"
    SAVES_SLOWED = "saves_slowed"
    SAVE_WAITS_FOR_LINK = "save_waits_for_link"
    SAVING_BEFORE_HOLD = "saving_before_hold"
    SAVING_AFTER_RECLAIM = "saving_after_reclaim"  # its host's owner is back, and it has been stopped
    SHARES_CORES = "shares_cores"
    RESIZED = "resized"  # how an instance ended, that an edit made too large for its host
    WAITING_FOR_PROCESSES = "waiting_for_processes"  # that have outlived its command

    # Failed
    LEFTOVERS_KILLED = "leftovers_killed"

    # Its runner is lost
    CAMPUS_CUT_OFF = "campus_cut_off"
    HOST_RESTARTS = "host_restarts"  # and has the job, or its latest draft, on its disk
    RESCUING = "rescuing"
    RESTORE_WAITS_FOR_SLOT = "restore_waits_for_slot"
    RESTORE_WAITS_FOR_HOST = "restore_waits_for_host"
    BEING_RESTORED = "being_restored"
    ON_TRIAL = "on_trial"
    TRIAL_LOST = "trial_lost"
    FAILED_ON_HOSTS = "failed_on_hosts"
    NO_COPY_IN_REACH = "no_copy_in_reach"
    LEDGER_RECOVERED = "ledger_recovered"

    # Held or cancelled
    ALL_COPIES_GONE = "all_copies_gone"
    LATER_SAVE_POSSIBLE = "later_save_possible"
    CANNOT_SET_UP = "cannot_set_up"
    DEPENDENCY_FAILED = "dependency_failed"
    POOL_ERROR = "pool_error"
    HELD_BY_OWNER = "held_by_owner"
    CANCELLED_BY_OWNER = "cancelled_by_owner"


NO_HOLDERS = (Reason.NO_SECOND_LAB, Reason.TOO_LARGE_TO_RESTORE, Reason.PEERS_UNREACHABLE)


class HostReason(StrEnum):
    """What another node acts on, of a host's state or of how it ended an instance."""

    SHUTTING_DOWN = "shutting_down"
    REACHES_NO_BROKER = "reaches_no_broker"
    FAILED_A_START = "failed_a_start"
    LENT_DISK_IS_FULL = "lent_disk_is_full"
    SHARED_MEMORY_IS_NEEDED = "shared_memory_is_needed"
    TRIAL_FAILED = "trial_failed"

    @property
    def words(self) -> str:
        return _WORDS[self]


# Rows that 0.4.0 stored have only these words, and no code.
_WORDS = {
    HostReason.SHUTTING_DOWN: "the host's agent is shutting down",
    HostReason.REACHES_NO_BROKER: "It cannot reach any broker. "
    "Check the route and the firewall between them.",
    HostReason.FAILED_A_START: "It failed to start a job and will be tried again",
    HostReason.LENT_DISK_IS_FULL: "the host's lent disk is full",
    HostReason.SHARED_MEMORY_IS_NEEDED: "it left a host whose jobs had grown into the memory that it shared",
    HostReason.TRIAL_FAILED: "its trial did not succeed",
}


def host_reason(code: str, words: str) -> str:
    """The code of a host's stored row, or the one that its words stand for."""
    if code or not words:
        return code
    return next((each for each, its in _WORDS.items() if words.startswith(its)), "")


LENT_ROOM = "that this host lends."  # how every release ends the trouble of a capture that did not fit
