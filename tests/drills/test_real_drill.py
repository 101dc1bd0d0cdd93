import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from drills import record
from drills.figures import figures_of
from drills.real.network import Namespaces, may_make_namespaces
from drills.scenario import Firewalls, read_scenario

ROOT = Path(__file__).parents[2]
QUICK = ROOT / "drills" / "scenarios" / "quick.toml"


def test_jobs_outlive_the_quick_drill(tmp_path):
    command = [sys.executable, "-m", "drills.run", QUICK, "--seed", "1", "--out", tmp_path]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = figures_of(record.read_record(tmp_path))
    assert (figures.jobs, figures.problems) == (3, [])
    assert figures.restores
    assert not (tmp_path / "nodes").exists()


@pytest.fixture
def network(request):
    if not may_make_namespaces():
        pytest.skip("only root can make network namespaces")
    scenario = replace(read_scenario(QUICK), firewalls=getattr(request, "param", Firewalls()))
    with closing(Namespaces(scenario)) as made:
        yield made


def connect(network, source, target, timeout):
    with network.at(target):
        server = socket.create_server((network.ips[target], 0))
    with server, network.at(source):
        return socket.create_connection(server.getsockname(), timeout), server.accept()[0]


def test_bytes_between_campuses_are_capped_and_counted(network):
    size, uplink = 10_000_000, 25_000_000
    sender, receiver = connect(network, "north-1-host1", "south-1-host1", timeout=60)
    began = time.monotonic()
    with sender, receiver, ThreadPoolExecutor() as threads:
        threads.submit(sender.sendall, bytes(size))
        assert len(receiver.recv(size, socket.MSG_WAITALL)) == size
    assert size / (time.monotonic() - began) < uplink * 1.05  # a slow machine cannot fail this
    counted = network.counters()
    assert min(counted["north-1"][0], counted["north"][0], counted["south"][1], counted["south-1"][1]) >= size
    assert max(counted["north"][1], *counted["north-2"]) < size / 10


def test_a_fault_is_silence_and_an_island_reaches_only_itself(network):
    network.isolate({"north-1-host1"}, {frozenset({"north-2-host1", "north-3-host1"})})
    for target in ("north-1-host1", "north-2-host1"):
        with pytest.raises(TimeoutError):
            connect(network, "north-1-host2", target, timeout=0.2)
    reachable = [*connect(network, "north-2-host1", "north-3-host1", timeout=60)]
    network.isolate(set(), set())
    reachable += connect(network, "north-2-host1", "north-1-host1", timeout=60)
    for end in reachable:
        end.close()


@pytest.mark.parametrize("network", [Firewalls(nat=True, closed=0.1)], indirect=True)
def test_behind_nat_only_a_servers_port_is_open_and_only_from_outside(network):
    for source, target in (("south-1-host1", "north-2-host1"), ("north-2-host1", "north-1-host1")):
        with pytest.raises(OSError, match=r"timed out|unreachable"):
            connect(network, source, target, timeout=0.2)
    for end in connect(network, "north-1-host1", "north-2-host1", timeout=60):
        end.close()
    public = tuple(network.forwarded["north-site"].split(":"))
    with network.at("north-site"), socket.create_server((network.ips["north-site"], network.port)):
        with network.at("south-1-host1"):
            socket.create_connection(public, 60).close()
        with network.at("north-2-host1"), pytest.raises(TimeoutError):
            socket.create_connection(public, 0.2)


def test_a_slow_host_has_a_hundredth_of_its_link(network):
    rate = read_scenario(QUICK).campuses[0].host_link // 100
    network.slow({"north-2-host1"})
    sender, receiver = connect(network, "north-1-host1", "north-2-host1", timeout=60)
    began = time.monotonic()
    with sender, receiver, ThreadPoolExecutor() as threads:
        threads.submit(sender.sendall, bytes(rate))
        assert len(receiver.recv(rate, socket.MSG_WAITALL)) == rate
    assert time.monotonic() - began > 0.8
