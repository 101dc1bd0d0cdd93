"""The receipts that the ledger keeps with a draft are as good as the vault's, and no better."""

import pytest

from tests.broker_core.harness import SIGNER, Pool
from tests.broker_core.test_core_lost_writes import give_up
from tidepool.model import site_messages as site
from tidepool.model.job import Stream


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
