"""The parts of the ready-made host that need no machine to boot. `drills.host_image` boots it."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner

from tests.deploy.test_real_deployment import deployment  # noqa: F401
from tidepool import cli
from tidepool.host.lending import lockers, wish
from tidepool.image import host
from tidepool.image.build import OWN_FILES
from tidepool.node.tokens import JoinToken


def unpacked(archive, folder):
    folder.mkdir()
    subprocess.run(["busybox", "cpio", "-i"], input=archive, cwd=folder, check=True, capture_output=True)
    return {each.name: each.read_text() for each in folder.iterdir()}


def until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.mark.skipif(not shutil.which("qemu-img"), reason="it needs qemu-utils")
@pytest.mark.parametrize("kind", ["qcow2", "vhdx"])
def test_a_new_token_changes_nothing_else_on_the_disk(tmp_path, kind):
    raw, at = tmp_path / "raw", host._SETTINGS_AT << 20
    raw.write_bytes(before := bytes(at - 4) + b"efi!" + bytes(1 << 20) + b"hsqs" + bytes((1 << 20) - 4))
    subprocess.run(["qemu-img", "convert", "-O", kind, raw, disk := tmp_path / f"host.{kind}"], check=True)
    for token in ("a long first token" * 99, "second"):
        host.put_token(tmp_path, host.HostImage(kind, "north", "library"), token)
    subprocess.run(["qemu-img", "convert", disk, raw], check=True)
    after = raw.read_bytes()[: len(before)]
    assert after[:at] + bytes(1 << 20) + after[at + (1 << 20) :] == before and b"first" not in after
    assert unpacked(after[at : at + (1 << 20)], tmp_path / "out")["token"] == "second"


def test_renewal_remembers_the_lab_and_its_token_joins_and_expires(deployment, tmp_path):  # noqa: F811
    (image := tmp_path / "image").mkdir()
    host.put_token(image, host.HostImage("netboot"), "")
    assert "no lab yet" in deployment.command("image", "renew", image, check=False).stderr
    deployment.command("image", "renew", image, "--campus=north", "--lab=pcs", "--flags=--label gcc")
    first = unpacked((image / "settings").read_bytes(), tmp_path / "first")
    assert "only loopback" in deployment.command("image", "renew", image).stderr
    second = unpacked((image / "settings").read_bytes(), tmp_path / "second")
    assert first["settings"] == second["settings"] == 'LAB="pcs"\nMORE_FLAGS="--label gcc"\n'
    assert first["token"] != second["token"]
    assert JoinToken.decode(second["token"]).secret not in (image / "image.toml").read_text()
    assert " in pcs" in deployment.join("host", "desk", second["token"]).stdout
    tokens = msgspec.json.decode(deployment.command("token", "list", "--json").stdout)
    days = [round((each["expires_at"] - time.time()) / 86_400) for each in tokens if each["lab"] == "pcs"]
    assert days == [30, 30]


@pytest.mark.parametrize(
    ("flags", "error"),
    [
        (["--lab=pcs"], "both --campus and --lab"),
        (["--campus=north", '--lab=a"b'], "not a valid lab"),
        (['--flags=--label "$(reboot)"'], "no quotes"),
        (["--flags=--lable gcc"], "No such option"),
        (["--flags=--name desk"], "--name is not for an image"),
        (["--flags=--hours Sat"], "--hours is not for an image"),
        (["--flags=--network-rate 1kbit"], "at least 1Mbit"),
        (["--disk=10MB"], "at least 1"),
    ],
)
def test_a_mistake_is_refused_before_the_build(tmp_path, flags, error):
    result = CliRunner().invoke(cli.main, ["image", "host", str(tmp_path / "x"), "--format=qcow2", *flags])
    assert result.exit_code and error in result.output and not list(tmp_path.iterdir())


def test_the_scripts_agree_with_the_agent():
    assert host.DATA_PARTITION in (OWN_FILES / "system/prepare").read_text()
    assert host.DATA_PARTITION in (Path(__file__).parents[2] / "docs/images.md").read_text()
    assert f'"{"|".join(lockers.NAMES)}"' in (OWN_FILES / "desktop/lend").read_text()


def stub(folder, name, script):
    (folder / name).write_text(f"#!/bin/bash\n{script}\n")
    (folder / name).chmod(0o755)
    return os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"}


def test_a_guest_is_lent_only_while_its_desktop_says_idle(tmp_path):
    for name in ("sync", "sysctl", "systemctl"):
        environment = stub(tmp_path, name, f'echo {name} "$@" >>{tmp_path}/calls')
    (folder := tmp_path / "host").joinpath("credentials").mkdir(parents=True)
    os.mkfifo(folder / wish.DOORBELL)
    doorbell = os.open(folder / wish.DOORBELL, os.O_RDWR | os.O_NONBLOCK)
    (job := folder / "data/work/1").mkdir(parents=True)
    (job / "stdout").touch()
    ours, its = os.openpty()
    script, brief = tmp_path / "listen", "${word:+60}1"  # only the first silence is
    script.write_text((OWN_FILES / "system/listen").read_text().replace("$SILENCE_SECONDS", brief))
    with subprocess.Popen(["bash", script, os.ttyname(its), folder], env=environment) as guest:
        try:
            line = open(ours, "r+b", buffering=0)  # noqa: SIM115
            assert line.readline() == b"jobs 1\n" and (folder / wish.RECLAIMED).exists()  # after silence
            for word, is_lent in ((b"idle", True), (b"busy", False), (b"idle\r", True), (b"idel", False)):
                assert os.read(doorbell, 9) == b"!"
                line.write(word + b"\n")
                assert line.readline() == b"jobs 1\n" and (folder / wish.RECLAIMED).exists() != is_lent
            assert not (tmp_path / "calls").exists()
            shutil.rmtree(job)
            line.write(b"off\n")
            assert line.readline() == b"jobs 0\n"
            until(lambda: "drop_caches" in (tmp_path / "calls").read_text())
            assert "systemctl poweroff" in (tmp_path / "calls").read_text()
        finally:
            guest.kill()
            for each in (doorbell, its):
                os.close(each)
            line.close()


def test_a_linux_desktop_tells_its_guest_and_ends_it_for_memory(tmp_path):
    def write(name, text):
        (tmp_path / "new").write_text(text)
        (tmp_path / "new").rename(tmp_path / name)

    def says(word):
        until(lambda: (tmp_path / "heard").read_text().split()[-1:] == [word])

    hear = 'while read -r word; do echo "$word" >>heard; echo jobs 1; [ "$word" != off ] || exit; done'
    stub(tmp_path, "qemu", f"echo $$ >pid; {hear}")
    stub(tmp_path, "chrt", 'exec "${@:3}"')  # or other tests would starve it
    stub(tmp_path, "systemd-inhibit", "touch awake; cat; rm awake")
    environment = stub(tmp_path, "loginctl", '[ "$1" = list-sessions ] && echo 2 || cat session')
    environment |= {"QEMU": "qemu", "MEMINFO": "meminfo", "SETTLE_SECONDS": "1"}
    write("meminfo", "MemTotal: 16000000 kB\nMemAvailable: 9000000 kB\n")
    write("session", locked := "Class=user\nIdleHint=no\nLockedHint=yes\nType=x11\nUser=4243\n")
    write("heard", "")
    with subprocess.Popen(
        ["bash", OWN_FILES / "desktop/lend", "disk"], env=environment, cwd=tmp_path
    ) as lend:
        try:
            says("idle")
            until((tmp_path / "awake").exists)
            write("session", locked.replace("=yes", "=no"))
            says("busy")
            until(lambda: not (tmp_path / "awake").exists())
            write("session", locked)
            says("idle")
            (tmp_path / "session").unlink()  # so that logind fails
            says("busy")
            first = Path("/proc", (tmp_path / "pid").read_text().strip())
            write("meminfo", "MemTotal: 16000000 kB\nMemAvailable: 1900000 kB\n")
            until(lambda: not first.exists())
            write("meminfo", "MemTotal: 16000000 kB\nMemAvailable: 9000000 kB\n")
            write("session", locked)
            says("idle")
        finally:
            lend.terminate()
    says("off")
    assert lend.returncode == 0


@pytest.mark.skipif(not shutil.which("pwsh"), reason="it needs PowerShell, which conda-forge has")
def test_the_script_for_hyper_v_does_so_with_stand_ins_for_windows(tmp_path):
    command = ["pwsh", "-NoProfile", "-File", Path(__file__).with_name("hyper_v.ps1"), OWN_FILES / "desktop"]
    quiet = {"POWERSHELL_TELEMETRY_OPTOUT": "1", "POWERSHELL_UPDATECHECK": "Off"}
    done = subprocess.run(command, capture_output=True, text=True, env=os.environ | quiet, cwd=tmp_path)
    assert done.stdout.endswith("passed\n"), done.stdout + done.stderr
