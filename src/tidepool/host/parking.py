"""Keeps jobs' last captures on the host's own disk, from one run of its agent to the next.

The pages go into the copy store. Beside it, `parked/JOB/` has the output that the vault lacks, and a note.
The copy is written last, and the note counts only beside a copy that has been verified again (rule 15). So
whatever a power cut leaves is either whole or ignored.
"""

import logging
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from tidepool import durable
from tidepool.checkpoint.exchange import keep
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tree import remove_tree
from tidepool.checkpoint.wire.source import Source
from tidepool.host.core import events
from tidepool.host.instance.output import Spool, Unsent
from tidepool.host.servers.retry import with_retries
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import UNGRANTED_RATE, Parked
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint, Output, Proposal, Stream
from tidepool.net.pacer import Pacer
from tidepool.node.checked_file import read_checked, write_checked

log = logging.getLogger(__name__)

_FOLDER, _NOTE = "parked", "note.json"


class Note(Struct, frozen=True):
    proposal: Proposal  # with receipts only as far as `uploaded`
    uploaded: Output
    follows: Checkpoint | None

    @property
    def parked(self) -> Parked:
        proposal = self.proposal
        is_whole = self.uploaded == proposal.output
        return Parked(proposal.checkpoint, proposal.ran_seconds, self.follows, proposal if is_whole else None)


def parked_jobs(data: Path) -> set[JobId]:
    return {folder.name for folder in data.glob(f"{_FOLDER}/*")}


class Parking:
    def __init__(self, data: Path, store: CopyStore) -> None:
        self._folder = data / _FOLDER
        self._store = store

    def park(self, job: JobId, source: Source, note: Note, spool: Spool, unsent: Unsent) -> None:
        """Blocks."""
        folder = self._folder / job
        remove_tree(folder)
        durable.make_directory(folder)
        for stream in Stream:
            if unsent.before.head(stream) != unsent.after.head(stream):
                durable.write_file(folder / stream, spool.pieces(stream, unsent.after.head(stream).length))
        write_checked(folder / _NOTE, note)
        keep(self._store, job, source)

    def recall(self) -> dict[JobId, Note]:
        """Call once the store's copies have been verified. Blocks."""
        return dict(self._notes())

    def forget(self, job: JobId) -> None:
        """Blocks. A note that stays is harmless, and goes at the next start."""
        try:
            remove_tree(self._folder / job)
        except OSError as error:
            log.warning("Job %s: cannot remove %s: %s", job, self._folder / job, error)

    async def hand_in(self, job: JobId, note: Note, vault: VaultClient) -> events.Parked | events.Unparked:
        """Uploads the output that the note's run could not, under the epoch that printed it."""
        proposal, uploaded = note.proposal, note.uploaded
        try:
            for stream in Stream:
                before, after = uploaded.head(stream), proposal.output.head(stream)
                if before == after:
                    continue
                path, size, epoch = (
                    self._folder / job / stream,
                    after.length - before.length,
                    proposal.checkpoint.epoch,
                )
                receipts = await with_retries(
                    job,
                    partial(
                        vault.upload_output,
                        job,
                        epoch,
                        stream,
                        before,
                        path,
                        0,
                        size,
                        uploaded=uploaded,
                        pacer=Pacer(UNGRANTED_RATE),
                    ),
                )
                if receipts[-1].after != after:
                    raise TidepoolError(Code.INVALID, f"The host's disk has damaged its {stream}.")
                proposal = replace(proposal, receipts=(*proposal.receipts, *receipts))
                uploaded = replace(uploaded, **{stream.value: after})
        except (TidepoolError, OSError) as error:
            log.warning("Job %s: its last capture here is given up: %s", job, error)
            return events.Unparked(job, proposal.checkpoint)
        return events.Parked(job, Note(proposal, uploaded, note.follows).parked)

    def _notes(self) -> Iterator[tuple[JobId, Note]]:
        for folder in sorted(self._folder.glob("*")):
            try:
                note = read_checked(folder / _NOTE, Note)
            except (OSError, ValueError):
                note = None
            if note and note.proposal.checkpoint in self._store.versions(folder.name):
                yield folder.name, note
            else:
                self.forget(folder.name)
