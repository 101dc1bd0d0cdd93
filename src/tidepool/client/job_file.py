"""A job as a researcher writes it, in a TOML file or as flags."""

import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

from msgspec import Struct, structs

from tidepool.client.inputs import (
    address_name,
    as_file_name,
    as_text,
    data_name,
    from_folder,
    is_address,
    is_in_pool,
    is_numbered,
    require_address,
    row_path,
    templates_of,
)
from tidepool.config.fields import Duration, Size, parsed_by
from tidepool.config.reader import BadValue, read_toml
from tidepool.image.layout import require_image
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import MIN_SIZE_BYTES, check_data_names, check_spec
from tidepool.model.rows import Row, as_sent, spec_as_sent, spec_for
from tidepool.model.spec import (
    CONTENTS,
    NO_CONTAINER,
    REGISTRY_PREFIX,
    VM,
    JobSpec,
    architecture_name,
    lands_as,
)

if TYPE_CHECKING:
    from tidepool.client.table import Table

_FOLDERS = ("software", "image")
_GROWS_FROM = {"max_memory": "memory", "max_disk": "disk"}


def signal_name(text: str) -> str:
    """`SIGUSR1`, from that or `usr1`."""
    return "SIG" + text.strip().upper().removeprefix("SIG")


def _input_name(source: str) -> str:
    return address_name(source) if is_address(source) else lands_as(source)


class JobFile(Struct, frozen=True):
    """None is a setting that was not given."""

    command: tuple[object, ...] | None = None
    name: str | None = None
    inputs: tuple[str, ...] = ()
    results: tuple[str, ...] | None = None
    env: dict[str, object] = {}
    array: int | None = None
    memory: Size | None = None
    disk: Size | None = None
    cores: int | None = None
    labels: tuple[str, ...] | None = None
    architecture: Annotated[str, parsed_by(architecture_name)] | None = None
    time_limit: Duration | None = None
    retries: int | None = None
    checkpoint: str | None = None
    checkpoint_every: Duration | None = None
    checkpoint_signal: Annotated[str, parsed_by(signal_name)] | None = None
    restart_files: tuple[str, ...] | None = None
    runtime: str | None = None
    software: str | None = None
    image: str | None = None
    container: str | None = None
    data: tuple[str, ...] = ()
    each: str | tuple[dict[str, str | int], ...] | None = None  # a table's path, or its rows
    after: tuple[object, ...] | None = None
    success_codes: tuple[int, ...] | None = None
    campuses: tuple[str, ...] | None = None
    leftovers: str | None = None
    max_memory: Size | None = None
    max_disk: Size | None = None
    priority: int | None = None
    max_running: int | None = None
    notify: tuple[str, ...] | None = None
    notify_optional: bool | None = None
    workdir: str | None = None

    def overridden_by(self, flags: "JobFile") -> "JobFile":
        """Flags win. Their variables, inputs and data join the file's, and replace those of the same name."""
        if self.campuses and (wider := set(flags.campuses or ()) - set(self.campuses)):
            raise TidepoolError(
                Code.INVALID,
                f"The job file keeps the job on {', '.join(self.campuses)}, and --campus can only narrow "
                f"that. To allow {min(wider)[:80]!r}, add it to the file's `campuses`.",
            )
        replaced = set(map(_input_name, flags.inputs)) - {CONTENTS}
        inputs = (*(path for path in self.inputs if _input_name(path) not in replaced), *flags.inputs)
        renamed = set(map(data_name, flags.data))
        data = (*(path for path in self.data if data_name(path) not in renamed), *flags.data)
        given = {key: value for key, value in structs.asdict(flags).items() if value is not None}
        return structs.replace(self, **{**given, "inputs": inputs, "data": data, "env": self.env | flags.env})

    def spec(self) -> JobSpec:
        """Without its inputs, which have yet to be uploaded."""
        if self.command is None:
            raise TidepoolError(
                Code.INVALID,
                'The job has no command. Put command = ["./run.sh"] in its file, or end with -- ./run.sh.',
            )
        spec = JobSpec(**self._settings())
        check_spec(spec)
        for address in filter(is_address, self.data):
            require_address(address)
        check_data_names(set(map(data_name, self.data)), spec.runtime)
        return spec

    def table(self) -> "Table | None":
        if self.each is None and not is_numbered(self.spec(), self.inputs):
            return None
        from tidepool.client.table import Table, read_finished_table

        if self.each is None:
            return Table.of_tasks(self.array or 0)
        templates = templates_of(self.spec(), self.inputs)
        if isinstance(self.each, str):
            return read_finished_table(self.each, templates)
        (table := Table.of(self.each)).number_rows(templates)
        table.require_columns(templates)
        return table

    def for_row(self, row: Row) -> "JobFile":
        """One job of a sweep, as if it had been written out."""
        spec = spec_for(spec_as_sent(self.spec(), row), row)
        inputs = tuple(row_path(as_sent(as_text(path), row), row) for path in self.inputs)
        own: dict[str, Any] = {
            "command": spec.command,
            "env": spec.env,
            "results": spec.results,
            "inputs": inputs,
        }
        return structs.replace(self, each=None, **own)

    def software_folder(self) -> str | None:
        """What `JobSpec.software` is made from: the job's software, or for a VM its image."""
        if self.runtime != VM and self.image is not None:
            raise TidepoolError(Code.INVALID, 'Only a VM has an image. Add runtime = "vm".')
        if self.image is not None:
            require_image(Path(self.image))
        return self.image if self.runtime == VM else self.software

    def guest_software(self) -> str | None:
        return self.software if self.runtime == VM else None

    def _settings(self) -> dict[str, Any]:
        settings = {key: value for key, value in structs.asdict(self).items() if value is not None}
        for uploaded in ("inputs", "data", "each", *_FOLDERS):
            settings.pop(uploaded, None)
        settings["env"] = {variable: str(value) for variable, value in self.env.items()}
        settings["after"] = tuple(map(str, self.after or ()))
        if self.command is not None:
            settings["command"] = tuple(map(str, self.command))
        return settings


