"""Hosts that sleep are woken for the jobs that need them."""

import asyncio
import csv
import io
import json
import subprocess
import sys

import pytest

from tidepool.host.lending.waking import Caller
from tidepool.model.host_messages import Sleeper, WakeHosts

BROADCAST = """
import asyncio, socket, subprocess
from tidepool.host.lending.waking import Caller, own_cards
from tidepool.model.host_messages import Sleeper, WakeHosts
for step in ("link add here address 02:00:00:00:00:01 type veth peer name there", "link set here up",
             "link set there up", "address add 192.0.2.1/24 dev here", "route add default dev here"):
    subprocess.run(["ip", *step.split()], check=True)
assert "02:00:00:00:00:01" in own_cards()
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x0800))
wire.bind(("there", 0))
wire.settimeout(30)
order = WakeHosts("lab", "wake-on-lan", (Sleeper("asleep", ("02:00:00:00:00:2a",)),))
asyncio.run(Caller(None, ask_broker=None).obey(order))
print(wire.recv(2000).hex())
"""


def test_a_sleeping_lab_is_woken_for_a_stranded_job(up, tmp_path):
    called = tmp_path / "called"
    command = json.dumps(f'echo "$TIDEPOOL_HOST" >> {called}')
    world = up(labs=[f"wake_command = {command}\nwatts = 9000"] * 5)
    job = world.record(ONE_SAVE=1)
    before = world.saved(job)
    asleep = [host for host in world.hosts if host != before.host]
    world.local("pause", *asleep)
    world.local("kill", before.host)
    holders = [each.host for each in world.status(job).holders]
    awake = next(host for host in asleep if host not in holders)
    world.local("resume", awake)
    world.until(lambda: called.exists() and set(called.read_text().split()) & set(holders))
    world.local("resume", *(host for host in called.read_text().split() if host in asleep))
    world.restored(job, before)
    world.finish(job)
    rows = list(csv.DictReader(io.StringIO(world.run("usage", "--csv").stdout)))
    assert float(rows[0]["kwh"]) == pytest.approx(9 * float(rows[0]["slot_hours"]), abs=0.001)
    assert float(rows[0]["kwh"]) > 0
    assert "KWH" in world.run("usage", "--by", "lab").stdout


def obey(command, in_fleet_file, name="asleep"):
    caller = Caller(None, ask_broker=lambda lab: asyncio.sleep(0, in_fleet_file))
    asyncio.run(caller.obey(WakeHosts("lab", command, (Sleeper(name, ()),))))


def test_a_controller_cannot_choose_what_a_host_runs(tmp_path):
    command = f"touch {tmp_path}/ran"
    obey(command, "true")
    obey(command, command, "-oProxyCommand=true")
    assert not (tmp_path / "ran").exists()
    obey(command, command)
    assert (tmp_path / "ran").exists()


@pytest.mark.parametrize(
    ("command", "why"),
    [("seq 9999 >&2; echo no route >&2; exit 3", "no route"), ("Wake-on-LAN", "an Ethernet card")],
)
def test_a_failure_to_wake_is_logged_with_its_cause(caplog, command, why):
    obey(command, command)
    assert why in caplog.text
    assert len(caplog.text) < 1000


def test_wake_on_lan_reaches_the_wire():
    command = ["unshare", "--net", "--map-root-user", sys.executable, "-c", BROADCAST]
    frame = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
    assert frame.startswith("ff" * 6)
    assert frame.endswith("ff" * 6 + "02000000002a" * 16)


def test_a_lab_that_is_spelt_otherwise_is_refused_and_an_unknown_one_is_named(up, tmp_path):
    world, file = up(), tmp_path / "fleet.toml"
    [campus] = world.pool.plan.fleet.campuses
    lab = '[[campus]]\nname = "{}"\n[[campus.lab]]\nname = "{}"\npower = "Main building"\n'
    file.write_text(lab.format(campus.name, "Lab-1"))
    assert "machines call it lab1" in world.run("fleet", "apply", file, check=False).stderr
    file.write_text(lab.format(campus.name, "annex"))
    assert "spelling: annex" in world.run("fleet", "apply", file).stderr
