"""Lending only while idle, against a made-up /sys, /proc and logind."""

import asyncio
import os
import signal
import subprocess
import time
from datetime import datetime

import pytest

from tidepool import process_tree
from tidepool.config.node_file import HostSettings, NodeFile
from tidepool.config.reader import parse_toml
from tidepool.config.timetable import Timetable
from tidepool.host.core import idleness
from tidepool.host.core.events import Lending
from tidepool.host.core.idleness import Idleness, Look
from tidepool.host.core.wear import Diary
from tidepool.host.lending import lending, writes
from tidepool.host.lending.senses import Senses
from tidepool.model.errors import TidepoolError
from tidepool.node.checked_file import write_checked


class Machine:
    def __init__(self, root):
        self.root, self.senses = root, Senses(root)
        self._user = self._busy = self._idle = 0
        self.spend(0)

    def write(self, name, text):
        path = self.root / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.with_name(".new").write_text(text)
        path.with_name(".new").chmod(0o755)
        path.with_name(".new").replace(path)

    def spend(self, busy, not_niced=0):
        """A second passes on four cores."""
        self._busy, self._idle = self._busy + busy, self._idle + 400 - busy - not_niced
        self._user += not_niced
        self.write(
            "proc/stat",
            f"cpu  {self._user} {self._busy} 0 {self._idle} 0 0 0 0 0 0\n" + "cpu0 0\n" * 4 + "intr 7\n",
        )

    def charge(self, pid, own, collected=0, ignored=0):
        self.write(
            f"proc/{pid}/stat", f"{pid} (a) 9 (b) R {'1 ' * 10}{own} 0 {collected} 0 {'0 ' * 15}{ignored}"
        )

    def log_in(self, *sessions):
        answer = "\n\n".join("Class={}\nState={}\nIdleHint={}".format(*each.split()) for each in sessions)
        self.write("bin/loginctl", f"#!/bin/sh\necho '{answer}'\n")
        for number in range(len(sessions)):
            self.write(f"run/systemd/sessions/c{number}", "")


@pytest.fixture
def machine(tmp_path):
    return Machine(tmp_path)


def test_a_machine_without_logind_or_batteries_is_idle(machine):
    assert (machine.senses.in_use(), machine.senses.on_battery()) == (False, False)


@pytest.mark.parametrize(
    ("sessions", "in_use"),
    [
        (["user active no"], True),
        (["user active yes", "user online no"], True),
        (["user active yes"], False),
        (["greeter active no", "background active no", "user online yes"], False),
        (["user closing no"], False),
    ],
)
def test_only_a_person_at_work_is_use(machine, sessions, in_use):
    machine.log_in(*sessions)
    assert machine.senses.in_use() is in_use


def test_logind_is_not_asked_again_until_the_sessions_change_unless_a_person_has_one(machine):
    for session, is_calm in (("user active yes", False), ("greeter active no", True)):
        machine.log_in(session)
        os.utime(machine.root / "run/systemd/sessions", (1, 1))
        assert (machine.senses.in_use(), machine.senses.on_battery()) == (False, False)
        assert machine.senses.is_calm() is is_calm
    machine.log_in("greeter active no", "user active no")
    assert not machine.senses.is_calm() and machine.senses.in_use()


SCREEN = "Class=user State=active IdleHint=no LockedHint=no Type=x11 User=1000"
LOCKED_DESKTOPS = [
    ([SCREEN.replace("LockedHint=no", "LockedHint=yes")], "sleep", False),
    ([SCREEN], "xscreensaver-gfx", False),
    ([SCREEN], "i3lock", False),
    ([SCREEN], "xscreensaver", True),
    ([SCREEN.replace("1000", "1001")], "i3lock", True),
    ([SCREEN, SCREEN], "i3lock", True),
    ([SCREEN, SCREEN.replace("x11", "tty")], "i3lock", True),
]


@pytest.mark.parametrize(("sessions", "program", "in_use"), LOCKED_DESKTOPS)
def test_a_locked_screen_is_idle_though_it_never_says_so(machine, sessions, program, in_use):
    machine.log_in("user active no")
    answer = "\n\n".join(each.replace(" ", "\n") for each in sessions)
    machine.write("bin/loginctl", f"#!/bin/sh\necho '{answer}'\n")
    machine.write("proc/5000000/status", "Name:\tx\nState:\tS (sleeping)\nUid:\t1000\t0\t0\t0\n")
    machine.write("proc/5000000/comm", f"{program[:15]}\n")
    assert machine.senses.in_use() is in_use
    machine.write("proc/5000000/comm", "")
    assert machine.senses.in_use() is (in_use or program != "sleep")


