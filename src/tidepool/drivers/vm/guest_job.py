"""In a guest: runs the job's command, again after each exit with 85, by the same rules as a sandbox."""

import ctypes
import os
import re
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from tidepool import process_tree
from tidepool.drivers.sandbox.init import seccomp
from tidepool.drivers.sandbox.init.allocations import Allocations
from tidepool.drivers.sandbox.init.exits import RESTART_CODE, Exits
from tidepool.drivers.sandbox.leftovers import Leftovers, Wait
from tidepool.drivers.sandbox.log_tails import Tails
from tidepool.drivers.vm import guest_links
from tidepool.drivers.vm.guest_drive import JOB_USER, Drive
from tidepool.model.job_paths import (
    BACKGROUND_PATH,
    OFFER_DESCRIPTOR,
    OFFER_PATH,
    SHARED_MEMORY,
    WORK,
)

CONTROL = Path("/run/tidepool")
LOOK_SECONDS = 0.5
TELL_SECONDS, LONGEST_INPUTS_GAP_SECONDS = 5.0, 60.0
STARVED_KIB = 8192
STARVED_LOOKS = 10
RESERVE_BYTES = 4 << 20
SETRESUID = 117
DETACH = 2  # MNT_DETACH

News = list[object]  # a kind and its particulars
libc = ctypes.CDLL(None)


class LostOutput(Exception):
    pass


class OutOfMemory(Exception):
    pass


def live(
    order: dict[str, Any], open_port: Callable[[str], int], drive: Drive, report: Callable[[News], None]
) -> News:
    furnish()
    (stdout, first), (stderr, second) = carry(open_port("stdout")), carry(open_port("stderr"))
    job = Job(order, stdout, stderr, Processes({first.pid, second.pid, keep_reserve()}), drive, report)
    report(["started"])
    drive.start()
    try:
        while (ending := job.run()) == ["exited", RESTART_CODE]:
            pass
    except OutOfMemory:
        report(["starved"])  # the host ends the guest unless it recovers
        job.processes.kill()
        free_shared_memory()
        report(["recovered"])
        ending = ["out_of_memory"]
    may_link = order.get("declares_results") and order["drives"]
    drive.look(
        is_last=True, is_full=bool(may_link and not guest_links.fill(order["results"], order["drives"]))
    )
    os.sync()  # which gives the room of deleted files back to the host, for the parcel
    for pipe, carrier in ((stdout, first), (stderr, second)):
        os.close(pipe)
        if carrier.wait() and ending != ["out_of_memory"]:
            raise LostOutput
    return ending


class Processes:
    """The job's, which are all but ours, the carriers of its output and the reserve."""

    def __init__(self, carriers: set[int]) -> None:
        self._carriers = carriers

    def pids(self) -> list[int]:
        return [pid for pid in process_tree.tree(os.getpid()) if pid not in self._carriers]

    def carried(self) -> list[str]:
        """It changes whenever the job prints."""
        return [process_tree.read(f"/proc/{pid}/io") for pid in self._carriers]

    def wait(self, is_over: Callable[[dict[int, int]], bool]) -> dict[int, int]:
        """Collects orphans too. Gives the exit codes of the last to end, by pid."""
        starved_looks = 0
        while starved_looks < STARVED_LOOKS and not ran_out_of_memory():
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid in self._carriers and not ran_out_of_memory():
                raise LostOutput  # the job would wait for ever once its pipe was full
            if is_over(ended := {pid: os.waitstatus_to_exitcode(status)} if pid else {}):
                return ended
            if not pid:
                starved_looks = starved_looks + 1 if is_starved() else 0
                time.sleep(LOOK_SECONDS)
        raise OutOfMemory

    def kill(self) -> None:
        """As the job's user, in this thread alone. There may be no memory to start a program in."""
        while left := self.pids()[1:]:
            if libc.syscall(SETRESUID, JOB_USER, JOB_USER, 0) == 0:
                libc.kill(-1, signal.SIGKILL)
                libc.syscall(SETRESUID, 0, 0, 0)
            time.sleep(0.01)
            for pid in left:
                with suppress(ChildProcessError):
                    os.waitpid(pid, os.WNOHANG)


