"""The version of everything that is stored or sent."""

from enum import Enum

from tidepool.model.errors import Code, TidepoolError


class Format(Enum):
    LEDGER = ("ledger", 1)  # 2 is taken: it marks one with cold files (broker/ledger/cold.py)
    VAULT = ("vault", 3, 1)
    BUNDLE = ("bundle", 1)
    COPY_STORE = ("copy store", 3, 1)
    MANIFEST = ("checkpoint manifest", 1)
    BACKUP = ("backup", 1)
    ENCRYPTED_BACKUP = ("backup", 2)
    WIRE = ("wire", 1)

    def __init__(self, label: str, version: int, oldest: int | None = None) -> None:
        self.label = label
        self.version = version
        self.readable = [str(each) for each in range(oldest or version, version + 1)]

    def require(self, found: object) -> None:
        """Call this before touching anything else of the format."""
        if str(found).strip() not in self.readable:
            raise TidepoolError(
                Code.UNKNOWN_FORMAT,
                f"The {self.label} format is version {str(found).strip()[:20]}, and this Tidepool knows only "
                f"version {' and '.join(self.readable)}. Nothing was changed. "
                "Run a Tidepool that knows that version.",
            )
