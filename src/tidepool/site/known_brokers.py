"""The brokers' addresses, kept on disk because those that a controller joined through may be replaced."""

from tidepool.durable import write_file
from tidepool.model.ids import Address
from tidepool.node.folder import Folder


class KnownBrokers:
    def __init__(self, folder: Folder) -> None:
        self._path = folder.data / "brokers.txt"
        self._configured = folder.brokers
        self._learnt = tuple(self._path.read_text().split()) if self._path.exists() else ()

    @property
    def addresses(self) -> tuple[Address, ...]:
        return tuple(dict.fromkeys((*self._learnt, *self._configured)))

    def learn(self, addresses: tuple[Address, ...]) -> None:
        if addresses and addresses != self._learnt:
            self._learnt = addresses
            write_file(self._path, "\n".join(addresses).encode())
