import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

import pytest

from tidepool import process_tree
from tidepool.client import Client, JobSpec
from tidepool.local.bring_up import bring_up
from tidepool.local.demo import expected
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.local.processes import Process
from tidepool.model.errors import TidepoolError
from tidepool.net.http import client_session
from tidepool.net.identity import Role
from tidepool.net.tls import client_context, visitor_context
from tidepool.node.enrolment import Servers
from tidepool.node.folder import Folder
from tidepool.node.running import locked
from tidepool.node.servers import ask_for_servers


@pytest.fixture
def folder(tmp_path):
    yield tmp_path / "pool"
    if (tmp_path / "pool/pool.json").exists():
        LocalPool.open(tmp_path / "pool").down()


@pytest.fixture
def three_brokers(start_pool):
    return start_pool(labs=1, brokers=3)


def nodes(tidepool, folder):
    return {node["name"]: node for node in json.loads(tidepool("local", "ps", folder, "--json").stdout)}


def test_a_pool_comes_back_with_its_jobs_and_can_grow_to_three_brokers(tidepool, folder):
    tidepool("local", "up", folder, "--labs", 1, "--hosts-per-lab", 1)
    before = nodes(tidepool, folder)
    assert [(node["role"], node["campus"], node["lab"], node.get("leader")) for node in before.values()] == [
        ("broker", "campus1", None, True),
        ("site", "campus1", None, None),
        ("host", "campus1", "lab1", None),
        ("site", "campus2", None, None),
        ("host", "campus2", "lab2", None),
    ]
    with Client(folder / "client.toml") as client:
        job = client.wait(client.submit(JobSpec(("echo", "kept")))).id
    processes = [Process.find(node["pid"]) for node in before.values()]
    tidepool("local", "down", folder)
    assert not any(process.is_alive for process in processes)

    tidepool("local", "up", folder, "--brokers", 3)
    after = nodes(tidepool, folder)
    assert all(after[name]["address"] == node["address"] for name, node in before.items())
    brokers = [node for node in after.values() if node["role"] == "broker"]
    assert [broker["campus"] for broker in brokers] == ["campus1", "campus2", "campus1"]
    assert sum(broker["leader"] for broker in brokers) == 1
    assert tidepool("logs", job, config=folder / "client.toml").stdout == "kept\n"


async def test_any_one_broker_leads_a_host_to_all_the_servers(three_brokers):
    host = Folder.load(three_brokers.folder(three_brokers.with_role(Role.HOST)[0]))
    brokers, controllers = (
        tuple(node.settings.listen for node in three_brokers.with_role(role))
        for role in (Role.BROKER, Role.SITE)
    )
    async with client_session(client_context(host.credentials)) as session:
        for broker in brokers:
            assert await ask_for_servers(session, [broker]) == Servers(brokers, controllers)
    async with client_session(visitor_context(host.credentials.authority.read_text())) as stranger:
        assert await ask_for_servers(stranger, brokers) is None


def test_faults_take_a_hosts_jobs_with_it_and_spare_the_servers(start_pool, tidepool):
    pool = start_pool(labs=1)
    [host] = pool.select(["lab1"])
    with Client(pool.client_file) as client:
        job = client.submit(JobSpec(("sh", "-c", "echo started; sleep 600")))
        while client.status(job).state != "running" or not client.tail(job).data:
            time.sleep(0.1)
    family = [Process.find(pid) for pid in process_tree.tree(pool.process(host).pid)]
    assert len(family) > 2

    tidepool("local", "pause", pool.path, "campus1")
    assert all(process.is_paused for process in family)
    assert [node.state for node in pool.ps()] == ["running", "running", "paused"]
    assert "not stopped" in tidepool("local", "wipe", pool.path, "lab1", check=False).stderr
    tidepool("local", "resume", pool.path, "lab1")
    assert "T" not in [process_tree.read_fields(f"/proc/{each.pid}/status")["State"][0] for each in family]
    deadline = time.monotonic() + 10
    while any(process.is_paused for process in family):  # a traced one stops again to be handed its SIGCONT
        assert time.monotonic() < deadline
        time.sleep(0.01)

    assert "called lab9" in tidepool("local", "kill", pool.path, "lab1", "lab9", check=False).stderr
    assert family[0].is_alive
    tidepool("local", "kill", pool.path, "lab1")
    assert not any(process.is_alive for process in family)
    tidepool("local", "wipe", pool.path, host.name)
    assert not (pool.folder(host) / "data").exists()
    tidepool("local", "start", pool.path, host.name)
    assert [node.state for node in pool.ps()] == ["running"] * 3