def test_a_failing_logind_is_not_taken_for_idle(machine):
    machine.log_in("user active yes")
    machine.write("bin/loginctl", "#!/bin/sh\nexit 1\n")
    assert machine.senses.in_use() is None


@pytest.mark.parametrize(
    ("properties", "on_battery"),
    [
        ("BAT0/type=Battery BAT0/status=Discharging AC/type=Mains AC/online=0", True),
        ("BAT0/type=Battery BAT0/status=Discharging AC/type=Mains AC/online=1", False),
        ("BAT0/type=Battery BAT0/status=Full", False),
        ("ups/type=UPS ups/status=Discharging", True),
        ("mouse/type=Battery mouse/scope=Device mouse/status=Discharging usb/type=USB usb/online=0", False),
    ],
)
def test_only_the_machines_own_battery_counts(machine, properties, on_battery):
    for name, value in (each.split("=") for each in properties.split()):
        machine.write(f"sys/class/power_supply/{name}", f"{value}\n")
    assert machine.senses.on_battery() is on_battery


def test_commands_that_a_job_never_collects_are_not_the_owners(machine):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as job:
        machine.charge(job.pid, 0, ignored=1 << signal.SIGCHLD - 1)
        machine.senses.other_cores()
        machine.spend(100)
        assert machine.senses.other_cores() == 0
        machine.spend(100, not_niced=200)
        assert machine.senses.other_cores() == 2.0


def test_with_a_cgroup_all_that_ran_in_it_is_ours(tmp_path, monkeypatch):
    monkeypatch.setattr("tidepool.drivers.sandbox.cgroups.claimed", lambda: tmp_path / "service/jobs")
    machine = Machine(tmp_path)
    machine.write("service/cpu.stat", "usage_usec 0\nuser_usec 0\n")
    machine.senses.other_cores()
    machine.spend(350)
    machine.write("service/cpu.stat", "usage_usec 3000000\nuser_usec 0\n")
    assert machine.senses.other_cores() == 0.5


def test_load_leaves_out_the_agent_and_its_jobs(machine):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as job:
        assert machine.senses.other_cores() is None
        machine.spend(350)
        machine.charge(os.getpid(), 20)
        machine.charge(job.pid, 200, collected=80)
        assert machine.senses.other_cores() == 0.5
    machine.spend(300)
    assert machine.senses.other_cores() is None  # the job took its count along
    machine.spend(200)
    assert machine.senses.other_cores() == 2.0


@pytest.mark.parametrize(
    ("look", "reason"), [(Look(in_use=True), idleness.IN_USE), (Look(on_battery=True), idleness.ON_BATTERY)]
)
def test_it_is_given_back_at_once_and_lent_after_a_quiet_minute(look, reason):
    judge = Idleness(0.75).judge
    assert [judge(Look(), 0), judge(look, 1), judge(Look(), 60), judge(Look(), 61)] == [
        "",
        reason,
        reason,
        "",
    ]


@pytest.mark.parametrize(
    ("look", "reason"), [(Look(other_cores=1.0), idleness.LOADED), (Look(in_use=None), idleness.UNTOLD)]
)
def test_a_doubt_must_last_unless_it_is_there_from_the_start(look, reason):
    judge = Idleness(0.75).judge
    looks = [(Look(), 0), (look, 1), (look, 10), (Look(), 11), (look, 12), (look, 21), (look, 22)]
    assert [judge(*each) for each in looks] == [""] * 6 + [reason]
    assert Idleness(0.75).judge(look, 0) == reason


def test_nothing_is_lent_before_the_load_is_known_or_outside_the_hours():
    judge = Idleness(0.75).judge
    assert judge(Look(other_cores=None), 0) == idleness.UNMEASURED
    assert judge(Look(in_hours=False), 1) == idleness.OUT_OF_HOURS
    assert judge(Look(other_cores=None), 2) == ""


@pytest.mark.parametrize(
    ("period", "inside", "outside"),
    [
        ("Mon-Fri 18:00-08:00", ["1 18:00", "6 07:59"], ["1 07:00", "2 08:00", "6 18:00"]),
        ("saturday, Sun", ["6 00:00", "7 23:59"], ["5 23:59", "1 00:00"]),
        ("Sat-Mon 22:00 \u2013 6:00", ["1 05:00", "2 05:00"], ["3 05:00", "6 05:00"]),
        ("12:00-24:00", ["3 23:59"], ["4 00:00"]),
    ],
)
def test_a_timetable_covers_its_periods(period, inside, outside):
    moments = {text: datetime.fromisoformat(f"2024-01-0{text}") for text in inside + outside}  # 1 is a Monday
    assert [text for text, moment in moments.items() if moment in Timetable([period])] == inside


