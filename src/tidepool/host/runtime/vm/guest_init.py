"""Process 1 of a guest, run by the image's own Python: it lays out the inputs, runs the job, and packs up.

It knows nothing of checkpoints. It tells the host how far it has come with lines on the status port.
"""

import ctypes
import json
import os
import re
import socket
import string
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

DISK, PARCEL = "/dev/vdb", "/dev/vdd"
NEW_ROOT = "/run/root"
JOB_USER = 1000
OFFERS = 7  # the job's descriptor for safe points
RESTART_CODE = 85
LOOK_SECONDS = 0.5
STARVED_KIB = 8192
STARVED_LOOKS = 10
LOCK_WHAT_IS_TOUCHED = 7  # MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT
FORMAT = ("-q", "-m0", "-Jsize=16", "-O^resize_inode,sparse_super2", "-Elazy_itable_init,lazy_journal_init")


class LostOutput(Exception):
    pass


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


def mount_drives(targets: "list[str]") -> None:
    """The job's software and data. An image has no place for them, so they get a new root that shows it."""
    for name in os.listdir("/"):
        if os.path.islink(f"/{name}"):
            os.makedirs(NEW_ROOT, exist_ok=True)
            os.symlink(os.readlink(f"/{name}"), f"{NEW_ROOT}/{name}")
        elif os.path.isdir(f"/{name}"):
            mount(f"/{name}", f"{NEW_ROOT}/{name}", "-o", "bind")
    for letter, target in zip(string.ascii_lowercase[4:], targets):  # noqa: B905
        mount(f"/dev/vd{letter}", f"/run/vd{letter}", "-t", "squashfs", "-o", "ro")
        source, place = f"/run/vd{letter}/data", Path(NEW_ROOT + target)
        place.parent.mkdir(exist_ok=True)
        place.mkdir() if os.path.isdir(source) else place.touch()
        run("busybox", "mount", "-o", "bind", source, str(place))
    os.chroot(NEW_ROOT)
    os.chdir("/")


def mount_disk() -> None:
    mount(DISK, "/mnt", "-t", "ext4", "-o", "noatime,discard,noinit_itable")
    for name, target in (("work", "/work"), ("tmp", "/tmp"), ("var-tmp", "/var/tmp")):
        os.makedirs(f"/mnt/{name}", exist_ok=True)
        os.chown(f"/mnt/{name}", JOB_USER, JOB_USER)
        mount(f"/mnt/{name}", target, "-o", "bind")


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


def carry(name: str) -> "tuple[int, subprocess.Popen[bytes]]":
    """A pipe to a port. Unlike the port, it can be opened again as /dev/stdout, and takes whole writes."""
    ours, theirs = os.pipe()
    os.fchmod(theirs, 0o622)
    return theirs, subprocess.Popen(["/bin/cat"], stdin=ours, stdout=open_port(name))


def answer_offers() -> None:
    """So that a job written for the process runtime runs unchanged."""
    ours, theirs = socket.socketpair()
    os.dup2(theirs.fileno(), OFFERS)
    Path("/run/tidepool/safe-point").touch(0o644)

    def answer() -> None:
        while offers := ours.recv(4096):
            ours.sendall(b"\n" * len(offers))

    threading.Thread(target=answer, daemon=True).start()


def ran_out_of_memory() -> bool:
    return "\noom_kill 0\n" not in Path("/proc/vmstat").read_text()


def is_starved() -> bool:
    """The kernel kills nothing while it can drop a program's code and reread it, perhaps for ever."""
    available = re.search(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())
    return available is not None and int(available[1]) < STARVED_KIB


def take_new_identity() -> None:
    """Programs seed themselves from their host's name and their process id, and every guest boots alike."""
    socket.sethostname(name := f"tidepool-{os.urandom(5).hex()}")
    Path("/run/tidepool/hosts").write_text(f"127.0.0.1 localhost {name} tidepool\n::1 localhost\n")
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(300 + int.from_bytes(os.urandom(4), "big") % 32000))