class Job:
    def __init__(
        self,
        order: dict[str, Any],
        stdout: int,
        stderr: int,
        processes: Processes,
        drive: Drive,
        report: Callable[[News], None],
    ) -> None:
        self.processes = processes
        self._command, self._stdout, self._stderr = order["command"], stdout, stderr
        self._success_codes = order.get("success_codes") or [0]
        self._kills_leftovers = order.get("leftovers") == "kill"
        self._environment = order["environment"]
        self._exits = Exits()
        self._tails = Tails(Path(WORK), order["results"])
        self._logs: set[str] = set()
        self._exits.tell_log = self._logs.add
        self._killed_note = ""
        self._drive, self._report, self._told_at = drive, report, -TELL_SECONDS
        allocations = Allocations(drive.size, lambda _: drive.look(is_full=True))
        seccomp.listen([self._exits, allocations], self._exits)
        allocations.make_one()

    def run(self) -> News:
        take_new_identity()
        self._exits.forget()
        self._logs.clear()
        try:
            command = subprocess.Popen(
                self._command,
                env=self._environment,
                cwd=WORK,
                stdin=subprocess.DEVNULL,
                stdout=self._stdout,
                stderr=self._stderr,
                pass_fds=[OFFER_DESCRIPTOR],
                user=JOB_USER,
                group=JOB_USER,
                start_new_session=True,
            )
        except OSError as error:
            return ["cannot_start", f"cannot run {self._command[0]!r}: {error.strerror}"]
        command.returncode = self._wait_for(command.pid)
        leftovers = self._let_leftovers_finish(self._exits.meant(command.returncode), command.pid)
        self._killed_note = leftovers.note or self._killed_note
        self.processes.kill()
        if ran_out_of_memory():
            raise OutOfMemory
        if self._killed_note:
            self._report(["left_behind", self._killed_note])
        return self._judge(self._exits.meant(command.returncode), leftovers)

    def _wait_for(self, command: int) -> int:
        return self.processes.wait(lambda ended: command in ended)[command]

    def _let_leftovers_finish(self, code: int, session: int) -> Leftovers:
        on_work: Callable[[], object] = int if code == RESTART_CODE else self._tell_of_work
        on_work()
        if len(self.processes.pids()) == 1:
            return Leftovers()
        found = [Leftovers("the guest could not tell whether its processes had finished", fails_job=True)]
        stopped = threading.Event()
        has_failed = code not in (*self._success_codes, RESTART_CODE)
        wait = Wait(
            lambda: self.processes.pids()[1:],
            (session,),
            stopped,
            self._is_output_held,
            on_work,
            lambda awaited: self._tell(["waiting", awaited.names, awaited.is_stuck]),
            lambda _: "it_real_fn" in process_tree.read("/proc/timer_list"),  # root sees all alarms
        )
        waiter = threading.Thread(
            target=lambda: found.append(wait.finish(has_failed, self._kills_leftovers)), daemon=True
        )
        waiter.start()
        try:
            self.processes.wait(lambda _: not waiter.is_alive())
        finally:
            stopped.set()
        return found[-1]

    def _tell_of_work(self) -> None:
        """For `Launch.on_last_work`."""
        if (now := time.monotonic()) >= self._told_at + TELL_SECONDS:
            self._told_at = now
            self._tell(["worked", round(now)])

    def _tell(self, news: News) -> None:
        self._report(news)
        self._drive.tell_again()  # as the host reads only the latest news

    def _is_output_held(self) -> bool:
        return len(select.select([], [self._stdout, self._stderr], [], 0)[1]) < 2

    def _judge(self, code: int, leftovers: Leftovers) -> News:
        if code not in (*self._success_codes, RESTART_CODE):
            return ["exited", code]
        if leftovers.fails_job:
            return ["left_running", code, leftovers.note]
        if code == RESTART_CODE:
            self._tails.note(list(self._logs))
            return ["exited", code]
        if objection := self._exits.objection() or self._tails.objection():
            return ["left_off", objection]
        return ["exited", code]


def carry(port: int) -> "tuple[int, subprocess.Popen[bytes]]":
    """A pipe to a port. Unlike the port, it can be opened again as /dev/stdout, and takes whole writes."""
    ours, theirs = os.pipe()
    os.fchmod(theirs, 0o622)
    return theirs, subprocess.Popen(["/bin/cat"], stdin=ours, stdout=port)


def furnish() -> None:
    """So that a job written for the process runtime runs unchanged."""
    ours, theirs = socket.socketpair()
    os.dup2(theirs.fileno(), OFFER_DESCRIPTOR)
    for name in (OFFER_PATH, BACKGROUND_PATH):
        (CONTROL / name).touch(0o644)
    (user_base := CONTROL / "lib/python{}.{}".format(*sys.version_info)).mkdir(parents=True)
    (user_base / "site-packages").symlink_to(CONTROL / "python")  # for a script that replaces PYTHONPATH

    def answer() -> None:
        while offers := ours.recv(4096):
            ours.sendall(b"\n" * len(offers))

    threading.Thread(target=answer, daemon=True).start()


def ran_out_of_memory() -> bool:
    return "\noom_kill 0\n" not in Path("/proc/vmstat").read_text()


def is_starved() -> bool:
    """The kernel kills nothing while it can drop a program's code and reread it, perhaps for ever."""
    available = re.search(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())
    return available is not None and int(available[1]) < STARVED_KIB


def keep_reserve() -> int:
    """A process that holds memory for the kernel to kill last, as it panics once it has nothing to kill."""
    _, never_read = os.pipe()
    reserve = subprocess.Popen(["busybox", "dd", "if=/dev/zero", f"bs={RESERVE_BYTES}"], stdout=never_read)
    Path(f"/proc/{reserve.pid}/oom_score_adj").write_text("-999")
    return reserve.pid


def free_shared_memory() -> None:
    """It outlives the job's processes, and packing the results needs room."""
    libc.umount2(SHARED_MEMORY.encode(), DETACH)
    Path("/proc/sys/kernel/shm_rmid_forced").write_text("1")


def take_new_identity() -> None:
    """Programs seed themselves from their host's name and their process id, and every guest boots alike."""
    socket.sethostname(name := f"tidepool-{os.urandom(5).hex()}")
    (CONTROL / "hosts").write_text(f"127.0.0.1 localhost {name} tidepool\n::1 localhost\n")
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(300 + int.from_bytes(os.urandom(4), "big") % 32000))
