"""Process 1 of a sandbox that takes no snapshots."""

import _socket
import _thread
import sys

from tidepool.drivers.sandbox.init import seccomp, sleeper
from tidepool.drivers.sandbox.init import supervision as init
from tidepool.drivers.sandbox.init.allocations import AskedAllocations
from tidepool.drivers.sandbox.init.exits import Exits


def main(
    command: list[str],
    environment: dict[str, str],
    max_processes: int,
    memory: int,
    oom_score: int,
    nice: int,
) -> None:
    is_watched = init.confine_and_wait(max_processes + 1, memory)  # for the thread that answers offers
    descriptors = [int(number) for number in sys.argv[2:]]
    exits = Exits(lambda text: init.report(f"left_off {text}"), may_be_asked=True)
    exits.tell_log = lambda path: init.report(f"log {path}")
    allocations = AskedAllocations(init.report, init.end)
    try:
        sleeper.start()
        seccomp.listen([exits, allocations, init.IDLE_DISK], exits)
        allocations.make_one()
        if len(descriptors) < 3:  # or the agent takes the offers, which are a VM's monitor's
            ours, theirs = _socket.socketpair()
            descriptors.append(theirs.fileno())
            _thread.start_new_thread(_answer_offers, (ours,))
    except OSError as error:
        init.end(f"cannot_watch {error.strerror}")
    job = init.start(lambda: init.become_job(command, environment, descriptors, nice), oom_score)
    exits.command = str(job)
    init.end(init.watch(job, exits, is_watched))


def _answer_offers(ours: _socket.socket) -> None:
    """At once, as the reaper of a snapshot does."""
    while offers := ours.recv(4096):
        try:  # noqa: SIM105, as importing `contextlib` would slow every start
            ours.send(b"\n" * len(offers), _socket.MSG_DONTWAIT | _socket.MSG_NOSIGNAL)
        except OSError:
            pass