@pytest.mark.parametrize(
    "lines",
    [
        *(f'hours = ["{bad}"]' for bad in ("", "nights", "Mon-", "18:00", "9-17")),
        'always = true\nhours = ["Sat"]',
    ],
)
def test_bad_hours_are_refused_with_their_line(lines):
    text = f'listen = "0.0.0.0:1"\n[host]\nslots = 1\ncores = 1\nmemory = "2G"\ndisk = "9G"\n{lines}\n'
    with pytest.raises(TidepoolError, match=r"line [78]: .*`hours`"):
        parse_toml(text, NodeFile, "node.toml")


async def test_the_owners_return_takes_the_host_back_and_a_reclaim_outranks_it(machine, monkeypatch):
    monkeypatch.setattr(lending, "LOOK_SECONDS", 0.01)
    monkeypatch.setattr(machine.senses, "other_cores", lambda: 0.0)
    told = asyncio.Queue()
    lender = lending.Lender(HostSettings(1, 1, 1, 1, serve_in_use=False), told.put_nowait)
    lender.allow(True)
    watch = asyncio.create_task(lender.keep_watch(machine.senses, lambda: True))
    assert await told.get() == Lending(False, idleness.UNMEASURED, serving=False)
    assert await told.get() == Lending(True)
    machine.log_in("user active no")
    assert await told.get() == Lending(False, idleness.IN_USE, serving=False)
    lender.allow(False)
    assert await told.get() == Lending(False, serving=False)
    watch.cancel()
    await asyncio.wait([watch])


async def test_hours_follow_a_change_of_the_machines_time_zone(machine, monkeypatch):
    monkeypatch.setattr(machine.senses, "other_cores", lambda: 0.0)
    looks = asyncio.Queue()
    monkeypatch.setattr(lending.Timetable, "__contains__", lambda _, now: looks.put_nowait(time.tzname[0]))
    monkeypatch.setenv("TZ", "ELSE-7")
    lender = lending.Lender(HostSettings(1, 1, 1, 1), lambda _: None)
    watch = asyncio.create_task(lender.keep_watch(machine.senses, lambda: False))
    try:
        while looks.empty():
            await asyncio.sleep(0.01)
        assert looks.get_nowait() == "ELSE"
    finally:
        watch.cancel()
        await asyncio.wait([watch])
        monkeypatch.undo()
        time.tzset()


def test_nor_are_those_of_a_job_that_sets_sa_nocldwait(machine, monkeypatch):
    loads = []
    for child in range(2, 6):  # each ends, and its parent's counts stay as they were
        monkeypatch.setattr(process_tree, "tree", lambda agent, child=child: [agent, 1, child])
        machine.charge(1, 0)
        machine.charge(child, 0)
        machine.spend(100)
        loads.append(machine.senses.other_cores())
    assert loads[2:] == [0, 0]


@pytest.mark.parametrize("wrong_by", [-(10**9), 10**9])
def test_a_clock_that_is_wrong_at_boot_forgets_none_of_the_days_writes(tmp_path, monkeypatch, wrong_by):
    write_checked(tmp_path / writes.WRITES_FILE, Diary({int(time.time() // 3600): 2**50}))
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda right=time.time: right() + wrong_by)
        meter = writes.WriteMeter(tmp_path, None)
    meter._count(0)
    assert meter.last_day >= 2**50


NO_CLOCK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="780: nothing else counts them")
BRIEF_CHILDREN = """
import ctypes, os, struct, sys, time
ctypes.CDLL(None).sigaction(17, struct.pack("136xi12x", 2), None)  # SA_NOCLDWAIT
while sys.stdin.readline():
    if not os.fork():
        while time.process_time() < 0.5: pass
        os._exit(0)
    try: os.wait()
    except ChildProcessError: print(flush=True)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="the kernel's count may need root")
@pytest.mark.parametrize("is_refused", [False, pytest.param(True, marks=NO_CLOCK)])
def test_children_that_no_look_has_seen_are_missed_too(monkeypatch, is_refused):
    if is_refused:
        monkeypatch.setattr("tidepool.drivers.sandbox.guards.perf_events._PERF_EVENT_OPEN", -1)
    read = process_tree.read
    monkeypatch.setattr(process_tree, "read", lambda path: "" if path == "/proc/stat" else read(path))
    counts, found = writes.LostCounts(), []
    with subprocess.Popen(["python3", "-c", BRIEF_CHILDREN], stdin=-1, stdout=-1, bufsize=0) as job:
        for runs_a_child in (1, 1, 1, 0):
            if runs_a_child:
                job.stdin.write(b"\n"), job.stdout.readline()
            tree = {
                pid: read(f"/proc/{pid}/stat").rpartition(")")[2].split() for pid in (os.getpid(), job.pid)
            }
            found.append(counts.are_any(tree))
    assert found[2:] == [True, False]
