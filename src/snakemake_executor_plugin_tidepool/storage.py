"""Jobs have no network, so the submitter works Snakemake's storage plugins, and jobs get plain files."""

import os
import re
from dataclasses import fields
from typing import Any

from snakemake_interface_storage_plugins.registry import StoragePluginRegistry

from snakemake_executor_plugin_tidepool.files import members_of

_SECRET = re.compile(r"(?:key|secret|token|pass(?:word|phrase)|credentials?|auth)$")


async def retrieve_inputs(job: Any) -> None:
    await job.dag.retrieve_storage_inputs(jobs=[job], also_missing_internal=True)


async def store_products(job: Any, only_logs: bool) -> None:
    for member in members_of(job):
        for file in member.log if only_logs else member.products():
            if file.is_storage and os.path.exists(file):
                await file.store_in_storage()


def without_keys(variables: dict[str, str], workflow: Any) -> dict[str, str]:
    """A job reaches no storage, but its plugin may insist on having some key."""
    declared, variables = {*workflow.remote_execution_settings.envvars, *workflow.envvars}, dict(variables)
    for name, settings in workflow.storage_provider_settings.items():
        plugin = StoragePluginRegistry().get_plugin(name)
        for field in fields(plugin.settings_cls) if plugin.settings_cls else ():
            variable = plugin.get_envvar(field.name)
            if _SECRET.search(field.name) and variable in variables.keys() - declared:
                given = [tag for tag, each in settings.get_field_settings(field.name).items() if each]
                variables[variable] = " ".join(f"{tag}:withheld" if tag else "withheld" for tag in given)
                if "parse_func" in field.metadata and not field.metadata.get("required"):
                    del variables[variable]
    return variables
