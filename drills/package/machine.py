"""An emulated desktop with a stock system, and a root shell on its second serial port."""

import base64
import os
import shutil
import socket
import subprocess
import time
import uuid
from pathlib import Path

from drills.desktop.__main__ import TCG, run

# No compiler, no pip, and nothing that only the package needs but bubblewrap, which GNOME brings.
PACKAGES = (
    *("linux-image-amd64", "systemd-sysv", "udev", "dbus", "polkitd", "libpam-systemd", "apparmor"),
    *("iproute2", "procps", "python3", "bubblewrap"),
)
HOSTNAME = "lab-pc"
CPU = "SandyBridge,check=off"  # on the "max" of QEMU 7.2 without AVX2, apt meets an illegal instruction
FILES = {
    "etc/hostname": f"{HOSTNAME}\n",
    "etc/fstab": "/dev/vda / ext4 defaults 0 0\n/dev/vdb /media ext4 ro 0 0\n",
    "etc/systemd/network/wired.network": "[Match]\nType=ether\n[Network]\nDHCP=ipv4\nIPv6AcceptRA=no\n",
    "etc/systemd/system/drill.service": """[Unit]
After=multi-user.target
[Service]
ExecStart=sh /usr/local/lib/drill
StandardInput=tty
TTYPath=/dev/ttyS1
""",
    "usr/local/lib/drill": """stty raw -echo
echo ready
while read -r line; do
    echo "$line" | base64 -d >/run/drill
    sh /run/drill >/run/drill.out 2>&1 </dev/null
    echo "$? $(base64 -w0 /run/drill.out)"
done
""",
}
MOST_SECONDS = 1200


def build(suite: str, folder: Path, package: Path | None = None) -> None:
    if (folder / "disk").exists():
        return
    folder.mkdir(exist_ok=True)
    if not (root := folder / "root").exists():
        ubuntus = () if suite == "bookworm" else ("apparmor-profiles",)  # for its profile of bubblewrap
        run("mmdebstrap", f"--include={','.join(PACKAGES + ubuntus)}", suite, root)
    for name, text in FILES.items():
        (root / name).write_text(text)
    if package:  # which takes minutes under emulation
        shutil.copy(package, root / "tmp/tidepool.deb")
        run("chroot", root, "env", "-u", "TMPDIR", "dpkg", "--install", "/tmp/tidepool.deb")
    run("systemctl", f"--root={root}", "--quiet", "enable", "systemd-networkd")
    for name in ("vmlinuz", "initrd.img"):
        shutil.copy(root / name, folder)
    run("mke2fs", "-q", "-F", "-t", "ext4", "-d", root, folder / "disk.new", "20G")
    (folder / "disk.new").rename(folder / "disk")
    shutil.rmtree(root)


class Machine:
    """`serial` tells one computer from another. Unless it is to `keep` them, writes are thrown away."""

    def __init__(self, folder: Path, disk: Path, media: Path, serial: int, *, keep: bool) -> None:
        ours, its = socket.socketpair()
        command = [
            *("qemu-system-x86_64", "-machine", "q35", "-accel", TCG, "-cpu", CPU, "-m", "3G"),
            *("-display", "none", "-no-reboot", "-uuid", str(uuid.UUID(int=serial))),
            *("-nic", f"user,model=virtio-net-pci,ipv6=off,mac=52:54:00:00:00:{serial:02x}"),
            *("-kernel", f"{folder}/vmlinuz", "-initrd", f"{folder}/initrd.img"),
            *("-append", "root=/dev/vda console=ttyS0 panic=-1 systemd.wants=drill.service"),
            *(
                "-drive",
                f"file={disk},format=raw,if=virtio,snapshot={'off' if keep else 'on'}",
                "-drive",
                f"file={media},format=raw,if=virtio,readonly=on",
            ),
            *("-serial", f"file:{folder}/console.log"),
            *("-chardev", f"socket,id=shell,fd={its.fileno()}", "-serial", "chardev:shell"),
        ]
        with its:
            self._qemu = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                pass_fds=[its.fileno()],
                env={"TMPDIR": str(disk.parent), "PATH": os.defpath},
            )
        ours.settimeout(MOST_SECONDS)
        self._line, self._answers = ours, ours.makefile("rb")
        began = time.monotonic()
        while not (line := self._answers.readline()).endswith(b"ready\n"):
            assert line, f"It did not boot: see {folder}/console.log"
        self.boot_seconds = time.monotonic() - began

    def sh(self, command: str, check: bool = True) -> str:
        self._line.sendall(base64.b64encode(command.encode()) + b"\n")
        code, _, encoded = self._answers.readline().partition(b" ")
        output = base64.b64decode(encoded).decode(errors="replace").strip()
        assert code == b"0" or not check, f"{command}\n{output}"
        return output

    def shut_down(self) -> None:
        self._line.sendall(base64.b64encode(b"systemctl poweroff") + b"\n")
        self._qemu.wait(MOST_SECONDS)

    def cut_power(self) -> None:
        self._qemu.kill()
        self._qemu.wait()
