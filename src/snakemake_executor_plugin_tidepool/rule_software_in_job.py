"""Has a job's Snakemake use the software that `rule_software` sent, and deploy none itself.

This file travels alone, and imports nothing of Tidepool's.
"""

import inspect
import json
import os
import site
from collections.abc import Callable
from pathlib import Path
from typing import Any

PACKAGES = "snakemake-packages"


class _Conda:
    def __init__(self, **_: object) -> None:
        pass

    def shellcmd(self, prefix: str, command: str) -> str:
        own = f"{prefix}/conda-meta/activate"
        return f'export CONDA_PREFIX={prefix} PATH="{prefix}/bin:$PATH"; [ ! -e {own} ] || . {own}; {command}'


def use(identity: Callable[[Any], object]) -> None:
    if os.path.isdir(packages := f"/data/{PACKAGES}"):
        site.addsitedir(packages)
    from snakemake import cli
    from snakemake.common import get_snakemake_searchpaths
    from snakemake.deployment import conda, singularity
    from snakemake.executors.local import Executor, run_wrapper

    told = json.loads(Path(f"{__file__}.json").read_bytes())
    start, prepare = cli.args_to_api, Executor.job_args_and_prepare

    def start_without_deploying(given: Any, parser: Any) -> Any:
        given.software_deployment_method, given.use_conda, given.use_apptainer = set(), False, False
        given.conda_prefix = given.apptainer_prefix = None
        return start(given, parser)

    def prepare_with_software(executor: Any, job: Any) -> tuple[object, ...]:
        given = dict(zip(inspect.signature(run_wrapper).parameters, prepare(executor, job), strict=False))
        given["conda_env"], given["conda_base_path"] = told["prefixes"].get(str(identity(job))), "/"
        given["container_img"] = job.container_img_url if told["in_image"] else None
        return tuple(given.values())

    cli.args_to_api, Executor.job_args_and_prepare = start_without_deploying, prepare_with_software
    conda.Conda = _Conda
    singularity.shellcmd = lambda image, command, **_: command  # since the job is in the image already
    singularity.get_snakemake_searchpath_mountpoints = get_snakemake_searchpaths
