"""The real programs: what each needs, how it is started, and what it prints outside the pool."""

import fcntl
import hashlib
import os
import shlex
import signal
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from drills.bench.gauges import require
from tidepool.engine import source

JOBS = Path(__file__).with_name("jobs")
CACHE = source.cache().with_name("real-programs")
VARIABLES = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "MKL_NUM_THREADS": "1"}
OUTSIDE = VARIABLES | {"PATH": "/usr/bin:/bin", "LANG": "C.UTF-8"}  # as in a job. A locale slows each start.
NUMPY = "numpy==2.4.6"
PIP = ("/usr/bin/python3", "-m", "pip")  # of the Python that jobs see

PACKAGES = {  # of Debian, each with a file that shows that it is installed
    "borgbackup": "/usr/bin/borg",
    "default-jdk-headless": "/usr/bin/javac",
    "iproute2": "/bin/ip",
    "libh2-java": "/usr/share/java/h2.jar",
    "python3-pip": "/usr/bin/pip3",
    "util-linux-extra": "/usr/bin/fincore",
} | {name: f"/usr/bin/{name}" for name in ("gcc", "minimap2", "openssl", "restic", "rsync", "socat", "zstd")}


def cached(name: str, make: Callable[[Path], object]) -> Path:
    """A folder that `make` fills once for all runs on this machine."""
    CACHE.mkdir(parents=True, exist_ok=True)
    with (CACHE / f"{name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (CACHE / name).exists():
            print(f"Making {CACHE / name}", file=sys.stderr)
            with source.new_folder(CACHE / name) as new:
                make(new)
    return CACHE / name


def digest(file: str, more: object = "") -> str:
    return hashlib.sha256((JOBS / file).read_bytes() + repr(more).encode()).hexdigest()[:12]


def compiled(name: str) -> Path:
    def make(folder: Path) -> None:
        subprocess.check_call(["gcc", "-O2", "-o", folder / name, JOBS / f"{name}.c"])

    return cached(f"{name}-{digest(f'{name}.c')}", make) / name


@dataclass(frozen=True)
class Program:
    name: str
    command: str  # for a shell. It runs for ever, and each line that it prints begins with "step".
    file: str
    debian: tuple[str, ...] = ("python3-pip",)
    pypi: tuple[str, ...] = (NUMPY,)
    has_index: bool = False

    def software(self) -> Path | None:
        def install(folder: Path) -> None:
            subprocess.check_call([*PIP, "install", "-q", "--target", folder, *self.pypi], stdout=sys.stderr)

        return cached("+".join(self.pypi).replace("==", "-"), install) if self.pypi else None

    def data(self) -> Path | None:
        def index(folder: Path) -> None:
            line = "python3 reads.py genome | minimap2 -x map-ont -d $0 - 2>/dev/null"
            subprocess.check_call(["sh", "-c", line, folder / "ref.mmi"], cwd=JOBS, env=self._variables())

        return cached(f"index-{digest(self.file)}", index) / "ref.mmi" if self.has_index else None

    def flags(self) -> list[str | Path]:
        """For `tidepool submit`."""
        flags: list[str | Path] = ["--memory", "3GB", "-i", JOBS / self.file, "-e", "PYTHONPATH=/software"]
        flags += [f"--env={name}={value}" for name, value in VARIABLES.items()]
        places = {"software": self.software(), "data": self.data()}
        return flags + [f"--{flag}={path}" for flag, path in places.items() if path]

    def start_outside(self, stdout: int) -> "subprocess.Popen[bytes]":
        line = self.command.replace("/data/ref.mmi", shlex.quote(str(self.data())))
        null = subprocess.DEVNULL
        return subprocess.Popen(
            ["sh", "-c", line],
            cwd=JOBS,
            env=self._variables(),
            stdin=null,
            stdout=stdout,
            stderr=null,
            start_new_session=True,
        )

    def check(self, output: bytes) -> None:
        """That an undisturbed run begins with these bytes. The longest such run so far is kept."""
        kept = CACHE / f"{self.name}-{digest(self.file, self)}.stdout"
        if not kept.exists() or len(wanted := kept.read_bytes()) < len(output):
            print(f"Running {self.name} outside the pool, to compare", file=sys.stderr)
            with self.start_outside(subprocess.PIPE) as run:
                assert run.stdout
                try:
                    wanted = run.stdout.read(len(output) * 5 // 4)  # so that the next run need not do this
                finally:
                    os.killpg(run.pid, signal.SIGKILL)
            (new := kept.with_suffix(f".{os.urandom(4).hex()}")).write_bytes(wanted)
            new.replace(kept)
        require(output and wanted.startswith(output), f"{self.name} printed what it prints outside")

    def _variables(self) -> dict[str, str]:
        return OUTSIDE | {"PYTHONPATH": str(self.software() or "")}


JAVA = "java -Xmx1600m -XX:+UseSerialGC -XX:-UsePerfData -cp /usr/share/java/h2.jar Bank.java"
MINIMAP2 = "python3 reads.py | minimap2 -t1 -K5M -c /data/ref.mmi -"
PROGRAMS = {
    program.name: program
    for program in (
        Program("java", JAVA, "Bank.java", ("default-jdk-headless", "libh2-java"), pypi=()),
        Program("torch", "python3 train.py", "train.py", pypi=("torch==2.13.0", NUMPY)),
        Program("minimap2", MINIMAP2, "reads.py", ("python3-pip", "minimap2"), has_index=True),
        Program("stencil", "python3 stencil.py", "stencil.py"),
    )
}
