"""Rights come from the token or key in hand, and quotas and the audit log miss nothing."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.broker_core.harness import SIGNER, Pool, refused
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.api.access import audited
from tidepool.broker.api.call import Call
from tidepool.broker.api.handlers import HANDLERS
from tidepool.broker.commit_loop import CommitLoop
from tidepool.broker.ledger.interface import TermLost
from tidepool.broker.vault import questions
from tidepool.model import routes
from tidepool.model.access import Act, AuditQuery
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import Bundle
from tidepool.model.views import Role, UserRequest
from tidepool.node import service

FILES = Bundle("a" * 64, 100)


def logged(pool, act):
    return [each.subject for each in pool.core.audit.page(AuditQuery(action=act)).entries]


def test_a_demoted_token_sees_no_other_user():
    pool = Witnessed()
    pool.core.accounts.demote_admin_tokens()
    leader = SimpleNamespace(call=AsyncMock(side_effect=lambda use: use(pool.core)))
    call = Call(leader, None, "bob-token", False, None, "", None)
    assert asyncio.run(HANDLERS[routes.OVERVIEW](call, None)).shares == ()
    assert not asyncio.run(HANDLERS[routes.ME](call, None)).admin


def test_a_deposed_leader_tells_nobody_of_lost_writes():
    async def ask():
        core, lost = Pool().core, AsyncMock(side_effect=TermLost("another leads"))
        core.sites.witness(SIGNER.stamp(10**6, "a later term"))
        loop = CommitLoop(core, SimpleNamespace(gather_seconds=0.0, stage=lost), lambda stamp: None)
        return await asyncio.gather(loop.call(lambda core: None), loop.run(), return_exceptions=True)

    answer, _ = asyncio.run(ask())
    assert isinstance(answer, TidepoolError) and "leading broker has changed" in answer.message


def test_a_revoked_host_is_given_no_leave():
    pool = Pool()
    pool.core.members.revoke("north-a1")
    refused(Code.FORBIDDEN, questions.AdmitHost("north-a1", 0).put_to, pool.core)
    assert not questions.AdmitHost("north-a2", 0).put_to(pool.core).refusal


def test_of_jobs_that_end_together_the_one_that_passes_the_quota_is_held():
    pool = Pool()
    pool.core.accounts.set_user(UserRequest("ada", quota=150))
    jobs = [pool.running(), pool.running()]
    for job in jobs:
        assert not pool.end(job, results=SIGNER.results(job, FILES))
    assert [pool.record(job).state for job in jobs] == ["succeeded", "held"]


def test_a_removal_frees_what_was_uploaded_twice():
    pool = Pool()
    for _ in range(2):
        pool.core.storage.finish_inputs("ada", FILES.digest, pool.core.storage.open_inputs("ada", FILES))
    pool.core.control.cancel("ada", job := pool.submit(inputs=FILES))
    pool.core.control.remove("ada", job)
    assert pool.core.storage.used("ada") == 0


@pytest.mark.parametrize(("numbers", "entries"), [([], []), ([7, *range(100, 160)], ["100-159", "7"])])
def test_the_audit_log_has_every_job_of_a_batch(numbers, entries):
    pool, answer = Witnessed(), routes.BatchAnswer(tuple(map(str, numbers)))
    audited(pool.core, "admin-token", "ada", routes.SUBMIT_BATCH, "", lambda: answer)
    assert logged(pool, Act.JOB_SUBMIT) == entries


def test_the_audit_log_has_the_acceptance_of_a_copy():
    pool = Pool()
    pool.core.trust.begin(copied=True)
    pool.core.trust.accept()
    assert logged(pool, Act.POOL_RECOVER) == [""]


def test_an_accent_makes_one_group_however_it_is_encoded():
    pool = Pool()
    pool.core.accounts.set_user(UserRequest("ada", group="G\u00e9nie"))
    pool.core.groups.set_shares("Ge\u0301nie", 10)
    assert len(pool.core.groups.views()) == 1


@pytest.mark.parametrize("role", [Role.HOST, Role.SITE, Role.BROKER])
def test_a_node_that_a_stray_signal_ends_cleanly_is_started_again(role):
    assert "Restart=always" in service.unit_text(role).splitlines()
