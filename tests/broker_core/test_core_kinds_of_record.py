"""Each kind of record has a decision for an upgrade, a restore, a salvage and a merge."""

import pytest

from tests.broker_core.test_core_lost_writes import give_up
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core.recovery import merging
from tidepool.broker.core.schema import Submission, Table
from tidepool.broker.vault.namespace import Section
from tidepool.model.job import JobRecord
from tidepool.model.revocations import Revoked
from tidepool.model.views import UserRequest

KEPT = "as in the backup"
OURS = "as in the pool that went on"
WITH_ITS_JOB = "comes back with a job that only the other ledger has, or that succeeded only there"

# Names: what a restore does, and what a merge does.
TABLES = {
    "term": (KEPT, OURS),
    "floors halt doubt": ("a new era, under review", OURS),
    "counter skipped": ("jumps", "skips what the other may have issued"),
    "merged twin": (KEPT, "notes what came back"),
    "withdrawal": ("later ones come from controllers and old ledgers", OURS),
    "owed": (KEPT, "the other's withdrawals, to be repeated"),
    "unheard": ("every host, if a controller's list may be old", OURS),
    "user": (KEPT, "added, with no access"),
    "token issued demoted": ("administrators' are demoted, and one is new", OURS),
    "join unused": ("servers' are revoked if no controller vouches for them", OURS),
    "member barred": ("other brokers are retired, and later nodes let in", OURS),
    "audit": ("notes the restore", "the other's entries are added"),
    "tab usage group caller offer plan drain posting attendance given-up unvouched joins": (KEPT, OURS),
    "notify origins cards provider backup-key": (KEPT, OURS),
    "key-change": ("every token is revoked, if it names another key than the broker has", OURS),
    "dataset": ("shown as lost if its files are", "the later has the name, and the other is renamed"),
    "former-dataset": (KEPT, "has what the other's datasets have replaced"),
    "lost-results": ("taken back if an old folder has the files", "comes back with its job"),
    "subject group-home": (KEPT, "added"),
    "suspended": ("every token, if no old ledger is read", OURS),
    "level": (KEPT, OURS),
    "notice": (KEPT, "comes back with a job that only the other ledger has"),
    "submission history volume": (KEPT, WITH_ITS_JOB),
    "job": ("stopped, with any later save, and held if it has ended", WITH_ITS_JOB),
    "inputs kept": ("exported checkpoints are salvaged", WITH_ITS_JOB),
}
SECTIONS = {
    "jobs": ("later output is salvaged", "kept under skipped numbers"),
    "inputs": ("exported checkpoints are salvaged", "kept under skipped numbers"),
    "ledger": ("read into the backup's ledger", "read with the ledger that names it"),
}
REVOCATIONS = {
    "job join tokens admin": ("repeated", "repeated"),
    "member": ("the latest for each name is repeated", "repeated, unless it is of a server"),
}
SUBMISSIONS = {
    "user spec at only limits sweep lender contents sources rerun_of": (KEPT, WITH_ITS_JOB),
    "edits editing told lenders": (KEPT, WITH_ITS_JOB),
    "chosen_at": ("the later of each, if two ledgers are read", WITH_ITS_JOB),
    "removed_mend removed_inputs": (KEPT, WITH_ITS_JOB),
    "origins resumes_nothing": (KEPT, "held if its checkpoints are gone"),
    "key": (KEPT, "dropped if it is taken, and the job is held"),
    "rest rest_hold held_for": ("held while a save or a cancellation may be lost", "held if it cannot run"),
    "may_lack_ends": ("set by a cancellation with no full account", "likewise"),
    "reruns": (KEPT, "linked, unless the pool has rerun or removed those jobs"),
    "is_waiting gathered since_epoch left_out": ("a reader of lost results is held", "it waits again"),
}
JOBS = {
    "id user needs time_limit failures exit_code results use footprint": (KEPT, WITH_ITS_JOB),
    "faults faults_until failed_starts failed_restores signal_after export": (KEPT, WITH_ITS_JOB),
    "priority": (KEPT, WITH_ITS_JOB),
    "chosen_at": SUBMISSIONS["chosen_at"],
    "version epoch last_epoch lent": ("later ones are of the new era", "raised to the pool's floors"),
    "state reason reason_code campus ran_seconds": ("it waits for a host, or is held", "likewise"),
    "runner trial trials lost_at draft drafted_at draft_proposal save_request": ("closed", "likewise"),
    "saved holders former_holders output gaps": ("a later signed save is taken back", WITH_ITS_JOB),
    "skipped is_cut_off started_at": ("closed", "likewise"),
    "listed_in has_lost_end": ("set by the controllers' lists", WITH_ITS_JOB),
    "salvaged_end": ("dropped for a later save", WITH_ITS_JOB),
    "ended_epoch": ("set by the hosts' notes", WITH_ITS_JOB),
    "outlived_epoch": ("set by a salvaged ledger", WITH_ITS_JOB),
    "twin_of": (KEPT, "set in the new job that has the other ledger's output"),
    "lost_reads_epoch": (KEPT, "set if it read results that the pool lacks"),
}
KINDS = {
    "tables": (Table, TABLES),
    "sections": (Section, SECTIONS),
    "withdrawals": (Revoked, REVOCATIONS),
    "submissions": (Submission.__struct_fields__, SUBMISSIONS),
    "jobs": (JobRecord.__struct_fields__, JOBS),
}

