"""What machines that start from the host's image go through, beside a pool that runs natively."""

import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NamedTuple

from drills.desktop.system import say
from drills.host_image import privacy
from drills.host_image.machines import Desktop, Emulated, computer, erase, secure_boot
from drills.package.life import until
from drills.package.machine import HOSTNAME, Machine
from drills.package.pool import ADDRESS, Pool
from tidepool.image.build import OWN_FILES

# Its state is in its memory alone, unless it is asked to save and exit.
CHAIN = """
import hashlib, os, pickle, sys, time
steps, pause, megabytes = int(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3])
ballast, saves = bytearray(b"x") * (megabytes << 20), "TIDEPOOL_DUE" in os.environ and sys.argv[4] == "exit"
first, digest = pickle.load(open("state", "rb")) if os.path.exists("state") else (0, b"")
for step in range(first, steps):
    if saves and step > first and os.path.exists(os.environ["TIDEPOOL_DUE"]):
        with open("state", "wb") as file:
            pickle.dump((step, digest), file)
        sys.exit(85)
    digest = hashlib.sha256(digest + ballast[step::4096][:64]).digest()
    print(step, digest.hex(), flush=True)
    time.sleep(pause)
"""


class Campus:
    def __init__(self, images: Path, work: Path, pool: Pool) -> None:
        self.images, self.work, self.pool = images, work, pool
        self.machines: list[Emulated | Machine] = []
        self._web: ThreadingHTTPServer | None = None
        self._drained: set[str] = set()
        (work / "chain.py").write_text(CHAIN)

    def switch_off(self) -> None:
        for machine in self.machines:
            machine.cut_power()
        if self._web:
            self._web.shutdown()
            self._web.server_close()

    def renew(self, kind: str, *flags: str) -> None:
        began = time.monotonic()
        self.pool.tidepool("image", "renew", str(self.images / kind), *flags)
        say(f"The {kind} image got a new token in {time.monotonic() - began:.1f} s.")

    def give_lab(self, kind: str, lab: str, *flags: str) -> None:
        self.renew(kind, "--campus=north", f"--lab={lab}", "--flags=--label desk", *flags)

    def desktop(self, serial: int) -> Desktop:
        self.machines.append(
            desktop := Desktop(self.images / "qcow2", self.work / f"desktop{serial}", serial)
        )
        return desktop

    def netboot(self, serial: int | None, *disk: str, image: str = "netboot") -> Emulated:
        if not self._web:
            files = partial(SimpleHTTPRequestHandler, directory=str(self.images))
            self._web = ThreadingHTTPServer((ADDRESS, 8000), files)
            threading.Thread(target=self._web.serve_forever, daemon=True).start()
        log, nic = (
            self.work / f"{len(self.machines)}.log",
            f",bootfile=http://{ADDRESS}:8000/{image}/boot.ipxe",
        )
        self.machines.append(machine := computer(log, serial, "-boot", "n", *disk, nic=nic))
        return machine

    def native(self, name: str) -> Machine:
        """A stock Debian with the package, which has begun to join."""
        subprocess.run(["mke2fs", "-q", "-t", "ext4", media := self.work / "media", "8M"], check=True)
        machine = Machine(self.images / name, self.images / name / "disk", media, 3, keep=False)
        self.machines.append(machine)
        machine.sh(f"echo {self.pool.token('library')} >/etc/tidepool/token")
        machine.sh("""echo 'FLAGS="--always --label desk --cores 2 --slots 2"' >>/etc/tidepool/join.conf""")
        machine.sh("systemctl start tidepool-join")
        return machine

    def hosts(self, lab: str) -> dict[str, Any]:
        return {each["name"]: each for each in self.pool.json("hosts") if each["lab"] == lab}

    def ready(self, lab: str) -> str:
        """Waits for the lab's one host that is."""

        def names() -> list[str]:
            return [name for name, each in self.hosts(lab).items() if each["state"] == "ready"]

        until(names)
        [name] = names()
        return name

    def submit(self, *flags: str, checkpoint: str = "snapshot", megabytes: int = 1, steps: int = 200) -> str:
        needs = (f"--memory={megabytes + 200}MB", "--disk=200MB", "--checkpoint-every=20s", "-i", "chain.py")
        command = ("python3", "chain.py", str(steps), "1", str(megabytes), checkpoint)
        return self.pool.tidepool("submit", *needs, f"--checkpoint={checkpoint}", *flags, "--", *command)

    def status(self, job: str) -> Any:
        return self.pool.json("status", job)

    def wait_until(self, job: str, field: str, value: str) -> None:
        until(lambda: self.status(job)[field] == value)

    def drain(self, *labs: str) -> None:
        """And no others."""
        for lab in sorted(self._drained - set(labs)):
            self.pool.tidepool("undrain", lab)
        for lab in labs:
            self.pool.tidepool("drain", lab)
        self._drained = set(labs)

    def saved_on(self, job: str, *hosts: str) -> None:
        """Waits until one of them has run it, and saved more of its output."""
        until(lambda: self.status(job)["host"] in hosts)
        before = self.status(job)["output_bytes"]
        until(lambda: self.status(job)["output_bytes"] > before)
        assert self.status(job)["state"] == "running" and self.status(job)["host"] in hosts

    def ends_exactly(self, job: str, *hosts: str) -> None:
        self.pool.tidepool("wait", job, "--timeout=20m")
        command = [sys.executable, "-c", CHAIN, self.status(job)["command"][2], "0", "1", "snapshot"]
        assert self.pool.tidepool("logs", job) == subprocess.check_output(command, text=True).strip()
        last = self.pool.json("history", job)["instances"][-1]
        assert self.status(job)["host"] in hosts and last["resumed_from"]
        say(f"Job {job}'s lines are those of an undisturbed run.\n{self.pool.tidepool('history', job)}")


