"""Keeps jobs' last captures on the host's own disk, from one run of its agent to the next.

The pages go into the copy store. Beside it, `parked/JOB/` has the output that the vault lacks, and a note.
The copy is written last, and the note counts only beside a copy that has been verified again (rule 15). So
whatever a power cut leaves is either whole or ignored.
"""

import asyncio
import logging
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from tidepool import durable
from tidepool.checkpoint.exchange import keep
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tree import remove_tree
from tidepool.checkpoint.wire.source import Source
from tidepool.host.carried import upload_carried
from tidepool.host.core import events
from tidepool.host.instance.output import Spool, Unsent
from tidepool.host.instance.uploads import Uploads
from tidepool.host.servers.memory import REREAD_SECONDS
from tidepool.host.servers.retry import with_retries
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Ahead, Parked
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint, Output, Proposal, Stream
from tidepool.node.checked_file import decode_checked, write_checked

log = logging.getLogger(__name__)

_FOLDER, _NOTE = "parked", "note.json"
HAND_IN_AGAIN_SECONDS = (1.0, 10.0, 60.0, 0.0)  # after each try that the disk refuses


class Note(Struct, frozen=True):
    proposal: Proposal  # with receipts only as far as `uploaded`
    uploaded: Output
    follows: Checkpoint | None
    ahead: Ahead | None = None  # after a reboot of all, nothing else may know of the trial that it is from

    @property
    def parked(self) -> Parked:
        proposal = self.proposal
        is_whole = self.uploaded == proposal.output
        return Parked(proposal.checkpoint, proposal.ran_seconds, self.follows, proposal if is_whole else None)


def parked_jobs(data: Path) -> set[JobId]:
    return {folder.name for folder in data.glob(f"{_FOLDER}/*")}


class Parking:
    def __init__(self, data: Path, store: CopyStore, ahead_of: Callable[[JobId], Ahead | None]) -> None:
        self._ahead_of = ahead_of
        self.folder = data / _FOLDER
        self._store = store
        self._noted: dict[JobId, Checkpoint] = {}
        self._lock = threading.Lock()

    def park(self, job: JobId, source: Source, note: Note, spool: Spool, unsent: Unsent) -> None:
        """Blocks."""
        lacking = (each for each in Stream if unsent.before.head(each) != unsent.after.head(each))
        self._write(job, note, {each: spool.pieces(each, unsent.after.head(each).length) for each in lacking})
        keep(self._store, job, source)

    def note(self, job: JobId, parked: Parked) -> bool:
        """For a capture whose output has gone, before its copy is written. False if it failed. Blocks."""
        assert parked.proposal is not None
        try:
            self._write(job, Note(parked.proposal, parked.proposal.output, parked.follows), {})
        except OSError as error:
            log.warning("Job %s: cannot write to %s: %s", job, self.folder / job, error)
            return False
        return True

    def recall(self) -> dict[JobId, Note]:
        """Call once the store's copies have been verified. Blocks."""
        notes = dict(self._notes())
        self._noted.update((job, note.proposal.checkpoint) for job, note in notes.items())
        return notes

    def forget(self, job: JobId, checkpoint: Checkpoint | None = None) -> None:
        """Unless a later capture has been noted. Blocks. A note that stays goes at the next start."""
        with self._lock:
            if self._noted.get(job, checkpoint) != checkpoint:
                return
            self._noted.pop(job, None)
            try:
                remove_tree(self.folder / job)
            except OSError as error:
                log.warning("Job %s: cannot remove %s: %s", job, self.folder / job, error)

    def _write(self, job: JobId, note: Note, output: dict[Stream, Iterator[memoryview]]) -> None:
        folder = self.folder / job
        with self._lock:
            self._noted[job] = note.proposal.checkpoint
        remove_tree(folder)
        durable.make_directory(folder)
        for stream, pieces in output.items():
            durable.write_file(folder / stream, pieces)
        write_checked(folder / _NOTE, replace(note, ahead=self._ahead_of(job)))

    async def hand_in(
        self, job: JobId, note: Note, vault: VaultClient, uploads: Uploads
    ) -> events.Parked | events.Unparked:
        """Uploads the output that the note's run could not, under the epoch that printed it."""
        for pause in HAND_IN_AGAIN_SECONDS:
            try:
                proposal = await self._upload(job, note, vault, uploads)
                return events.Parked(job, Note(proposal, proposal.output, note.follows).parked)
            except (TidepoolError, OSError) as error:
                log.warning("Job %s: cannot upload its last capture's output: %s", job, error)
                if isinstance(error, TidepoolError):
                    break
            await asyncio.sleep(pause)
        return events.Unparked(job, note.proposal.checkpoint)

    async def _upload(self, job: JobId, note: Note, vault: VaultClient, uploads: Uploads) -> Proposal:
        proposal, uploaded = note.proposal, note.uploaded
        checkpoint, receipts = proposal.checkpoint, set(proposal.receipts)
        sizes = {each: proposal.output.head(each).length - uploaded.head(each).length for each in Stream}
        with uploads.of(sum(sizes.values())) as pacer:
            if proposal.carries_output:  # the rest's receipts would lead nowhere without those of that
                receipts.update(await upload_carried(self._store, vault, job, checkpoint, uploads))
            for stream in filter(sizes.get, Stream):
                facts = job, checkpoint.epoch, stream, uploaded.head(stream), self.folder / job / stream
                send = partial(vault.upload_output, *facts, 0, sizes[stream], uploaded=uploaded, pacer=pacer)
                sent = await with_retries(job, send)
                if sent[-1].after != proposal.output.head(stream):
                    raise TidepoolError(Code.INVALID, f"The host's disk has damaged its {stream}.")
                receipts.update(sent)
                uploaded = replace(uploaded, **{stream.value: sent[-1].after})
        in_order = tuple(sorted(receipts, key=lambda each: each.after.length))
        return replace(proposal, receipts=in_order, carries_output=False)

    def _notes(self) -> Iterator[tuple[JobId, Note]]:
        for folder in sorted(self.folder.glob("*")):
            job = folder.name
            try:
                note = _read(folder / _NOTE)
            except OSError as error:  # which says nothing of the note, so the agent's next run tries again
                log.warning("Job %s: cannot read the note of its last capture: %s", job, error)
                continue
            checkpoint = note.proposal.checkpoint if note else None
            if note and checkpoint in self._store.versions(job):
                yield job, note
            elif checkpoint not in self._store.doubted(job):
                self.forget(job)


def _read(path: Path) -> Note | None:
    """None if it is missing or torn."""
    for pause in REREAD_SECONDS:
        try:
            return decode_checked(path.read_bytes(), Note)
        except (FileNotFoundError, ValueError):
            break
        except OSError:
            if not pause:
                raise
            time.sleep(pause)
    return None