AS_STORED = "read as it was stored; a missing one means none"
NOT_READ = "not read from an old folder"
UPGRADE = {
    "tables": {
        "term floors halt doubt counter skipped merged withdrawal owed unheard unvouched user": AS_STORED,
        "token issued demoted join unused member barred audit tab usage group caller plan drain": AS_STORED,
        "posting attendance given-up submission history job inputs kept twin joins": AS_STORED,
        "notify notice origins dataset former-dataset lost-results provider backup-key key-change": AS_STORED,
        "level subject group-home suspended": AS_STORED,
        "offer cards": "replaced when its host reports",
        "volume": "its queued jobs' demands are worked out again",
    },
    "sections": {"jobs inputs ledger": AS_STORED},
    "withdrawals": {"job join tokens admin member": "earlier controllers keep these kinds, and no other"},
    "submissions": {
        "user spec at only limits sweep lender contents sources rerun_of removed_mend key": AS_STORED,
        "removed_inputs origins resumes_nothing rest rest_hold held_for may_lack_ends reruns": AS_STORED,
        "is_waiting gathered since_epoch left_out edits editing told lenders chosen_at": AS_STORED,
    },
    "jobs": {
        "id user needs time_limit failures exit_code results use footprint faults faults_until": AS_STORED,
        "failed_starts failed_restores signal_after export version epoch last_epoch state reason": AS_STORED,
        "reason_code campus ran_seconds runner trial lost_at draft drafted_at draft_proposal": AS_STORED,
        "skipped is_cut_off started_at chosen_at": AS_STORED,
        "save_request saved holders former_holders output gaps listed_in has_lost_end": AS_STORED,
        "lost_reads_epoch salvaged_end twin_of ended_epoch outlived_epoch priority trials lent": AS_STORED,
    },
}
SALVAGE = {
    "tables": {
        "floors halt doubt counter skipped merged owed unheard unvouched user token issued": NOT_READ,
        "demoted join unused barred audit tab usage group caller offer plan drain posting": NOT_READ,
        "attendance given-up submission history inputs kept twin joins notify notice": NOT_READ,
        "origins dataset former-dataset lost-results cards provider backup-key key-change": NOT_READ,
        "level subject group-home suspended": NOT_READ,
        "term": "tells which old ledger went furthest",
        "job volume": "for the jobs that the backup has as unfinished",
        "member": "those jobs' holders are let in",
        "withdrawal": "repeated",
    },
    "sections": {"jobs": "later output", "inputs": "exported checkpoints", "ledger": "read with its ledger"},
    "withdrawals": {"job join tokens admin member": "repeated"},
    "submissions": {" ".join(UPGRADE["submissions"]): NOT_READ},
    "jobs": {
        "id user failures exit_code results use footprint faults faults_until failed_starts": NOT_READ,
        "failed_restores signal_after export version epoch last_epoch reason reason_code": NOT_READ,
        "ran_seconds runner trial trials lost_at draft drafted_at draft_proposal save_request": NOT_READ,
        "former_holders gaps listed_in has_lost_end lost_reads_epoch salvaged_end": NOT_READ,
        "twin_of ended_epoch outlived_epoch priority lent skipped is_cut_off started_at chosen_at": NOT_READ,
        "saved holders campus needs time_limit": "a later save is taken back",
        "state output": "a job that has ended is held, with all its output",
    },
}


def names(decisions, wanted=lambda restore, merge: True):
    return [name for group, decision in decisions.items() if wanted(*decision) for name in group.split()]


@pytest.mark.parametrize("family", KINDS)
def test_every_kind_has_one_decision_for_each_procedure(family):
    kinds, restore_and_merge = KINDS[family]
    for decisions in (UPGRADE[family], SALVAGE[family], restore_and_merge):
        assert sorted(kinds) == sorted(" ".join(decisions).split())


def test_a_table_that_is_to_stay_as_it_is_does():
    pool = Witnessed()
    old = pool.ledger.copy()
    pool.core.accounts.set_user(UserRequest("carl"))
    pool.core.accounts.add_token("carl", "carl-token")
    pool.core.control.hold("ada", pool.submit())
    pool.core.members.revoke("north-a1")
    lost = give_up(pool, old)
    restored = {key.partition("/")[0] for key, _ in set(_recovered(lost, [], 0)) ^ set(lost)}
    assert {"job", "floors"} <= restored <= set(names(TABLES, lambda restore, _: restore != KEPT))
    merged = {
        key.partition("/")[0] for each in merging.merge(pool.ledger.items(), lost, "it") for key in each
    }
    assert {"job", "user", "owed"} <= merged <= set(names(TABLES, lambda _, merge: merge != OURS))
