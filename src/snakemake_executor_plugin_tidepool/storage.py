"""Jobs have no network, so the submitter works Snakemake's storage plugins, and jobs get plain files."""

import os
from typing import Any

from snakemake_executor_plugin_tidepool.files import members_of


async def retrieve_inputs(job: Any) -> None:
    await job.dag.retrieve_storage_inputs(jobs=[job], also_missing_internal=True)


async def store_products(job: Any, only_logs: bool) -> None:
    for member in members_of(job):
        for file in member.log if only_logs else member.products():
            if file.is_storage and os.path.exists(file):
                await file.store_in_storage()
