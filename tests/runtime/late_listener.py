"""As process 1 of a namespace, has calls called off while the listener is held up."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from tidepool.drivers.sandbox.init import seccomp
from tidepool.drivers.sandbox.init.allocations import Allocations
from tidepool.drivers.sandbox.init.exits import Exits

# Every program has the same handlers. Given a byte, it makes the call that is named.
PROGRAM = """import os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
print(flush=True); os.read(0, 1)
os._exit(85) if sys.argv[1] == "exit" else os.posix_fallocate(os.memfd_create(""), 0, 64 << 20)
"""
CALLS = {"exit": "231", "fallocate": "285"}


class Holder(Allocations):
    is_held, may_go_on = threading.Event(), threading.Event()

    def note(self, *_):
        if threading.active_count() > 1:
            self.is_held.set()
            self.may_go_on.wait()


def start(call, **variables):
    command = [sys.executable, "-S", "-c", PROGRAM, call]
    program = subprocess.Popen(command, stdin=-1, stdout=-1, bufsize=0, env=variables)
    program.stdout.readline()
    return program


def make_call(program):
    program.stdin.write(b"x")
    while Path(f"/proc/{program.pid}/syscall").read_text().split()[0] not in CALLS.values():
        time.sleep(0.001)


def wait_until_heard(heard):
    for _ in range(3):
        heard.clear()
        heard.wait()


def main(case):
    exits, holder, heard = Exits(), Holder(0, print), threading.Event()
    exits.all_are_heard = lambda usual=exits.all_are_heard: (usual(), heard.set())
    seccomp.listen([exits, holder], exits)
    holder.make_one()
    subprocess.run(["true"], check=True)  # one that has ended long before is no suspect
    wait_until_heard(heard)
    threading.Thread(target=lambda: (holder.make_one(), threading.Event().wait()), daemon=True).start()
    holder.is_held.wait()
    other = start("fallocate") if case == "beside" else None
    make_call(first := start("fallocate" if case == "harmless" else "exit"))
    first.send_signal(signal.SIGUSR1)
    if case == "harmless":
        while "\nShdPnd:\t0000000000000000" not in Path(f"/proc/{first.pid}/status").read_text():
            time.sleep(0.001)
        other = first
    else:
        while first.poll() is None:  # the C library tries another call
            first.send_signal(signal.SIGUSR1)
            time.sleep(0.001)
        assert first.returncode == -signal.SIGSEGV
        other = other or (start("exit", TIDEPOOL_OWN_85="1") if case == "own 85" else start("fallocate"))
        make_call(other)
    holder.may_go_on.set()
    other.wait()
    print(exits.objection() or "sound", flush=True)
    os._exit(0)


if __name__ == "__main__":
    main(sys.argv[1])
