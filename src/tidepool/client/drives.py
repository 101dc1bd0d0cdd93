"""A VM's software and data, each as a read-only drive.

They are made once, by the submitter, because a restored guest must find every byte where it was.
"""

import os
import shutil
import subprocess
import tarfile
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.files.bundle import Entry
from tidepool.files.environments import packed_software
from tidepool.files.pack import Packed, pack_inputs
from tidepool.files.unpack import unpack
from tidepool.image.layout import SOFTWARE_DRIVE
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import DATA_ENTRY

_OWNER = 1000
_SECOND = 10**9
_SQUASHFS_TIMES = range(0, _SECOND << 32, _SECOND)


@contextmanager
def drives_of(software: Path | str | None, data: Mapping[str, Path]) -> Iterator[dict[str, Path]]:
    """Temporary files, by their names in `JobSpec.data`. The same content gives the same file."""
    if software is not None and not Path(software).is_dir():
        raise TidepoolError(Code.INVALID, f"Software comes as a folder, and {software} is not one.")
    if SOFTWARE_DRIVE in data:
        raise TidepoolError(Code.INVALID, f"A VM's data cannot be called {SOFTWARE_DRIVE}. Rename it.")
    if (data or software is not None) and not shutil.which("tar2sqfs"):
        advice = "Run `sudo apt install squashfs-tools-ng`."
        raise TidepoolError(Code.UNFIT_MACHINE, f"A VM's software and data need tar2sqfs. {advice}")
    with tempfile.TemporaryDirectory(prefix="tidepool-drives-") as temporary:
        drives = {}
        for number, (name, source) in enumerate(data.items()):
            drives[name] = _drive(pack_inputs([(DATA_ENTRY, source)]), "", Path(temporary, str(number)))
        if software is not None:
            with packed_software(Path(software)) as packed:
                drives[SOFTWARE_DRIVE] = _drive(packed, DATA_ENTRY, Path(temporary, "software"))
        yield drives


def _drive(packed: Packed, below: str, drive: Path) -> Path:
    """Its root has `DATA_ENTRY` and `times`. By way of a bundle, it has what a process would see."""
    stage = drive.with_suffix(".files")
    try:
        entries = unpack(packed.bundle, packed.blob, stage / below)
        if below:
            (stage / below).chmod(0o755)
            os.utime(stage / below, (0, 0))
        (stage / "times").write_bytes(_times_to_mend(entries, os.fsencode(below)))
        os.utime(stage / "times", (0, 0))
        (stage / "times").chmod(0o644)
        problem = _squash(stage, drive)
    except OSError as error:
        problem = str(error)
    finally:
        remove_tree(stage)
    if problem:
        raise TidepoolError(Code.UNFIT_MACHINE, f"Cannot make a drive in {drive.parent}: {problem}")
    drive.chmod(0o644)
    os.utime(drive, (0, 0))
    return drive


def _times_to_mend(entries: list[Entry], below: bytes) -> bytes:
    """Those that squashfs cannot hold, as `guest_init` reads them: nanoseconds, a space, a path and a NUL."""
    inexact = (each for each in entries if each.mtime_ns not in _SQUASHFS_TIMES)
    return b"".join(b"%d %s\0" % (each.mtime_ns, os.path.join(below, each.path)) for each in inexact)


def _squash(stage: Path, drive: Path) -> str:
    """By way of a tar stream, as `gensquashfs` would make each hard link a file. Returns any problem."""

    def as_the_jobs(entry: tarfile.TarInfo) -> tarfile.TarInfo:
        entry.uid = entry.gid = _OWNER
        entry.uname = entry.gname = ""
        entry.mtime = (stage / entry.name).lstat().st_mtime_ns // _SECOND  # a float may round up
        return entry

    # An overlay needs the export table, to keep hard links together.
    command = ["tar2sqfs", "--quiet", "--no-skip", "--exportable", "--compressor=lz4", str(drive)]
    with tempfile.TemporaryFile() as log:
        packer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        with (
            suppress(BrokenPipeError),  # it has failed, and says why
            packer,
            tarfile.open(fileobj=packer.stdin, mode="w|", format=tarfile.GNU_FORMAT) as archive,
        ):
            for name in sorted(os.listdir(stage)):
                archive.add(stage / name, name, filter=as_the_jobs)
        if not packer.wait():
            return ""
        log.seek(0)
        return log.read().decode(errors="replace").strip()[-300:] or "tar2sqfs failed"
