"""The receipts that the ledger keeps with a draft are as good as the vault's, and no better."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import SIGNER, Pool
from tests.broker_core.test_core_lost_writes import give_up
from tidepool.model import site_messages as site
from tidepool.model.job import Head, Output, Stream


@pytest.mark.parametrize("lost_at", ["receipt", "draft", "save"])
def test_a_kept_draft_is_saved_only_if_no_disk_was_lost_since_its_output_was_sent(lost_at):
    def before(step):
        if step == lost_at:
            pool.flush()
            give_up(pool, dict(pool.ledger))

    pool = Pool()
    job = pool.running()
    before("receipt")
    heads = pool.record(job).output.stdout, pool.proposal(job).output.stdout
    receipt = SIGNER.segment(job, Stream.STDOUT, *heads, pool.core.storage.series)
    proposal = pool.proposal(job, receipts=(receipt,))
    before("draft")
    assert not pool.change(job, site.Skip(proposal.checkpoint, 0.0, proposal))
    before("save")
    pool.change(job, site.Save(pool.record(job).draft_proposal or proposal, ("north-b1", "north-c1")))
    assert bool(pool.record(job).saved) == (lost_at == "receipt")


def test_a_kept_draft_has_the_receipts_on_both_sides_of_the_output_that_it_carries():
    pool = Pool()
    job = pool.running()
    heads = [Head(), *(Head(length, f"{length:064x}") for length in (10, 20, 30, 40, 50))]
    first, second, _carried, *rest = (
        SIGNER.segment(job, Stream.STDOUT, *step, pool.core.storage.series) for step in pairwise(heads)
    )
    receipts = (first, second, *rest)
    proposal = replace(pool.proposal(job), output=Output(heads[-1]), receipts=receipts, carries_output=True)
    assert not pool.change(job, site.Skip(proposal.checkpoint, 0.0, proposal))
    kept = pool.record(job).draft_proposal.receipts
    assert [(each.before.length, each.after.length) for each in kept] == [(0, 20), (30, 50)]
