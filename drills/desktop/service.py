"""The scenes about what only the service has: cgroups, lent capabilities, and systemd's ways to end it."""

import json
from pathlib import Path

from drills.desktop.system import CHAIN, HOME, deploy, doctor, say, sh, until, write

# Whatever happens to the inner process in the first instance, the pipeline exits with 0.
PIPELINE = "sh -c 'echo 1; [ $TIDEPOOL_EPOCH -gt 1 ] || sleep 7777 && echo 2' | cat\n"


def field(admin: str, job: str, name: str) -> str:
    return str(json.loads(sh(f"{admin} status {job} --json"))[name])


def cgroup_of(pattern: str) -> Path:
    until(lambda: sh(f"pgrep -f '{pattern}'", check=False))
    return Path("/sys/fs/cgroup" + sh(f"cut -d: -f3 /proc/$(pgrep -nf '{pattern}')/cgroup"))


def guards() -> None:
    """The service keeps a job's limits and sees what strangers do to it. Another user's agent gets none."""
    sh(f"truncate -s 3G /srv/disk; mkfs.ext4 -q /srv/disk; mkdir {HOME}; mount -o loop /srv/disk {HOME}")
    admin = f"cd /srv; {deploy()}"
    submit = f"{admin} submit --memory 200MB --disk 100MB"
    say(doctor("Safeguards"))
    assert "sees signals" in doctor("Safeguards") and "Kept by cgroups:" in doctor("Job limits")

    write("/srv/pipeline.sh", PIPELINE)
    inner = "$(pgrep -f '^sleep 7777')"
    fill = f"fallocate -l 1T {HOME}/all; rm {HOME}/all"
    agent = "$(systemctl show --value -p MainPID tidepool-host)"
    for what, harm in {
        "A kill of one inner process": f"kill -TERM {inner}",
        "A stop of one": f"kill -STOP {inner}; kill -CONT {inner}",
        "Root's fill of the disk between two looks": f"kill -STOP {agent}; {fill}; kill -CONT {agent}",
    }.items():
        job = sh(f"{submit} -i pipeline.sh -- sh pipeline.sh")
        assert (cgroup_of("^sleep 7777") / "cpu.max").read_text().split() == ["100000", "100000"]
        sh(harm, check=False)
        sh(f"{admin} wait {job} --timeout 3m")
        assert sh(f"{admin} logs {job}").split() == ["1", "2"]
        say(f"{what} cost only the instance:\n{sh(f'{admin} history {job}')}")

    for kind in ("exit", "snapshot"):
        job = sh(f"{submit} --checkpoint {kind} -- python3 -c 'b\"x\" * (1 << 30)'")
        sh(f"{admin} wait {job} --timeout 3m", check=False)
        assert field(admin, job, "reason_code") == "memory_limit", sh(f"{admin} status {job}")
    say("A job of either kind that passed its memory was held.")

    sh("systemctl stop tidepool-host; useradd -m ann")
    ann, token = "cd /; runuser -u ann -- tidepool", sh(f"{admin} token host --lab two --campus north")
    sh(f"{ann} host join /home/ann/host {token} --name anns --always --listen 127.0.0.1:7799")
    sh("systemd-run --uid=ann tidepool host run /home/ann/host")
    until(lambda: "benched" in sh(f"{admin} hosts --lab two"))
    job = sh(f"{submit} -- true")
    sh(f"{admin} wait {job} --timeout 15s", check=False)
    report = sh(f"{ann} doctor /home/ann/host", check=False)
    say(f"{sh(f'{admin} hosts')}\n{sh(f'{admin} status {job}')}\n{report}")
    assert field(admin, job, "state") == "queued" and "unsafe_hosts = true" in report
    write("/srv/fleet.toml", '[[campus]]\nname = "north"\n[[campus.lab]]\nname = "two"\nunsafe_hosts = true')
    sh(f"{admin} fleet apply fleet.toml; {admin} wait {job} --timeout 3m")
    say("An ordinary user's agent ran the job only once its lab was allowed such hosts.")


def snapshots() -> None:
    """A snapshot goes from one service to another, when that is killed and when it is stopped."""
    admin, units = f"cd /srv; {deploy()}", {"desk": "tidepool-host"}
    unit = Path("/etc/systemd/system/tidepool-host.service").read_text()
    for number in (2, 3):
        name, token = f"host{number}", sh(f"{admin} token host --lab lab{number} --campus north")
        units[name] = f"tidepool-{name}"
        sh(f"tidepool host join {HOME}/{name} {token} --name {name} --always --listen 127.0.0.1:779{number}")
        write(f"/etc/systemd/system/{units[name]}.service", unit.replace("tidepool/host", f"tidepool/{name}"))
        sh(f"chown -R tidepool: {HOME}/{name}; systemctl start {units[name]}")
    until(lambda: sh(f"{admin} hosts --json").count('"ready"') == 3)
    assert sh(f"{admin} hosts --json").count('"snapshots"') == 3, sh("journalctl -u tidepool-host -o cat")

    write("/srv/chain.py", CHAIN.replace("STEPS", "300").replace("PAUSE", "0.4"))
    flags = "--checkpoint snapshot --memory 100MB --disk 1GB --checkpoint-every 10s -i chain.py"
    job = sh(f"{admin} submit {flags} -- sh -c 'python3 chain.py | tee log'")
    for ending in ("kill --signal=KILL", "stop"):
        before = field(admin, job, "output_bytes")
        until(lambda before=before: field(admin, job, "output_bytes") != before, 180)  # type: ignore[misc]
        epoch, host = field(admin, job, "epoch"), field(admin, job, "host")
        cgroup = cgroup_of("^python3 chain")
        assert cgroup.match(f"{units[host]}.service/jobs/*"), cgroup
        say(f"Its cgroup's peak is {int((cgroup / 'memory.peak').read_text()) >> 20} MB: {ending} {host}.")
        sh(f"systemctl {ending} {units[host]}", check=False)
        until(lambda epoch=epoch: field(admin, job, "epoch") != epoch)  # type: ignore[misc]
        sh(f"systemctl start {units[host]}")
    sh(f"{admin} wait {job} --timeout 10m")
    say(sh(f"{admin} history {job}"))
    assert sh(f"{admin} logs {job}") == sh("sed 's/sleep(.*)/time()/' /srv/chain.py | python3")
    say("Its 300 lines are those of an undisturbed run.")
