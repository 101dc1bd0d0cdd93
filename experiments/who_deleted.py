"""Can an agent without rights tell a stranger's deletion from its job's? See journal/bugs/223.

Run it as an ordinary user: python3 experiments/who_deleted.py
"""

import ctypes
import os
import struct
import subprocess
import tempfile
from pathlib import Path

libc = ctypes.CDLL(None, use_errno=True)
_DELETE, _REPORT_NAME, _REPORT_PIDFD, _MARK_MOUNT = 0x200, 0xC00, 0x80, 0x10
_JOB = "unshare", "--map-root-user", "--mount", "--pid", "--fork"


def _mark(watch: int, folder: str, flags: int = 0) -> str:
    failed = libc.fanotify_mark(watch, 1 | flags, ctypes.c_uint64(_DELETE), -100, folder.encode())
    return os.strerror(ctypes.get_errno()) if failed else "works"


def main() -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        inotify, fanotify, file = libc.inotify_init(), libc.fanotify_init(_REPORT_NAME, 0), Path(folder, "a")
        libc.inotify_add_watch(inotify, folder.encode(), _DELETE)
        print("a mark on the folder:", _mark(fanotify, folder))
        print("a mark on a mount:", _mark(fanotify, folder, _MARK_MOUNT))
        print("events with a pidfd:", libc.fanotify_init(_REPORT_NAME | _REPORT_PIDFD, 0) >= 0)
        for who, prefix in (("job", _JOB), ("stranger", ())):
            file.touch()
            subprocess.run([*prefix, "rm", file], check=True)
            (pid,) = struct.unpack_from("i", os.read(fanotify, 4096), 20)
            print(f"{who}: inotify {os.read(inotify, 4096).hex()}, fanotify's pid {pid}")
        script = 'mount -t tmpfs none "$0"; : >"$0/a"; echo; read line; ls "$0" | wc -l'
        command = [*_JOB[:3], "sh", "-c", script, folder]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
            assert job.stdout
            job.stdout.readline()
            print("a private mount shows at the plain path:", file.exists())
            os.remove(f"/proc/{job.pid}/root{file}")
            print("files in it after a deletion through /proc:", job.communicate("\n")[0].strip())


if __name__ == "__main__":
    main()
