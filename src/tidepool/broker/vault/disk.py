"""This broker's own namespaces. Every method blocks, and threads may call them at once."""

import errno
import os
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import NamedTuple

from tidepool import durable
from tidepool.broker.room import inodes_of
from tidepool.broker.vault import links, pack
from tidepool.broker.vault.census import Census, Holding
from tidepool.broker.vault.condition import Condition, Fullness
from tidepool.broker.vault.namespace import Namespace, Section, Write
from tidepool.broker.vault.packing import Packer
from tidepool.broker.vault.rechecks import Rechecks, uncache
from tidepool.broker.vault.remnants import Remnants, remains_in, set_aside_as
from tidepool.broker.vault.sharing import Sharing
from tidepool.broker.vault.space import RESERVE_SHARE, Space, disk_is_full
from tidepool.files import blobs, segments
from tidepool.files.blobs import DAMAGED_SUFFIX, BlobFolder, is_digest
from tidepool.files.bundle import parse_manifest
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import Digest
from tidepool.model.job import Head, Output
from tidepool.model.spec import Bundle

RESERVE_BYTES = 4 << 30  # left free for the ledger
LEAST_RESERVE_BYTES = 256 << 20  # what a member of etcd needs to start again
INODES_FOR_A_WRITE = 4  # a pack, and the folders above it
UPLOADS_TO_BORROW_FROM = 8
BORROWING_SECONDS = 5.0  # each part is read first, and the broker that asked waits only so long


class Damage(NamedTuple):
    namespace: Namespace
    digest: Digest | None  # or it is in the pack, where a damaged record has no name


class _Folder(BlobFolder):
    """Tells of damage, whoever comes upon it."""

    def __init__(self, path: Path, on_damage: Callable[[Digest], None]) -> None:
        super().__init__(path)
        self._on_damage = on_damage

    def holds_intact(self, digest: Digest) -> bool:
        uncache(self._file(digest))
        return super().holds_intact(digest)

    def get(self, digest: Digest) -> bytes:
        try:
            return super().get(digest)
        except TidepoolError as error:
            if error.code is Code.NOT_FOUND and (self.path / f"{digest}{DAMAGED_SUFFIX}").exists():
                self._on_damage(digest)
            raise
        except OSError as error:
            if error.errno == errno.EIO:
                self._on_damage(digest)
            raise