def run_job(
    order: "dict[str, Any]", stdout: int, stderr: int, carriers: "set[int]", exits: Any
) -> "list[object]":
    """How it ended, as a kind and its particulars."""
    take_new_identity()
    exits.forget()
    try:
        job = subprocess.Popen(
            order["command"],
            env=order["environment"],
            cwd="/work",
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            stderr=stderr,
            pass_fds=[OFFERS],
            user=JOB_USER,
            group=JOB_USER,
            start_new_session=True,
        )
    except OSError as error:
        return ["cannot_start", f"cannot run {order['command'][0]!r}: {error.strerror}"]
    code = wait_for(job.pid, carriers)
    subprocess.run(["/bin/sh", "-c", "kill -KILL -1 2>/dev/null"], user=JOB_USER, check=False)
    if code is None or ran_out_of_memory():
        return ["out_of_memory"]
    code = exits.meant(code)
    return ["left_off", exits.objection()] if code == 0 and exits.objection() else ["exited", code]


def watch_exits() -> Any:
    sys.path.append("/run/tidepool/python")
    from tidepool.host.runtime.init.exits import Exits
    from tidepool.host.runtime.init.seccomp import listen

    listen([exits := Exits()])
    return exits


def wait_for(job: int, carriers: "set[int]") -> "int | None":
    """Also collects orphans. None as soon as memory has run out."""
    starved_looks = 0
    while starved_looks < STARVED_LOOKS and not ran_out_of_memory():
        pid, status = os.waitpid(-1, os.WNOHANG)
        if pid == job:
            return os.waitstatus_to_exitcode(status)
        if pid in carriers and not ran_out_of_memory():
            raise LostOutput  # the job would wait for ever once its pipe was full
        if pid == 0:
            starved_looks = starved_looks + 1 if is_starved() else 0
            time.sleep(LOOK_SECONDS)
    return None


def live(status: int) -> "list[object]":
    order = json.loads(Path("/run/tidepool/order").read_text())
    try:
        if order["drives"]:
            mount_drives(order["drives"])
        unusable = False
    except subprocess.CalledProcessError:
        unusable = True
    run("mke2fs", "-t", "ext4", *FORMAT, DISK)
    mount_disk()
    furnish()
    unpack_inputs()
    if unusable:
        return ["cannot_start", "its data is not a drive that `submit` made for a VM"]
    answer_offers()
    ctypes.CDLL(None).mlockall(LOCK_WHAT_IS_TOUCHED)  # so that we can still act when memory runs out
    (stdout, first), (stderr, second) = carry("stdout"), carry("stderr")
    exits, carriers = watch_exits(), {first.pid, second.pid}
    report(status, ["started"])
    while (ending := run_job(order, stdout, stderr, carriers, exits)) == ["exited", RESTART_CODE]:
        pass
    for pipe, carrier in ((stdout, first), (stderr, second)):
        os.close(pipe)
        if carrier.wait() and ending != ["out_of_memory"]:
            raise LostOutput
    return ending


def report(status: int, news: "list[object]") -> None:
    os.write(status, json.dumps(news).encode() + b"\n")


def main() -> None:
    os.dup2(0, OFFERS)  # keeps the number free
    os.umask(0o022)
    mount("proc", "/proc", "-t", "proc")
    mount("sys", "/sys", "-t", "sysfs")
    status = open_port("status")
    if "tidepool.salvage" in Path("/proc/cmdline").read_text().split():
        mount_disk()
        ending: list[object] = ["exited", 0]
    else:
        try:
            ending = live(status)
        except LostOutput:
            report(status, ["lost_output"])
            raise  # the kernel panics, which ends QEMU
    pack_results()
    report(status, ending)
    threading.Event().wait()  # the host ends the guest


if __name__ == "__main__":
    main()
