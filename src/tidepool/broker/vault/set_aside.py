"""What a vault keeps for the ledgers that its broker has set aside, whatever the running ledger says."""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path

from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.schema import Inputs, LedgerRows, Table
from tidepool.broker.ledger import cold
from tidepool.broker.ledger.interface import LedgerDamaged
from tidepool.broker.replication.storage import read_salvage, set_aside_in
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Section
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import JobId, submission_of

log = logging.getLogger(__name__)


class SetAside:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._named: dict[Path, set[Namespace]] = {}  # such a file never changes
        self._submissions: dict[Path, set[int] | None] = {}  # None if it cannot be read

    def all_but_theirs(self, namespaces: Iterable[Namespace]) -> tuple[Namespace, ...]:
        """Blocks. A ledger that cannot be read for now may name any cold file or upload."""
        paths = set_aside_in(self._disk.directory.parent)
        self._named = {path: named for path, named in self._named.items() if path in paths}
        self._submissions = {path: self._submissions.get(path) for path in paths}
        for path in paths - self._named.keys():
            try:
                self._named[path] = self._named_by(path)
            except (OSError, ValueError, LedgerDamaged, TidepoolError) as error:
                log.error("No inputs are deleted here until %s can be read, or is removed: %s", path, error)
                namespaces = [each for each in namespaces if each.section is Section.JOBS]
        kept = set[Namespace]().union(*self._named.values())
        return tuple(each for each in namespaces if each not in kept)

    def may_know(self, job: JobId) -> bool:
        """And so may have other output and results of it. As of the last `all_but_theirs`."""
        return any(each is None or int(submission_of(job)) in each for each in self._submissions.values())

    def _named_by(self, path: Path) -> set[Namespace]:
        records = read_salvage(path).records
        named = set(map(Namespace.of_ledger_file, cold.files_in(records)))
        whole = LedgerRows(asyncio.run(cold.whole(records, self._read_cold_file)))
        for name, inputs in whole.rows(Table.INPUTS, Inputs):
            named.add(Namespace.of_inputs(name.partition("/")[0], inputs.bundle.digest, inputs.number))
        self._submissions[path] = set(StoredJobs(whole).numbers())
        return named

    async def _read_cold_file(self, name: str) -> bytes:
        namespace = Namespace.of_ledger_file(name)
        return self._disk.get(namespace, namespace.upload[0])