def test_a_second_up_cannot_spoil_the_first(pool, tidepool):
    with locked(pool.path):
        assert "already running" in tidepool("local", "up", pool.path, check=False).stderr
    with pytest.raises(TidepoolError, match="Another pool"):
        bring_up(pool.path, new_plan(regular_fleet()))
    assert {node.state for node in LocalPool.open(pool.path).ps()} == {"running"}


def test_a_stranger_with_a_dead_nodes_pid_is_not_taken_for_it(tmp_path):
    us = Process.find(os.getpid())
    us.record_as_node(tmp_path)
    assert Process.of_node(tmp_path) == us
    Process(us.pid, "an earlier start").record_as_node(tmp_path)
    assert Process.of_node(tmp_path) is None


def test_a_fleet_file_sets_what_the_hosts_offer(tidepool, folder, tmp_path):
    (tmp_path / "fleet.toml").write_text(
        '[[campus]]\nname = "north"\nuplink = "8Mbit"\n'
        '[[campus.lab]]\nname = "physics"\nhosts = 1\nslots = 2\nlabels = ["gpu"]\n'
    )
    tidepool("local", "up", folder, "--fleet", tmp_path / "fleet.toml", "--max-queued", 7)
    with Client(folder / "client.toml") as client:
        [host], view = client.hosts(), client.pool()
    assert (host.name, host.offer.slots, host.offer.labels) == ("physics-host1", 2, ("gpu",))
    assert (view.max_queued, view.campuses[0].plan.uplink) == (7, 1_000_000)


@pytest.mark.parametrize("command", [("demo",), ("local", "up", "pool")])
def test_without_bubblewrap_it_names_the_package_and_starts_nothing(tidepool, tmp_path, command):
    done = tidepool(*command, check=False, cwd=tmp_path, env={"PATH": str(tmp_path), "TMPDIR": str(tmp_path)})
    assert (done.returncode, "apt install bubblewrap" in done.stderr) == (1, True)
    assert not list(tmp_path.iterdir())


def test_the_demo_restores_jobs_checks_them_and_cleans_up(tidepool, tmp_path):
    told = tidepool("demo", env=os.environ | {"TMPDIR": str(tmp_path)}).stdout
    assert told.index("POWER CUT") < told.rindex("RESUMED from checkpoint") < told.index("Verified")
    assert not list(tmp_path.iterdir())


def test_the_demos_reference_knows_the_primes_after_100000():
    assert expected(0)[1].split()[:4] == [b"100003", b"100019", b"100043", b"100049"]


def test_an_interrupted_demo_leaves_nothing_behind(tmp_path):
    command = [sys.executable, "-m", "tidepool.cli", "demo"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as demo:
        next(line for line in demo.stdout if "started on" in line)
        pool = LocalPool.open(next(tmp_path.glob("*/pool")))
        processes = [pool.process(node) for node in pool.nodes]
        demo.send_signal(signal.SIGTERM)
        assert demo.wait() == 128 + signal.SIGTERM
    assert not any(process.is_alive for process in processes)
    assert not list(tmp_path.iterdir())


def test_a_node_that_a_full_disk_cannot_record_is_not_left_running(tidepool, tmp_path, mount):
    folder = mount(tmp_path / "small", "-t", "tmpfs", "-o", "size=300m", "small") / "pool"
    tidepool("local", "up", folder, "--campuses", 1, "--labs", 1, "--hosts-per-lab", 1)
    tidepool("local", "down", folder)
    (folder / "nodes/broker1/process.json").unlink()
    subprocess.run(["cp", "/dev/zero", folder / "filler"], check=False)
    done = tidepool("local", "start", folder, "broker1", check=False)
    lock = os.fsencode(folder / "launch.lock")
    strays = [pid for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if lock in command_of(pid)]
    for pid in strays:
        process_tree.send_signal(pid, signal.SIGKILL)
    assert not strays
    assert done.returncode and "No space left" in done.stderr and "Traceback" not in done.stderr


def command_of(pid):
    with suppress(OSError), open(f"/proc/{pid}/cmdline", "rb") as file:
        return file.read()
    return b""
