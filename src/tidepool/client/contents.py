"""Tells the pool when two submissions with one key differ only in the times of their files."""

import threading
from collections.abc import Iterable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tidepool.model.ids import Digest
from tidepool.model.lru import LruCache
from tidepool.model.spec import Bundle

_without_times = LruCache[Bundle, Digest](100_000)  # of the bundles that this process has made
_as_software = LruCache[Digest, Digest](100_000)
_lock = threading.Lock()


def remember(bundle: Bundle, digest_without_times: Digest) -> None:
    with _lock:
        _without_times.put(bundle, digest_without_times)


def remember_software(bundle: Bundle, digest_without_bytecode: Digest) -> None:
    with _lock:
        _as_software.put(bundle.digest, digest_without_bytecode)


def as_software(bundle: Bundle) -> Digest:
    """The same for the same programs, however often this process or another has packed them."""
    with _lock:
        return _as_software.get(bundle.digest) or bundle.digest


def as_own(bundle: Bundle) -> Bundle:
    """Files that this process has sent are bound by no dataset that happens to have them too."""
    return replace(bundle, dataset="") if _without_times.get(bundle) else bundle


def of(request: Struct, bundles: Iterable[Bundle]) -> Digest | None:
    """None unless this process has made some of those bundles."""
    known = {bundle: digest for bundle in bundles if (digest := _without_times.get(bundle))}
    if not known:
        return None
    from blake3 import blake3

    text = msgspec.json.encode(request, order="deterministic")
    for bundle, digest in known.items():
        text = text.replace(msgspec.json.encode(bundle), digest.encode())
    return blake3(text).hexdigest()
