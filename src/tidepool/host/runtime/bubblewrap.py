"""What a job can see: the layout of a sandbox, its environment, and the command that builds it."""

import marshal
import os
from importlib.resources import files
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.host.runtime import looks, machine
from tidepool.host.runtime.folders import hand_over
from tidepool.host.runtime.interface import Launch
from tidepool.model.job_paths import (
    BACKGROUND_FOLDER,
    BACKGROUND_PATH,
    BACKGROUND_REPORTS,
    DATA,
    OFFER_DESCRIPTOR,
    OFFER_PATH,
    OWN_SOFTWARE,
    SHARED_MEMORY,
    SOFTWARE,
    TMP,
    WORK,
)
from tidepool.model.restart_files import pattern_of

PYTHON = "/usr/bin/python3"
SYSTEM_PATH = "/usr/bin:/bin:/usr/local/bin"
NICE_RANGE = 39  # added to any priority, it gives the lowest
MAX_PROCESSES = 1024  # threads count too
JOB_USER = 65533  # when the agent is root: Debian leaves it unassigned, while daemons share `nobody`

CONTROL = "/run/tidepool"
LOOKS = f"{CONTROL}/{looks.FOLDER}"
# Debian keeps parts of these programs in /etc, and they fail without them.
SETTINGS = ("java-*-openjdk", "R", "matplotlibrc", "fonts", "openmpi")
_ETC = {
    "passwd": "job:x:1000:1000:Tidepool job:/tmp:/bin/sh\n",
    "group": "job:x:1000:\n",
    "hosts": "",  # written at each start
}
# `Run` leaves the terminal before bubblewrap starts. `--new-session` would start a second session, whose
# share of the CPU the agent has not lowered.
_ISOLATION = (
    *("--unshare-all", "--unshare-user", "--disable-userns", "--cap-drop", "ALL"),
    *("--uid", "1000", "--gid", "1000", "--die-with-parent", "--as-pid-1"),
)
_STDBUF_LIBRARIES = ("/usr/lib/coreutils/libstdbuf.so", "/usr/libexec/coreutils/libstdbuf.so")
_INIT = "tidepool.host.runtime.init"
_RUN_INIT = f"import sys; sys.path.append('{CONTROL}/init'); from {_INIT}.main import main; main()"
# Once it has dropped root, bubblewrap cannot reach under the agent's 0700 folder.
_STAGE = Path("/mnt")
_MOUNT_ON_STAGE = (
    'stage=$1; shift; while [ "$1" != -- ]; do mount --bind "$1" "$stage/$2" || exit; shift 2; done; '
    f'mount --rbind "$stage" {_STAGE} && shift && exec "$@"'
)


def due_path(launch: Launch) -> Path:
    return launch.scratch / "control" / "due"


def environment(launch: Launch) -> dict[str, str]:
    """Reaches the job alone: bubblewrap and the sandbox's init never have it in their own."""
    defaults = {
        "PATH": f"{OWN_SOFTWARE}/bin:" * bool(launch.software) + f"{CONTROL}/bin:{SYSTEM_PATH}",
        "HOME": TMP,
        "USER": "job",
        "LANG": "C.UTF-8",
        "PYTHONDONTWRITEBYTECODE": "1",  # or the caches would be among the results
        "PYTHONUSERBASE": CONTROL,  # finds tidepool.guest even after a script replaces PYTHONPATH
    }
    if launch.spec.restart_files:
        defaults |= _unbuffered()
    python_path = [launch.spec.env.get("PYTHONPATH"), f"{CONTROL}/{_site_packages()}"]
    fixed = {
        "PWD": WORK,
        "PYTHONPATH": ":".join(filter(None, python_path)),
        "TIDEPOOL_JOB": launch.job,
        "TIDEPOOL_TASK": str(launch.task),
        "TIDEPOOL_EPOCH": str(launch.epoch),
        "TIDEPOOL_CHECKPOINT": str(launch.checkpoint),
        "TIDEPOOL_DUE": f"{LOOKS}/{looks.LINK}/due",
        "TIDEPOOL_FD": str(OFFER_DESCRIPTOR),
        "TIDEPOOL_BACKGROUND": f"{CONTROL}/{BACKGROUND_PATH}",
        "TIDEPOOL_BACKGROUND_FOLDER": f"{TMP}/{BACKGROUND_FOLDER}",
        "TIDEPOOL_BACKGROUND_REPORT": f"{CONTROL}/{BACKGROUND_REPORTS}",
        "TIDEPOOL_SAFE_POINT": f"{CONTROL}/{OFFER_PATH}",
    }
    return defaults | machine.environment(launch.limits, launch.spec.env) | fixed


def _unbuffered() -> dict[str, str]:
    """A program that is saved without knowing it has not flushed its stdout. This does what `stdbuf` does."""
    settings = {"PYTHONUNBUFFERED": "1", "GFORTRAN_UNBUFFERED_PRECONNECTED": "y", "_STDBUF_O": "L"}
    return settings | {"LD_PRELOAD": next(filter(os.path.exists, _STDBUF_LIBRARIES), "")}


