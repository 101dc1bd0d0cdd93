"""Has the pool fetch files from their origins. None of their bytes passes through this machine."""

import os
import threading
from collections.abc import Iterable, Mapping
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from functools import cache, cached_property
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from tidepool.client.calls import Caller
from tidepool.client.inputs import is_s3, require_address
from tidepool.client.progress import Progress
from tidepool.client.renewal import Batch
from tidepool.client.transport import Transport
from tidepool.files import blobs, wire
from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import Entry, Part, is_safe_path, read_index, read_manifest, shown
from tidepool.files.pack import Description, Packed, imply_directories
from tidepool.files.sources import clash
from tidepool.files.unpack import unpack
from tidepool.model import routes
from tidepool.model.data import HEAD_HEADER, FetchRequest, FetchView
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.spec import DATA_ENTRY, Bundle

if TYPE_CHECKING:
    from tidepool.client.s3 import Signer

AT_ONCE = 8
WAIT_SECONDS = 5.0  # a broker answers within a second, once it has found the leader
PROGRESS_SECONDS = 0.25
MAX_HEADER_CHARACTERS = 8000  # that a broker reads
MOST_STARTS = 6  # of one fetch, on brokers that then died or could not store it


class Fetcher:
    """It fetches an address once, however often it is asked."""

    def __init__(self, transport: Transport, progress: Progress) -> None:
        self._transport = transport
        self.progress = progress if isinstance(progress, Batch) else Batch(transport, progress)
        self.bundles: dict[str, Bundle] = {}
        self.progress.fetched.append(self.bundles)

    def fetch(self, address: str) -> Bundle:
        self.fetch_all([address])
        return self.bundles[address]

    def fetch_all(self, addresses: Iterable[str]) -> None:
        views = {each: FetchView() for each in addresses if each not in self.bundles}
        for address in views:  # a mistake in the last is found before the first is fetched
            require_address(address)
            self._request_for(address)
        stop = threading.Event()
        if views:
            self._require_support()
        with ThreadPoolExecutor(AT_ONCE) as threads:
            pending = {threads.submit(self._follow, each, views, stop) for each in views}
            try:
                while pending:
                    ended, pending = wait(pending, PROGRESS_SECONDS, FIRST_EXCEPTION)
                    for each in ended:
                        each.result()
                    done, total = (sum(getattr(v, n) for v in views.values()) for n in ("done", "total"))
                    self.progress(done // 2, total // 2)
            finally:
                stop.set()

    def describe(self, bundle: Bundle) -> tuple[Entry, tuple[Part, ...]]:
        """Its one file, and the parts of that."""
        source = cache(source_of(self._transport, bundle))
        return read_index(bundle, source)[0], read_manifest(bundle, source).data

    def download(self, bundle: Bundle, folder: Path) -> Path:
        unpack(bundle, source_of(self._transport, bundle), folder)
        return folder / DATA_ENTRY

    @cached_property
    def _signer(self) -> "Signer":
        from tidepool.client.s3 import Signer

        return Signer()

    def _require_support(self) -> None:
        """A leader of 0.5 would meet a vault's question about a fetch with silence."""
        try:
            Caller(self._transport)(routes.ORIGINS, routes.Nothing())
        except TidepoolError as error:
            raise _explained(error, "") from None

    def _request_for(self, address: str) -> tuple[bytes, dict[str, str]]:
        """Signed anew each time, since the user's credentials may last only minutes."""
        if not is_s3(address):
            return msgspec.json.encode(FetchRequest(address)), {}
        head = self._signer.signed(address, "head_object").partition("?")[2]
        headers = {HEAD_HEADER: head} if 0 < len(head) < MAX_HEADER_CHARACTERS else {}
        return msgspec.json.encode(FetchRequest(self._signer.signed(address, "get_object"))), headers

    def _follow(self, address: str, views: dict[str, FetchView], stop: threading.Event) -> None:
        path, starts = f"/vault/fetches/{os.urandom(12).hex()}", set()
        while not stop.is_set():
            request, headers = self._request_for(address)
            try:
                answer = self._transport.request("PUT", path, request, headers=headers, wait=WAIT_SECONDS)
            except TidepoolError as error:
                raise _explained(error, address) from None
            view = views[address] = wire.parse(answer.body, FetchView)
            if view.bundle:
                self.bundles[address] = view.bundle
                return
            starts.add(view.start)
            if len(starts) > MOST_STARTS:
                raise TidepoolError(
                    Code.UNAVAILABLE, "The brokers keep losing what they fetch. See `tidepool brokers`."
                )


def source_of(transport: Transport, upload: Bundle) -> BlobSource:
    path = f"/vault/fetched/{upload.digest}"
    return lambda digest: transport.request("GET", f"{path}/{digest}", wait=WAIT_SECONDS).body


def _explained(error: TidepoolError, address: str) -> TidepoolError:
    if error.code is Code.NOT_FOUND:
        return TidepoolError(error.code, f"{error} Brokers before release 0.6 fetch no addresses.")
    if is_s3(address) and error.code in (Code.INVALID, Code.FORBIDDEN):
        how = f"That is {address[:200]}, with the endpoint, region and keys of your AWS settings."
        return TidepoolError(error.code, f"{error} {how}", error.subcode)
    return error


class Joined(Description):
    """Stands in for a `Packed`, with fetched files besides. The pool has their parts `elsewhere`."""

    def __init__(self, packed: Packed, addresses: Mapping[str, str], fetcher: Fetcher) -> None:
        """`addresses` are by the names that they land under."""
        entries, data = {each.path: each for each in packed.entries}, list(packed.manifest.data)
        self.elsewhere: dict[Digest, Bundle] = {}
        fetcher.fetch_all(addresses.values())
        bundles = {name: fetcher.bundles[addresses[name]] for name in sorted(addresses)}
        with ThreadPoolExecutor(AT_ONCE) as threads:
            described = list(threads.map(fetcher.describe, bundles.values()))
        for (name, bundle), (entry, parts) in zip(bundles.items(), described, strict=True):
            _add(entries, replace(entry, path=os.fsencode(name)))
            data += parts
            self.elsewhere |= {part.digest: bundle for part in parts}
        self.entries, self.found, self._packed = list(entries.values()), packed.found, packed
        super().__init__(self.entries, data)
        fetched = [(os.fsencode(name), bundle.digest) for name, bundle in bundles.items()]
        self.digest_without_times = blobs.digest_of(
            msgspec.msgpack.encode((packed.digest_without_times, fetched))
        )

    def blob(self, digest: Digest) -> bytes:
        return (
            blobs.encode(self.contents[digest])[1] if digest in self.contents else self._packed.blob(digest)
        )


def _add(entries: dict[bytes, Entry], entry: Entry) -> None:
    if not is_safe_path(entry.path):
        raise TidepoolError(Code.INVALID, f"{shown(entry.path)} is not a path inside the job's directory.")
    if entry.path in entries:
        raise clash(entry.path)
    imply_directories(entries, entry.path, entry.mtime_ns)
    entries[entry.path] = entry