def power(campus: Campus) -> None:
    """Snapshots come from a native host to a guest and to a netbooted host, and go back as those lose power.

    That host is emulated too, since no emulated CPU's snapshot resumes on one with other registers.
    """
    pool, work = campus.pool, campus.work
    campus.give_lab("qcow2", "guests")
    campus.give_lab("netboot", "pcs")
    machines = {"guests": campus.desktop(1), "pcs": campus.netboot(2, *erase(work / "disk"))}
    campus.native("native")
    names = [campus.ready(lab) for lab in machines]
    campus.ready("library")
    say(f"All have joined.\n{pool.tidepool('hosts')}")

    campus.drain(*machines)
    jobs = [campus.submit("--label=desk") for _ in machines]
    for job in jobs:
        campus.saved_on(job, HOSTNAME)
    campus.drain("library")
    for job in jobs:
        campus.saved_on(job, *names)
    assert {campus.status(job)["host"] for job in jobs} == set(names)
    campus.drain()
    for machine in machines.values():
        machine.cut_power()
    say("Each went on from the native host's snapshot, and saved its own. Both have lost power.")
    for job in jobs:
        campus.ends_exactly(job, HOSTNAME)


def erased(campus: Campus) -> None:
    """A netbooted host is erased twice while it has a job's only copy in reach."""
    pool, disk = campus.pool, campus.work / "disk"
    campus.give_lab("netboot", "pcs", "--expires=1s")
    pc = campus.netboot(1, *erase(disk))
    until(lambda: pc.has_said("expired"))
    assert not campus.hosts("pcs")
    say("With a token that had expired, it did not join.")
    pc.cut_power()
    campus.renew("netboot")
    pc = campus.netboot(1, *erase(disk))
    name = campus.ready("pcs")
    for night in (1, 2):
        enrolment = campus.hosts("pcs")[name]["enrolment"]
        campus.drain("pcs", "lab1")
        job = campus.submit(checkpoint="exit", steps=60)
        campus.wait_until(job, "host", "holder2")
        campus.drain()
        campus.saved_on(job, "holder2")
        pool.tidepool("hold", job)
        campus.wait_until(job, "state", "held")
        pool.stop("holder2", "holder1")
        assert {each["host"] for each in campus.status(job)["holders"]} == {name, "holder1"}
        pc.cut_power()
        pc = campus.netboot(1, *erase(disk))
        until(lambda: campus.hosts("pcs")[name]["enrolment"] > enrolment)  # noqa: B023
        assert campus.ready("pcs") == name and len(campus.hosts("pcs")) == 1
        pool.tidepool("release", job)
        time.sleep(20)
        status = campus.status(job)
        assert status["state"] != "running" and name not in (each["host"] for each in status["holders"]), (
            status
        )
        say(f"Night {night}: it has its name again, and its old copy does not count: {status['reason']}")
        for holder in ("holder1", "holder2"):
            pool.start(holder, "host")
        campus.ends_exactly(job, name, "holder1", "holder2")
    pc.cut_power()
    enrolment = campus.hosts("pcs")[name]["enrolment"]
    campus.netboot(2, *erase(disk))
    until(lambda: len(campus.hosts("pcs")) == 2)
    assert campus.hosts("pcs")[name]["enrolment"] == enrolment
    say(f"While it was off, another machine joined as itself.\n{pool.tidepool('hosts')}")


