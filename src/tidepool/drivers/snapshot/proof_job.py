"""The job of a host's proof. It runs on the host's own Python, and names what its restore has changed."""

import fcntl
import os
import time

NAMES = 300  # so long that a listing takes several calls, and a folder several blocks
CLOCKS = (1, 2, 3, 4, 7)  # monotonic, the process's, the thread's, raw, and since boot
LONGEST_SECONDS = 180.0


def listing() -> "list[tuple[str, int]]":
    return [(name, os.stat(f"many/{name}").st_ino) for name in os.listdir("many")]


def are_locks_held() -> bool:
    if not (child := os.fork()):
        for lock in (fcntl.flock, fcntl.lockf):
            try:
                lock(os.open(lock.__name__, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
                os._exit(1)
            except BlockingIOError:
                pass
        os._exit(0)
    return not os.waitpid(child, 0)[1]


def main() -> None:
    os.mkfifo("gate")
    os.mkdir("many")
    for number in range(NAMES):
        os.close(os.open(f"many/{number * 7 % NAMES:0200}", os.O_CREAT))
    for lock in (fcntl.flock, fcntl.lockf):
        lock(os.open(lock.__name__, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    (reader, writer), sent = os.pipe2(os.O_NONBLOCK), os.urandom(4000)
    os.write(writer, sent)
    pid, listed = os.getpid(), listing()
    readings = {clock: time.clock_gettime(clock) for clock in CLOCKS}
    print("ready", flush=True)
    os.read(os.open("gate", os.O_RDONLY), 1)  # which the host opens after the restore

    steps = [time.clock_gettime(clock) - then for clock, then in readings.items()]
    os.write(writer, b".")
    is_same = {
        "pid": os.getpid() == pid,
        "folders": listing() == listed,
        "clocks": 0 <= min(steps) <= max(steps) < LONGEST_SECONDS,
        "locks": are_locks_held(),
        "pipes": os.read(reader, 8192) == sent + b".",
    }
    print("changed", *(name for name in is_same if not is_same[name]))


if __name__ == "__main__":
    main()