class Disk:
    def __init__(self, directory: Path, reserve: int | None = None) -> None:
        durable.open_versioned_directory(directory, Format.VAULT)
        self.directory = directory
        self._users = directory / "users"
        durable.make_directory(self._users)
        if reserve is None:
            total = shutil.disk_usage(directory).total
            reserve = min(
                RESERVE_BYTES, max(int(total * RESERVE_SHARE), min(LEAST_RESERVE_BYTES, total // 4))
            )
        self.reserve = reserve
        self._packs = pack.Packs(self._users)
        self.condition = Condition(self._users, self._fullness)
        self.space = Space(self._users)
        self._rechecks = Rechecks()
        self._sharing = Sharing()
        self.census = Census()
        self.damaged: set[Damage] = set()  # until it is mended, or known to be on no other broker
        self.lost: set[Damage] = set()  # the latter
        self.searched: set[Damage] = set()  # those of `damaged` whose other names have been checked
        self.packer = Packer(directory, self._packs, self._put_beside_pack)

    def get(self, namespace: Namespace, digest: Digest) -> bytes:
        """The verified blob. A damaged one is not found, and counts as lacking from then on."""
        folder = self._folder(namespace)
        if (
            not (packed := self._packed(namespace, [digest]))
            and not folder.has(digest)
            and self.packer.replay(namespace)
        ):
            packed = self._packed(namespace, [digest])  # the disk may have been full at the start
        if packed:
            return packed[digest][0]
        self._sharing.note(namespace.user, folder, digest, blob := folder.get(digest))
        return blob

    def rescue(self, namespace: Namespace, head: Head) -> bytes | None:
        """The verified header of a damaged segment. If all of it can be worked out, it is stored afresh."""
        found = self._remnants(namespace).of(head)
        if found and len(found) > blobs.HEADER_BYTES:
            with suppress(TidepoolError, OSError):
                self.put(namespace, head.digest, found)
        return found and found[: blobs.HEADER_BYTES]

    def has_remnants(self, namespace: Namespace, present: Collection[Digest]) -> bool:
        with suppress(OSError):
            return namespace.section is Section.JOBS and self._remnants(namespace).any(present)
        return False

    def remnants(self, namespace: Namespace) -> dict[Digest, bytes]:
        return self._remnants(namespace).all()

    def keep_links(self, namespace: Namespace, headers: Iterable[bytes]) -> None:
        """Of segments that are lost, so these are the only copies."""
        known = set(self._links(namespace).read().values())
        if new := [header for header in headers if header not in known]:
            durable.make_directory(self._folder(namespace).path)
            self._links(namespace).add(new, sync=True)
            self.packer.sync_folder(namespace)

    def fill_in_links(self, namespace: Namespace) -> None:
        """After a crash, damage to their file, or an upgrade."""
        if namespace.section is Section.JOBS and self.space.spare_inodes() > INODES_FOR_A_WRITE:
            with suppress(OSError):
                self._remnants(namespace).fill_in_links()

    def _remnants(self, namespace: Namespace) -> Remnants:
        files = self.unpacked(namespace), self.set_aside(namespace)
        return Remnants(self._folder(namespace), self._packs.of(namespace), *files)

    def _links(self, namespace: Namespace) -> links.Links:
        return links.Links(self._users / str(namespace))

    def remains(self, namespace: Namespace, digest: Digest) -> bytes:
        return remains_in(self._folder(namespace), digest)

    def keep_remains(self, namespace: Namespace, digest: Digest, remains: bytes) -> None:
        durable.make_directory((path := set_aside_as(self._folder(namespace), digest)).parent)
        durable.write_file(path, remains)

    def contents(self, namespace: Namespace, digests: Collection[Digest]) -> list[bytes]:
        """Each blob's verified content, until one is not here."""
        folder, found = self._folder(namespace), list[bytes]()
        with suppress(TidepoolError, OSError):
            packed = self._packed(namespace, digests)
            for digest in digests:
                found.append(
                    packed[digest][1] if digest in packed else blobs.decode(digest, folder.get(digest))
                )
        return found

    def put(self, namespace: Namespace, digest: Digest, blob: bytes) -> None:
        """Verifies the blob, and returns once it would survive a power cut."""
        if failure := self.put_many([Write(namespace, {digest: blob})])[0]:
            raise failure

    def put_many(self, writes: Sequence[Write]) -> list[OSError | TidepoolError | None]:
        """As `put`, with one sync for all the small blobs. Gives each write's failure, if it had one."""
        if shutil.disk_usage(self._users).free - sum(write.size for write in writes) < self.reserve:
            raise disk_is_full()
        failures: list[OSError | TidepoolError | None] = [None] * len(writes)
        small: dict[Namespace, list[bytes]] = defaultdict(list)
        spare = self.space.spare_inodes()
        is_short = spare < sum(INODES_FOR_A_WRITE + len(write.blobs) for write in writes)
        for number, (namespace, its) in enumerate(writes):
            try:
                if is_short and (needed := self._inodes_for(namespace, its.values())):
                    if spare < needed:
                        raise disk_is_full()
                    spare -= needed
                for digest, blob in its.items():
                    self.lost.discard(Damage(namespace, digest))
                    if is_for_pack(namespace, blob):
                        blobs.decode(digest, blob)
                        small[namespace].append(blob)
                    else:
                        is_new = not (folder := self._folder(namespace)).has(digest)
                        self._sharing.put(namespace.user, folder, digest, blob)
                        self.census.note_write(namespace, new_files=is_new)
                        self._rechecks.note_sound(folder, digest)
                        self.packer.settle(namespace)
            except (OSError, TidepoolError) as error:
                failures[number] = error
        for namespace in small:  # or it could grow past the mark again
            if self.census.least(namespace).pack_bytes > self._pack_bytes(namespace):
                with suppress(OSError):
                    self._note_shrinking(namespace)
        unpacked = self.packer.put(small) if small else {}
        for namespace in [each for each, error in unpacked.items() if isinstance(error, pack.CannotGrow)]:
            with suppress(OSError):
                self._put_beside_pack(namespace, small[namespace])
                self.packer.settle(namespace)
                del unpacked[namespace]
        for namespace in small:
            self.census.note_write(namespace, self._pack_bytes(namespace))
        for write in () if is_short else writes:
            with suppress(OSError):
                self._links(write.namespace).add(write.blobs.values())
        return [own or unpacked.get(write.namespace) for write, own in zip(writes, failures, strict=True)]

    def _put_beside_pack(self, namespace: Namespace, its: list[bytes]) -> None:
        """The pack is left as it is, since the disk's trouble may pass."""
        folder = self._folder(namespace)
        if self.space.spare_inodes() < INODES_FOR_A_WRITE + len(its):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        for blob in its:
            is_new = not folder.has(digest := blobs.name_of(blob[: blobs.HEADER_BYTES]))
            folder.put(digest, blob)
            self.census.note_write(namespace, new_files=is_new)

    def get_small(self, namespace: Namespace, digests: Iterable[Digest]) -> dict[Digest, bytes]:
        """Those that are in its pack, verified."""
        return {digest: blob for digest, (blob, _) in self._packed(namespace, digests).items()}

    def _inodes_for(self, namespace: Namespace, its: Collection[bytes]) -> int:
        """A running job's lines need none, and go in for as long as there are bytes."""
        unpacked = sum(not is_for_pack(namespace, blob) for blob in its)
        return unpacked + INODES_FOR_A_WRITE * (not self.has_folder(namespace))

    def require_room(self, namespace: Namespace, size: int) -> None:
        """For new data. Repairs and catching up add nothing to what a user keeps, and do not ask."""
        files = 2 + size // blobs.PART_BYTES
        if size <= pack.LARGEST_BLOB_BYTES and namespace.section is Section.JOBS:
            self.space.require_patiently(namespace, size, files, self.reserve)
        else:
            self.space.require(namespace.user, size, files, self.reserve)

    def _fullness(self) -> Fullness:
        usage, spare = shutil.disk_usage(self._users), self.space.spare_inodes()
        if (room := usage.free - self.reserve) < blobs.largest_blob(
            blobs.PART_BYTES
        ) or spare <= INODES_FOR_A_WRITE:
            return Fullness.FULL
        return (
            Fullness.CROWDED if room < usage.used or spare < inodes_of(self._users)[0] / 2 else Fullness.ROOMY
        )

    def lacking(self, namespace: Namespace, digests: Iterable[Digest]) -> list[Digest]:
        present = set(self.digests(namespace))
        return [digest for digest in digests if digest not in present]

    def vouch(
        self,
        namespace: Namespace,
        digests: Collection[Digest],
        on_borrowed: Callable[[list[Digest]], object] = lambda digests: None,
    ) -> list[Digest]:
        """As `lacking`, but the others are sound and synced, even if a write of them is under way."""
        unsound = self._rechecks.set_damage_aside(
            self._folder(namespace), set(self.unpacked(namespace)).intersection(digests)
        )
        lacking = self.lacking(namespace, digests)
        if lacking and namespace.section is not Section.LEDGER:
            if borrowed := list(self._borrow(namespace, set(lacking))):
                on_borrowed(borrowed)
            lacking = self.lacking(namespace, lacking)
        lacking += unsound.difference(lacking)
        if len(lacking) < len(digests):
            self.packer.sync(namespace)
        return lacking

    def packed_chain(
        self, namespace: Namespace, head: Head, offset: int, most: int
    ) -> list[tuple[Digest, bytes]]:
        with suppress(OSError), self._packs.reading(namespace) as its_pack:
            return its_pack.chain(head, offset, most)
        return []

    def walk_back(self, namespace: Namespace, head: Head, length: int, most: float = inf) -> list[Head]:
        """The heads before `head`, down to one no longer than `length`, or until a segment is not here."""
        folder, heads = self._folder(namespace), list[Head]()
        with suppress(TidepoolError, OSError):
            with self._packs.reading(namespace) as its_pack:
                packed = its_pack.header_finder()
            while head.length > length and len(heads) < most:
                head = segments.head_before(head, packed(head.digest) or folder.header(head.digest))
                heads.append(head)
        return heads

    def namespaces(self, unlisted: Callable[[OSError], None] | None = None) -> Iterator[Namespace]:
        """With `unlisted`, a folder of them that cannot be read is reported to it and passed over."""
        for user in _names(self._users):
            for section in Section:
                try:
                    yield from self._namespaces_in(user, section)
                except OSError as error:
                    if not unlisted:
                        raise
                    unlisted(error)

    def digests(self, namespace: Namespace) -> list[Digest]:
        return list(dict.fromkeys([*self._packs.of(namespace).digests(), *self.unpacked(namespace)]))

    def in_sight(self, namespace: Namespace) -> tuple[list[Digest], bool]:
        """As many of `digests` as can be listed, and whether that is all of them."""
        with suppress(OSError):
            return self.digests(namespace), True
        with suppress(OSError):
            return self.unpacked(namespace), False
        return [], False

    def is_unopenable(self, namespace: Namespace) -> bool:
        try:
            with suppress(FileNotFoundError):
                os.listdir(self._folder(namespace).path)
        except OSError:
            return True
        return not self.in_sight(namespace)[1]

    def out_of_sight(self, namespace: Namespace, digests: Iterable[Digest]) -> list[Digest]:
        """As `lacking`, but what cannot be listed counts as lacking too."""
        present = set(self.in_sight(namespace)[0])
        return [digest for digest in digests if digest not in present]

    def extent(self, namespace: Namespace) -> int:
        """Changes when a blob is added, and costs far less than `digests`."""
        path = self._folder(namespace).path
        names = _names(path)
        return len(names) + ((path / pack.NAME).stat().st_size if pack.NAME in names else 0)

    def has_shrunk(self, namespace: Namespace) -> bool:
        """Other than by collection, since it was last asked."""
        before, files = self.census.least(namespace), {*self.unpacked(namespace), *self.set_aside(namespace)}
        return self.census.has_shrunk(namespace, before, Holding(self._pack_bytes(namespace), len(files)))

    def _note_shrinking(self, namespace: Namespace) -> None:
        if self.has_shrunk(namespace):
            self.damaged.add(Damage(namespace, None))

    def _pack_bytes(self, namespace: Namespace) -> int:
        with suppress(OSError):
            return os.stat(f"{self._users}/{namespace}/{pack.NAME}").st_size
        return 0

    def has_folder(self, namespace: Namespace) -> bool:
        return os.path.isdir(self._folder(namespace).path)

    def damage_in_pack(self, namespace: Namespace) -> int:
        return self._packs.of(namespace).damaged_bytes()

    def unpacked(self, namespace: Namespace) -> list[Digest]:
        return list(filter(is_digest, _names(self._folder(namespace).path)))

    def set_aside(self, namespace: Namespace) -> list[Digest]:
        """The unpacked blobs that were found damaged, and have not been replaced."""
        names = set(_names(self._folder(namespace).path))
        damaged = {name.removesuffix(DAMAGED_SUFFIX) for name in names if name.endswith(DAMAGED_SUFFIX)}
        return list(filter(is_digest, damaged - names))

    def is_damaged(self, namespace: Namespace, digest: Digest) -> bool:
        """Of an unpacked blob. One that has just been collected is not."""
        folder = self._folder(namespace)
        try:
            if folder.has(digest):
                uncache(folder.path / digest)
                self._sharing.note(namespace.user, folder, digest, folder.get(digest))
            return False
        except (TidepoolError, OSError):
            return True

    def check_namesakes(self, damage: Damage) -> None:
        """Notes as damaged the user's other names for that blob, if they are. They may all be one file."""
        namespace, digest = damage
        if not digest or damage in self.lost or damage in self.searched:
            return
        if self._folder(namespace).has(digest) or set_aside_as(self._folder(namespace), digest).exists():
            sound = set[int]()
            for other in (
                each for section in Section for each in self._namespaces_in(namespace.user, section)
            ):
                with suppress(FileNotFoundError, NotADirectoryError):
                    if (inode := (self._folder(other).path / digest).stat().st_ino) in sound:
                        continue
                    if self.is_damaged(other, digest):
                        self._note_damage(other, digest)
                        self.searched.add(Damage(other, digest))
                    else:
                        sound.add(inode)
        self.searched.add(damage)

    def keep_only(self, namespaces: Collection[Namespace]) -> None:
        for namespace in set(self.namespaces()).difference(namespaces):
            self.remove(namespace)

    def remove(self, namespace: Namespace) -> None:
        with self.census.collecting(namespace):  # what is left goes in the next round
            shutil.rmtree(self._folder(namespace).path, ignore_errors=True)
        self._forget_losses(namespace, ())

    def holds_exactly(self, namespace: Namespace, output: Output, results: Bundle | None) -> bool:
        """Whether trimming would find nothing to do, as after most jobs. False if that is not plain."""
        with suppress(TidepoolError, OSError):
            its_pack = self._packs.of(namespace)
            if (others := its_pack.besides((output.stdout, output.stderr))) is None:
                return False
            wanted = set()
            if results:
                if not (found := its_pack.read([results.digest])):
                    return False
                wanted = {results.digest, *parse_manifest(results.digest, found[results.digest][0]).parts}
            return wanted == others.union(_names(self._folder(namespace).path)) - {pack.NAME, links.NAME}
        return False

    def trim(self, namespace: Namespace, keep: Collection[Digest]) -> None:
        """Delete all but those blobs, and any damaged copy of one that is still to be replaced."""
        path, packed = self._folder(namespace).path, set(self._packs.of(namespace).digests())
        present = packed.union(self.unpacked(namespace))
        self._note_shrinking(namespace)
        with self.census.collecting(namespace):
            for name in _names(path):
                digest = name.partition(".")[0]
                is_unwanted = digest not in keep or (name != digest and digest in present)
                if is_unwanted and name not in (pack.NAME, links.NAME):
                    (path / name).unlink(missing_ok=True)
            if present.issuperset(keep):
                self._packs.of(namespace).keep_only(packed.intersection(keep))
        self._links(namespace).keep_only(keep)
        self._forget_losses(namespace, keep)
        self.has_shrunk(namespace)

    def _forget_losses(self, namespace: Namespace, but: Collection[Digest]) -> None:
        self.lost -= {
            each for each in self.lost.copy() if each.namespace == namespace and each.digest not in but
        }

    def _folder(self, namespace: Namespace) -> BlobFolder:
        return _Folder(self._users / str(namespace), partial(self._note_damage, namespace))

    def _note_damage(self, namespace: Namespace, digest: Digest) -> None:
        if (damage := Damage(namespace, digest)) not in self.lost:
            self.damaged.add(damage)

    def _packed(self, namespace: Namespace, digests: Iterable[Digest]) -> dict[Digest, tuple[bytes, bytes]]:
        with self._packs.reading(namespace) as its_pack:
            return its_pack.read(digests, partial(self._note_damage, namespace))

    def _namespaces_in(self, user: str, section: Section) -> Iterator[Namespace]:
        for name in _names(self._users / user / section):
            with suppress(ValueError):  # not ours, so left alone
                yield Namespace(user, section, name)

    def _borrow(self, namespace: Namespace, wanted: set[Digest]) -> Iterator[Digest]:
        """Link parts from the user's latest uploads, so that no input or checkpoint is sent twice."""
        others = sorted(
            self._namespaces_in(namespace.user, Section.INPUTS), key=lambda other: other.upload[1]
        )
        path = self._folder(namespace).path
        # The other names of a part that was found damaged here lead to the same bytes.
        wanted -= {name.removesuffix(DAMAGED_SUFFIX) for name in _names(path)}
        give_up_at = time.monotonic() + BORROWING_SECONDS
        for other in others[-UPLOADS_TO_BORROW_FROM:]:
            for digest in wanted.intersection(self.in_sight(other)[0]):
                if time.monotonic() > give_up_at:
                    return
                durable.make_directory(path)
                with suppress(OSError):  # then the part is sent, as it is if this copy has rotted
                    if not (path / digest).exists() and self._folder(other).holds_intact(digest):
                        os.link(self._folder(other).path / digest, path / digest)
                        self._rechecks.note_sound(self._folder(namespace), digest)
                        yield digest


def is_for_pack(namespace: Namespace, blob: bytes) -> bool:
    return namespace.section is Section.JOBS and len(blob) <= pack.LARGEST_BLOB_BYTES


def _names(directory: Path) -> list[str]:
    try:
        return os.listdir(directory)
    except (FileNotFoundError, NotADirectoryError):
        return []
