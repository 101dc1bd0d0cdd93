"""The command that a VM's sandbox runs, with the host's own Python. To the sandbox it is an ordinary job.

It drives QEMU, and offers a safe point whenever one is due: it stops the guest, writes the devices' state
beside the memory and the disk, and passes on all the output so far. Its directory holds:

    inputs/   until the first start packs them into the parcel
    memory    the guest's, mapped by QEMU
    disk      the guest's /work and /tmp
    orders    a tar file with the guest's init and the job's command
    parcel    a drive that takes a tar file of the inputs in, and later one of /work out
    devices   QEMU's own state at the latest safe point
    status, console   what the guest has said
    results/  made whole at the end, when the files that are no longer needed go
    ending    how it ended, and `used`, how much disk it had if that was too much

Whatever the guest wrote is parsed here and not in the agent, because here it is still in the sandbox.
"""

import ctypes
import json
import os
import re
import select
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from tidepool import guest

LOOK_SECONDS = 0.1
REST_SECONDS = 1.0  # after a safe point, in case it was let pass and one is still due
RECOVERY_SECONDS = 60.0  # for a guest that has run out of memory, to free some
ANSWER_SECONDS = 300.0  # for QEMU, as `Patience` counts them
FULL_SHARE = 0.9  # of a drive, if its guest tells nothing
READ_BYTES, PIPE_BYTES, MOST_AHEAD_BYTES = 1 << 20, 1 << 16, 8 << 20
PUNCH_HOLE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
IN_CREATE = 0x100
MIB = 1 << 20
LOG = Path("/tmp/qemu.log")
NEW_LIMIT = Path("/run/tidepool/disk-limit")  # from the agent, after an edit
PAUSES = Path("/tmp/pauses")  # a line for each: seconds until the guest ran again, and bytes in use

Ending = tuple[str, "int | None", str]  # a cause, an exit code and a detail

libc = ctypes.CDLL(None)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


class Failure(Exception):
    pass


