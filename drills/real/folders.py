"""What a drill does to its nodes' folders: fills their disks, flips bits, and brings back old images."""

import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from random import Random

from drills.real.api import DrillError

_DISK_SIZE = "64g"  # of which only what is written takes memory
_FLIPPED_SHARE = 0.5  # of a node's files
_JOBS_OWN = ("data/work/*/state", "data/work/*/scratch")  # which a job must check for itself


class Folder:
    def __init__(self, path: Path, chance: Random) -> None:
        self.path = path
        self.image = path.with_name(f"{path.name}.image")
        self._chance = chance
        self._is_mounted = False
        self._to_put_back: dict[Path, tuple[bytes, bytes]] = {}  # as it was, and as it was left

    def mount(self) -> None:
        """On a disk of its own, in memory."""
        if os.geteuid():
            raise DrillError("Only root can give a node a disk that fills. Run this scenario as root.")
        self.path.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={_DISK_SIZE},mode=700", "drill", self.path], check=True
        )
        self._is_mounted = True

    def unmount(self) -> None:
        if self._is_mounted:
            subprocess.run(["umount", "--lazy", self.path], check=True)

    def fill(self) -> None:
        """The disk shrinks to what it holds. That is refused if its node has written more meanwhile."""
        while self._resize(str(shutil.disk_usage(self.path).used)).returncode:
            pass

    def make_room(self) -> None:
        self._resize(_DISK_SIZE).check_returncode()

    def flip_bits(self, log: Path) -> None:
        """One in each of half its files, in a byte that is not zero, since much of some files is unused."""
        with log.open("a") as notes:
            for file in self._files(self.path):
                with suppress(FileNotFoundError):
                    if self._chance.random() < _FLIPPED_SHARE and (at := self._flip(file)) is not None:
                        print(f"{time.time():.3f} byte {at} of {file}", file=notes)

    def put_settings_back(self) -> None:
        """As an administrator would. Only what is under data/ has a copy elsewhere in the pool."""
        for file, (sound, damaged) in self._to_put_back.items():
            if file.exists() and file.read_bytes() == damaged:
                file.write_bytes(sound)
        self._to_put_back = {}

    def break_work(self) -> None:
        work = self.path / "data" / "work"
        work.rename(work.with_name("work.aside"))
        work.touch()

    def mend_work(self) -> None:
        work = self.path / "data" / "work"
        work.unlink()
        work.with_name("work.aside").rename(work)

    def take_image(self) -> None:
        _copy(self.path, self.image)

    def put_image_back(self) -> None:
        _copy(self.image, self.path)

    def clone(self) -> Path:
        _copy(self.image, clone := self.path.with_name(f"{self.path.name}.clone"))
        return clone

    def _resize(self, size: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(["mount", "-o", f"remount,size={size}", self.path], capture_output=True)

    def _files(self, folder: Path) -> Iterator[Path]:
        with suppress(FileNotFoundError):
            for path in sorted(folder.iterdir()):
                if path.is_dir() and not path.is_symlink() and not any(map(path.match, _JOBS_OWN)):
                    yield from self._files(path)
                elif path.is_file() and not path.is_symlink():
                    yield path

    def _flip(self, file: Path) -> int | None:
        with file.open("r+b", buffering=0) as opened:
            content = opened.readall()
            if not (used := len(content.rstrip(b"\0"))):
                return None
            at = used - len(content[self._chance.randrange(used) : used].lstrip(b"\0"))
            opened.seek(at)
            opened.write(bytes([content[at] ^ 1 << self._chance.randrange(8)]))
        if not file.is_relative_to(self.path / "data"):
            self._to_put_back[file] = content, file.read_bytes()
        return at


def remove(folder: Path) -> None:
    if folder.exists():
        subprocess.run(["chmod", "-R", "u+rwX", folder], check=True)  # a job may have locked its own folders
        shutil.rmtree(folder)


def _copy(source: Path, target: Path) -> None:
    remove(target)
    subprocess.run(["cp", "-a", source, target], check=True)