def owner(campus: Campus) -> None:
    """The owner of a guest's desktop comes back, and later needs all of its memory."""
    pool = campus.pool
    campus.give_lab("qcow2", "guests")
    desktop = campus.desktop(1)
    name = campus.ready("guests")
    job = campus.submit("--label=desk", megabytes=500, steps=300)
    campus.saved_on(job, name)
    before, began = desktop.guest_mb(), time.monotonic()
    desktop.set(is_locked=False)
    while not desktop.has_said("Not lent") or campus.hosts("guests")[name]["state"] == "ready":
        assert time.monotonic() < began + 30
        time.sleep(0.1)
    say(f"The pool knew of the owner's return after {time.monotonic() - began:.1f} s.")
    until(lambda: desktop.guest_mb() < before - 500)
    say(f"After {time.monotonic() - began:.0f} s, the guest had {desktop.guest_mb()} of its {before} MB.")
    time.sleep(20)
    say(f"It keeps {desktop.guest_mb()} MB.")
    desktop.set(is_locked=True)
    campus.saved_on(job, name)
    began = time.monotonic()
    desktop.set(is_locked=False, free_mb=500)
    while desktop.guest_mb():
        assert time.monotonic() < began + 5
        time.sleep(0.02)
    say(f"When memory ran short, all of it was back in {time.monotonic() - began:.1f} s.")
    enrolment = campus.hosts("guests")[name]["enrolment"]
    desktop.set(is_locked=True)
    campus.ends_exactly(job, name)
    assert campus.hosts("guests")[name]["enrolment"] == enrolment
    assert pool.json("history", job)["instances"][0]["unsaved_seconds"] < 5
    desktop.process.terminate()
    assert desktop.process.wait(120) == 0 and desktop.has_said("Power down")
    say("It came back as the same host, and powered off when its script was stopped.")


def strangers(campus: Campus) -> None:
    """Two machines with the same numbers: one has Hyper-V's disk and Secure Boot, and the other no disk."""
    pool, disk = campus.pool, campus.work / "host.vhdx"
    campus.give_lab("vhdx", "pcs")
    campus.give_lab("netboot", "pcs")
    shutil.copy(campus.images / "vhdx/host.vhdx", disk)
    devices = ("-drive", f"file={disk},format=vhdx", *secure_boot(campus.work / "variables"))
    campus.machines.append(first := computer(campus.work / "first.log", None, *devices))
    name = campus.ready("pcs")
    first.cut_power()
    campus.netboot(None)
    until(lambda: len(hosts := campus.hosts("pcs")) == 2 and all(each["offer"] for each in hosts.values()))
    offers = {each: host["offer"] for each, host in campus.hosts("pcs").items() if not host["enrolment"]}
    assert "snapshots" in offers[name]["features"] and not offers.pop(name)["is_diskless"]
    assert [each["is_diskless"] for each in offers.values()] == [True]
    say(f"Neither replaced the other.\n{pool.tidepool('hosts')}")


