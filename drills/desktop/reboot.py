"""The scene in which systemd really restarts, suspends and reboots the host's service.

A stand-in takes the agent's place in the real units, since a pool is too slow under emulation. It asks why
it is stopped, and for more time, with the agent's own code.
"""

import time
from pathlib import Path

from drills.desktop.system import HOST, say, sh, until, write

UNITS = Path("/etc/systemd/system")
STOPS = Path(HOST, "stops")
STAND_IN = f"""
import signal, time
from pathlib import Path
from tidepool.host.going import why_stopping
from tidepool.node.service import ask_systemd_for_time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
(output := Path("{HOST}/data/work/run-1/stdout")).parent.mkdir(parents=True, exist_ok=True)
output.touch()
signal.sigwait([signal.SIGTERM])
going = why_stopping(Path("{HOST}"))
for _ in range(20):
    ask_systemd_for_time(10)
    time.sleep(1)
output.unlink()
with open("{STOPS}", "a") as file:
    print(going, file=file)
"""


def reboot() -> None:
    """The agent learns why it is stopped, and is given twice its unit's own limit."""
    if STOPS.exists():
        say(f"It was stopped for: {STOPS.read_text().split()}")
        assert STOPS.read_text().split() == ["restart", "stop", "reboot"]
        return
    sh(f"useradd --system --user-group tidepool; cp /opt/src/tidepool/node/units/tidepool-[hs][ol]* {UNITS}")
    write("/srv/stand_in.py", STAND_IN)
    for unit, settings in {
        "tidepool-host": "ExecStart=\nExecStart=/opt/venv/bin/python /srv/stand_in.py\nTimeoutStopSec=10",
        "systemd-suspend": f"ExecStart=\nExecStart=cp {STOPS} /srv/before_sleep",
        "drill": "ExecStopPost=",
    }.items():
        write(f"/run/systemd/system/{unit}.service.d/drill.conf", f"[Service]\n{settings}\n")
    sh("systemctl daemon-reload; systemctl enable --now tidepool-host")
    for command in ("restart tidepool-host", "start suspend.target", "disable tidepool-host"):
        until(Path(HOST, "data/work/run-1/stdout").exists)
        sh(f"systemctl {command}")
        say(f"After {command}: {STOPS.read_text().split()}")
    assert Path("/srv/before_sleep").read_text().split() == ["restart", "stop"]
    sh("systemctl reboot")
    time.sleep(3600)
