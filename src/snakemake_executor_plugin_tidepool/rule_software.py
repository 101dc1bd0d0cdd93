"""Gives each rule's job the rule's own `conda:` environment or `container:`.

An environment goes as data, beside the software that runs Snakemake. A container becomes the job's root.
There Snakemake and its Python go as data too, so that the rule finds only the image's programs and modules.
"""

import json
import shutil
import sys
import tempfile
from functools import cache
from importlib.metadata import distribution
from pathlib import Path
from typing import Any

from blake3 import blake3
from snakemake_interface_common.exceptions import WorkflowError

from snakemake_executor_plugin_tidepool import rule_software_in_job
from snakemake_executor_plugin_tidepool.files import members_of
from snakemake_executor_plugin_tidepool.in_job import PROGRAM, RULE_SOFTWARE, identity
from snakemake_executor_plugin_tidepool.rule_software_in_job import PACKAGES
from tidepool.client.session import Session
from tidepool.model.job_paths import DATA
from tidepool.model.spec import Bundle, JobSpec

_PYTHON, _PINS = "snakemake-python", ".linux-64.pin.txt"


class RuleSoftware:
    def __init__(self, workflow: Any) -> None:
        settings = workflow.deployment_settings
        self._workflow, self._methods = workflow, _methods_of(workflow)
        if "ENV_MODULES" in self._methods:
            raise WorkflowError("Hosts have no environment modules. Use `conda:` or `container:` instead.")
        if workflow.injected_conda_envs:
            raise WorkflowError(
                "Jobs lack the Snakefile's own `conda:`. Install its packages beside Snakemake."
            )
        if "CONDA" in self._methods and not shutil.which("conda"):  # which Snakemake would ask for this
            settings.conda_base_path = settings.conda_base_path or "/"
        workflow.dag.pull_container_imgs = lambda *_, **__: None  # as it would after each checkpoint
        self._sessions: dict[tuple[str, tuple[Any, ...]], Session] = {}
        self._uploads: dict[str, Bundle] = {}

    def spec_for(self, job: Any, session: Session) -> JobSpec:
        key = image, environments = self._image_of(job), self._environments_of(job)
        if not (image or environments):
            return session.spec
        if key not in self._sessions:
            data = {
                _name(number): self._environment(session, each, _name(number))
                for number, each in enumerate(environments)
            }
            changes: dict[str, Any] = {"data": session.spec.data | data}
            if image:
                root = session.patiently(lambda: session.client.upload_container(image))
                changes = {
                    "container": root,
                    "software": None,
                    "env": {},
                    "data": data | self._snakemake(session),
                }
            self._sessions[key] = session.with_uploads(**changes)
        return self._sessions[key].spec

    def command_of(self, job: Any, command: str) -> str:
        own = f"{DATA}/{_PYTHON}/bin/python -IB {PROGRAM}"
        return command.replace(f"python -P {PROGRAM}", own, 1) if self._image_of(job) else command

    def inputs_of(self, job: Any) -> dict[str, bytes]:
        if not self._methods:
            return {}
        environments = self._environments_of(job)
        prefixes = {
            str(identity(each)): f"{DATA}/{_name(environments.index(each.conda_env_spec))}"
            for each in sorted(members_of(job), key=identity)
            if each.conda_env_spec and each.conda_env_spec in environments
        }
        told = json.dumps({"prefixes": prefixes, "in_image": bool(self._image_of(job))})
        program = Path(rule_software_in_job.__file__).read_bytes()
        return {RULE_SOFTWARE[1:]: program, f"{RULE_SOFTWARE[1:]}.json": told.encode()}

    def close(self) -> None:
        for session in self._sessions.values():
            session.close()

    def _image_of(self, job: Any) -> str:
        images = {each.container_img_url or "" for each in members_of(job) if "APPTAINER" in self._methods}
        if len(images) > 1:
            raise WorkflowError(f"The rules of {job.name} share a job, so they need the same `container:`.")
        return images.pop().removeprefix("file://") if images else ""

    def _environments_of(self, job: Any) -> tuple[Any, ...]:
        members = sorted(members_of(job), key=identity) if "CONDA" in self._methods else []
        return tuple(dict.fromkeys(each.conda_env_spec for each in members if each.conda_env_spec))

    def _environment(self, session: Session, spec: Any, name: str) -> Bundle:
        from snakemake.sourcecache import LocalSourceFile

        if not spec.is_file:
            raise WorkflowError(
                "A rule's `conda:` names an installed environment. Name its YAML file instead."
            )
        if script := _beside(self._workflow, spec, ".post-deploy.sh"):
            raise WorkflowError(f"{script.get_filename()} cannot be run for the hosts. Use a `container:`.")
        source = _beside(self._workflow, spec, _PINS) or spec.file
        with tempfile.TemporaryDirectory(prefix="tidepool-snakemake-") as scratch:
            if isinstance(source, LocalSourceFile):
                file = Path(source.get_path_or_uri(secret_free=True))
            else:  # as a wrapper's is
                with self._workflow.sourcecache.open(source, "rb") as reader:
                    (file := Path(scratch, source.get_filename())).write_bytes(reader.read())
            return session.patiently(lambda: session.client.upload_environment(file, name))

    def _snakemake(self, session: Session) -> dict[str, Bundle]:
        if not self._uploads:
            packages = Path(str(distribution("snakemake").locate_file("")))
            with tempfile.TemporaryDirectory(prefix="tidepool-snakemake-") as scratch:
                if Path(sys.prefix, "conda-meta").is_dir():  # whose modules need its libraries
                    return {_PYTHON: session.patiently(lambda: session.client.upload_data(sys.prefix))}
                (file := Path(scratch, "python.yml")).write_text(
                    "dependencies: [python={}.{}]".format(*sys.version_info)
                )
                self._uploads = {
                    _PYTHON: session.patiently(lambda: session.client.upload_environment(file, _PYTHON)),
                    PACKAGES: session.patiently(lambda: session.client.upload_data(packages)),
                }
        return self._uploads


@cache
def notice_changed_environments() -> None:
    """Snakemake reruns a rule whose environment has changed, but knows only those that it makes itself."""
    from snakemake.persistence import PersistenceBase

    usual = PersistenceBase._software_stack_hash

    def with_environment(persistence: Any, job: Any) -> str:
        workflow, spec = job.dag.workflow, job.conda_env_spec
        if job.conda_env or not (spec and spec.is_file and "CONDA" in _methods_of(workflow)):
            return str(usual(persistence, job))
        with workflow.sourcecache.open(_beside(workflow, spec, _PINS) or spec.file, "rb") as reader:
            return blake3(usual(persistence, job).encode() + reader.read()).hexdigest(16)

    PersistenceBase._software_stack_hash = with_environment


def _methods_of(workflow: Any) -> set[str]:
    return {method.name for method in workflow.deployment_settings.deployment_method}


def _beside(workflow: Any, spec: Any, suffix: str) -> Any:
    file = spec.file.replace_suffix([".yaml", ".yml"], suffix)
    return file if file is not None and workflow.sourcecache.exists(file) else None


def uploads_beyond(usual: JobSpec, own: JobSpec) -> dict[str, Any]:
    keys = ("software", "data", "container")
    return {key: getattr(own, key) for key in keys if getattr(own, key) != getattr(usual, key)}


def _name(number: int) -> str:
    return f"snakemake-conda{number}"