class Stream:
    """QEMU writes output to a file, which never makes it wait.

    With a pipe or a socket it may finish a write after the devices are saved, and so spoil the checkpoint.
    """

    def __init__(self, path: str, onward: int) -> None:
        self._file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600)
        self._onward = onward
        os.set_blocking(onward, False)
        self._passed = self._freed = 0

    def pass_on(self, running: "Qemu | None" = None) -> None:
        """Only what is there now, so that a flood cannot put off a safe point. A guest far ahead waits."""
        end, stopped = os.fstat(self._file).st_size, None
        while self._passed < end:
            try:
                self._passed += os.write(self._onward, os.pread(self._file, PIPE_BYTES, self._passed))
            except BlockingIOError:
                if running and not stopped and os.fstat(self._file).st_size - self._passed > MOST_AHEAD_BYTES:
                    running.require("running")
                    (stopped := running).ask("stop")
                select.select([], [self._onward], [], LOOK_SECONDS)
        if stopped:
            stopped.ask("cont")

    def free_passed(self) -> None:
        """It may wait for the disk, so it is left out of a pause."""
        if (whole := self._passed // MIB * MIB) > self._freed:
            libc.fallocate(self._file, PUNCH_HOLE, 0, whole)
            self._freed = whole


class Call:
    """Tells at once when a safe point falls due, as the host's owner may be waiting for the guest to stop."""

    def __init__(self) -> None:
        news = libc.inotify_init1(os.O_CLOEXEC)  # a user may have only so many, and then the next look tells
        libc.inotify_add_watch(news, os.fsencode(os.path.dirname(os.environ["TIDEPOOL_DUE"])), IN_CREATE)
        self._news = [news] if news >= 0 else []

    def comes_within(self, seconds: float) -> bool:
        return any(os.read(each, PIPE_BYTES) for each in select.select(self._news, [], [], seconds)[0])


class Patience:
    """For one wait. It counts only the time in which QEMU ran, or slept of its own accord.

    So none passes while QEMU waits for a processor or a disk, or while it or the monitor is paused.
    """

    def __init__(self, pid: int) -> None:
        self._pid, self._left = pid, ANSWER_SECONDS
        self._looked_at, self._ticks = time.monotonic(), 0

    def spend(self) -> None:
        if time.monotonic() - self._looked_at < LOOK_SECONDS:
            return
        states, before = set(), self._ticks
        for thread in os.listdir(f"/proc/{self._pid}/task"):
            with suppress(OSError):  # it has ended
                states.add(self._facts(f"task/{thread}/stat")[0])
        self._looked_at, self._ticks = time.monotonic(), sum(map(int, self._facts("stat")[11:13]))
        if states.isdisjoint("DTt"):
            ran = (self._ticks - before) / os.sysconf("SC_CLK_TCK")
            self._left -= min(ran, LOOK_SECONDS) if "R" in states else LOOK_SECONDS
        if self._left <= 0:
            raise Failure(f"QEMU has not answered for {ANSWER_SECONDS:g} s")

    def _facts(self, file: str) -> "list[str]":
        return Path(f"/proc/{self._pid}/{file}").read_text().rpartition(")")[2].split()


class Qemu:
    def __init__(self, command: "list[str]") -> None:
        self._socket, theirs = socket.socketpair()
        control = ("-chardev", f"socket,id=qmp,fd={theirs.fileno()}", "-mon", "chardev=qmp,mode=control")
        with theirs, LOG.open("wb") as log:
            self.process = subprocess.Popen(
                [*command, *control], stdout=log, stderr=log, pass_fds=[theirs.fileno()]
            )
        self._unread = b""

    def greet(self) -> None:
        self.ask("qmp_capabilities")
        # The memory is already in a file, so a migration carries only the devices.
        self.ask("migrate-set-capabilities", capabilities=[{"capability": "x-ignore-shared", "state": True}])
        self.ask("migrate-set-parameters", **{"max-bandwidth": 1 << 40})  # type: ignore[arg-type]

    def ask(self, command: str, descriptors: "tuple[int, ...]" = (), **arguments: object) -> Any:
        self._send(command, descriptors, **arguments)
        while not (answers := self._receive(command)):
            pass
        return answers[0]

    def save_devices(self) -> None:
        """In place, because emptying a file waits for the disk, and ext4 writes such a file out at once.

        QEMU may fill the stream before it answers, and then holds the lock that its answer needs.
        """
        devices = os.open("devices", os.O_WRONLY | os.O_CREAT, 0o644)
        with open(devices, "wb") as file, self._new_stream() as stream:
            self._send("migrate", uri="fd:devices")
            awaited = [stream, self._socket]
            while awaited:
                if self._await(awaited, []) is self._socket:
                    if self._receive("migrate"):
                        awaited.remove(self._socket)
                elif not file.write(stream.recv(READ_BYTES)):
                    awaited.remove(stream)
            if file.tell() < os.fstat(devices).st_size:
                file.truncate()
        self._await_migration()

    def load_devices(self) -> None:
        with self._new_stream() as stream:
            self.ask("migrate-incoming", uri="fd:devices")
            state = memoryview(Path("devices").read_bytes())
            while state:
                state = state[self._await([], [stream]).send(state, socket.MSG_DONTWAIT) :]
        self._await_migration()

    def require(self, expected: str) -> None:
        """After an error of KVM or of the host's disk, QEMU only stops the guest, and lives on."""
        if (state := self.ask("query-status")["status"]) not in (expected, "shutdown"):
            raise Failure(f"QEMU has stopped the guest ({state}). {last_words(LOG).strip()[:200]}".strip())

    def end(self) -> None:
        self.process.kill()
        self.process.wait()

    def await_exit(self) -> None:
        patience = Patience(self.process.pid)
        while self.process.poll() is None:
            patience.spend()
            time.sleep(0.01)

    def _send(self, command: str, descriptors: "tuple[int, ...]" = (), **arguments: object) -> None:
        request = json.dumps({"execute": command, "arguments": arguments}).encode()
        socket.send_fds(self._socket, [request], descriptors)

    def _receive(self, command: str) -> "list[Any]":
        """Its answer, unless only events have come."""
        if not (data := self._await([self._socket], []).recv(1 << 16)):
            raise ConnectionError("QEMU has gone")
        *lines, self._unread = (self._unread + data).split(b"\n")
        messages = [json.loads(line) for line in lines]
        for message in messages:
            if "error" in message:
                raise Failure(f"{command}: {message['error']['desc']}")
        return [message["return"] for message in messages if "return" in message]

    def _await(self, readable: "list[socket.socket]", writable: "list[socket.socket]") -> socket.socket:
        patience = Patience(self.process.pid)
        while True:
            can_read, can_write, _ = select.select(readable, writable, [], LOOK_SECONDS)
            if ready := can_read + can_write:
                return ready[0]
            patience.spend()

    def _new_stream(self) -> socket.socket:
        """`fd:` is deprecated for a file from QEMU 9.1, and `file:` needs 8.2. A socket suits them all."""
        ours, theirs = socket.socketpair()
        with theirs:
            self.ask("getfd", (theirs.fileno(),), fdname="devices")
        return ours

    def _await_migration(self) -> None:
        patience = Patience(self.process.pid)
        while (progress := self.ask("query-migrate")).get("status") != "completed":
            if progress.get("status") in ("failed", "cancelled"):
                raise Failure(f"migration: {progress.get('error-desc', 'failed')}")
            patience.spend()
            time.sleep(0.001)
        while self.ask("query-status")["status"] in ("finish-migrate", "inmigrate"):
            patience.spend()
            time.sleep(0.001)


def run(*command: str) -> None:
    done = subprocess.run(command, capture_output=True, check=False)
    if done.returncode:
        raise Failure(done.stderr.decode(errors="replace").strip()[-300:] or f"{command[0]} was killed")


def remove(*names: str) -> None:
    for name in names:
        if os.path.isdir(name):
            run("chmod", "-R", "u+rwX", name)
    run("rm", "-rf", *names)


def make_drives(order: "dict[str, Any]") -> None:
    owner = ("--owner=1000", "--group=1000", "--numeric-owner")
    run("tar", "--create", "--file=orders", "--format=ustar", *owner, f"--directory={order['orders']}", ".")
    run("tar", "--create", "--file=parcel", "--format=posix", "--sparse", *owner, "--directory=inputs", ".")
    remove("inputs")
    run("truncate", f"--size={order['drive_bytes']}", "disk", "parcel")


def take_results() -> None:
    remove("memory", "disk", "devices", "unpacking")
    os.mkdir("unpacking")
    modes = ("--preserve-permissions", "--delay-directory-restore")  # a link may lead into a closed folder
    run("tar", "--extract", "--file=parcel", *modes, "--directory=unpacking")
    os.chmod("unpacking", 0o700)
    os.rename("unpacking", "results")
    remove("parcel")


def last_words(path: Path) -> str:
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - 16_384, 0))
        return file.read().decode(errors="replace")


