"""The label that the vault keeps with an exported checkpoint, for a ledger that goes back to before it.

Holders delete a stopped job's checkpoint once it is exported, and an upload does not say whose files it has.
"""

import msgspec
from msgspec import Struct

from tidepool.broker.core.jobs.exports import Exports
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.recovery.lost_saves import LostSaves
from tidepool.broker.signer import with_its_platform
from tidepool.model.ids import CampusName, Digest, JobId, UserName
from tidepool.model.job import CommittedSave, JobRecord
from tidepool.model.spec import Bundle


class Label(Struct, frozen=True):
    job: JobId
    campus: CampusName
    save: CommittedSave
    bundle: Bundle


def label_for(record: JobRecord, root: Digest, bundle: Bundle) -> bytes:
    """Empty unless `root` is that of the job's latest checkpoint."""
    if not (record.saved and record.campus and record.saved.checkpoint.root == root):
        return b""
    save = record.committed(record.saved)
    return msgspec.msgpack.encode(Label(record.id, record.campus, save, bundle))


class Labels:
    """For a ledger that has been recovered, before it has a leader."""

    def __init__(self, jobs: Jobs, lost_saves: LostSaves, exports: Exports) -> None:
        self._jobs = jobs
        self._lost_saves = lost_saves
        self._exports = exports

    def is_wanted(self, label: Label, uploader: UserName) -> bool:
        found, checkpoint = self._jobs.find(label.job), label.save.saved.checkpoint
        if found is None or found[1].user != uploader:
            return False
        if found[1].is_settled:  # an earlier restore may have given up on it
            return found[1].checkpoint == checkpoint and self._exports.lacks_files(label.job)
        return found[1].checkpoint == checkpoint or found[1].may_have_lost(checkpoint)

    def take_back(self, label: Label, upload: int) -> None:
        """The vault has all of that upload."""
        self._lost_saves.take_back(label.job, label.save, [], label.campus)
        found = self._jobs.find(label.job)
        if found and found[1].resumable == label.save.saved.checkpoint:
            saved = with_its_platform(label.save).saved  # a cancellation that was repeated names none
            self._exports.take_salvaged(*found, saved, label.bundle, upload)
