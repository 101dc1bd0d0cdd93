"""A VM's software and data, each as a read-only drive.

They are made once, by the submitter, because a restored guest must find every byte where it was.
"""

import os
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from tidepool.checkpoint.tree import remove_tree
from tidepool.client import contents, ext4
from tidepool.client.software import software_at
from tidepool.files.bundle import Entry, Kind
from tidepool.files.pack import Packed, pack_inputs
from tidepool.files.stillness import require_unchanged, watch_writers
from tidepool.files.unpack import unpack
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.spec import DATA_ENTRY, SOFTWARE_DRIVE, Bundle

if TYPE_CHECKING:
    from tidepool.client.environments.layers import Environment


class Drive(NamedTuple):
    file: Path
    files: Bundle
    digest_without_times: Digest  # of the files in it

    def described(self, bundle: Bundle) -> Bundle:
        """The bundle of its file, as a spec must name it."""
        described = replace(bundle, links=self.files.links, activates=self.files.activates, is_ext4=True)
        contents.remember(described, self.digest_without_times)
        return described


@contextmanager
def drives_of(software: Path | str | None, data: Mapping[str, Path]) -> Iterator[dict[str, Drive]]:
    """Temporary files, by their names in `JobSpec.data`. The same content gives the same file."""
    if SOFTWARE_DRIVE in data:
        raise TidepoolError(Code.INVALID, f"A VM's data cannot be called {SOFTWARE_DRIVE}. Rename it.")
    if (data or software is not None) and not ext4.find_tool("mke2fs"):
        advice = "Run `sudo apt install e2fsprogs`."
        raise TidepoolError(Code.UNFIT_MACHINE, f"A VM's software and data need mke2fs. {advice}")
    with tempfile.TemporaryDirectory(prefix="tidepool-drives-") as temporary:
        drives = {}
        for number, (name, source) in enumerate(data.items()):
            drives[name] = _drive(pack_inputs([(DATA_ENTRY, source)]), "", Path(temporary, str(number)))
        if software is not None:
            with software_at(Path(software)) as packed:
                drives[SOFTWARE_DRIVE] = _drive(packed, DATA_ENTRY, Path(temporary, "software"))
        yield drives


def _drive(packed: "Packed | Environment", below: str, drive: Path) -> Drive:
    """Its root has `DATA_ENTRY`. By way of a bundle, it has what a process would see."""
    stage = drive.with_suffix(".files")
    watch_writers(packed.found)
    try:
        entries = unpack(packed.bundle, packed.blob, stage / below)
        require_unchanged(packed.found, folders=not below)
        if top := below.encode():
            (stage / below).chmod(0o755)
            inner = (replace(entry, path=top + b"/" + entry.path) for entry in entries)
            entries = [Entry(top, Kind.DIRECTORY, 0o755, 0), *inner]
        ext4.make_image(stage, entries, drive)
    except OSError as error:
        raise TidepoolError(Code.UNFIT_MACHINE, f"Cannot make a drive in {drive.parent}: {error}") from None
    finally:
        remove_tree(stage)
    drive.chmod(0o644)
    os.utime(drive, (0, 0))
    return Drive(drive, packed.bundle, packed.digest_without_times)
