"""What /proc says of a process that may end at any moment. Of one that has, it says nothing."""

import os


def status_of(pid: str, key: bytes) -> str:
    return read_proc(pid, "status").partition(b"\n%s:\t" % key)[2].partition(b"\n")[0].decode()


def ancestors_of(pid: str) -> "set[str]":
    found = set()
    while pid := status_of(pid, b"PPid"):
        found.add(pid)
    return found


def is_alive(pid: str) -> bool:
    """A first thread that has ended looks like a zombie while others run."""
    return status_of(pid, b"State")[:1] not in ("", "Z", "X") or status_of(pid, b"Threads") not in (
        "",
        "0",
        "1",
    )


def live_pids() -> "set[str]":
    return set(filter(str.isdigit, os.listdir("/proc")))


def read_proc(pid: str, name: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.readall()
    except OSError:
        return b""
