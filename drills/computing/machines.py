"""A pool on separate machines, deployed as docs/deploy.md says, with every setting at its default."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from drills.computing.measure import tidepool
from drills.computing.steal import StealMeter

CAMPUS = "north"
REPORT_SECONDS = 10.0
_SECTOR_BYTES = 512


def prepare(kit: Path, address: str) -> None:
    listen = f"0.0.0.0:{address.rpartition(':')[2]}"
    tidepool("init", str(kit), f"--listen={listen}", f"--advertise={address}", "--campus", CAMPUS)


def serve(kit: Path, folder: Path, address: str) -> None:
    shutil.copytree(kit, folder / "broker")
    with _running("broker", folder / "broker") as broker:
        listen = f"0.0.0.0:{address.rpartition(':')[2]}"
        token = _token(kit, "site")
        tidepool("site", "join", str(folder / "site"), token, f"--listen={listen}", f"--advertise={address}")
        with _running("site", folder / "site"):
            broker.wait()


def lend(kit: Path, folder: Path, lab: str, flags: Sequence[str]) -> None:
    """Prints the agent's CPU seconds, the seconds stolen and the bytes written to disks, as they grow."""
    token = _token(kit, "host", "--lab", lab)
    tidepool(
        "host",
        "join",
        str(folder),
        token,
        f"--name={lab}-host",
        f"--label={lab}",
        "--always",
        "--vms=off",
        *flags,
    )
    steal = StealMeter()
    with _running("host", folder) as agent:
        while agent.poll() is None:
            sample = {
                "host": f"{lab}-host",
                "at": time.time(),
                "agent_cpu": _cpu_seconds(agent.pid),
                "stolen": steal.seconds(),
                "written": _written(),
            }
            print(json.dumps(sample), flush=True)
            time.sleep(REPORT_SECONDS)


def _token(kit: Path, *arguments: str) -> str:
    os.environ["TIDEPOOL_CONFIG"] = str(kit / "admin.toml")
    return tidepool("token", *arguments, "--campus", CAMPUS).strip()


@contextmanager
def _running(role: str, folder: Path) -> Iterator[subprocess.Popen[bytes]]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with subprocess.Popen(["tidepool", role, "run", folder]) as node:
        try:
            yield node
        finally:
            node.terminate()


def _cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _written() -> int:
    disks = (device.parent / "stat" for device in Path("/sys/block").glob("*/device"))
    return _SECTOR_BYTES * sum(int(stat.read_text().split()[6]) for stat in disks)
