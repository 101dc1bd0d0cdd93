"""Uploads all that a submission or a rerun names, and completes its request."""

import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from tidepool.client.calls import Caller
from tidepool.client.input_plan import InputPlan
from tidepool.client.inputs import (
    Inputs,
    Rows,
    container_named,
    data_sources,
    is_numbered,
    jobs_in_data,
    templates_of,
)
from tidepool.client.progress import Progress
from tidepool.client.table import Table, read_finished_table
from tidepool.client.transport import Transport
from tidepool.client.vault import Batch, upload, upload_container, upload_software
from tidepool.files.pack import Packed, pack_inputs
from tidepool.model import routes
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import check_data_names, check_spec
from tidepool.model.rows import spec_as_sent, spec_for
from tidepool.model.spec import DATA_ENTRY, VM, Bundle, Excerpt, InputSource, JobSpec


class Uploads:
    def __init__(self, transport: Transport, progress: Progress, scratch: Path) -> None:
        self._transport, self._progress, self._scratch = transport, Batch(transport, progress), scratch
        self.done: list[Bundle] = []
        self.sources: list[InputSource] = []

    def for_submission(
        self,
        spec: JobSpec,
        inputs: Inputs,
        each: "Rows | None",
        software: Path | str | None,
        data: Sequence[Path | str],
        guest_software: Path | str | None,
    ) -> JobSpec:
        if spec.each is not None and not isinstance(spec.each, Bundle):
            each, spec = spec.each, replace(spec, each=None)
        if image := container_named(spec):
            spec = replace(spec, container=image)  # it may have been a `Path`
        sources = data_sources(data)
        spec = replace(spec, job_data=(*spec.job_data, *jobs_in_data(data)))
        check_data_names(spec.data | sources, spec.runtime)
        check_spec(spec)
        if each is None and not spec.each and is_numbered(spec, inputs):
            each = Table.of_tasks(spec.array or 0)
        table = None if each is None else _table_for(spec, inputs, each)
        plan = InputPlan(inputs, table, self._scratch)
        self.sources = plan.sources
        if plan.shared and spec.inputs:
            raise TidepoolError(Code.INVALID, "The spec has uploaded `inputs` already. Give all in one way.")
        if image:
            self.done.append(upload_container(self._transport, image, spec.architecture, self._progress))
            spec = replace(spec, container=self.done[-1])
        if software is not None:
            self.done.append(upload_software(self._transport, Path(software), self._progress))
            check_spec(spec := replace(spec, software=self.done[-1]))
        spec = replace(spec, data=spec.data | self._data(spec, sources, guest_software))
        if table:
            spec = spec_as_sent(spec, {name for row in table.rows for name in row})
            spec = replace(spec, each=self._upload(plan.packed_table(table)), array=len(table.rows))
        spec = replace(spec, excerpts=(*spec.excerpts, *plan.upload_excerpts(self._upload)))
        return replace(spec, inputs=self._upload(pack_inputs(plan.shared))) if plan.shared else spec

    def for_rerun(self, inputs: Inputs, table: Table | None) -> tuple[Excerpt, ...]:
        plan = InputPlan(inputs, table, self._scratch, is_rerun=True)
        self.sources = plan.sources
        return plan.upload_excerpts(self._upload)

    def _data(
        self, spec: JobSpec, sources: dict[str, Path], guest_software: Path | str | None
    ) -> dict[str, Bundle]:
        def send(path: Path) -> Bundle:
            return self._upload(pack_inputs([(DATA_ENTRY, path)]))

        if spec.runtime != VM:
            return {name: send(path) for name, path in sources.items()}
        from tidepool.client.drives import drives_of

        with drives_of(guest_software, sources) as drives:
            return {name: drive.described(send(drive.file)) for name, drive in drives.items()}

    def _upload(self, packed: Packed) -> Bundle:
        self.done.append(upload(self._transport, packed, self._progress))
        return self.done[-1]


@contextmanager
def uploading(transport: Transport, progress: Progress) -> Iterator[Uploads]:
    """If one is refused, those before it stop counting towards the quota."""
    with tempfile.TemporaryDirectory(prefix="tidepool-inputs-") as scratch:
        uploads = Uploads(transport, progress, Path(scratch))
        try:
            yield uploads
        except TidepoolError as error:
            if uploads.done and error.code is not Code.UNAVAILABLE:
                request = routes.UploadsRequest(tuple(uploads.done[: routes.MAX_BATCH]))
                with suppress(TidepoolError):  # they would stop counting within the hour
                    Caller(transport)(routes.ABANDON_UPLOADS, request)
            raise


def _table_for(spec: JobSpec, inputs: Inputs, each: Rows) -> Table:
    templates = templates_of(spec, inputs)
    if isinstance(each, Path | str):
        each = read_finished_table(each, templates)
    table = each if isinstance(each, Table) else Table.of(each)
    table.number_rows(templates)
    table.require_columns(templates)
    if spec.array not in (None, len(table.rows)):
        raise TidepoolError(Code.INVALID, "`each` makes one job for each row, so leave out `array`.")
    for place, row in table:
        try:
            spec_for(spec, row)
        except TidepoolError as error:
            raise TidepoolError(error.code, f"{place}: {error}") from None
    return table
