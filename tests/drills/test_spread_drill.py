"""A run on many machines, with two loopback addresses standing in for them."""

import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec import structs

from drills import trace
from drills.history.checks import PROMISES
from drills.history.evidence import Evidence
from drills.history.testimony import Survey
from drills.real.api import DrillError
from drills.record import Begin, End, Fault, Lent, Links, Recorder, only, read_record
from drills.scenario import read_scenario
from drills.spread.gauges import spent_by_server
from drills.spread.kit import Kit, Layout, Machines
from drills.spread.merge import merge
from drills.spread.notes import Crossed, Imposed

ROOT = Path(__file__).parents[2]
SCENARIO = """
duration = "4s"
drain = "3m"
fault = [{ at = "2s", action = "power_off", target = "hosts", lasts = "1s" }]
job = [{ name = "standard", count = 1, length = ["4s"], state = ["64KB"], working_set = "16KB" }]

[[campus]]
name = "north"
lab = [
    { name = "a", hosts = 2 },
    { name = "b", hosts = 1 },
    { name = "annex", hosts = 1, labels = ["witness"], memory = "64MB" },
]
"""


@pytest.fixture
def scenario(tmp_path):
    (tmp_path / "small.toml").write_text(SCENARIO)
    return tmp_path / "small.toml"


def kit_of(scenario, **runs):
    groups = tuple(Machines(tuple(addresses), (name,)) for name, addresses in runs.items())
    return Kit("small", read_scenario(scenario), 1, Layout(groups))


def test_a_node_goes_where_it_is_named_most_closely(scenario):
    homes = kit_of(scenario, north="n", a="xy", broker1="z").homes()
    names = ("broker1", "north-site", "a-host1", "a-host2", "b-host1")
    assert [homes[name] for name in names] == ["z", "n", "x", "y", "n"]
    with pytest.raises(DrillError, match="No machine runs broker1"):
        kit_of(scenario, a="x").homes()


def test_the_machines_parts_of_a_fault_become_one_whatever_a_restart_repeats(scenario, tmp_path):
    kit = kit_of(scenario, north="n", a="x")
    recorder = Recorder(tmp_path)
    recorder.write(Begin("small", 1, 4, "", kit.entries(), {}, at=0))
    recorder.write(End(at=20))
    recorder.close()
    began = Imposed(0, True, ("a-host1", "a-host2"), at=2.1)
    ended = structs.replace(began, begins=False, at=9)
    notes = {
        "n": [
            Imposed(0, True, ("b-host1",), at=2),
            Imposed(0, False, ("b-host1",), at=3),
            Crossed(1, 2, at=5),
        ],
        "x": [began, structs.replace(began, at=9), ended, Crossed(10, 20, at=5.1), Crossed(10, 0, at=6)],
    }
    for _ in range(2):
        merge(kit, tmp_path, notes, [])
    events = read_record(tmp_path)
    assert [(each.begins, each.at, len(each.nodes)) for each in only(Fault, events)] == [
        (True, 2, 3),
        (False, 9, 3),
    ]
    assert [each.slots for each in only(Lent, events)] == [4, 1, 4]
    assert [each.bytes["north"] for each in only(Links, events)] == [(11, 22), (21, 22)]


def test_a_brokers_children_are_told_apart_whichever_started_first(tmp_path):
    (tmp_path / "etcd").symlink_to(shutil.which("cat"))
    script = f"exec 3<&0; cat <&3 & {tmp_path}/etcd <&3 & wait"
    with subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE) as broker:
        deadline = time.monotonic() + 30
        while len(spent := spent_by_server("b", broker.pid)) < 3 and time.monotonic() < deadline:
            time.sleep(0.01)
    assert list(spent) == ["b", "b-vault", "b-ledger"]


def test_the_hour_has_the_reference_pool_and_room_for_two_waves_of_jobs():
    hour, reference = (
        read_scenario(ROOT / f"drills/scenarios/{name}.toml") for name in ("hour", "reference")
    )
    assert hour.nodes() == reference.nodes()
    assert sum(len(batch.tasks) for batch in trace.Arrivals(hour, 1).due(hour.load.ramp, 0)) >= 6000


def test_two_machines_and_a_client_make_one_record_that_keeps_the_promises(scenario, tmp_path):
    def step(*arguments):
        return subprocess.Popen([sys.executable, "-m", "drills.spread", *map(str, arguments)], cwd=ROOT)

    kit, run, notes, layout = (tmp_path / name for name in ("kit", "run", "notes", "machines.toml"))
    ip = f"127.{random.randrange(16, 254)}.{random.randrange(256)}.1"
    layout.write_text(
        f'listen = "{ip}"\n'
        f'machines = [{{ addresses = ["{ip}"], runs = ["north"] }}, {{ addresses = ["far"], runs = ["a"] }}]'
    )
    shares = [(kit, address, tmp_path / address) for address in (ip, "far")]
    began = time.monotonic()
    assert step("prepare", scenario, layout, kit).wait() == 0
    loading = time.monotonic() - began  # a player that begins after the fault has no dead hosts to read
    players = []
    try:
        assert [each.wait() for each in [step("enrol", *share) for share in shares]] == [0, 0]
        start = f"--start={time.time() + 1 + 3 * loading}"
        players = [step("play", *share, notes, start) for share in shares]
        assert step("client", kit, run, start).wait() == 0
    finally:
        for player in players:
            player.kill()
            player.wait()
        for each in [step("down", *share) for share in shares]:
            each.wait()
    assert step("merge", kit, run, notes).wait() == 0
    evidence = Evidence.read(run)
    checks = [check for promise, checks in PROMISES.items() if promise != "Progress" for check in checks]
    assert [finding for check in checks for finding in check(evidence)] == []
    assert [len(outage.nodes) for outage in evidence.outages] == [4]
    assert len({survey.host for survey in evidence.every(Survey)}) == 4
