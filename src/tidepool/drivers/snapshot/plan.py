"""How a snapshot sandbox differs from any other, in what bubblewrap builds."""

import os
import re
import stat
from pathlib import Path

from tidepool.checkpoint import attributes
from tidepool.checkpoint.virtual_files import Pieces, VirtualFiles, malformed
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import bubblewrap, folders, machine
from tidepool.drivers.snapshot import layout
from tidepool.engine import building

INIT = "tidepool.drivers.snapshot.init.main"
# Process 1 gives up the last three before the job starts.
_CAPABILITIES = (
    *("DAC_OVERRIDE", "DAC_READ_SEARCH", "NET_ADMIN", "NET_RAW", "SYS_NICE", "SYS_PTRACE"),
    *("CHECKPOINT_RESTORE", "SYS_ADMIN", "SYS_TIME", "SYS_RESOURCE"),
)
_DEVICES = ("null", "zero", "full", "random", "urandom", "tty")
_LINKS = {"fd": "/proc/self/fd", "ptmx": "pts/ptmx"} | {
    name: f"/proc/self/fd/{number}" for number, name in enumerate(("stdin", "stdout", "stderr"))
}
# Open MPI remembers the user namespace that it began in, and would complain of the next on the job's stderr.
_VARIABLES = {"OMPI_MCA_btl_vader_single_copy_mechanism": "none"}


class BadState(Exception):
    """No host of ours would have saved it."""


def make_state(directory: Path, virtual_files: VirtualFiles) -> None:
    """The last step for a snapshot's directory. Its folders are mounted by name, so none may be a link."""
    if any(path.is_symlink() or not path.is_dir() for path in directory.iterdir()):
        raise malformed("its top holds more than folders")
    attributes.put_back(directory, virtual_files, bubblewrap.give_to_jobs)


def make_folders(directory: Path) -> list[str]:
    """Those that the state lacks, which it returns. Bubblewrap would follow a link in place of one."""
    made = []
    for name in (*layout.FOLDERS, layout.IMAGE):
        if not os.path.lexists(directory / name):
            (directory / name).mkdir()
            made.append(name)
        elif not stat.S_ISDIR((directory / name).lstat().st_mode):
            raise BadState(f"its {name} is not a folder")
    if not all(stat.S_ISREG(each.lstat().st_mode) for each in (directory / layout.IMAGE).iterdir()):
        raise BadState("its image has more than files")
    return made


def saved_host_name(directory: Path) -> str:
    """Empty if the state has no processes."""
    if set(os.listdir(directory / layout.IMAGE)) <= {layout.LEFT_ATTRIBUTES}:
        return ""
    try:
        with folders.open_under(directory, f"{layout.IMAGE}/{layout.HOST_NAME}") as file:
            name = file.read(64)
    except (FileNotFoundError, PermissionError):
        name = b""
    if not re.fullmatch(rb"tidepool-\w+", name):
        raise BadState("its image has no host name")
    return name.decode()


def engines_memory(image: Path) -> int:
    """What a restore takes besides the job's pages. The engine forks itself for each process."""
    names = os.listdir(image)
    processes, threads = (
        min(sum(name.startswith(kind) for name in names), bubblewrap.MAX_PROCESSES)
        for kind in ("mm-", "core-")
    )
    parsed = 4 * sum((image / name).stat().st_size for name in names if name.endswith(".img"))
    return (16 << 20) + (processes << 20) + (threads << 16) + min(parsed, 1 << 30)


def copy_image(directory: Path) -> dict[str, Pieces]:
    with folders.reached(directory, layout.IMAGE) as image:
        return {f"{layout.IMAGE}/{name}": [(0, _content(f"{image}/{name}"))] for name in os.listdir(image)}


def _content(path: str) -> bytes:
    """The sandbox may have put a link or a pipe there, but no device."""
    file = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    try:
        return os.pread(file, os.fstat(file).st_size, 0)
    finally:
        os.close(file)


def clear_image(directory: Path, keeping: str = "") -> None:
    for path in (directory / layout.IMAGE).iterdir():
        if path.name != keeping:
            path.unlink(missing_ok=True)


def plan(launch: Launch, host_name: str, restores: bool) -> bubblewrap.Plan:
    is_low = restores and os.path.lexists(launch.directory / layout.IMAGE / layout.LOW_SHIM)
    options = [word for name in _CAPABILITIES for word in ("--cap-add", f"CAP_{name}")]
    options += ["--tmpfs", layout.HIDDEN_SCRATCH, "--tmpfs", "/dev", "--dir", "/dev/pts"]
    options += ["--dir", layout.IDENTITY_FOLDER]
    for name in _DEVICES:
        options += ["--dev-bind", f"/dev/{name}", f"/dev/{name}"]
    for name, target in _LINKS.items():
        options += ["--symlink", target, f"/dev/{name}"]
    environment = _VARIABLES | bubblewrap.environment(launch)
    places = layout.FOLDERS | {layout.IMAGE: layout.HIDDEN_IMAGE}
    first_pid = 0 if restores else machine.random_pid() + 1
    rehearses = bool(launch.virtual_files and launch.virtual_files.is_hollow)
    return bubblewrap.Plan(
        host_name,
        options,
        writable={at: launch.directory / name for name, at in places.items()},
        read_only={layout.HIDDEN_ENGINE: building.program()},
        programs={
            at: building.program("low_" * (is_low and at != layout.REAPER) + Path(at).name).read_bytes()
            for at in (layout.REAPER, layout.SHIM, layout.DIVERTER)
        },
        init=INIT,
        order=(
            launch.spec.words,
            environment,
            *bubblewrap.confinement(launch),
            first_pid,
            rehearses,
            bool(launch.container),
        ),
    )
