"""`tidepool broker recover`: an administrator's word, left in a broker's folder for the broker to act on."""

import os
from collections.abc import Iterable

from tidepool.broker.ledger.spare import sound_records
from tidepool.broker.peers import read_roster
from tidepool.broker.replication.storage import SQLITE, seated_in
from tidepool.durable import make_directory, sync_directory, write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.node.folder import Folder


class Notes:
    def __init__(self, folder: Folder) -> None:
        self._home, self._data = folder.path, folder.data
        self._recovery = folder.data / "recover"
        self._without = folder.data / "without"
        self._unfilled = folder.data / "unfilled"

    def wants_recovery(self) -> bool:
        return self._recovery.exists()

    def ask_for_recovery(self) -> None:
        self._make_data()
        write_file(self._recovery, b"", 0o644)

    def clear_recovery(self) -> None:
        self._recovery.unlink(missing_ok=True)
        sync_directory(self._data)

    def without(self) -> tuple[str, ...]:
        try:
            return tuple(self._without.read_text().split())
        except FileNotFoundError:
            return ()

    def give_up(self, names: Iterable[str]) -> None:
        self._make_data()
        write_file(self._without, "\n".join(sorted({*self.without(), *names})).encode(), 0o644)

    def awaits_files_of(self) -> str:
        """The broker whose ledger this one has taken, until its files are here too."""
        try:
            return self._unfilled.read_text()
        except FileNotFoundError:
            return ""

    def await_files_of(self, name: str) -> None:
        write_file(self._unfilled, name.encode(), 0o644)

    def await_no_files(self) -> None:
        self._unfilled.unlink(missing_ok=True)

    def _make_data(self) -> None:
        """For the broker's user, though root may be running this."""
        if not self._data.is_dir():
            make_directory(self._data)
            if (owner := self._home.stat()).st_uid != os.geteuid():
                os.chown(self._data, owner.st_uid, owner.st_gid, follow_symlinks=False)

    def clear_without(self) -> None:
        if self._without.exists():
            self._without.unlink()
            sync_directory(self._data)


def recover(folder: Folder) -> str:
    """Lets a halted pool go on from the ledger as it stands. Returns what to tell the administrator."""
    if folder.brokers and not read_roster(folder).replicated:
        raise TidepoolError(
            Code.INVALID, f"{folder.name} does not keep the ledger. Run this on the pool's first broker."
        )
    Notes(folder).await_no_files()
    Notes(folder).ask_for_recovery()
    return (
        f"If the pool has halted or doubts its ledger, {folder.name} will accept it as it stands: at once "
        "if it is running, and otherwise when it starts. Writes that the ledger lacks stay lost, "
        "and tokens that a restore has suspended work again."
    )


def start_without(folder: Folder, names: Iterable[str]) -> str:
    """Lets a cold start go on without those brokers' disks. Returns what to tell the administrator."""
    names = sorted(set(names))
    roster = read_roster(folder)
    brokers = roster.brokers.keys() | seated_in(folder.data)
    if not roster.replicated and not folder.brokers:
        raise TidepoolError(Code.INVALID, "This pool's ledger is on this broker, and waits for no other.")
    if not roster.replicated and not sound_records(folder.data / SQLITE):
        raise TidepoolError(Code.CONFLICT, f"{folder.name} has no mirror of the ledger. Restore a backup.")
    if unknown := [name for name in names if name not in brokers]:
        raise TidepoolError(
            Code.NOT_FOUND,
            f"{unknown[0][:80]!r} is not one of this pool's brokers: {', '.join(sorted(brokers))}.",
        )
    Notes(folder).give_up(names)
    return (
        f"The ledger will not wait for {' or '.join(names)}. A write that no other broker has is lost. "
        "Revoke any broker that is gone for good."
    )
