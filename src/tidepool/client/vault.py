"""Sending inputs to the vault. A broken upload resumes."""

import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from tidepool.client import contents
from tidepool.client.calls import Caller
from tidepool.client.fetching import Fetcher, Joined
from tidepool.client.input_plan import Source, packed_with_fetched
from tidepool.client.inputs import is_address
from tidepool.client.progress import Progress, ignore
from tidepool.client.renewal import WAIT_SECONDS, Batch
from tidepool.client.software import software_at
from tidepool.client.transport import Transport
from tidepool.files import wire
from tidepool.files.pack import Packed
from tidepool.files.stillness import require_unchanged, watch_writers
from tidepool.model import routes
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.spec import Bundle

if TYPE_CHECKING:
    from tidepool.client.containers.cache import Cached
    from tidepool.client.environments.layers import Environment

QUICK_BYTES_A_SECOND = 2 << 20
LEAST_TELLING_BYTES = 256 << 10  # a slow link may let fewer through at once


@contextmanager
def fetching(transport: Transport, progress: Progress) -> Iterator[Fetcher]:
    """For files that are wanted only as part of other uploads. Afterwards they are charged no more."""
    fetcher = Fetcher(transport, progress)
    try:
        yield fetcher
    except TidepoolError as error:
        if error.code is not Code.UNAVAILABLE:
            abandon(transport, list(fetcher.bundles.values()))
        raise
    abandon(transport, list(fetcher.bundles.values()))


def abandon(transport: Transport, bundles: Sequence[Bundle]) -> None:
    with suppress(TidepoolError):  # they would stop counting within the hour
        for start in range(0, len(bundles), routes.MAX_BATCH):
            request = routes.UploadsRequest(tuple(bundles[start : start + routes.MAX_BATCH]))
            Caller(transport)(routes.ABANDON_UPLOADS, request)


def upload_inputs(
    transport: Transport, sources: Iterable[tuple[str, Source]], progress: Progress = ignore
) -> Bundle:
    """Send whatever the vault lacks of these files, each under its name ("." for a directory's contents)."""
    with fetching(transport, progress) as fetcher:
        return upload(transport, packed_with_fetched(sources, fetcher), fetcher.progress)


def upload_software(transport: Transport, path: Path, progress: Progress = ignore) -> Bundle:
    with software_at(path, progress) as packed:
        return upload(transport, packed, progress, is_software=True)


def upload_container(transport: Transport, name: Path | str, architecture: str, progress: Progress) -> Bundle:
    from tidepool.client.containers import fetched_container, packed_container

    if is_address(name):
        with fetching(transport, progress) as fetcher:
            image = fetcher.fetch(str(name))
            cached = fetched_container(image.digest, partial(fetcher.download, image), architecture)
        return upload(transport, cached, progress, is_software=True)
    with packed_container(name, architecture) as packed:
        return upload(transport, packed, progress, is_software=True)


def upload(
    transport: Transport,
    packed: "Packed | Cached | Joined | Environment",
    progress: Progress,
    *,
    is_software: bool = False,
) -> Bundle:
    path = f"/vault/inputs/{packed.bundle.digest}"
    manifest, sizes = packed.blob(packed.bundle.digest), packed.manifest.parts

    def send(part: Digest) -> int:
        if isinstance(packed, Joined) and (fetched := packed.elsewhere.get(part)):
            transport.request("PUT", f"{path}/{part}/from/{fetched.digest}", b"", wait=WAIT_SECONDS)
            return sizes[part]
        transport.request("PUT", f"{path}/{part}", blob := packed.blob(part), wait=WAIT_SECONDS)
        return len(blob)

    watch_writers(packed.found)
    for _ in range(wire.MAX_OFFERS):
        require_unchanged(packed.found, folders=not is_software)
        wanted = wire.parse(transport.request("PUT", path, manifest, wait=WAIT_SECONDS).body, wire.Wanted)
        if not wanted.parts:
            if isinstance(progress, Batch):
                progress.done[path] = manifest
            contents.remember(packed.bundle, packed.digest_without_times)
            if isinstance(packed, Packed):
                contents.remember_software(packed.bundle, packed.digest_without_bytecode)
            return packed.bundle
        move_parts(send, {part: sizes[part] for part in wanted.parts}, sum(sizes.values()), progress)
    raise TidepoolError(Code.UNAVAILABLE, "The brokers keep losing parts of the inputs. Try again later.")


def move_parts(
    move: Callable[[Digest], int], sizes: Mapping[Digest, int], total: int, progress: Progress
) -> None:
    """`total` includes what an earlier attempt moved. `move` returns the size on the wire, which may be less.

    Parts go singly until one shows the link to be quick, since on a slow one they would starve each other.
    """
    done, left, is_quick = total - sum(sizes.values()), deque(sizes), False
    progress(done, total)
    while left and not is_quick:
        part, began = left.popleft(), time.monotonic()
        moved = move(part)
        is_quick = moved > max(LEAST_TELLING_BYTES, QUICK_BYTES_A_SECOND * (time.monotonic() - began))
        progress(done := done + sizes[part], total)
    pool = ThreadPoolExecutor(wire.PARTS_IN_FLIGHT)
    try:
        for part, _ in zip(left, pool.map(move, left), strict=True):
            progress(done := done + sizes[part], total)
    finally:
        pool.shutdown(cancel_futures=True)