def prepare(launch: Launch) -> None:
    """Fills the scratch folder with all that the sandbox mounts from it."""
    remove_tree(launch.scratch)
    for name in ("tmp", "shm", "work"):
        (launch.scratch / name).mkdir(parents=True)
    for number, shown in enumerate(_read_only(launch).values()):
        mount_point = launch.scratch / f"read-only{number}"
        mount_point.mkdir() if shown.is_dir() else mount_point.touch()
    (launch.scratch / "control" / looks.FOLDER).mkdir(parents=True)  # to mount it on
    give_to_jobs(looks.make(launch.scratch, CONTROL))
    package = f"{_site_packages()}/tidepool"
    order = (
        list(launch.spec.command),
        environment(launch),
        MAX_PROCESSES,
        launch.limits.memory,
        launch.limits.disk,
        _oom_score(launch),
        pattern_of(launch.spec.restart_files),
        NICE_RANGE if launch.gives_way else 0,
    )
    contents = {
        "order": marshal.dumps(order, 4),  # a format that every Python 3 reads without an import
        "empty": b"",  # what TIDEPOOL_DUE leads to
        "bin/tee": (files("tidepool.host.runtime") / "safe_points/tee.sh").read_bytes(),
        f"{package}/__init__.py": b"",
        f"{package}/guest.py": (files("tidepool") / "guest.py").read_bytes(),
    } | {name: text.encode() for name, text in _ETC.items()}
    contents |= {f"machine{path}": text.encode() for path, text in machine.files(launch.limits).items()}
    contents |= {f"init/{name}": source for name, source in init_sources().items()}
    for name, content in (contents | launch.control_files).items():
        path = launch.scratch / "control" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    (launch.scratch / "control/bin/tee").chmod(0o755)
    give_to_jobs(launch.scratch)
    give_to_jobs(launch.directory)


def init_sources() -> dict[str, bytes]:
    sources = (source for source in files(_INIT).iterdir() if source.name.endswith(".py"))
    return {f"{_INIT.replace('.', '/')}/{source.name}": source.read_bytes() for source in sources}


def give_to_jobs(folder: Path) -> None:
    if os.geteuid() == 0:
        hand_over(folder, JOB_USER)


def command(bwrap: str, launch: Launch, descriptors: list[int], options: int) -> list[str]:
    """Each program in the chain executes the next, so that bubblewrap is the agent's own child.

    Every user of the host can read a command line, so what names the job's data goes in the file `options`.
    """
    init = [PYTHON, "-I", "-S", "-c", _RUN_INIT, f"{CONTROL}/order", *map(str, descriptors)]
    name = machine.new_name()
    (launch.scratch / "control/hosts").write_text(f"127.0.0.1 localhost {name} tidepool\n::1 localhost\n")
    sandbox = [bwrap, *_ISOLATION, "--hostname", name, "--args", str(options), *init]
    directory, scratch = launch.directory.absolute(), launch.scratch.absolute()
    read_only = _read_only(launch)
    if os.geteuid() != 0:
        _write_words(options, _mounts(directory, scratch, read_only, launch.devices))
        return sandbox
    groups = ",".join(str(group) for device in launch.devices if (group := device.stat().st_gid))
    staged = {at: f"read-only{number}" for number, at in enumerate(read_only)}
    mounts = _mounts(
        _STAGE / "work", _STAGE, {at: _STAGE / name for at, name in staged.items()}, launch.devices
    )
    _write_words(options, mounts)
    return [
        *("unshare", "--mount", "sh", "-c", _MOUNT_ON_STAGE, "sh", str(scratch), str(directory), "work"),
        *(word for at, name in staged.items() for word in (str(read_only[at]), name)),
        "--",
        *("setpriv", f"--reuid={JOB_USER}", f"--regid={JOB_USER}"),
        f"--groups={groups}" if groups else "--clear-groups",
        *sandbox,
    ]


def _write_words(descriptor: int, words: list[str]) -> None:
    os.pwrite(descriptor, b"".join(os.fsencode(word) + b"\0" for word in words), 0)


def _read_only(launch: Launch) -> dict[str, Path]:
    """The job's software and data, by where it sees them."""
    sources = {OWN_SOFTWARE: launch.software} | {f"{DATA}/{name}": path for name, path in launch.data.items()}
    return {at: source.absolute() for at, source in sources.items() if source}


def _mounts(
    directory: Path, scratch: Path, read_only: dict[str, Path], devices: tuple[Path, ...]
) -> list[str]:
    arguments = [word for at, source in read_only.items() for word in ("--ro-bind", str(source), at)]
    settings = sorted(str(path) for pattern in SETTINGS for path in Path("/etc").glob(pattern))
    for path in (*SOFTWARE, *settings):
        arguments += ["--ro-bind-try", path, path]
    for name in _ETC:
        arguments += ["--ro-bind", f"{scratch}/control/{name}", f"/etc/{name}"]
    return [
        *arguments,
        *("--proc", "/proc", "--dev", "/dev", "--ro-bind", f"{scratch}/control", CONTROL),
        *("--bind", f"{scratch}/{looks.FOLDER}", LOOKS),
        *(word for at in machine.MOUNTS for word in ("--ro-bind", f"{scratch}/control/machine{at}", at)),
        *("--bind", f"{scratch}/tmp", TMP, "--bind", f"{scratch}/shm", SHARED_MEMORY),
        *(word for device in map(str, devices) for word in ("--dev-bind", device, device)),
        *("--bind", str(directory), WORK, "--chdir", "/"),
        *("--remount-ro", "/dev", "--remount-ro", "/"),  # or they would be memory that no limit counts
    ]


def _oom_score(launch: Launch) -> int:
    """As high as leaves process 1 the first victim, so that the second is the job and not the owner's work.

    Killers add a process's share of the machine's memory to this, in thousandths, and process 1 has 1000.
    """
    total = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(0, 990 - 2 * 1000 * launch.limits.memory // total)  # twice, for mapped files and overshoot


def _site_packages() -> str:
    return f"lib/{Path(PYTHON).resolve().name}/site-packages"