def guests_news() -> "dict[str, list[Any]]":
    """The latest of each kind, oldest first. A line that is cut at its start has no bracket there."""
    lines = last_words(Path("status")).split("\n")[:-1]
    news: dict[str, list[Any]] = {}
    for kind, *particulars in (json.loads(line) for line in lines if line.startswith('["')):
        news.pop(kind, None)
        news[kind] = particulars
    return news


def out_of_memory(cause: str = "killed") -> Ending:
    """A guest that has not handed in its files counts as killed, since they may be torn."""
    return cause, 137, f"the guest ran out of its {os.path.getsize('memory') // MIB} MB of memory"


def guests_ending(news: "dict[str, list[Any]]") -> "Ending | None":
    kind, particulars = next(reversed(news.items()), ("booting", []))
    if kind == "cannot_start":
        return "cannot_start", 127, particulars[0]
    if kind == "left_off":
        return "exited", 1, particulars[0]
    if kind == "left_running":
        return "left_running", particulars[0], particulars[1]
    if kind == "out_of_memory":
        return out_of_memory("exited")
    if kind != "exited":
        return None
    code = particulars[0]
    if code >= 0:
        return "exited", code, "".join(particulars[1:])  # a guest of 0.4.0 names no leftovers
    name = signal.Signals(-code).name if -code in set(signal.Signals) else f"signal {-code}"
    return "exited", 128 - code, f"crashed with {name}"


def why_qemu_ended(code: int, resuming: bool) -> Ending:
    if code < 0:
        return "killed", 128 - code, f"QEMU was killed by signal {-code}"
    if code > 0:
        complaint = f"QEMU failed: {last_words(LOG).strip()[-300:]}"
        return ("host_fault", None, complaint) if resuming else ("cannot_start", 127, complaint)
    if '["lost_output"]' in last_words(Path("status")):
        return "host_fault", None, "the process that carries the guest's output died"
    if panic := re.search(r"Kernel panic - not syncing: (.*)", last_words(Path("console"))):
        if "deadlocked on memory" in panic[1]:  # there was nothing left to kill
            return out_of_memory()
        return "killed", 134, f"the guest panicked: {panic[1].strip()[:200]}"
    return "killed", 137, "the guest was switched off"


