"""How small blobs reach their packs and are made durable: by a sync of the pack, or through the log."""

import functools
import logging
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from tidepool import durable, linux
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.pack import CannotGrow, Packs
from tidepool.broker.vault.write_log import WriteLog, blobs_in, is_readable
from tidepool.model.formats import Format

SETTLED_FOLDERS = 32_768

log = logging.getLogger(__name__)


class Packer:
    """Every method blocks, and threads may call them at once. Making it replays what a crash left."""

    def __init__(
        self, directory: Path, packs: Packs, put_beside: Callable[[Namespace, list[bytes]], None]
    ) -> None:
        self._users = directory / "users"
        self._packs = packs
        self._put_beside = put_beside
        self._settle = functools.lru_cache(SETTLED_FOLDERS)(self._sync_above)
        # Not at once, so that merely reading an older vault, such as a backup's, leaves it as it is.
        self._mark_version = functools.cache(functools.partial(durable.mark_version, directory, Format.VAULT))
        self._suspect: dict[Namespace, OSError] = {}  # their packs may lack what the log has
        self._seen_to: set[tuple[Namespace, bytes]] = set()  # in files of the log that had to be kept
        self._named: set[Namespace] = set()  # their packs' entries in their folders are known to be synced
        self.log = WriteLog(directory / "log")
        self._unreplayed = blobs_in(self.log.close_files())
        for namespace in list(self._unreplayed):
            try:
                self.replay(namespace)
            except OSError as error:
                log.warning("Part of %s is still only in the log: %s", namespace, error)

    def unreplayed(self) -> dict[Namespace, list[bytes]]:
        """What a crash left in the log, and a full or read-only disk keeps out of the packs."""
        return {namespace: blobs for namespace, blobs in self._unreplayed.items() if blobs}

    def replay(self, namespace: Namespace) -> bool:
        """Adds to its pack what a crash left in the log, unless that is done. False if it left nothing."""
        if blobs := self._unreplayed.get(namespace):
            self._put_back(namespace, blobs, sync=False)
            self._unreplayed[namespace] = []  # a reader that has just missed them must still look again
        return blobs is not None

    def put(self, blobs: Mapping[Namespace, list[bytes]]) -> dict[Namespace, OSError]:
        """Returns those that failed. The others would survive a power cut."""
        self._mark_version()
        failures, is_alone = {}, len(blobs) == 1  # the log would spare it no sync
        for namespace, its in blobs.items():
            try:
                self._append(namespace, its, sync=is_alone)
                if is_alone:
                    self.sync_folder(namespace)
            except OSError as error:
                failures[namespace] = error
        if not is_alone:
            self.log.append({namespace: its for namespace, its in blobs.items() if namespace not in failures})
        return failures

    def sync(self, namespace: Namespace) -> None:
        """Its pack, its folder and the folders above."""
        with self._watching(namespace):
            self._packs.of(namespace).sync()
            self.sync_folder(namespace)

    def sync_folder(self, namespace: Namespace) -> None:
        durable.sync_directory(self._users / str(namespace))
        self.settle(namespace)

    def settle(self, namespace: Namespace) -> None:
        """Another thread, or a run that crashed, may have made the folders above it, and not synced them."""
        self._settle(str(namespace))

    def empty_log(self) -> Iterator[None]:
        """Syncs the packs that the log covers, one in each step, and then deletes its files."""
        earlier, unsynced = self._suspect.copy(), {}
        files = self.log.close_files()
        if unreadable := [file for file in files if not is_readable(file)]:
            log.error("Part of %s cannot be read, so it is kept.", unreadable[0])
            linux.sync_file_system(self._users)  # since it is not known which packs that part covers
        logged = blobs_in(files)
        self._named.intersection_update(logged)
        for namespace, blobs in logged.items():
            if not (blobs := [blob for blob in blobs if (namespace, blob) not in self._seen_to]):
                continue
            try:
                lacking = []
                with suppress(FileNotFoundError):  # collected meanwhile
                    self._sync_pack(namespace)
                    lacking = self._packs.of(namespace).not_on_disk(blobs)
                if lacking or namespace in self._suspect:
                    self._put_back(namespace, blobs, sync=True)
                    self.sync_folder(namespace)
            except OSError as error:
                log.error("Cannot sync %s, so it stays in the log: %s", namespace, error)
                unsynced[namespace] = blobs
            yield
        if unsynced:
            self.log.append(unsynced)
        self._seen_to = {
            (name, blob) for name, its in blobs_in(unreadable).items() for blob in its if name not in unsynced
        }
        for file in set(files).difference(unreadable):
            file.unlink(missing_ok=True)
        for namespace, failure in earlier.items():  # a later failure may have hit what a later file has
            if self._suspect.get(namespace) is failure:
                del self._suspect[namespace]

    def _sync_pack(self, namespace: Namespace) -> None:
        """As `sync`, but the folder only once for each pack."""
        if namespace in self._named:
            with self._watching(namespace):
                self._packs.of(namespace).sync()
            return
        self._named.add(namespace)  # first, so that a pack that is made meanwhile takes it back
        try:
            self.sync(namespace)
        except OSError:
            self._named.discard(namespace)
            raise

    def _put_back(self, namespace: Namespace, blobs: list[bytes], *, sync: bool) -> None:
        """From the log, which nobody reads from. So they must not wait there for a pack that cannot grow."""
        try:
            self._append(namespace, blobs, sync=sync)
        except CannotGrow:
            self._put_beside(namespace, blobs)
            self.settle(namespace)

    def _append(self, namespace: Namespace, blobs: list[bytes], *, sync: bool) -> None:
        its_pack, on_new = self._packs.of(namespace), functools.partial(self._named.discard, namespace)
        with self._watching(namespace):
            try:
                its_pack.append(blobs, sync=sync, on_new=on_new)
            except FileNotFoundError:
                (self._users / str(namespace)).mkdir(parents=True, exist_ok=True)
                its_pack.append(blobs, sync=sync, on_new=on_new)

    @contextmanager
    def _watching(self, namespace: Namespace) -> Iterator[None]:
        """The kernel reports a failed write once, to whoever syncs next, and then forgets it."""
        try:
            yield
        except OSError as error:
            if not isinstance(error, FileNotFoundError):
                self._suspect[namespace] = error
            raise

    def _sync_above(self, folder: str) -> None:
        parent = folder.rpartition("/")[0]
        durable.sync_directory(self._users / parent)
        if parent:
            self._settle(parent)
