"""A sweep whose table the vault cannot read just now."""

from types import SimpleNamespace

import pytest

from tests.broker_core.harness import Pool
from tidepool.broker.api.rows import with_rows
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.questions import Grant
from tidepool.client.arrays import folders_for
from tidepool.model.errors import Code, TidepoolError


@pytest.mark.parametrize("template", ["{id}", "{task}", "{1}"])
async def test_results_are_not_placed_as_if_the_jobs_had_no_rows(tmp_path, template):
    async def fail(*_):
        raise TidepoolError(Code.UNAVAILABLE, "The vault is starting.")

    pool, table = Pool(), Grant(Namespace.of_inputs("ada", "b" * 64, 1))
    views = await with_rows(SimpleNamespace(vault=fail), table, [pool.status(f"{pool.submit(array=1)}.0")])
    assert views[0].state == "queued"
    with pytest.raises(TidepoolError, match="could not read the row"):
        folders_for(views, tmp_path, template)
