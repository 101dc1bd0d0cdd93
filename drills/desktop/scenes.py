"""What happens inside the emulated desktop, as root. It changes the whole system, so it runs only there."""

import ctypes
import json
import os
import re
import struct
import time
from pathlib import Path

from drills.desktop.reboot import reboot
from drills.desktop.service import guards, snapshots
from drills.desktop.system import CHAIN, HOME, HOST, deploy, doctor, restart_host, say, sh, until, write

PASSED = "The scene passed."
IDLE_SECONDS = 60  # in place of GNOME's 15 minutes
SUSPENDED = Path("/run/suspended")
# No emulated processor has all of an EPYC, and under emulation a KVM guest cannot keep AVX on.
STAND_IN_CPU = "Nehalem,-vme"
COUNT = (
    "until [ -e /tmp/go ] || [ $TIDEPOOL_EPOCH -gt 1 ]; do sleep 0.1; done; "
    "head -c 60000000 /dev/zero >big 2>/dev/null; size=$(wc -c <big); rm big; echo $size"
)


def sleep() -> None:
    """GNOME's login screen suspends the machine, unless the host has a job."""
    write(
        "/etc/systemd/system/systemd-suspend.service.d/note.conf",
        f"[Service]\nExecStart=\nExecStart=touch {SUSPENDED}\n",
    )
    write(
        "/etc/gdm3/greeter.dconf-defaults",
        f"[org/gnome/settings-daemon/plugins/power]\nsleep-inactive-ac-timeout={IDLE_SECONDS}\n",
    )
    admin = deploy()

    def is_locked() -> bool:
        return "Tidepool" in sh("systemd-inhibit --list")

    def fall_idle() -> None:
        sh("systemctl restart gdm")
        SUSPENDED.unlink(missing_ok=True)

    fall_idle()
    seconds = until(SUSPENDED.exists)
    say(f"With no job, GNOME suspended it {seconds:.0f} s after its start.")
    sh(f"{admin} submit -- sleep 10000")
    until(is_locked)
    say(sh("systemd-inhibit --list | grep Tidepool"))
    fall_idle()
    time.sleep(2 * seconds)
    assert not SUSPENDED.exists()
    say(f"With a job, it was still awake after {2 * seconds:.0f} s.")
    say(
        sh(
            "journalctl --no-pager -t gsd-power -t systemd-logind | grep -i 'suspend\\|inhibit' | tail -n 4",
            False,
        )
    )

    sh(f"tidepool host reclaim {HOST}")
    say(f"Reclaimed: the lock had gone within {until(lambda: not is_locked(), 20):.1f} s.")
    sh(f"tidepool host lend {HOST}; mv /etc/polkit-1/rules.d/50-tidepool.rules /root")
    restart_host()
    until(lambda: "WRONG" in doctor("Sleep"))
    say(f"Without the polkit rule:\n{doctor('Sleep')}")
    sh("mv /root/50-tidepool.rules /etc/polkit-1/rules.d/")
    until(is_locked)
    sh("trap '' TERM; systemctl poweroff --check-inhibitors=yes")
    say("With the rule back it holds the lock again, and a shutdown that heeds locks was accepted.")


def kvm() -> None:
    """The service's user gets KVM after a trial, and a job's guest under it survives the loss of its host."""
    sh("modprobe kvm_amd")
    admin = deploy()
    say(f"With the real CPU model:\n{doctor('KVM')}")
    assert "/kvm/" not in sh(f"{admin} hosts --json") and "test guest" in doctor("KVM")
    sh(f'sed -i \'s/"EPYC"/"{STAND_IN_CPU}"/\' /opt/src/tidepool/drivers/vm/qemu.py')
    restart_host()
    say(sh("journalctl -u tidepool-host -o cat | grep KVM | tail -n 1"))
    until(lambda: '"kvm"' in sh(f"{admin} hosts --json"), 60)
    sh("gpasswd -d tidepool kvm")
    restart_host()
    say(f"Out of the group kvm:\n{doctor('KVM')}")
    assert "group kvm" in doctor("KVM")
    sh("systemctl stop tidepool-host tidepool-site tidepool-broker")

    labs = "".join(f'[[campus.lab]]\nname = "lab{n}"\nhosts = 1\nvms = "kvm"\n' for n in range(1, 5))
    write("/srv/fleet.toml", f'[[campus]]\nname = "north"\n{labs}')
    write("/srv/chain.py", CHAIN.replace("STEPS", "300").replace("PAUSE", "0.5"))
    sh("tidepool local up /srv/pool --fleet /srv/fleet.toml")
    user = "cd /srv; TIDEPOOL_CONFIG=/srv/pool/client.toml tidepool"
    flags = "--runtime vm --image /opt/image --memory 384MB --disk 1GB --checkpoint-every 20s -i chain.py"
    job = sh(f"{user} submit {flags} -- python3 chain.py")

    def field(name: str) -> str:
        return str(json.loads(sh(f"{user} status {job} --json"))[name])

    for _ in range(2):
        before = int(field("output_bytes"))
        until(lambda before=before: int(field("output_bytes")) > before, 1200)  # type: ignore[misc]
        assert "-accel kvm" in sh("cat /proc/[0-9]*/cmdline | tr '\\0' ' '", check=False)
        epoch, host = field("epoch"), field("host")
        sh(f"tidepool local kill /srv/pool {host}")
        until(lambda epoch=epoch: field("epoch") != epoch)  # type: ignore[misc]
        say(f"Killed {host} after checkpoint {field('saved_checkpoint')}. Restored on {field('host')}.")
        sh(f"tidepool local start /srv/pool {host}")
    sh(f"{user} wait {job} --timeout 20m")
    say(sh(f"{user} history {job}"))
    assert sh(f"{user} logs {job}") == sh("sed 's/sleep(.*)/time()/' /srv/chain.py | python3")
    say("Its 300 lines are those of an undisturbed run.")


