"""The scene in which systemd really restarts, suspends and reboots a host with a job."""

import time
from pathlib import Path

from drills.desktop.service import add_hosts, field
from drills.desktop.system import ADMIN, HOST, deploy, say, sh, until, write

JOB = "1"
PRINTED = Path("/srv/printed")  # a second name for the instance's file of output, which outlasts it
PROGRAM = "import os, time\nwhile True:\n    print(os.urandom(8).hex(), flush=True)\n    time.sleep(0.5)\n"


def reboot() -> None:
    """No step is repeated, and the agent is given more time than its unit's own."""
    if PRINTED.exists():
        until(lambda: sh(f"{ADMIN} status {JOB}", check=False))
        _check("A reboot", "Stopping for a reboot")
        return
    admin = f"cd /srv; {deploy('--label desk')}"
    write("/srv/steps.py", PROGRAM)
    sh(f"{admin} submit --label desk --memory 100MB --disk 1GB -i steps.py -- python3 steps.py")
    until(lambda: field(admin, JOB, "state") == "running")
    add_hosts(admin)
    until(lambda: field(admin, JOB, "saved_checkpoint") not in ("0", "None"))
    for name in ("host2", "host3"):
        sh(f"systemctl enable tidepool-{name}")
    write(
        "/run/systemd/system/systemd-suspend.service.d/a.conf", "[Service]\nExecStart=\nExecStart=sleep 3\n"
    )
    write("/run/systemd/system/drill.service.d/a.conf", "[Service]\nExecStopPost=\n")
    write("/run/systemd/system/tidepool-host.service.d/a.conf", "[Service]\nTimeoutStopSec=2\n")
    sh("systemctl daemon-reload")
    for what, command, why in (
        ("A restart", "systemctl restart tidepool-host", "Stopping for a restart"),
        ("A suspend", "systemctl start suspend.target", "Stopping"),
        ("", "systemctl reboot", ""),
    ):
        time.sleep(10)
        PRINTED.unlink(missing_ok=True)
        sh(f"ln {HOST}/data/work/*/stdout {PRINTED}")
        write("/srv/epoch", field(admin, JOB, "epoch"))
        sh(command)
        _check(what, why) if what else time.sleep(3600)


def _check(what: str, why: str) -> None:
    until(lambda: field(ADMIN, JOB, "epoch") != Path("/srv/epoch").read_text())
    until(lambda: field(ADMIN, JOB, "state") == "running")
    sh(f"{ADMIN} save {JOB}")
    log = sh("journalctl -u tidepool-host -o short-monotonic | grep -E 'Stopp|wrote|imed out' | tail -n 5")
    say(f"{log}\n{sh(f'{ADMIN} history {JOB}')}")
    assert why in log and "wrote checkpoint" in log
    assert set(PRINTED.read_text().split()) <= set(sh(f"{ADMIN} logs {JOB}").split())
    say(f"{what} repeated no step.")
