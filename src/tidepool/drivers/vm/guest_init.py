"""Process 1 of a guest, run by the image's own Python: it lays out the inputs, runs the job, and packs up.

It knows nothing of checkpoints. It tells the host how far it has come with lines on the status port.
"""

import ctypes
import json
import os
import string
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from tidepool.drivers.vm.guest_drive import JOB_USER, MOUNT, Drive
from tidepool.model.job_paths import OFFER_DESCRIPTOR

DISK, PARCEL = "/dev/vdb", "/dev/vdd"
NEW_ROOT = "/run/root"
MEMORY_FOR_EACH_TIME = 128 << 10  # of which it takes about a hundredth
LOCK_WHAT_IS_TOUCHED = 7  # MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT
BIND_WITH_ALL_BELOW = 0x5000  # MS_BIND | MS_REC
LIBC = ctypes.CDLL(None, use_errno=True)
FORMAT = ("-q", "-m0", "-Jsize=16", "-O^resize_inode,sparse_super2", "-Elazy_itable_init,lazy_journal_init")


def run(*command: str) -> None:
    subprocess.run(command, check=True, env={"PATH": "/usr/sbin:/usr/bin"})


def mount(source: str, target: str, *options: str) -> None:
    os.makedirs(target, exist_ok=True)
    run("busybox", "mount", *options, source, target)


def open_port(name: str) -> int:
    """The kernel learns the ports' names a moment after it finds their device."""
    while True:
        for label in Path("/sys/class/virtio-ports").glob("*/name"):
            if label.read_text().strip() == name:
                return os.open(f"/dev/{label.parent.name}", os.O_WRONLY)
        time.sleep(0.05)


def times_of(root: str) -> "Iterator[tuple[int, bytes]]":
    """Those that a squashfs drive of 0.4.0 could not hold, with their paths. Other drives have no list."""
    with suppress(FileNotFoundError), open(f"{root}/times", "rb") as file:
        rest = b""
        while data := file.read(1 << 16):
            *lines, rest = (rest + data).split(b"\0")
            for line in lines:
                nanoseconds, _, path = line.partition(b" ")
                yield int(nanoseconds), path


def can_mend_times(roots: "list[str]") -> bool:
    """For all drives or none, as jobs compare across them. Each file takes some of the job's memory."""
    most = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // MEMORY_FOR_EACH_TIME
    copied: set[tuple[str, bytes]] = set()
    for root in roots:
        for _, path in times_of(root):
            while path and (root, path) not in copied:  # its folders are copied up with it
                copied.add((root, path))
                path = os.path.dirname(path)
            if len(copied) > most:
                return False
    return "\toverlay\n" in Path("/proc/filesystems").read_text()  # an older image has none


def with_exact_times(root: str) -> str:
    """An overlay that holds the times, and none of the content."""
    if not (times := list(times_of(root))):
        return root
    exact = f"{root}.exact"
    for layer in ("upper", "work"):
        os.mkdir(f"{root}.{layer}")
    layers = f"lowerdir={root},upperdir={root}.upper,workdir={root}.work"
    mount("overlay", exact, "-t", "overlay", "-o", f"{layers},metacopy=on,index=on,xino=on")
    for nanoseconds, path in times:
        os.utime(os.path.join(os.fsencode(exact), path), ns=(nanoseconds,) * 2, follow_symlinks=False)
    run("busybox", "mount", "-o", "remount,ro", exact)
    return exact


def show(source: str, place: str) -> None:
    os.makedirs(os.path.dirname(place), exist_ok=True)
    if os.path.islink(source):
        os.symlink(os.readlink(source), place)
        return
    os.mkdir(place) if os.path.isdir(source) else Path(place).touch()
    bind(source, place)


def bind(source: str, place: str) -> None:
    """Without a command, as there may be hundreds."""
    if LIBC.mount(os.fsencode(source), os.fsencode(place), None, ctypes.c_ulong(BIND_WITH_ALL_BELOW), None):
        raise OSError(ctypes.get_errno(), f"cannot show {place}")


def add_link(path: str, target: str, scratch: str) -> None:
    """A read-only folder that must take a new name is put together anew. What the job was given stays."""
    folder, name = os.path.split(path)
    while not os.path.isdir(folder):
        folder, name = os.path.split(folder)
    if os.statvfs(folder).f_flag & os.ST_RDONLY:
        os.mkdir(scratch)
        for other in set(os.listdir(folder)) - {name}:
            show(f"{folder}/{other}", f"{scratch}/{other}")
        bind(scratch, folder)
    os.seteuid(os.stat(folder).st_uid)
    with suppress(FileExistsError, NotADirectoryError, PermissionError):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        os.symlink(target, path)
    os.seteuid(0)


