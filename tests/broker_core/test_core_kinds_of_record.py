"""Each kind of record has a decision for a restore and for a merge. A new kind needs both."""

import pytest

from tests.broker_core.test_core_lost_writes import give_up
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core import merging
from tidepool.broker.core.schema import Submission, Table
from tidepool.broker.vault.namespace import Section
from tidepool.model.views import UserRequest
from tidepool.model.withdrawals import Withdrawn

KEPT = "as in the backup"
OURS = "as in the pool that went on"
WITH_ITS_JOB = "comes back with a job that only the other ledger has"

# Names: what a restore does, and what a merge does.
TABLES = {
    "term": (KEPT, OURS),
    "floors halt doubt": ("a new era, under review", OURS),
    "counter skipped": ("jumps", "skips what the other may have issued"),
    "merged": (KEPT, "notes what came back"),
    "withdrawal": ("later ones come from controllers and old ledgers", OURS),
    "owed": (KEPT, "the other's withdrawals, to be repeated"),
    "unheard": ("every host, if a controller's list may be old", OURS),
    "user": (KEPT, "added, with no access"),
    "token issued demoted": ("administrators' are demoted, and one is new", OURS),
    "join unused": ("servers' are revoked if no controller vouches for them", OURS),
    "member barred": ("other brokers are retired, and later nodes let in", OURS),
    "audit": ("notes the restore", "the other's entries are added"),
    "tab usage group caller offer plan drain posting attendance given-up": (KEPT, OURS),
    "submission history volume": (KEPT, WITH_ITS_JOB),
    "job": ("stopped, with any later save, and held if it has ended", WITH_ITS_JOB),
    "inputs kept": ("exported checkpoints are salvaged", WITH_ITS_JOB),
}
SECTIONS = {
    "jobs": ("later output is salvaged", "kept under skipped numbers"),
    "inputs": ("exported checkpoints are salvaged", "kept under skipped numbers"),
    "ledger": ("read into the backup's ledger", "read with the ledger that names it"),
}
WITHDRAWALS = {
    "job join tokens admin": ("repeated", "repeated"),
    "member": ("the latest for each name is repeated", "repeated, unless it is of a server"),
}
SUBMISSIONS = {
    "user spec at only limits sweep lender contents sources rerun_of": (KEPT, WITH_ITS_JOB),
    "removed_mend removed_inputs": (KEPT, WITH_ITS_JOB),
    "origins resumes_nothing": (KEPT, "held if its checkpoints are gone"),
    "key": (KEPT, "dropped if it is taken, and the job is held"),
    "rest rest_hold held_for": ("held while a save or a cancellation may be lost", "held if it cannot run"),
    "may_lack_ends": ("set by a cancellation with no full account", "likewise"),
    "reruns": (KEPT, "linked, unless the pool has rerun or removed those jobs"),
    "is_waiting gathered since_epoch left_out": ("a reader of lost results is held", "it waits again"),
}


def names(decisions, wanted=lambda restore, merge: True):
    return [name for group, decision in decisions.items() if wanted(*decision) for name in group.split()]


@pytest.mark.parametrize(
    ("kinds", "decisions"),
    [
        (Table, TABLES),
        (Section, SECTIONS),
        (Withdrawn, WITHDRAWALS),
        (Submission.__struct_fields__, SUBMISSIONS),
    ],
    ids=["tables", "sections", "withdrawals", "submissions"],
)
def test_every_kind_has_one_decision(kinds, decisions):
    assert sorted(kinds) == sorted(names(decisions))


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
