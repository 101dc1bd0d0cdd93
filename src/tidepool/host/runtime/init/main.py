"""Process 1 of a sandbox whose checkpoints are files."""

import sys

from tidepool.host.runtime.init import logs, seccomp
from tidepool.host.runtime.init.allocations import Allocations
from tidepool.host.runtime.init.call_offs import Backstop, CallOffs
from tidepool.host.runtime.init.exits import Exits
from tidepool.host.runtime.init.supervision import (
    IDLE_DISK,
    become_job,
    confine_and_wait,
    end,
    report,
    start,
    watch,
)


def main(
    command: list[str],
    environment: dict[str, str],
    max_processes: int,
    memory: int,
    disk: int,
    oom_score: int,
    nice: int,
    restart_files: bytes,
) -> None:
    is_witnessed = confine_and_wait(max_processes + bool(restart_files), memory)  # for its server's thread
    descriptors = [int(number) for number in sys.argv[2:]]
    exits = Exits(lambda text: report(f"left_off {text}"), logs.note)

    is_settled = environment.get("TIDEPOOL_OWN_85") == "1"

    def on_doubt() -> None:
        nonlocal is_settled
        if not is_settled:
            report("in_doubt_if_crashed") if is_witnessed else end("in_doubt")
            is_settled = True

    backstop = Backstop(call_offs := CallOffs(), on_doubt)
    allocations = Allocations(disk, end, backstop.allocates)
    watchers: list[seccomp.Watcher] = [exits, allocations, IDLE_DISK]
    try:
        if restart_files:
            from tidepool.host.runtime.init.restart_files import Server

            (server := Server(descriptors.pop(), restart_files, watchers, call_offs)).start(on_doubt)
        else:
            seccomp.listen([backstop, *watchers])
            allocations.make_one()
    except OSError as error:
        end(f"cannot_watch {error.strerror}")
    job = start(lambda: become_job(command, environment, descriptors, nice), oom_score)
    exits.command = call_offs.job = str(job)
    ending = watch(job, exits, is_witnessed)
    logs.stamp_those_read()
    if exits.has_overtaken():
        report("overtaken")
    if ending.startswith("ended") and (restart_files or backstop.has_excused):
        if restart_files:
            server.catch_up()
        call_offs.finish(int(ending.split()[1]))
        if call_offs.is_in_doubt:
            on_doubt()
    end(ending)