def upgrade(campus: Campus) -> None:
    """A lab goes from Debian 12 to 13 under a job that names no container, in a pool that has a default."""
    pool, disk = campus.pool, campus.work / "disk"
    pool.tidepool("container", "default", str(campus.images / "container"))
    campus.give_lab("netboot", "pcs")
    campus.give_lab("netboot-trixie", "pcs")
    pc = campus.netboot(1, *erase(disk))
    name = campus.ready("pcs")
    job = campus.submit("--label=desk")
    campus.saved_on(job, name)
    say(pool.tidepool("hosts"))
    pc.cut_power()
    campus.netboot(1, *erase(disk), image="netboot-trixie")
    campus.ends_exactly(job, name)
    say(hosts := pool.tidepool("hosts", "--lab=pcs"))
    assert "debian 13" in hosts.lower().replace("-", " ")


def hidden(campus: Campus) -> None:
    """Another user of a native host sees every process but a job's, until the package is purged."""
    native = campus.native("native-trixie")
    campus.ready("library")
    job = campus.submit("--label=desk")
    campus.saved_on(job, HOSTNAME)
    looks = Path(privacy.__file__).read_text()
    say(native.sh(f"python3 - $(pgrep -of '^python3 chain.py') chain.py <<'END'\n{looks}END"))
    native.sh("! grep hidepid /proc/mounts && systemd-inhibit --list | grep Tidepool")
    native.sh("runuser -u tidepool -- tidepool doctor /var/lib/tidepool/host | grep '^ok *Privacy'")
    native.sh("apt-get purge -y tidepool")
    assert not (left := native.sh("find / /sys/fs/bpf -xdev -name '*tidepool*'")), left
    say("Purged, it left nothing on the disk or in the kernel.")


def unit(campus: Campus) -> None:
    """The script for Linux desktops under its unit and a real logind, with a stand-in for QEMU."""
    native, folder = campus.native("native"), "/var/lib/tidepool-guest"
    native.sh(f"apt-get purge -y tidepool && mkdir {folder} && touch {folder}/host.qcow2")
    note = f"echo $(id -nu) $word >{folder}/host.qcow2"
    guest = f"#!/bin/sh\nwhile read -r word; do {note}; echo jobs 1; [ $word != off ] || exit; done\n"
    for path, text in {
        f"{folder}/lend": (OWN_FILES / "desktop/lend").read_text(),
        "/etc/systemd/system/tidepool-lend.service": (
            OWN_FILES / "desktop/tidepool-lend.service"
        ).read_text(),
        "/usr/bin/qemu-system-x86_64": guest,
    }.items():
        native.sh(f"cat >{path} <<'END'\n{text}END\nchmod 755 {path}")

    def hears(word: str) -> None:
        until(lambda: native.sh(f"cat {folder}/host.qcow2") == f"tidepool-guest {word}")

    native.sh("systemctl enable --now tidepool-lend")
    hears("idle")
    until(lambda: "Tidepool" in native.sh("systemd-inhibit --list"))
    session = "-p PAMName=login -E XDG_SESSION_TYPE=x11 -E XDG_SESSION_CLASS=user"
    native.sh(f"useradd ada && systemd-run {session} --uid ada sleep 1000")
    hears("busy")
    until(lambda: "Tidepool" not in native.sh("systemd-inhibit --list"))
    native.sh("cp /bin/sleep /tmp/i3lock && systemd-run --uid ada /tmp/i3lock 1000")
    hears("idle")
    native.sh("systemctl stop tidepool-lend")
    hears("off")
    say("Its guest was not root's, and heard of a login, of a locker, and of the unit's end.")


class Scene(NamedTuple):
    play: Callable[[Campus], None]
    needs: tuple[str, ...]  # to be built


SCENES = {
    "power": Scene(power, ("qcow2", "netboot", "native")),
    "erased": Scene(erased, ("netboot",)),
    "owner": Scene(owner, ("qcow2",)),
    "hidden": Scene(hidden, ("native-trixie",)),
    "unit": Scene(unit, ("native",)),
    "upgrade": Scene(upgrade, ("netboot", "netboot-trixie", "container")),
    "strangers": Scene(strangers, ("vhdx", "netboot")),
}
