"""Uploads the output that a copy carries, for which a host needs no instance of the job (rule 18)."""

from functools import partial

from tidepool.checkpoint import extra
from tidepool.checkpoint.store import CopyStore
from tidepool.host.instance.uploads import Uploads
from tidepool.host.servers.retry import with_retries
from tidepool.host.servers.vault import VaultClient
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint, SegmentReceipt
from tidepool.tasks import in_thread


async def upload_carried(
    store: CopyStore, vault: VaultClient, job: JobId, checkpoint: Checkpoint, uploads: Uploads
) -> list[SegmentReceipt]:
    """Under the epoch that captured it. The root covers the segments."""
    lent = store.lent(job, checkpoint)
    manifest = lent.manifest if lent else await in_thread(store.manifest, job, checkpoint)
    output, segments = extra.decode(manifest.extra)[0], extra.carried(manifest.extra)
    receipts = []
    with uploads.of(sum(len(each.blob) for each in segments)) as pacer:
        for each in segments:
            facts = job, checkpoint.epoch, each.stream, each.after, each.blob, output, pacer
            receipts.append(await with_retries(job, partial(vault.upload_segment, *facts)))
    return receipts