class CheckedJobFile(JobFile, frozen=True):
    def __post_init__(self) -> None:
        """One setting at a time, so that a refusal can name its line."""
        for key, words in (
            ("command", self.command or ()),
            ("env", self.env.values()),
            ("after", self.after or ()),
        ):
            for word in words:
                if type(word) not in (str, int):  # 1.10 would become "1.1"
                    raise BadValue((key,), f"`{key}`: write {word!s:.40} as text in quotes.")
        for key, value in self._settings().items():
            alone: dict[str, Any] = {"command": ("true",), key: value}
            if key in _GROWS_FROM:
                alone[_GROWS_FROM[key]] = MIN_SIZE_BYTES
            try:
                check_spec(JobSpec(**alone))
            except TidepoolError as error:
                raise BadValue((key,), error.message) from None
        for key in _FOLDERS:
            if getattr(self, key) == "":
                raise BadValue((key,), f"`{key}` is empty. Name a folder, or leave the line out.")
        if self.campuses == ():
            raise BadValue(
                ("campuses",), "`campuses` is empty. Name one, or leave the line out to allow all."
            )
        if "" in self.data:
            raise BadValue(("data",), "a path in `data` is empty. Name a file or a folder.")
        if "" in self.inputs:
            raise BadValue(("inputs",), 'an input is empty. Write "." for all of the job file\'s folder.')


def read_job_file(path: Path) -> JobFile:
    """Its paths are taken from the file's own folder."""
    job: JobFile = read_toml(path, CheckedJobFile)

    def found(given: str) -> str:
        if is_in_pool(given):
            return given
        # Not pathlib, which drops the trailing slash or dot that means a folder's contents.
        return from_folder(path.parent, os.path.expanduser(as_file_name(given)))

    settings = structs.asdict(job)
    settings["inputs"] = tuple(map(found, job.inputs))
    settings["data"] = tuple(map(found, job.data))
    settings |= {key: found(settings[key]) for key in (*_FOLDERS, "each") if isinstance(settings[key], str)}
    if job.container and job.container != NO_CONTAINER and not job.container.startswith(REGISTRY_PREFIX):
        settings["container"] = found(job.container)
    return JobFile(**settings)
