"""Uploads all that a submission or a rerun names, and completes its request."""

import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from tidepool.client import datasets
from tidepool.client.calls import Caller
from tidepool.client.fetching import Fetcher, Joined
from tidepool.client.input_plan import InputPlan, packed_with_fetched
from tidepool.client.inputs import (
    Inputs,
    Rows,
    container_named,
    data_sources,
    is_address,
    is_numbered,
    jobs_in_data,
    pool_sources,
    templates_of,
)
from tidepool.client.progress import Progress
from tidepool.client.renewal import Batch
from tidepool.client.table import Table, read_finished_table
from tidepool.client.transport import Transport
from tidepool.client.vault import abandon, fetching, upload, upload_container, upload_software
from tidepool.files.pack import Packed, pack_inputs
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import check_data_names, check_spec
from tidepool.model.rows import names_in, spec_as_sent, spec_for
from tidepool.model.spec import DATA_ENTRY, VM, Bundle, Excerpt, InputSource, JobSpec


class Uploads:
    def __init__(self, transport: Transport, progress: Batch, fetcher: Fetcher, scratch: Path) -> None:
        self._transport, self._progress, self._fetcher, self._scratch = transport, progress, fetcher, scratch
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
        in_pool = pool_sources(data, sources)
        if each is not None or spec.each or spec.array:
            _require_no_columns(in_pool.values())
        check_data_names(spec.data | sources | in_pool, spec.runtime)
        if in_pool and spec.runtime == VM:
            raise TidepoolError(
                Code.INVALID, "A VM's `data` must be on this machine. An input may be an address."
            )
        check_spec(spec)
        if each is None and not spec.each and is_numbered(spec, inputs):
            each = Table.of_tasks(spec.array or 0)
        table = None if each is None else _table_for(spec, inputs, each)
        plan = InputPlan(inputs, table, self._scratch)
        self.sources = plan.sources
        if plan.shared and spec.inputs:
            raise TidepoolError(Code.INVALID, "The spec has uploaded `inputs` already. Give all in one way.")
        spec = replace(spec, data=spec.data | self._from_pool(in_pool))
        self._fetcher.fetch_all(plan.addresses)  # first, since it is the likeliest to be refused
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
        spec = replace(spec, excerpts=(*spec.excerpts, *plan.upload_excerpts(self._upload, self._fetcher)))
        if plan.shared:
            spec = replace(spec, inputs=self._upload(packed_with_fetched(plan.shared, self._fetcher)))
        return spec

    def for_rerun(self, inputs: Inputs, table: Table | None) -> tuple[Excerpt, ...]:
        plan = InputPlan(inputs, table, self._scratch, is_rerun=True)
        self.sources = plan.sources
        self._fetcher.fetch_all(plan.addresses)
        return plan.upload_excerpts(self._upload, self._fetcher)

    def _from_pool(self, sources: dict[str, str]) -> dict[str, Bundle]:
        call, fetcher = Caller(self._transport), Fetcher(self._transport, self._progress)
        named = {
            name: datasets.bundle_of(call, each) for name, each in sources.items() if not is_address(each)
        }
        try:
            fetcher.fetch_all(filter(is_address, sources.values()))
        finally:
            self.done += fetcher.bundles.values()
        return named | {name: fetcher.bundles[each] for name, each in sources.items() if name not in named}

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

    def _upload(self, packed: Packed | Joined) -> Bundle:
        self.done.append(upload(self._transport, packed, self._progress))
        return self.done[-1]


@contextmanager
def uploading(transport: Transport, progress: Progress) -> Iterator[Uploads]:
    """If one is refused, those before it stop counting towards the quota."""
    batch = Batch(transport, progress)
    with (
        tempfile.TemporaryDirectory(prefix="tidepool-inputs-") as scratch,
        fetching(transport, batch) as fetcher,
    ):
        uploads = Uploads(transport, batch, fetcher, Path(scratch))
        try:
            yield uploads
        except TidepoolError as error:
            if error.code is not Code.UNAVAILABLE:
                abandon(transport, uploads.done)
            raise


def _require_no_columns(addresses: Iterable[str]) -> None:
    """A server may well answer for the braces themselves, and every job would get that."""
    for name in (name for each in addresses for name in names_in(each)):
        raise TidepoolError(
            Code.INVALID, f"All jobs have the same `data`. Put the address with {{{name[:60]}}} in `inputs`."
        )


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
