"""The ready-made host: one system, as a disk for a guest or as files for the network. See docs/images.md.

Its join token is kept apart from the system, in a small archive, so that a new one needs no new build.
"""

import os
import shutil
import struct
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from tidepool.durable import write_file
from tidepool.image.build import OWN_FILES, bootstrap, require_tools, run, staged
from tidepool.image.layout import INITRD, KERNEL, ROOT
from tidepool.model.errors import Code, TidepoolError

Format = Literal["qcow2", "vhdx", "netboot"]
PACKAGES = (
    *("linux-image-amd64", "tiny-initramfs", "busybox-static", "systemd-sysv", "udev", "dbus", "procps"),
    *("systemd-resolved", "systemd-timesyncd", "e2fsprogs", "util-linux", "mount", "passwd", "mawk"),
    *("python3", "bubblewrap", "libstdc++6", "libidn2-0", "xz-utils", "tzdata"),
    *("mtools", "grub-pc-bin", "grub-efi-amd64-signed", "shim-signed"),
)
DATA_PARTITION = "7469d3e0-6f6f-4c6c-a464-617461706f6c"
MIB, SECTOR = 1 << 20, 512
LEAST_DISK = 1 << 30
_RECORD, _SETTINGS = "image.toml", "settings"
_FOR_DESKTOPS = {"qcow2": ("lend", "tidepool-lend.service"), "vhdx": ("lend.ps1",)}
_IPXE = f"""#!ipxe
kernel {KERNEL} initrd={INITRD} initrd={_SETTINGS} console=ttyS0 console=tty0 quiet panic=10
initrd {INITRD}
initrd {_SETTINGS}
boot
"""
# A disk's partitions, by the MiB at which each starts. The data follow the system.
_GRUB_AT, _EFI_AT, _SETTINGS_AT, _SYSTEM_AT = 1, 2, 66, 67
# Where GRUB's first and second sector each keep the number of the next.
_NEXT_IN_MBR, _NEXT_IN_GRUB, _MBR_CODE_BYTES = 0x5C, 0x1F4, 440


