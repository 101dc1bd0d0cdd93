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
from tidepool.process_tree import read_fields

CAMPUS = "north"
REPORT_SECONDS = 10.0


def prepare(kit: Path, address: str) -> None:
    tidepool("init", str(kit), _listen(address), f"--advertise={address}", "--campus", CAMPUS)


def serve(kit: Path, folder: Path, address: str) -> None:
    shutil.copytree(kit, folder / "broker")
    with _running("broker", folder / "broker") as broker:
        token = _token(kit, "site")
        tidepool("site", "join", str(folder / "site"), token, _listen(address), f"--advertise={address}")
        with _running("site", folder / "site"):
            broker.wait()


def lend(kit: Path, folder: Path, lab: str, flags: Sequence[str]) -> None:
    """Prints the agent's CPU seconds, the bytes that it writes and the seconds stolen, as they grow."""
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
                "written": _written(agent.pid),
            }
            print(json.dumps(sample), flush=True)
            time.sleep(REPORT_SECONDS)


def _listen(address: str) -> str:
    host, _, port = address.rpartition(":")
    return f"--listen={host if host.startswith('127.') else '0.0.0.0'}:{port}"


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


def _written(pid: int) -> int:
    return int(read_fields(f"/proc/{pid}/io")["write_bytes"])
