"""An encrypted backup's files. Their names are keyed hashes, so they show only sizes and counts.

A namespace is a folder. Each large blob is a file in it, and the small ones are records of one file that only
grows. A record is a length, the blob's name, and then the blob under AES-GCM.
"""

import os
import shutil
import struct
import threading
from collections.abc import Collection, Iterable
from contextlib import suppress
from math import inf
from pathlib import Path

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from tidepool import durable
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.pack import LARGEST_BLOB_BYTES
from tidepool.broker.vault.space import disk_is_full
from tidepool.files import blobs, segments
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.job import Head
from tidepool.model.lru import LruCache

_NONCE_BYTES = 12
_RECORD = struct.Struct("<I32s")
_PACK = "pack"
_INDEXES_KEPT = 64


class Cipher:
    def __init__(self, key: bytes) -> None:
        self._contents = AESGCM(blake3(key, derive_key_context="tidepool backup contents").digest())
        self._names = blake3(key, derive_key_context="tidepool backup names").digest()

    def encrypt(self, plain: bytes) -> bytes:
        return (nonce := os.urandom(_NONCE_BYTES)) + self._contents.encrypt(nonce, plain, None)

    def decrypt(self, sealed: bytes) -> bytes | None:
        """None if it is damaged, or under another key."""
        with suppress(InvalidTag, ValueError):
            return self._contents.decrypt(sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:], None)
        return None

    def name(self, *parts: object) -> str:
        return blake3("\0".join(map(str, parts)).encode(), key=self._names).hexdigest(16)


class EncryptedDisk(Disk):
    """The part of a vault that a backup uses. Nothing is durable until the file system is synced."""

    def __init__(self, directory: Path, reserve: int, cipher: Cipher) -> None:
        super().__init__(directory, reserve)
        self._top = directory / "encrypted"
        self._cipher = cipher
        self._lock = threading.RLock()
        self._indexes = LruCache[Namespace, tuple[dict[str, tuple[int, int]], list[int]]](_INDEXES_KEPT)
        self._sound: dict[str, Path] = {}  # large blobs, which a user's namespaces share by hard links

    def get(self, namespace: Namespace, digest: Digest) -> bytes:
        name = self._cipher.name(namespace.user, digest)
        with suppress(blobs.DamagedBlob):
            blobs.decode(digest, blob := self._read(namespace, name))
            if len(blob) > LARGEST_BLOB_BYTES:
                self._sound[name] = self._folder_of(namespace) / name
            return blob
        raise TidepoolError(Code.NOT_FOUND, f"The backup has no sound copy of {digest[:12]}.")

    def put(self, namespace: Namespace, digest: Digest, blob: bytes) -> None:
        blobs.decode(digest, blob)
        self._write(namespace, self._cipher.name(namespace.user, digest), blob)

    def remains(self, namespace: Namespace, digest: Digest) -> bytes:
        return self._read(namespace, self._cipher.name(namespace.user, digest, "remains"))

    def keep_remains(self, namespace: Namespace, digest: Digest, remains: bytes) -> None:
        self._write(namespace, self._cipher.name(namespace.user, digest, "remains"), remains)

    def rescue(self, namespace: Namespace, head: Head) -> bytes | None:
        header = self.remains(namespace, head.digest)[: blobs.HEADER_BYTES]
        return header if blobs.name_of(header) == head.digest else None

    def lacking(self, namespace: Namespace, digests: Iterable[Digest]) -> list[Digest]:
        with self._lock:
            packed, folder = self._index(namespace)[0], self._folder_of(namespace)
            names = ((digest, self._cipher.name(namespace.user, digest)) for digest in digests)
            return [digest for digest, name in names if name not in packed and not (folder / name).exists()]

    def out_of_sight(self, namespace: Namespace, digests: Iterable[Digest]) -> list[Digest]:
        return self.lacking(namespace, digests)

    def walk_back(self, namespace: Namespace, head: Head, length: int, most: float = inf) -> list[Head]:
        heads: list[Head] = []
        with suppress(TidepoolError, OSError):
            while head.length > length and len(heads) < most:
                heads.append(head := segments.head_before(head, self.get(namespace, head.digest)))
        return heads

    def keep_only(self, namespaces: Collection[Namespace]) -> None:
        for folder in set(self._top.glob("*")).difference(map(self._folder_of, namespaces)):
            shutil.rmtree(folder, ignore_errors=True)

    def trim(self, namespace: Namespace, keep: Collection[Digest]) -> None:
        kept = {self._cipher.name(namespace.user, each, *end) for each in keep for end in ((), ("remains",))}
        with self._lock:
            packed, end = self._index(namespace)
            for name in packed.keys() - kept:
                del packed[name]
            end[0] = max((start + size for start, size in packed.values()), default=0)
            for path in self._folder_of(namespace).glob("*"):
                if path.name == _PACK:
                    os.truncate(path, end[0])
                elif path.name not in kept:
                    path.unlink()

    def _folder_of(self, namespace: Namespace) -> Path:
        return self._top / self._cipher.name(namespace)

    def _read(self, namespace: Namespace, name: str) -> bytes:
        """Empty if it is missing or damaged."""
        folder = self._folder_of(namespace)
        with suppress(FileNotFoundError):
            with self._lock:
                start, size = self._index(namespace)[0].get(name, (0, 0))
            if not size:
                return self._cipher.decrypt(durable.read_file(folder / name)) or b""
            with (folder / _PACK).open("rb", buffering=0) as pack:
                return self._cipher.decrypt(os.pread(pack.fileno(), size, start)) or b""
        return b""

    def _write(self, namespace: Namespace, name: str, blob: bytes) -> None:
        if shutil.disk_usage(self.directory).free - len(blob) < self.reserve:
            raise disk_is_full()
        (folder := self._folder_of(namespace)).mkdir(0o700, parents=True, exist_ok=True)
        if len(blob) > LARGEST_BLOB_BYTES:
            (path := folder / name).unlink(missing_ok=True)
            try:
                os.link(self._sound[name], path)
            except (KeyError, OSError):
                path.write_bytes(self._cipher.encrypt(blob))
                self._sound[name] = path
            return
        sealed = self._cipher.encrypt(blob)
        with self._lock, open(os.open(folder / _PACK, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as pack:
            packed, end = self._index(namespace)
            pack.seek(end[0])
            pack.write(_RECORD.pack(len(sealed), name.encode()) + sealed)
            pack.flush()
            packed[name], end[0] = (end[0] + _RECORD.size, len(sealed)), pack.tell()

    def _index(self, namespace: Namespace) -> tuple[dict[str, tuple[int, int]], list[int]]:
        """Where each record's content is, and where the next one goes. A later record replaces an earlier."""
        if (known := self._indexes.get(namespace)) is None:
            packed, end = {}, 0
            with suppress(FileNotFoundError), (self._folder_of(namespace) / _PACK).open("rb") as pack:
                length = os.fstat(pack.fileno()).st_size
                while len(head := pack.read(_RECORD.size)) == _RECORD.size:
                    size, name = _RECORD.unpack(head)
                    if not 0 < size <= min(2 * LARGEST_BLOB_BYTES, length - pack.tell()):
                        break  # torn or damaged, so the rest is fetched and written again
                    packed[name.decode("latin-1")] = pack.tell(), size
                    end = pack.seek(size, os.SEEK_CUR)
            self._indexes.put(namespace, known := (packed, [end]))
        return known
