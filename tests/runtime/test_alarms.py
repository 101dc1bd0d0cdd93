"""An alarm that rings during the question must not read as none."""

import os
import signal
import subprocess
import sys
import time

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import alarms

SET_UP = """
import os, signal, threading
signal.signal(signal.SIGALRM, lambda *_: None)
def pace():
    while signal.sigwait([signal.SIGALRM]): signal.alarm(500)
"""
BLOCK = "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM]); "
UP = "print(flush=True)\n"


def falls_asleep(pid):
    counts = None
    while counts != (counts := process_tree.all_switches(pid)) or any(
        each["State"][0] == "R" for each in process_tree.thread_statuses(pid)
    ):
        time.sleep(0.02)


@pytest.mark.parametrize(
    ("program", "is_set"),
    [
        (UP + "while True: signal.pause(); signal.alarm(500)", True),
        (BLOCK + UP + "pace()", True),
        (BLOCK + "threading.Thread(target=pace).start(); " + UP + "signal.pause()", True),
        (UP + "while True: signal.pause()", False),
    ],
    ids=["handler", "sigwait", "sibling", "its last"],
)
def test_the_next_alarm_is_seen(monkeypatch, program, is_set):
    ask, rings = alarms.answers_none, [signal.SIGALRM]

    def ring(thread):
        if rings:
            os.kill(thread, rings.pop())
            falls_asleep(thread)

    def ring_and_ask(thread, *registers):
        if "Thread" not in program:  # a sibling would set the next one in time for the question
            ring(thread)
        answer = ask(thread, *registers)
        ring(thread)
        return answer

    monkeypatch.setattr(alarms, "answers_none", ring_and_ask)
    with subprocess.Popen([sys.executable, "-c", SET_UP + program], stdout=subprocess.PIPE) as worker:
        try:
            worker.stdout.readline()
            falls_asleep(worker.pid)
            assert alarms.Alarms(lambda _: False).may_be_set(worker.pid) == is_set
            assert not rings
        finally:
            worker.kill()
