"""Joins the ledger's cold files to the vault that stores them, and to the core that says what is dormant."""

from tidepool.broker.commit_loop import CommitLoop
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.service import Vault
from tidepool.net.calls import Reach


class VaultStore:
    def __init__(self, vault: Reach[Vault], peers: BrokerPeers) -> None:
        self._vault = vault
        self._peers = peers

    async def read(self, name: str) -> bytes:
        return await self._vault(Vault.read_ledger_file, Namespace.of_ledger_file(name))

    async def write(self, name: str, blob: bytes) -> None:
        await self._vault(
            Vault.write_ledger_file, Namespace.of_ledger_file(name), blob, self._peers.brokers()
        )

    def is_wanted(self) -> bool:
        """A lone broker's ledger is a local file too, and may as well grow."""
        return self._peers.roster.replicated

    def is_ready(self) -> bool:
        return self._peers.all_answer()


class CoreLeader:
    def __init__(self, commit_loop: CommitLoop) -> None:
        self._core = commit_loop.apply(lambda core: core)  # only to look at
        self._commit_loop = commit_loop

    def is_believed(self) -> bool:
        return not (self._commit_loop.halted or self._commit_loop.doubt)

    def is_dormant(self, key: str) -> bool:
        return self._core.is_dormant(key)

    def ask_for_a_write(self) -> None:
        self._commit_loop.apply(lambda core: core.write_anyway())

    def sequence(self) -> int:
        return self._core.stamp().sequence
