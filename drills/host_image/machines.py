"""Emulated machines that start from the host's image. Nobody can log in to them."""

import os
import re
import shutil
import signal
import subprocess
import uuid
from pathlib import Path

from drills.desktop.__main__ import TCG, run
from drills.package.machine import CPU
from tidepool import process_tree
from tidepool.image.host import DATA_PARTITION

MEMORY_MB = 2500
FIRMWARE = Path("/usr/share/OVMF")
_LOGINCTL = """#!/bin/sh
[ "$1" = list-sessions ] && echo '2 1000 ada seat0' || cat "$(dirname "$0")/session"
"""
_CHRT = '#!/bin/sh\nshift 2\nexec "$@"\n'  # at idle priority, the other machines would starve it


class Emulated:
    def __init__(self, command: list[str], log: Path, environment: dict[str, str] | None = None) -> None:
        self.log = log
        with log.open("w") as output:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=os.environ | (environment or {}),
                process_group=0,
            )

    def has_said(self, text: str) -> bool:
        return text in self.log.read_text(errors="replace")

    def cut_power(self) -> None:
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


def computer(log: Path, serial: int | None, *devices: str, nic: str = "") -> Emulated:
    """Without `serial`, it has the numbers that QEMU gives to every machine."""
    own = ["-uuid", str(uuid.UUID(int=serial))] if serial else []
    nic += f",mac=52:54:00:00:00:{serial:02x}" if serial else ""
    command = [
        *("qemu-system-x86_64", "-nodefaults", "-display", "none", "-machine", "q35", "-accel", TCG),
        *("-cpu", CPU, "-m", str(MEMORY_MB), "-serial", "stdio", "-nic", f"user,model=e1000,ipv6=off{nic}"),
    ]
    return Emulated([*command, *own, *devices], log)


def secure_boot(variables: Path) -> tuple[str, ...]:
    """UEFI with Microsoft's keys, as Hyper-V has."""
    shutil.copy(FIRMWARE / "OVMF_VARS_4M.ms.fd", variables)
    return (
        *("-drive", f"if=pflash,format=raw,readonly=on,file={FIRMWARE}/OVMF_CODE_4M.ms.fd"),
        *("-drive", f"if=pflash,format=raw,file={variables}"),
        *("-machine", "smm=on", "-global", "driver=cfi.pflash01,property=secure,value=on"),
    )


def erase(disk: Path) -> tuple[str, ...]:
    """A lab PC's: its own system, and an empty partition for ours."""
    disk.unlink(missing_ok=True)
    run("truncate", "--size=20G", disk)
    table = f"start=1MiB,size=8MiB,type=L\ntype={DATA_PARTITION}\n"
    subprocess.run(["sfdisk", "--quiet", "--label=gpt", disk], input=table.encode(), check=True)
    return "-drive", f"file={disk},format=raw"


class Desktop(Emulated):
    """Runs the script that comes with the image. Its logind and its count of free memory are stand-ins."""

    def __init__(self, image: Path, folder: Path, serial: int) -> None:
        self._folder = folder
        folder.mkdir(exist_ok=True)
        if not (disk := folder / "host.qcow2").exists():
            shutil.copy(image / disk.name, disk)
        for name, script in (("loginctl", _LOGINCTL), ("chrt", _CHRT)):
            (folder / name).write_text(script)
            (folder / name).chmod(0o755)
        self.set(is_locked=True)
        environment = {
            "PATH": f"{folder}:{os.environ['PATH']}",
            "MACHINE": f"-accel {TCG} -cpu {CPU}",
            "MEMINFO": str(folder / "meminfo"),
            "UUID": str(uuid.UUID(int=serial)),
            "CORES": "1",
            "MEMORY_MB": str(MEMORY_MB),
            "SETTLE_SECONDS": "5",
        }
        super().__init__(["bash", str(image / "lend"), str(disk)], folder / "log", environment)

    def set(self, *, is_locked: bool, free_mb: int = 5000) -> None:
        session = f"Class=user\nState=active\nIdleHint=no\nLockedHint={'yes' if is_locked else 'no'}\n"
        memory = f"MemTotal: {8000 << 10} kB\nMemAvailable: {free_mb << 10} kB\n"
        for name, text in (("session", session), ("meminfo", memory)):
            (self._folder / "new").write_text(text)
            (self._folder / "new").rename(self._folder / name)

    def guest_mb(self) -> int:
        """What the guest's memory takes of this machine's. The emulator's own translations are left out."""
        for pid in process_tree.tree(self.process.pid):
            mappings = re.findall(
                r"\nSize: +(\d+).*?\nRss: +(\d+)", process_tree.read(f"/proc/{pid}/smaps"), re.S
            )
            for size, resident in mappings:
                if int(size) > (MEMORY_MB - 100) << 10:
                    return int(resident) >> 10
        return 0
