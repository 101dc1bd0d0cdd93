"""QEMU may answer late or never. A stand-in forces each order, and no guest is booted."""

import signal
import sys
import threading
from pathlib import Path

import pytest

from tidepool.drivers.vm import monitor

pytestmark = pytest.mark.timeout(60)

STATE = bytes(range(256)) * 16_384  # more than a socket holds
STAND_IN = r"""
import json, socket, sys, time
control = socket.socket(fileno=int(sys.argv[-3].rpartition("=")[2]))
state, status = bytes(range(256)) * 16_384, "completed"
def say(**message):
    control.sendall(json.dumps(message).encode() + b"\r\n")
while True:
    request, descriptors, _, _ = socket.recv_fds(control, 4096, 1)
    if descriptors:
        stream = socket.socket(fileno=descriptors[0])
    if json.loads(request)["execute"].startswith("migrate"):
        exec(sys.argv[1])
    else:
        say(**{"return": {"status": status}})
"""
ANSWER, FILL = "say(**{'return': {}})", "stream.sendall(state); stream.close()"
EMPTY = "while b'incoming' in request and stream.recv(1 << 20): pass"


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Gives a QEMU that runs some code when it is asked to migrate."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(monitor, "LOG", tmp_path / "log")
    started = []

    def start(*steps):
        started.append(monitor.Qemu([sys.executable, "-c", STAND_IN, "\n".join(steps)]))
        started[-1].ask("query-status")
        return started[-1]

    yield start
    for each in started:
        each.end()


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(monitor, "ANSWER_SECONDS", 0.5, raising=False)


@pytest.mark.parametrize("steps", [(FILL, ANSWER), (ANSWER, FILL), ("say(event='STOP')", FILL, ANSWER)])
def test_a_save_ends_whether_the_answer_or_the_state_comes_first(start, steps):
    qemu = start(*steps)
    for _ in range(2):
        qemu.save_devices()
        assert Path("devices").read_bytes() == STATE


def test_a_refused_save_does_not_wait_for_a_stream_that_stays_open(start):
    with pytest.raises(monitor.Failure, match="migrate: blocked"):
        start("say(error={'desc': 'blocked'})").save_devices()


@pytest.mark.parametrize("work", ["save_devices", "load_devices"])
@pytest.mark.parametrize(
    "steps",
    [
        ("time.sleep(1000)",),
        ("while True: pass",),
        (ANSWER, "time.sleep(1000)"),
        (ANSWER, "stream.shutdown(socket.SHUT_WR)", EMPTY, "status = 'active'"),
    ],
    ids=["asleep", "spinning", "stream", "endless"],
)
def test_a_qemu_that_never_finishes_is_given_up(start, impatient, work, steps):
    Path("devices").write_bytes(STATE)
    with pytest.raises(monitor.Failure, match="has not answered"):
        getattr(start(*steps), work)()


def test_a_paused_qemu_is_waited_for(start, impatient):
    qemu = start(ANSWER, FILL)
    qemu.process.send_signal(signal.SIGSTOP)
    waking = threading.Timer(2, qemu.process.send_signal, [signal.SIGCONT])
    waking.start()
    qemu.save_devices()
    waking.join()
    assert Path("devices").read_bytes() == STATE


def test_so_is_one_that_waits_for_a_processor_or_a_disk(start, impatient, monkeypatch):
    qemu = start("time.sleep(2)", ANSWER, FILL)
    for state in "RD":
        monkeypatch.setattr(monitor.Patience, "_facts", lambda *_, state=state: [state, *["0"] * 12])
        qemu.save_devices()
        assert Path("devices").read_bytes() == STATE
