"""`python -m drills.desktop SCENE FOLDER`, as root: boots the desktop and plays a scene of `scenes.py` in it.

The first run builds it in FOLDER, from Debian's archive and PyPI. It has no network, its disk is thrown
away after each run, and this machine's own KVM is never used.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import click

from drills.desktop.scenes import PASSED, SCENES
from tidepool.checkpoint.capture.building import library
from tidepool.engine.building import program
from tidepool.image.build import build_image
from tidepool.node.version import VERSION

CHECKOUT = Path(__file__).parents[2]
PACKAGES = (
    *("linux-image-amd64", "systemd-sysv", "dbus", "dbus-user-session", "polkitd", "libpam-systemd"),
    *("gdm3", "gnome-session", "python3-venv", "bubblewrap", "qemu-system-x86"),
)
FILES = {
    "etc/systemd/system/drill.service": """[Unit]
After=multi-user.target
[Service]
ExecStart=sh -c 'tar -xf /dev/vdb -C /opt && exec /opt/venv/bin/python -u -m drills.desktop.scenes'
ExecStopPost=systemctl poweroff --force
StandardOutput=file:/dev/ttyS1
""",
    "opt/venv/lib/python3.13/site-packages/checkout.pth": "/opt\n/opt/src\n",
    "usr/local/bin/tidepool": "#!/opt/venv/bin/python\nfrom tidepool.__main__ import main\nmain()\n",
    "etc/fstab": "/dev/vda / ext4 defaults 0 0\n",
}
WITH_GNOME = ("sleep", "shared")
MOST_SECONDS = 3600
TCG = "tcg,thread=single"  # with more, QEMU 7.2 makes Linux 6.12 panic
CPU = "max,avx2=off"  # QEMU 7.2 gets a gather of AVX2 wrong, which crashes numpy's `argsort`


def build(folder: Path) -> None:
    root = folder / "root"
    shutil.rmtree(root, ignore_errors=True)
    run("mmdebstrap", f"--include={','.join(PACKAGES)}", "trixie", root)
    make_venv(root)
    for name, text in FILES.items():
        (root / name).write_text(text)
    (root / "usr/local/bin/tidepool").chmod(0o755)
    build_image(root / "opt/image")
    for name in ("vmlinuz", "initrd.img"):
        shutil.copy(root / name, folder)
    run("mke2fs", "-q", "-F", "-t", "ext4", "-d", root, folder / "disk.new", "40G")
    (folder / "disk.new").rename(folder / "disk")
    shutil.rmtree(root)


def make_venv(root: Path) -> None:
    run("chroot", root, "/usr/bin/python3", "-m", "venv", "/opt/venv")
    shutil.copy(CHECKOUT / "requirements.txt", root / "opt")
    (root / "etc/ssl/certs").mkdir(parents=True, exist_ok=True)
    trusted = shutil.copy(
        "/etc/ssl/certs/ca-certificates.crt", root / "etc/ssl/certs"
    )  # as this machine does
    pip = ("/opt/venv/bin/pip", "install", "--quiet", f"--cert=/{Path(trusted).relative_to(root)}")
    run("chroot", root, "env", "-i", *pip, "--requirement", "/opt/requirements.txt")


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True)


@click.command()
@click.argument("scene", type=click.Choice(SCENES))
@click.argument("folder", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
def main(scene: str, folder: Path) -> None:
    if not (folder / "disk").exists():
        folder.mkdir(parents=True, exist_ok=True)
        build(folder)
    program(), library()  # the desktop has no compiler
    options = f"root=/dev/vda console=ttyS0 panic=-1 systemd.wants=drill.service gnome.is_vm=0 scene={scene}"
    options += f" version={VERSION}"  # since a controller refuses a host that seems too old
    with tempfile.NamedTemporaryFile(dir=folder) as code:
        run("tar", "-cf", code.name, "-C", CHECKOUT, "--exclude=__pycache__", "src", "drills")
        command = [
            *("timeout", str(MOST_SECONDS), "qemu-system-x86_64", "-machine", "q35", "-accel", TCG),
            *("-cpu", CPU, "-smp", "4", "-m", "6G", "-nic", "none", "-display", "none"),
            *(() if scene == "reboot" else ("-no-reboot",)),
            *("-kernel", f"{folder}/vmlinuz", "-initrd", f"{folder}/initrd.img"),
            *("-append", options if scene in WITH_GNOME else f"{options} systemd.mask=gdm.service"),
            *("-drive", f"file={folder}/disk,format=raw,if=virtio,snapshot=on"),
            *("-drive", f"file={code.name},format=raw,if=virtio,readonly=on"),
            *("-serial", f"file:{folder}/{scene}-console.log", "-serial", "stdio"),
        ]
        environment, passed = os.environ | {"TMPDIR": str(folder)}, False
        with subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, env=environment
        ) as qemu:
            for line in qemu.stdout or ():
                print(text := line.decode(errors="replace").rstrip(), flush=True)
                passed |= text == PASSED
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
