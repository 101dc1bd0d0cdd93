"""A VM's software and data, each as a read-only drive.

They are made once, by the submitter, because a restored guest must find every byte where it was.
"""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.files.environments import packed_software
from tidepool.files.pack import Packed, pack_inputs
from tidepool.files.unpack import unpack
from tidepool.image.layout import SOFTWARE_DRIVE
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import DATA_ENTRY


@contextmanager
def drives_of(software: Path | str | None, data: Mapping[str, Path]) -> Iterator[dict[str, Path]]:
    """Temporary files, by their names in `JobSpec.data`. The same content gives the same file."""
    if software is not None and not Path(software).is_dir():
        raise TidepoolError(Code.INVALID, f"Software comes as a folder, and {software} is not one.")
    if SOFTWARE_DRIVE in data:
        raise TidepoolError(Code.INVALID, f"A VM's data cannot be called {SOFTWARE_DRIVE}. Rename it.")
    if (data or software is not None) and not shutil.which("gensquashfs"):
        advice = "Run `sudo apt install squashfs-tools-ng`."
        raise TidepoolError(Code.UNFIT_MACHINE, f"A VM's software and data need gensquashfs. {advice}")
    with tempfile.TemporaryDirectory(prefix="tidepool-drives-") as temporary:
        drives = {}
        for number, (name, source) in enumerate(data.items()):
            drives[name] = _drive(pack_inputs([(DATA_ENTRY, source)]), "", Path(temporary, str(number)))
        if software is not None:
            with packed_software(Path(software)) as packed:
                drives[SOFTWARE_DRIVE] = _drive(packed, DATA_ENTRY, Path(temporary, "software"))
        yield drives


def _drive(packed: Packed, below: str, drive: Path) -> Path:
    """Its root has one entry, `DATA_ENTRY`. By way of a bundle, it has what a process would see."""
    stage = drive.with_suffix(".files")
    try:
        unpack(packed.bundle, packed.blob, stage / below)
        if below:
            (stage / below).chmod(0o755)
            os.utime(stage / below, (0, 0))
        options = ("--quiet", "--compressor=lz4", "--keep-time", "--set-uid=1000", "--set-gid=1000")
        command = ["gensquashfs", *options, f"--pack-dir={stage}", str(drive)]
        done = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
        problem = done.stderr.strip()[-300:] or "gensquashfs failed" if done.returncode else ""
    except OSError as error:
        problem = str(error)
    finally:
        remove_tree(stage)
    if problem:
        raise TidepoolError(Code.UNFIT_MACHINE, f"Cannot make a drive in {drive.parent}: {problem}")
    drive.chmod(0o644)
    os.utime(drive, (0, 0))
    return drive