class HostImage(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a renewal needs to know. It has no secret."""

    format: Format
    campus: str = ""
    lab: str = ""
    flags: str = ""  # more for `host join`


def build_host_image(
    folder: Path,
    wanted: HostImage,
    package: Path | None,
    *,
    packages: Sequence[str] = (),
    suite: str,
    mirror: str | None = None,
    disk: int,
) -> None:
    """It has no token yet. Without `package`, this checkout's is built."""
    kind = wanted.format
    with staged(folder, () if kind == "netboot" else ("qemu-img", "qemu-io", "sfdisk")) as work:
        (work / "given").mkdir()
        shutil.copyfile(package or _build_package(work), work / "given/tidepool.deb")
        bootstrap(work, [*PACKAGES, *packages], suite, mirror, "finish-host.sh", "zstd -X level=9")
        parts = (work / "image").rename(work / "parts")
        (image := work / "image").mkdir()
        if kind == "netboot":
            (parts / KERNEL).rename(image / KERNEL)
            with (parts / INITRD).rename(image / INITRD).open("ab") as initrd:
                initrd.write(bytes(-initrd.tell() % 4) + _archive({ROOT: (parts / ROOT).read_bytes()}))
            (image / "boot.ipxe").write_text(_IPXE)
        else:
            _make_disk(parts, disk)
            run(["qemu-img", "convert", "-f", "raw", "-O", kind, parts / "disk", f"host.{kind}"], image)
            (image / f"host.{kind}").chmod(0o600)  # for its token
            for name in _FOR_DESKTOPS[kind]:
                shutil.copy(OWN_FILES / "desktop" / name, image)
        put_token(image, wanted, "")


def describe(folder: Path) -> HostImage:
    try:
        return msgspec.toml.decode((folder / _RECORD).read_bytes(), type=HostImage)
    except (OSError, ValueError, msgspec.DecodeError):
        raise TidepoolError(
            Code.INVALID, f"{folder} is not a host's image. Make one with `tidepool image host`."
        ) from None


def put_token(folder: Path, image: HostImage, token: str) -> None:
    """A machine that is copying the image meanwhile gets the old one or the new, whole."""
    settings = f'LAB="{image.lab or "tidepool"}"\nMORE_FLAGS="{image.flags}"\n'
    archive = _archive({"token": token.encode(), _SETTINGS: settings.encode()})
    if image.format == "netboot":
        write_file(folder / _SETTINGS, archive, 0o644)  # a web server must read it
    else:
        require_tools("qemu-io")
        with tempfile.TemporaryDirectory(prefix=".tidepool-image-", dir=folder) as temporary:
            work, name = Path(temporary), f"host.{image.format}"
            (work / _SETTINGS).write_bytes(archive.ljust(MIB, b"\0"))
            shutil.copy(folder / name, work)
            write = f"write -s {_SETTINGS} {_SETTINGS_AT}M 1M"
            run(["qemu-io", "-f", image.format, "-c", write, "-c", "flush", name], work)
            os.replace(work / name, folder / name)
    write_file(folder / _RECORD, msgspec.toml.encode(image), 0o644)


def _build_package(work: Path) -> Path:
    script = OWN_FILES.parents[2] / "scripts/package"
    if not script.exists():
        raise TidepoolError(Code.INVALID, "Name Tidepool's Debian package with --package tidepool_*.deb.")
    run([script, "1", work], work)
    return next(work.glob("*.deb"))


def _make_disk(parts: Path, data_bytes: int) -> None:
    """One that a BIOS and UEFI both boot."""
    data_at = _SYSTEM_AT + (parts / ROOT).stat().st_size // MIB + 1
    with (parts / "disk").open("wb") as disk:
        disk.truncate((data_at + data_bytes // MIB + 1) * MIB)
    starts = (_GRUB_AT, _EFI_AT, _SETTINGS_AT, _SYSTEM_AT, data_at, data_at + data_bytes // MIB)
    types = {"grub": "21686148-6449-6E6F-744E-656564454649", "efi": "U", "settings": "L", "system": "L"}
    rows = zip((types | {"data": DATA_PARTITION}).items(), starts, starts[1:], strict=False)
    table = (
        f"start={a}MiB,size={b - a}MiB,type={kind},name=tidepool-{name}\n" for (name, kind), a, b in rows
    )
    run(["sfdisk", "--label=gpt", "disk"], parts, given="".join(table))
    mbr, grub = (bytearray((parts / name).read_bytes()) for name in ("mbr", "grub"))
    struct.pack_into("<Q", mbr, _NEXT_IN_MBR, _GRUB_AT * MIB // SECTOR)
    struct.pack_into("<Q", grub, _NEXT_IN_GRUB, _GRUB_AT * MIB // SECTOR + 1)
    efi, system = ((parts / name).read_bytes() for name in ("efi", ROOT))
    with (parts / "disk").open("r+b") as disk:
        for at, content in (
            (0, mbr[:_MBR_CODE_BYTES]),
            (_GRUB_AT, grub),
            (_EFI_AT, efi),
            (_SYSTEM_AT, system),
        ):
            disk.seek(at * MIB)
            disk.write(content)


def _archive(files: dict[str, bytes]) -> bytes:
    """In cpio's "newc" format, which the kernel unpacks. Only root may read the files."""
    archive = bytearray()
    for name, content in (files | {"TRAILER!!!": b""}).items():
        fields = (0, 0o100600, 0, 0, 1, 0, len(content), 0, 0, 0, 0, len(name) + 1, 0)
        for piece in (f"070701{''.join(f'{each:08x}' for each in fields)}{name}\0".encode(), content):
            archive += piece
            archive += bytes(-len(archive) % 4)
    return bytes(archive)
