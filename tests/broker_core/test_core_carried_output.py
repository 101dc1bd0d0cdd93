"""Who may upload the output that a capture carries."""

from tests.broker_core.harness import Pool, refused
from tidepool.broker.vault.questions import WriteForJob
from tidepool.model.errors import Code
from tidepool.model.site_messages import Invite


def test_only_an_invited_host_and_only_output_of_an_open_epoch():
    pool = Pool()
    job = pool.running()
    epoch = pool.record(job).epoch
    refused(Code.FORBIDDEN, WriteForJob("north-b1", job, epoch, is_output=True).put_to, pool.core)
    pool.say("north", Invite("north-b1", job))
    assert WriteForJob("north-b1", job, epoch, is_output=True).put_to(pool.core).grant
    refused(Code.FORBIDDEN, WriteForJob("north-b1", job, epoch).put_to, pool.core)
    refused(Code.FORBIDDEN, WriteForJob("north-b1", job, epoch + 1, is_output=True).put_to, pool.core)
