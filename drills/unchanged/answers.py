"""What a case has left, outside the pool and in it: a folder with `stdout`, `stderr` and `work/`."""

import difflib
import hashlib
import operator
import os
import re
import shutil
import subprocess
from fnmatch import fnmatch
from itertools import takewhile
from pathlib import Path

from drills.unchanged.case import Case
from tidepool.client import Client, Stream

_THREAD_COUNTS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")  # they decide how sums round
# Only the same paths, an ordinary user and no network. Nothing of Tidepool's is in there.
_BARE = (
    "bwrap --unshare-all --unshare-user --uid 65534 --gid 65534 --cap-drop ALL --die-with-parent "
    "--new-session --ro-bind /usr /usr --ro-bind /etc /etc --ro-bind /sys /sys --ro-bind /var/lib /var/lib "
    "--symlink usr/bin /bin --symlink usr/sbin /sbin --symlink usr/lib /lib --symlink usr/lib64 /lib64 "
    "--proc /proc --dev /dev --tmpfs /tmp --chdir /work"
)
_TIMED = 'TIMEFORMAT=%U; { time bash -c "$0" 2>&3 3>&-; } 3>&2 2>/tmp/cpu && cp /tmp/cpu .'


def bare_command(case: Case, software: Path | None, work: Path) -> tuple[list[str], dict[str, str]]:
    """Makes `work`, with the inputs. Returns the command that runs the case there, and its environment."""
    work.mkdir(parents=True)
    for path in case.inputs:
        shutil.copy(path, work)
    mounts = ["--bind", work, "/work", *(("--ro-bind", software, "/software") if software else ())]
    env = {"PATH": "/software/bin:/usr/local/bin:/usr/bin:/bin", "HOME": "/tmp", "LANG": "C.UTF-8"}
    command = [
        *_BARE.split(),
        *map(str, mounts),
        "env",
        "--default-signal",
        "bash",
        "-c",
        _TIMED,
        case.script,
    ]
    return command, env | dict.fromkeys(_THREAD_COUNTS, str(case.settings.cores))


def outside(case: Case, software: Path | None, cache: Path) -> Path:
    """Runs it, unless the cache has its answer. Raises `CalledProcessError`."""
    parts = (case.script, case.settings.cores, software, [path.read_bytes() for path in case.inputs])
    folder = cache / f"{case.name}-{hashlib.sha256(repr(parts).encode()).hexdigest()[:8]}"
    if (folder / "cpu").exists():
        return folder
    shutil.rmtree(folder, ignore_errors=True)
    command, env = bare_command(case, software, folder / "work")
    done = subprocess.run(command, env=env, stdin=subprocess.DEVNULL, capture_output=True)
    (folder / "stdout").write_bytes(done.stdout)
    (folder / "stderr").write_bytes(done.stderr)
    done.check_returncode()
    (folder / "work" / "cpu").rename(folder / "cpu")
    return folder


def cpu_seconds(outside: Path) -> float:
    return float((outside / "cpu").read_text())


def inside(client: Client, job: str, folder: Path) -> Path:
    for stream in Stream:
        (folder / stream.name.lower()).write_bytes(b"".join(client.logs(job, stream)))
    if client.status(job).results:
        client.fetch(job, folder / "work")
    return folder


def differences(case: Case, expected: Path, got: Path) -> list[str]:
    wanted, found = _read(case, expected), _read(case, got)
    return [
        *(f"{name} is missing" for name in sorted(wanted.keys() - found.keys())),
        *(f"{name} is extra" for name in sorted(found.keys() - wanted.keys())),
        *(
            f"{name} differs: {_first_changes(wanted[name], found[name])}"
            for name in sorted(wanted.keys() & found.keys())
            if wanted[name] != found[name]
        ),
    ]


def _read(case: Case, folder: Path) -> dict[str, bytes]:
    paths = {name: folder / name for name in ("stdout", "stderr")}
    paths |= {str(path.relative_to(folder / "work")): path for path in (folder / "work").rglob("*")}
    answer = {}
    for name, path in paths.items():
        if any(fnmatch(name, glob) for glob in (*case.settings.ignore, *case.settings.inputs)):
            continue
        if path.is_symlink():
            answer[name] = os.fsencode(path.readlink())
        elif path.is_file():
            answer[name] = path.read_bytes()
            for pattern in case.settings.mask:
                answer[name] = re.sub(pattern.encode(), b"", answer[name], flags=re.MULTILINE)
    return answer


def _first_changes(wanted: bytes, found: bytes) -> str:
    alike = sum(takewhile(bool, map(operator.eq, wanted, found)))
    start = max(wanted.rfind(b"\n", 0, alike) + 1, alike - 100)
    old, new = ([repr(line)[:160] for line in each[start:].splitlines()[:2000]] for each in (wanted, found))
    return "".join(f"\n      {line}" for line in list(difflib.unified_diff(old, new, n=0, lineterm=""))[3:9])