def bytes_in(file: str) -> int:
    return os.stat(file).st_blocks * 512


def edited(limit: int) -> int:
    return int(NEW_LIMIT.read_text()) if NEW_LIMIT.exists() else limit


def check_disk(limit: int, news: "dict[str, list[Any]]") -> "Ending | None":
    """By the guest's count, as the drive's blocks include those of files that were deleted a moment ago.

    A guest that lies still meets the sandbox's limit, which is what the host has set aside.
    """
    blocks, size = bytes_in("disk"), os.path.getsize("disk")
    used, is_full = news.get("disk", (blocks, blocks > FULL_SHARE * size))
    if is_full:
        detail = f"it needed more room than its drive of {size // MIB} MB, which cannot grow"
        return "disk_limit", None, f"{detail}. Submit it again with more `disk`"
    if used > limit:
        Path("used").write_text(str(used))
        return "disk_limit", None, f"used {used // MIB} MB of disk, over its limit of {limit // MIB} MB"
    return None


def offer_safe_point(qemu: Qemu, streams: "list[Stream]") -> None:
    began = time.monotonic()
    qemu.ask("stop")
    qemu.require("paused")
    qemu.save_devices()
    for stream in streams:
        stream.pass_on()
    offers = int(os.environ["TIDEPOOL_FD"])
    os.write(offers, b"x")
    os.read(offers, 1)
    qemu.ask("cont")
    with PAUSES.open("a") as pauses:
        print(f"{time.monotonic() - began:.6f}", bytes_in("memory") + bytes_in("disk"), file=pauses)


def watch(qemu: Qemu, streams: "list[Stream]", disk_limit: "int | None") -> "Ending | None":
    """None if QEMU ends first."""
    rested_at, starved_looks, call = 0.0, 0, Call()
    while qemu.process.poll() is None:
        for stream in streams:
            stream.pass_on(qemu)
            stream.free_passed()
        news = guests_news()
        if disk_limit is not None and (ending := check_disk(edited(disk_limit), news)):
            return ending  # before the guest's own, which a refused write may have caused
        if ending := guests_ending(news):
            qemu.ask("stop")  # which also delivers the output that the guest has handed over
            qemu.end()
            take_results()
            return ending
        qemu.require("running")
        starved_looks += (is_starved := "starved" in news and "recovered" not in news)
        if starved_looks * LOOK_SECONDS > RECOVERY_SECONDS:
            return out_of_memory()  # its files will be salvaged
        # A save of a starved guest would pass for progress, and clear the job's record of kills.
        if not is_starved and time.monotonic() >= rested_at and guest.due():
            offer_safe_point(qemu, streams)
            rested_at = time.monotonic() + REST_SECONDS
        if call.comes_within(LOOK_SECONDS):
            rested_at = 0.0
    return None


def live(order: "dict[str, Any]") -> Ending:
    if order["salvage"] and not os.path.exists("disk"):  # it was cut short with its files in the parcel
        take_results()
        return "exited", 0, ""
    if order["salvage"]:
        remove("memory", "devices", "status", "console")
    elif os.path.exists("inputs"):
        make_drives(order)
    resuming = os.path.exists("devices")
    streams = [Stream("/tmp/stdout", 1), Stream("/tmp/stderr", 2)]
    qemu = Qemu([*order["qemu"], *(["-incoming", "defer"] if resuming else [])])
    try:
        qemu.greet()
        if resuming:
            qemu.load_devices()
        qemu.ask("cont")
        ending = watch(qemu, streams, order["disk_limit"])
    except ConnectionError:
        qemu.await_exit()
        ending = None
    finally:
        qemu.end()
    for stream in streams:
        stream.pass_on()
    return ending or why_qemu_ended(qemu.process.returncode, resuming)


def main() -> None:
    try:
        ending = live(json.loads(Path(sys.argv[1]).read_text()))
    except Exception as error:  # a traceback would land in the job's stderr
        ending = "host_fault", None, f"the virtual machine failed: {error}"
    Path("ending").write_text(json.dumps(ending))


if __name__ == "__main__":
    main()
