"""Stock CRIU's dump of a program, and three ways to bring it to two places and back.

borg and restic write to local folders, which flatters them. A restore is timed from its start, with the
copy in the page cache, so it has no loss to notice.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from drills.bench.gauges import require, timed, wait_until
from drills.bench.real_programs.cases import GAP_SECONDS, WARM_STEPS, Plan
from drills.bench.real_programs.pages import Pages
from drills.bench.real_programs.pool import GB, Figures
from drills.bench.real_programs.programs import Program, cached
from tidepool import process_tree
from tidepool.engine import building, source, toolchain

DEBIAN = ("borgbackup", "openssl", "restic", "rsync", "socat", "zstd")
TLS = "cert=cert.pem,key=key.pem,cafile=cert.pem,commonname=host"
MIRROR = "rsync -a --fsync a/ b"


class Way(NamedTuple):
    """Shell commands. The dump is in `image`, the two places are `a` and `b`, and `out` takes it back."""

    prepare: str  # with the dump before
    save: str
    unpack: str


WAYS = {
    "tar": Way(
        "mkdir a b; mkfifo fifo; openssl req -x509 -newkey ed25519 -nodes -subj /CN=host"
        " -keyout key.pem -out cert.pem",
        f"""take() {{ socat -b 262144 -u OPENSSL-LISTEN:$1,bind=127.0.0.1,reuseaddr,{TLS} - |
                      dd of=$2/copy bs=1M iflag=fullblock conv=fsync; }}
            give() {{ socat -b 262144 -u - OPENSSL:127.0.0.1:$1,retry=50,interval=0.1,{TLS}; }}
            take 7001 a & take 7002 b & give 7002 <fifo &
            tar c image | zstd -1 | tee fifo | give 7001; wait; test -s b/copy""",
        "zstd -dc a/copy | tar x -C out",
    ),
    "borg": Way(
        f"borg init -e repokey-blake2 a; borg create -C zstd,1 a::1 image; {MIRROR}",
        f"borg create -C zstd,1 a::2 image; {MIRROR}",
        "cd out; borg extract ../a::2",
    ),
    "restic": Way(
        f"restic -r a init; restic -r a backup image; {MIRROR}",
        f"restic -r a backup image; {MIRROR}",
        "restic -r a restore latest --target out",
    ),
}


def stock_criu() -> Path:
    """Built as the engine is, from the same source, but with none of its edits."""

    def make(folder: Path) -> None:
        tools, proto = toolchain.find(), "google/protobuf/descriptor.proto"
        with tempfile.TemporaryDirectory() as scratch:
            source.unpack(tree := Path(scratch))
            (tree / "images" / proto).unlink()
            (tree / "images" / proto).symlink_to(tools.root / "usr/include" / proto)
            flags = (f"-j{len(os.sched_getaffinity(0))}", f"USERCFLAGS=-I{tools.root}/usr/include/libnl3")
            source.run("make", *flags, *building.MAKE, folder=tree, env=tools.env | {"WRAPFLAGS": "-static"})
            shutil.copy(tree / "criu/criu", folder)

    return cached(f"criu-{source.SHA256[:12]}", make) / "criu"


def measure_peers(program: Program, plan: Plan, figures: Figures) -> None:
    log, pages, criu = Path("stdout"), Pages(), stock_criu()
    with log.open("ab") as stdout:
        job = program.start_outside(stdout.fileno())
    wait_until("the first steps", lambda: log.read_bytes().count(b"step") >= WARM_STEPS, every=0.5)
    pages.scan(list(process_tree.tree(job.pid)))
    pause, _ = timed(lambda: _cpu_of(f"mkdir 1; {criu} dump --leave-running -t {job.pid} -D 1"))
    figures["pause/criu"].append(pause)
    time.sleep(2 * GAP_SECONDS)
    changed = pages.scan(pids := list(process_tree.tree(job.pid)))
    dump = _cpu_of(f"mkdir 2; {criu} dump -t {job.pid} -D 2")
    job.wait()
    printed = log.stat().st_size
    for name, way in WAYS.items():
        _cpu_of(f"mv 1 image; {way.prepare}; mv image 1; mv 2 image")
        before = _size_of("a")
        cpu = dump + _cpu_of(way.save)
        figures[f"cpu/{name}"].append(cpu)
        figures[f"cpu-per-gb/{name}"].append(cpu / changed * GB)
        figures[f"sent/{name}"].append((_size_of("a") - before) / 1e6)
        _cpu_of("mv image 2; rm -r b; mkdir out")
        if plan.restores:
            wait_until("its pids to be free", lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids))
            os.truncate(log, printed)
            began = time.monotonic()
            _cpu_of(f"({way.unpack}); {criu} restore -d -D out/image")
            seconds = time.monotonic() - began
            time.sleep(2)
            wait_until("more output", lambda: log.stat().st_size > printed, seconds=60)
            os.killpg(job.pid, signal.SIGKILL)
            program.check(log.read_bytes())
            figures[f"restore/{name}"].append(seconds)
        _cpu_of("rm -r a out")


def _cpu_of(line: str) -> float:
    keys = {
        "RESTIC_PASSWORD": "x",
        "BORG_PASSPHRASE": "x",
        "HOME": os.getcwd(),
        "XDG_CACHE_HOME": os.getcwd(),
    }
    with tempfile.TemporaryFile() as said:
        command = ["bash", "-eo", "pipefail", "-c", line]
        with subprocess.Popen(command, env=os.environ | keys, stdout=said, stderr=said) as shell:
            _, status, used = os.wait4(shell.pid, 0)
        said.seek(0)
        require(not status, f"`{line}` succeeded: {said.read()[-1000:]!r}")
    return used.ru_utime + used.ru_stime


def _size_of(folder: str) -> int:
    return sum(file.stat().st_size for file in Path(folder).rglob("*") if file.is_file())
