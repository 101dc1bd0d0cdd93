"""A lab's master image is made and cloned. The clone is upgraded under a job, imaged again, and cleaned."""

import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from drills.desktop.__main__ import run
from drills.desktop.system import CHAIN, HOST, say
from drills.package.machine import HOSTNAME, MOST_SECONDS, Machine
from drills.package.pool import Pool

MASTER, CLONE = 1, 2  # serial numbers
STEPS = 180
MOST_LOST_SECONDS = 10.0
UBUNTUS_PROFILE = "/usr/share/apparmor/extra-profiles/bwrap-userns-restrict"
JOURNAL = "journalctl --no-pager -o cat -b -u"


class Life:
    def __init__(self, system: Path, work: Path, pool: Pool) -> None:
        self._system, self._work, self._pool = system, work, pool
        self.machine: Machine | None = None
        self._name = HOSTNAME

    def play(self) -> None:
        self._make_master()
        self._boot_clone()
        job = self._upgrade_under_a_job()
        self._image_again(job)
        self._remove()

    def sh(self, command: str, check: bool = True) -> str:
        assert self.machine
        return self.machine.sh(command, check)

    def _boot(self, name: str, serial: int) -> None:
        self.machine = Machine(
            self._system, self._work / "image", self._work / "media", serial, keep=serial == MASTER
        )
        say(f"The {name} booted in {self.machine.boot_seconds:.0f} s.")

    def _hosts(self, *flags: str) -> dict[str, Any]:
        return {each["name"]: each for each in self._pool.json("hosts", "--lab", "library", *flags)}

    def _ready(self) -> list[str]:
        return [name for name, each in self._hosts().items() if each["state"] == "ready"]

    def _install(self, revision: int) -> None:
        began = time.monotonic()
        said = self.sh(
            f"DEBIAN_FRONTEND=noninteractive apt-get install -y /media/tidepool_*-{revision}_*.deb"
        )
        say(f"{said.splitlines()[-1]} apt took {time.monotonic() - began:.0f} s.")

    def _make_master(self) -> None:
        """The worst case: it has joined, so its image has its key."""
        run("cp", "--sparse=always", self._system / "disk", self._work / "image")
        self._boot("master", MASTER)
        say(
            self.sh(
                "! command -v cc pip && . /etc/os-release && echo $PRETTY_NAME, $(uname -r), $(python3 -V)"
            )
        )
        if self.sh(f"ls {UBUNTUS_PROFILE}", check=False) == UBUNTUS_PROFILE:
            self.sh(f"cp {UBUNTUS_PROFILE} /etc/apparmor.d && systemctl reload apparmor")
            assert "unpriv_bwrap" in self.sh("bwrap --bind / / cat /proc/self/attr/current")
            say("Its bubblewrap is confined as Ubuntu's is.")
        self._install(0)
        assert self.sh("systemctl is-active 'tidepool-*'; ls /var/lib/tidepool 2>/dev/null", False) == ""
        self.sh(f"echo {self._pool.token('library')} >/etc/tidepool/token")
        self.sh("""echo 'FLAGS="--always --label desk"' >>/etc/tidepool/join.conf""")
        self.sh("systemctl start tidepool-join")
        until(lambda: self._ready() == [HOSTNAME])
        assert "snapshots" in self._hosts()[HOSTNAME]["offer"]["features"]
        agent = "/proc/$(systemctl show --value -p MainPID tidepool-host)"
        profile = self.sh(f"cat {agent}/attr/current")
        assert profile.startswith("tidepool") == bool(self.sh("ls /etc/apparmor.d/abi | grep 4.0", False))
        say(f"It joined, and takes snapshots. Its AppArmor profile: {profile}.")
        assert self.machine
        self.machine.shut_down()

    def _boot_clone(self) -> None:
        self._pool.stop("broker")
        self._boot("clone", CLONE)
        until(lambda: "Failed with result" in self.sh(f"{JOURNAL} tidepool-join"))
        self.sh(f"! systemctl is-active tidepool-host && ! test -e {HOST}/credentials/node.pem")
        self._pool.start("broker")
        until(self._ready)
        [self._name] = self._ready()
        assert self._name.startswith(f"{HOSTNAME}-") and self._hosts()[HOSTNAME]["enrolment"] == 0
        say(
            f"It joined once the pool was back, and left the master its name.\n{self._pool.tidepool('hosts')}"
        )

    def _upgrade_under_a_job(self) -> str:
        pool = self._pool
        (self._work / "chain.py").write_text(CHAIN.replace("STEPS", str(STEPS)).replace("PAUSE", "1"))
        flags = ("--label=desk", "--memory=200MB", "--disk=200MB", "--checkpoint-every=1h", "-i", "chain.py")
        job = pool.tidepool("submit", *flags, "--", "python3", "chain.py")
        until(lambda: pool.json("status", job)["at_risk_seconds"] > 2 * MOST_LOST_SECONDS)
        saved = pool.json("status", job)["saved_checkpoint"]
        assert self._name in self._hosts("--outdated")
        self._install(1)
        until(lambda: pool.json("status", job)["epoch"] == 2)
        first, second = pool.json("history", job)["instances"]
        say(f"{pool.tidepool('history', job)}\nThe upgrade lost {first['unsaved_seconds']:.1f} s of work.")
        assert second["resumed_from"] > saved and first["unsaved_seconds"] < MOST_LOST_SECONDS
        assert list(self._hosts("--outdated")) == [HOSTNAME]
        return job

    def _image_again(self, job: str) -> None:
        pool = self._pool
        assert self.machine
        self.machine.cut_power()
        self._boot("clone, imaged again,", CLONE)
        until(lambda: self._hosts()[self._name]["enrolment"] and self._ready())
        assert self._ready() == [self._name] and len(self._hosts()) == 2
        pool.tidepool("wait", job, "--timeout", f"{MOST_SECONDS}s")
        say(f"It has its name again.\n{pool.tidepool('history', job)}")
        program = CHAIN.replace("STEPS", str(STEPS)).replace("PAUSE", "0")
        assert (
            pool.tidepool("logs", job)
            == subprocess.check_output([sys.executable, "-c", program], text=True).strip()
        )
        say(f"The job's {STEPS} lines are those of an undisturbed run.")

    def _remove(self) -> None:
        self.sh("test -d /sys/fs/bpf/tidepool && apt-get remove -y tidepool")
        until(lambda: not self._ready())
        self.sh(f"test -e {HOST}/credentials/node.key -a -e /etc/tidepool/token -a ! -e /usr/lib/tidepool")
        self.sh("! pgrep -u tidepool && ! grep -E 'hidepid|resgid' /proc/mounts")
        self.sh("! test -e /sys/fs/bpf/tidepool")
        enrolment = self._hosts()[self._name]["enrolment"]
        self._install(1)
        until(self._ready)
        assert self._hosts()[self._name]["enrolment"] == enrolment
        say("Removed, it stopped and kept its folder. Installed again, it went on as the same host.")
        self.sh(f"tidepool host leave {HOST} --yes && ! systemctl is-enabled tidepool-join tidepool-host")
        self.sh("systemctl enable --now tidepool-join")
        until(lambda: self._hosts()[self._name]["enrolment"] > enrolment and self._ready())
        say("Once it had left, it came back only when told to.")
        self.sh("apt-get purge -y tidepool")
        for search in (
            "find / -xdev -name '*tidepool*'",
            "grep tidepool /etc/passwd /etc/group /sys/kernel/security/apparmor/profiles",
            "grep -E 'hidepid|resgid' /proc/mounts",
            "systemctl --failed | grep tidepool",
        ):
            assert not (left := self.sh(search, check=False)), left
        say("Purged, it left no file, user, profile or option of a mount.")


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + MOST_SECONDS / 2
    while not condition():
        assert time.monotonic() < deadline, "It took too long."
        time.sleep(3)
