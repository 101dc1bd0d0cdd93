"""Emulated hosts: Debian 12 under its own kernel or Debian 13's, with Yama on, as an ordinary user."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from drills.desktop.__main__ import CHECKOUT, make_venv, run
from drills.platforms.worker import Host

KERNELS = {"6.1": "bookworm", "6.12": "trixie"}
PACKAGES = (
    "kmod,bubblewrap,python3-venv,gcc,libc6-dev,python3-numpy,libopenblas0-pthread,default-jdk-headless"
)
INIT = """#!/bin/sh
export PATH=/usr/bin:/usr/sbin PYTHONPATH=/opt:/opt/src
modprobe -a virtio_console unix_diag tcp_diag udp_diag netlink_diag af_packet_diag
echo 1 >/proc/sys/kernel/yama/ptrace_scope
mkdir /dev/shm
tar -xf /dev/vdb -C /opt
until [ -e /dev/vport*p1 ]; do sleep 1; done
setpriv --reuid 65534 --regid 65534 --clear-groups /opt/venv/bin/python -m drills.platforms.worker \\
    <>"$(echo /dev/vport*p1)" >&0
"""


def prepare(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    run("tar", "-cf", folder / "code", "-C", CHECKOUT, "src", "drills")
    if (folder / "disk").exists():
        return
    shutil.rmtree(root := folder / "root", ignore_errors=True)
    run("mmdebstrap", "--variant=apt", f"--include={PACKAGES}", "bookworm", root)
    make_venv(root)
    for kernel, suite in KERNELS.items():
        run("mmdebstrap", "--variant=apt", "--include=linux-image-cloud-amd64", suite, other := root / suite)
        for name in ("vmlinuz", "initrd.img"):
            shutil.copy(other / name, folder / f"{name}-{kernel}")
        shutil.copytree(other / "lib/modules", root / "lib/modules", dirs_exist_ok=True)
        shutil.rmtree(other)
    (root / "drill").write_text(INIT)
    (root / "drill").chmod(0o755)
    run("mke2fs", "-q", "-F", "-t", "ext4", "-d", root, folder / "disk.new", "8G")
    (folder / "disk.new").rename(folder / "disk")
    shutil.rmtree(root)


@contextmanager
def guest(folder: Path, kernel: str, cpu: str) -> Iterator[Host]:
    # With more threads or with cx16, QEMU 7.2 makes Linux 6.12 panic.
    command = [
        *("timeout", "3600", "qemu-system-x86_64", "-accel", "tcg,thread=single", "-cpu", cpu, "-smp", "2"),
        *("-m", "3G", "-nic", "none", "-display", "none", "-no-reboot"),
        *("-kernel", f"{folder}/vmlinuz-{kernel}", "-initrd", f"{folder}/initrd.img-{kernel}"),
        *("-append", "root=/dev/vda rw console=ttyS0 init=/drill panic=-1 clearcpuid=cx16 tsc=reliable"),
        *("-drive", f"file={folder}/disk,format=raw,if=virtio,snapshot=on"),
        *("-drive", f"file={folder}/code,format=raw,if=virtio,readonly=on"),
        *("-serial", f"file:{folder}/{kernel}-{cpu}.log", "-chardev", "stdio,id=turns,signal=off"),
        *("-device", "virtio-serial", "-device", "virtserialport,chardev=turns"),
    ]
    env = os.environ | {"TMPDIR": str(folder)}
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env
    ) as qemu:
        try:
            yield Host(qemu)
        finally:
            qemu.terminate()
