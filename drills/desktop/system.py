"""What the scenes share: commands, waiting, and a pool of services."""

import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

HOME = "/var/lib/tidepool"
HOST = f"{HOME}/host"
ADMIN = f"TIDEPOOL_CONFIG={HOME}/broker/admin.toml tidepool"
CHAIN = """
import hashlib, time
state = bytearray(8 << 20)
for step in range(STEPS):
    digest = hashlib.sha256(state[:4096] + state[(step - 1) * 4096 :][:4096]).digest()
    state[:32] = state[step * 4096 : step * 4096 + 32] = digest
    print(step, digest.hex(), flush=True)
    time.sleep(PAUSE)
"""
_began = time.monotonic()


def say(text: str) -> None:
    print(f"{time.monotonic() - _began:5.0f} s  {text}")


def sh(command: str, check: bool = True) -> str:
    done = subprocess.run(command, shell=True, capture_output=True, text=True, check=False)
    assert not (check and done.returncode), f"{command}\n{done.stdout}{done.stderr}"
    return done.stdout.strip()


def until(condition: Callable[[], object], seconds: float = 600) -> float:
    began = time.monotonic()
    while not condition():
        assert time.monotonic() < began + seconds, sh(
            f"journalctl -n 60; tail /srv/pool/nodes/*/node.log; {ADMIN} status 1", False
        )
        time.sleep(2)
    return time.monotonic() - began


def write(path: str, text: str) -> None:
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text)


def deploy() -> str:
    """By the commands of docs/deploy.md. Returns the administrator's command."""
    admin = ADMIN
    sh(f"tidepool init {HOME}/broker --listen 127.0.0.1:7700 --campus north --name broker --service")
    until(lambda: sh(f"{admin} pool", check=False))
    site, host = (sh(f"{admin} token {role} --campus north") for role in ("site", "host --lab one"))
    sh(f"tidepool site join {HOME}/site {site} --listen 127.0.0.1:7710 --name site --service")
    sh(f"tidepool host join {HOST} {host} --name desk --always --service")
    until(lambda: "ready" in sh(f"{admin} hosts"))
    say("A broker, a controller and a host run as services.")
    return admin


def doctor(subject: str) -> str:
    report = sh(f"runuser -u tidepool -- tidepool doctor {HOST}", check=False)
    return "".join(re.findall(rf"^\w+ +{subject} .*(?:\n .*)*", report, re.MULTILINE))


def restart_host() -> None:
    served = "journalctl -u tidepool-host | grep -c 'Served by'"
    before = int(sh(served))
    sh("systemctl restart tidepool-host")
    until(lambda: int(sh(served)) > before)