def mount_drives(targets: "list[str]") -> None:
    """The job's software and data. An image has no place for them, so they get a new root that shows it."""
    for name in os.listdir("/"):
        if os.path.islink(f"/{name}"):
            show(f"/{name}", f"{NEW_ROOT}/{name}")
        elif os.path.isdir(f"/{name}"):
            mount(f"/{name}", f"{NEW_ROOT}/{name}", "-o", "bind")
    roots = [f"/run/vd{letter}" for letter in string.ascii_lowercase[4:][: len(targets)]]
    for root in roots:
        mount(f"/dev/{os.path.basename(root)}", root, "-t", "ext4,squashfs", "-o", "ro")
    if can_mend_times(roots):
        roots = [with_exact_times(root) for root in roots]
    for root, target in zip(roots, targets):  # noqa: B905
        show(f"{root}/data", NEW_ROOT + target)
    os.chroot(NEW_ROOT)
    os.chdir("/")


def mount_disk() -> None:
    mount(DISK, MOUNT, "-t", "ext4", "-o", "discard,noinit_itable")
    for name, target in (("work", "/work"), ("tmp", "/tmp"), ("var-tmp", "/var/tmp")):
        os.makedirs(f"{MOUNT}/{name}", exist_ok=True)
        os.chown(f"{MOUNT}/{name}", JOB_USER, JOB_USER)
        mount(f"{MOUNT}/{name}", target, "-o", "bind")


def furnish() -> None:
    mount("shm", "/dev/shm", "-t", "tmpfs", "-o", "size=100%")
    mount("pts", "/dev/pts", "-t", "devpts")
    for name, target in (("fd", "fd"), ("stdin", "fd/0"), ("stdout", "fd/1"), ("stderr", "fd/2")):
        os.symlink(f"/proc/self/{target}", f"/dev/{name}")
    Path("/run/tidepool/hosts").touch()
    run("busybox", "mount", "-o", "bind", "/run/tidepool/hosts", "/etc/hosts")
    run("busybox", "ip", "link", "set", "lo", "up")
    # What is still only in memory when a job is cut short is missing from its results.
    Path("/proc/sys/vm/dirty_expire_centisecs").write_text("500")


def unpack_inputs() -> None:
    run("tar", "--extract", "--file", PARCEL, "--directory", "/work", "--warning=no-timestamp")
    run("busybox", "blkdiscard", PARCEL)
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("3")  # or checkpoints would hold the inputs twice


def pack_results() -> None:
    run("tar", "--create", "--file", PARCEL, "--format=posix", "--sparse", "--directory", "/work", ".")
    run("sync", PARCEL)


def live(status: int) -> "list[object]":
    from tidepool.drivers.vm import guest_job  # slow under emulation, and no use to a salvage

    order = json.loads(Path("/run/tidepool/order").read_text())
    try:
        if order["drives"]:
            mount_drives(order["drives"])
        unusable = False
    except (subprocess.CalledProcessError, OSError):
        unusable = True
    run("mke2fs", "-t", "ext4", *FORMAT, DISK)
    mount_disk()
    drive = Drive(lambda news: report(status, news))
    furnish()
    unpack_inputs()
    if unusable:
        return ["cannot_start", "its data is not a drive that `submit` made for a VM"]
    for number, (path, target) in enumerate(order["links"]):
        add_link(path, target, f"/run/link{number}")
    LIBC.mlockall(LOCK_WHAT_IS_TOUCHED)  # so that we can still act when memory runs out
    try:
        return guest_job.live(order, open_port, drive, lambda news: report(status, news))
    except guest_job.LostOutput:
        report(status, ["lost_output"])
        raise  # the kernel panics, which ends QEMU


def report(status: int, news: "list[object]") -> None:
    os.write(status, json.dumps(news).encode() + b"\n")


def main() -> None:
    os.dup2(0, OFFER_DESCRIPTOR)  # keeps the number free
    os.umask(0o022)
    mount("proc", "/proc", "-t", "proc")
    mount("sys", "/sys", "-t", "sysfs")
    status = open_port("status")
    if "tidepool.salvage" in Path("/proc/cmdline").read_text().split():
        mount_disk()
        ending: list[object] = ["exited", 0]
    else:
        ending = live(status)
    pack_results()
    report(status, ending)
    threading.Event().wait()  # the host ends the guest
