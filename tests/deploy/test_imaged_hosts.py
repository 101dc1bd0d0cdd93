"""Desktops that are cloned, imaged afresh and upgraded. `drills.package` does it to real systems."""

import json
import shutil
import subprocess
import sys
import time

import pytest
from click.testing import CliRunner

from tests.deploy.test_real_deployment import deployment  # noqa: F401
from tidepool import cli
from tidepool.model.fleet import HostState
from tidepool.node import hardware
from tidepool.node.folder import Folder
from tidepool.node.version import VERSION

TWINS = ("1175", "7867")  # serial numbers that have the same tag
LENT = ("--memory=2G", "--disk=8G", "--always", "--vms=off")


@pytest.fixture
def lab(deployment):  # noqa: F811
    deployment.lab_token = deployment.token("host", "--lab", "library")
    return deployment


def hosts(lab, *flags):
    return {each["name"]: each for each in json.loads(lab.command("hosts", "--json", *flags).stdout)}


@pytest.mark.parametrize("is_revoked", [False, True])
def test_a_desktop_that_was_imaged_afresh_takes_its_name_and_its_old_disk_is_shut_out(lab, is_revoked):
    def join(*flags):
        return lab.join("host", "desk", lab.lab_token, *LENT, *flags, folder="fresh", check=False)

    lab.join("site", "site", lab.token("site"))
    lab.run("site", "site")
    lab.join("host", "desk", lab.lab_token, *LENT)
    lab.run("host", "desk")
    lab.wait_for_host("desk", HostState.READY)
    if is_revoked:
        lab.command("revoke", "desk")
    else:
        assert "is in touch" in join("--replace").stderr
    (old := lab.running.pop("desk")).kill()
    old.wait()
    assert "add --replace" in join().stderr
    assert join("--replace").returncode == 0

    command = [sys.executable, "-m", "tidepool.cli", "host", "run", lab.root / "desk"]
    lab.running["desk"] = old = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    answer = next(line for line in old.stderr if "in place of this one" in line or "Served by" in line)
    assert "in place of this one" in answer
    lab.run("host", "fresh")
    lab.wait_for_host("desk", HostState.READY)
    job = lab.command("submit", "--", "echo", "hello").stdout.strip()
    lab.command("wait", job)
    assert lab.command("logs", job).stdout == "hello\n"
    assert {name: each["version"] for name, each in hosts(lab).items()} == {"desk": VERSION}
    assert "node.replace" in lab.command("audit").stdout


def test_clones_of_a_joined_image_each_join_once_and_keep_their_names(lab, tmp_path, monkeypatch):
    def boot(machine, image=None):
        folder, numbers = tmp_path / machine / "host", tmp_path / machine / "class/dmi/id"
        numbers.mkdir(parents=True, exist_ok=True)
        (numbers / "product_uuid").write_text(machine)
        monkeypatch.setattr(hardware, "SYS", tmp_path / machine)
        if image:
            shutil.rmtree(folder, ignore_errors=True)
            shutil.copytree(image, folder)
        arguments = ["host", "join", str(folder), "-", "--unattended", "--name", "pc"]
        done = CliRunner().invoke(cli.main, arguments, input=f"{lab.lab_token}\r\n".encode("utf-16"))
        assert done.exit_code == 0, done.output
        return Folder.load(folder).identity

    master, image = boot("master"), tmp_path / "master/host"
    first, second = boot("first", image), boot("second", image)
    assert master.name == "pc" and len({master.name, first.name, second.name}) == 3
    assert (boot("master"), boot("first")) == (master, first)
    again = boot("first", image)
    assert again.name == first.name and again.enrolment > first.enrolment
    by_hand = ["host", "join", str(tmp_path / "by hand"), lab.lab_token, "--replace", "--name", first.name]
    assert CliRunner().invoke(cli.main, by_hand).exit_code == 0  # which leaves no hardware on record
    assert boot("first", image).name == first.name
    assert len(hosts(lab)) == 3


def test_the_hosts_that_run_another_version_are_listed(lab, tmp_path, monkeypatch):
    lab.join("site", "site", lab.token("site"))
    lab.run("site", "site")
    for name in ("unstarted", "current", "behind"):
        lab.join("host", name, lab.lab_token, *LENT)
    lab.run("host", "current")
    (metadata := tmp_path / "path/tidepool_cloud-0.dist-info").mkdir(parents=True)
    (metadata / "METADATA").write_text("Name: tidepool-cloud\nVersion: 0.5.1.dev0\n")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(metadata.parent))
        lab.run("host", "behind")
    while not all(hosts(lab)[name]["offer"] for name in ("current", "behind")):
        time.sleep(0.1)
    assert {name: each["version"] for name, each in hosts(lab, "--outdated").items()} == {
        "behind": "0.5.1.dev0"
    }
    table = lab.command("hosts", "--outdated").stdout
    assert "0.5.1.dev0" in table and f"The leader runs {VERSION}." in table


def join_unattended(lab, folder, *flags):
    arguments = ["host", "join", str(folder), lab.lab_token, "--unattended", "--name", "pc", *flags]
    done = CliRunner().invoke(cli.main, arguments)
    assert done.exit_code == 0, done.output
    return Folder.load(folder).identity


def test_a_clone_joins_though_its_masters_folder_had_a_stray_file(lab, tmp_path, monkeypatch):
    (numbers := tmp_path / "class/dmi/id").mkdir(parents=True)
    monkeypatch.setattr(hardware, "SYS", tmp_path)
    (numbers / "product_uuid").write_text("master")
    master = join_unattended(lab, folder := tmp_path / "host")
    (folder / "node.toml~").write_text("kept")
    (numbers / "product_uuid").write_text("clone")
    assert join_unattended(lab, folder).name != master.name
    assert (folder / "node.toml~").read_text() == "kept"


def test_a_new_system_gets_the_service_of_a_folder_that_outlived_the_old(lab, tmp_path, monkeypatch):
    started = []
    monkeypatch.setattr("tidepool.cli.nodes.prepare_service", lambda role, path: None)
    monkeypatch.setattr("tidepool.cli.nodes.start_service", started.append)
    joined = join_unattended(lab, folder := tmp_path / "host")
    for user, expected in ((folder.owner(), []), ("no-such-user", ["host"])):
        monkeypatch.setattr("tidepool.node.service.USER", user)
        assert join_unattended(lab, folder, "--service") == joined
        assert started == expected


def test_two_machines_with_one_tag_do_not_replace_each_other(lab, tmp_path, monkeypatch):
    (numbers := tmp_path / "class/dmi/id").mkdir(parents=True)
    monkeypatch.setattr(hardware, "SYS", tmp_path)
    tags, joined = set(), []
    for serial in ("master", *TWINS, *TWINS):
        (numbers / "product_uuid").write_text(serial)
        tags.add(hardware.tag_of(hardware.this_machine()))
        joined.append(join_unattended(lab, tmp_path / str(len(joined))).name)
    assert len(tags) == 2 and len(set(joined)) == 3 and joined[1:3] == joined[3:]