def shared() -> None:
    """Another user sees nothing of a job, and neither they nor a quota make its write fail unnoticed."""
    sh("truncate -s 4G /srv/disk; mkfs.ext4 -q -O quota /srv/disk")
    sh(f"mkdir {HOME}; mount -o loop,usrquota /srv/disk {HOME}")
    sh(f"useradd -m other; mkdir -m 1777 {HOME}/everyone")
    admin, other = deploy(), "runuser -u other --"
    job = sh(f"{admin} submit --disk 200MB -- sh -c '{COUNT}' private-argument")
    until(lambda: "private-argument" in sh("ps -eww -o args | grep '^sh -c until'", check=False))
    manager = "busctl call org.freedesktop.systemd1 /org/freedesktop/systemd1"
    for look in (
        "sh -c 'cat /proc/*/cmdline'",
        "systemctl status --full tidepool-host",
        "systemctl status --full",
        "systemd-cgls --full",
        f"{manager} org.freedesktop.systemd1.Manager GetUnitProcesses s tidepool-host.service",
        f"{manager}/unit/_2d_2eslice org.freedesktop.systemd1.Slice GetProcesses",
    ):
        assert "private-argument" in sh(look, check=False), look
        assert "private-argument" not in sh(f"{other} {look}", check=False), look
    say(f"Root sees the job's argument in six ways, and another user in none.\n{doctor('Privacy')}")
    assert "systemd-journald" in sh(f"{other} ps -e -o args") and "hidepid" not in sh("cat /proc/mounts")

    def quota(kilobytes: int) -> None:
        limits = struct.pack("8QI4x", kilobytes, *[0] * 7, 1)
        user, folder = int(sh("id -u tidepool")), os.open(HOME, os.O_RDONLY)
        assert ctypes.CDLL(None).syscall(443, folder, ctypes.c_uint(0x80000800), user, limits) == 0

    quota(40_000)
    sh(f"touch {HOST}/data/work/*/scratch/tmp/go", check=False)
    until(lambda: "lost" in sh(f"{admin} history {job}") or "succeeded" in sh(f"{admin} status {job}"))
    quota(0)
    sh(f"{admin} wait {job}")
    say(sh(f"{admin} history {job}"))
    assert sh(f"{admin} logs {job}") == "60000000"
    say("Under a quota of 40 MB the job left, and it ended right once that was lifted.")
    write_some = f"dd if=/dev/zero of={HOME}/everyone/$(id -un).some bs=1M count=60 conv=fsync"
    sh(f"{other} fallocate -l 1T {HOME}/everyone/all; ! {other} sh -c '{write_some}'")
    sh(f"runuser -u tidepool -- sh -c '{write_some}'; code=$?; rm {HOME}/everyone/*; exit $code")
    say("With the disk filled by another user, the service's user could still write.")

    sh("systemctl restart gdm; loginctl enable-linger other")
    until(lambda: sh("pgrep -x gsd-power", check=False))
    until(lambda: sh("systemctl is-active user@$(id -u other)", check=False) == "active")
    sh(f"{admin} submit --disk 200MB -- sleep 10000")
    until(lambda: "Tidepool" in sh("systemd-inhibit --list"))
    sh("pkcheck --action-id org.freedesktop.login1.power-off --process $(pgrep -nx gsd-power)")
    say("GNOME's login screen and a user's systemd start, and polkit still knows the active session.")
    say(f"Failed units: {sh('systemctl --failed --no-legend') or 'none'}")
    sh(f"tidepool host leave {HOST} --yes")
    assert not re.search("hidepid|resgid", sh("cat /proc/mounts"))
    assert not os.path.exists("/sys/fs/bpf/tidepool")
    say("Leaving took the programs out of the kernel.")


SCENES = {
    "sleep": sleep,
    "kvm": kvm,
    "shared": shared,
    "guards": guards,
    "snapshots": snapshots,
    "reboot": reboot,
}

if __name__ == "__main__":
    options = dict(word.partition("=")[::2] for word in Path("/proc/cmdline").read_text().split())
    scene = SCENES[options["scene"]]
    write(
        "/opt/src/tidepool_cloud-0.dist-info/METADATA",
        f"Name: tidepool-cloud\nVersion: {options['version']}\n",
    )
    sh("/opt/venv/bin/python -m compileall -q -j4 /opt/src")
    say(
        sh("uname -r; systemctl --version | head -n 1; qemu-system-x86_64 --version | head -n 1").replace(
            "\n", "; "
        )
    )
    try:
        scene()
    except Exception:
        say(sh("journalctl -u 'tidepool-*' -o short-monotonic -n 150"))
        raise
    print(PASSED)
