"""What a job can see: the layout of a sandbox, its environment, and the command that builds it."""

import fnmatch
import os
import re
import shutil
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path, PurePosixPath

from tidepool import linux
from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import container, looks, machine, own_files, stage
from tidepool.drivers.sandbox.init import work
from tidepool.drivers.sandbox.software_links import lay_links, link_options
from tidepool.model.growth import ceiling
from tidepool.model.job_paths import (
    ACTIVATE,
    BACKGROUND_PATH,
    DATA,
    OFFER_DESCRIPTOR,
    OFFER_PATH,
    OWN_SOFTWARE,
    SCRATCH,
    SCRATCH_FOLDERS,
    SOFTWARE,
    TMP,
    WORK,
)
from tidepool.model.software_links import SoftwareLink
from tidepool.model.spec import JobSpec, Resources
from tidepool.model.workdirs import KEPT_IN_VAR

PYTHON = "/usr/bin/python3"
SYSTEM_PATH = "/usr/bin:/bin:/usr/local/bin"
_HOSTS_VARIABLES = {"PATH": SYSTEM_PATH, "LANG": "C.UTF-8"}
NICE_RANGE = 39  # added to any priority, it gives the lowest
MAX_PROCESSES = 1024  # threads count too
JOB_USER = 65533  # when the agent is root: Debian leaves it unassigned, while daemons share `nobody`

CONTROL = "/run/tidepool"
OWN_FILES = "/run/tidepool-files"  # in memory, where files are far cheaper to make than on the disk
LOOKS = f"{CONTROL}/{looks.FOLDER}"
# Debian keeps parts of these programs in /etc, and they fail without them.
SETTINGS = (
    *("java-*-openjdk", "R", "matplotlibrc", "fonts", "openmpi", "texmf", "mono", "papersize"),
    *("ghostscript", "ImageMagick-*", "octave.conf", "perl", "maven", "xml", "sgml", "magic"),
    *(
        "protocols",
        "services",
        "rpc",
        "os-release",
        "debian_version",
        "lsb-release",
        "mime.types",
    ),
)
_SETTING = re.compile("|".join(map(fnmatch.translate, SETTINGS)))
_PYTHONS = {f"python3.{minor}{kind}" for minor in range(6, 20) for kind in ("", "t" * (minor >= 13))}
# `Run` leaves the terminal before bubblewrap starts. `--new-session` would start a second session, whose
# share of the CPU the agent has not lowered.
_ISOLATION = (
    *("--unshare-all", "--unshare-user", "--cap-drop", "ALL"),
    *("--uid", "1000", "--gid", "1000", "--die-with-parent", "--as-pid-1"),
)
# A copy, since Ubuntu's AppArmor profile for /usr/bin/bwrap denies what a restore needs.
OWN_COPY = "/usr/lib/tidepool/bin/bwrap"


def program() -> str:
    return shutil.which(OWN_COPY) or shutil.which("bwrap") or "/usr/bin/bwrap"


@dataclass(frozen=True)
class Plan:
    """What depends on the kind of checkpoint. The keys are paths in the sandbox."""

    host_name: str
    options: list[str]  # for bubblewrap. They must fill /dev.
    writable: dict[str, Path]
    programs: dict[str, bytes]
    init: str  # the module of process 1
    order: tuple[object, ...]  # the arguments of its `main`
    read_only: dict[str, Path] = field(default_factory=dict)
    links: list[SoftwareLink] = field(default_factory=list)  # among read-only files
    empty: dict[str, bool] = field(default_factory=dict)  # likewise, each with whether it is a folder


def due_path(launch: Launch) -> Path:
    return launch.scratch / "control" / "due"


def environment(launch: Launch) -> dict[str, str]:
    """Reaches the job alone: bubblewrap and the sandbox's init never have it in their own."""
    system = container.variables(launch.container) if launch.container else _HOSTS_VARIABLES
    own = system | {"PATH": _path_start(launch) + system["PATH"]} | launch.spec.env
    defaults = {
        "HOME": TMP,
        "USER": "job",
        "PYTHONDONTWRITEBYTECODE": "1",  # or the caches would be among the results
        "PYTHONUSERBASE": CONTROL,  # finds tidepool.guest even after a script replaces PYTHONPATH
    }
    if launch.software and os.path.exists(launch.software / ACTIVATE):  # which may have nothing else to set
        defaults["CONDA_PREFIX"] = OWN_SOFTWARE
    python_path = [own.get("PYTHONPATH"), f"{CONTROL}/{_site_packages(launch)}"]
    fixed = {
        "PWD": launch.spec.work,
        "PYTHONPATH": ":".join(filter(None, python_path)),
        "TIDEPOOL_JOB": launch.job,
        "TIDEPOOL_TASK": str(launch.task),
        "TIDEPOOL_EPOCH": str(launch.epoch),
        "TIDEPOOL_CHECKPOINT": str(launch.checkpoint),
        "TIDEPOOL_DUE": f"{LOOKS}/{looks.LINK}/due",
        "TIDEPOOL_FD": str(OFFER_DESCRIPTOR),
        "TIDEPOOL_BACKGROUND": f"{CONTROL}/{BACKGROUND_PATH}",
        "TIDEPOOL_BACKGROUND_FOLDER": TMP,  # jobs written for 0.4.0 may look these two up
        "TIDEPOOL_BACKGROUND_REPORT": os.devnull,
        "TIDEPOOL_SAFE_POINT": f"{CONTROL}/{OFFER_PATH}",
    }
    if launch.spec.workdir or launch.spec.folders:
        fixed[work.VARIABLE] = launch.spec.work
    return defaults | machine.environment(_size_seen(launch), own) | fixed


def _path_start(launch: Launch) -> str:
    return f"{OWN_SOFTWARE}/bin:" * bool(launch.software)


def prepare(launch: Launch) -> None:
    """Fills the scratch folder with all that the sandbox mounts from it."""
    remove_tree(launch.scratch)
    control = launch.scratch / "control"
    (control / looks.FOLDER).mkdir(parents=True)
    for name, at in {}.items() if launch.spec.snapshots else SCRATCH_FOLDERS.items():
        (launch.scratch / name).mkdir()
        lay_links(launch.spec.software_links, launch.scratch / name, at)
    (control / "lib").symlink_to(f"{OWN_FILES}/lib")
    for name, content in (dict.fromkeys((OFFER_PATH, BACKGROUND_PATH), b"") | launch.control_files).items():
        (control / name).parent.mkdir(parents=True, exist_ok=True)
        (control / name).write_bytes(content)
    show_memory(launch)
    give_to_jobs(launch.scratch)
    give_to_jobs(launch.directory)


def show_memory(launch: Launch) -> None:
    """In place, since the files are mounted one by one."""
    for at, text in machine.memory_files(_size_seen(launch).memory).items():
        with open(os.open(launch.scratch / Path(at).name, os.O_WRONLY | os.O_CREAT), "w") as file:
            os.fchmod(file.fileno(), 0o644)
            file.write(text)
            file.truncate()


def give_to_jobs(folder: Path) -> None:
    if os.geteuid() == 0:
        stage.hand_over(folder, JOB_USER)


class Command(ExitStack):
    """Making one blocks. Leave its block once bubblewrap has ended.

    Each program in the chain executes the next, so that bubblewrap is the agent's own child.
    Every user of the host can read a command line, so what tells of the job goes by descriptors.
    """

    def __init__(self, bwrap: str, launch: Launch, job_ends: list[int], plan: Plan | None = None) -> None:
        super().__init__()
        self.descriptors = list(job_ends)  # to pass on
        self._passed = self.enter_context(ExitStack())
        with ExitStack() as on_failure:
            on_failure.callback(self.close)
            self.words = self._build(bwrap, launch, job_ends, plan or _plan_without_snapshots(launch))
            on_failure.pop_all()

    def has_started(self) -> None:
        self._passed.close()

    def _build(self, bwrap: str, launch: Launch, job_ends: list[int], plan: Plan) -> list[str]:
        name, scratch, chain = plan.host_name, launch.scratch.absolute(), []
        shown = {
            at: path.absolute() for at, path in (plan.writable | plan.read_only | _shown(launch)).items()
        }
        if launch.container:
            shown["/"] = launch.container.absolute()
        if os.geteuid() == 0:
            staged = {f"shown{number}": source for number, source in enumerate(shown.values())}
            needed = ("/proc", "/dev", bwrap, *map(str, launch.devices), *_host_paths())
            self.callback(os.close, namespace := stage.make(scratch, staged, needed))
            scratch, shown = stage.STAGE, dict(zip(shown, map(stage.STAGE.joinpath, staged), strict=True))
            chain = ["nsenter", f"--mount=/proc/{os.getpid()}/fd/{namespace}", *_as_job_user(launch.devices)]
        image = shown.pop("/", None)
        options = [
            "--proc",
            "/proc",
            "--chdir",
            "/",
            "--ro-bind",
            f"{scratch}/control",
            CONTROL,
            *plan.options,
        ]
        directory = shown.pop(WORK)
        for at, source in shown.items():
            options += ["--bind" if at in plan.writable else "--ro-bind", str(source), at]
        options += _work_mounts(launch.spec, directory, plan.writable)
        options += [word for device in map(str, launch.devices) for word in ("--dev-bind", device, device)]
        empty = {
            at: ["--dir"] if is_folder else ["--file", self._pass(b"")]
            for at, is_folder in plan.empty.items()
        }
        options += _software_links(launch, shown, plan.links, empty)
        for path, content in _small_files(launch, name).items():
            how = "--ro-bind-data" if path.startswith("/proc/") else "--file"
            options += ["--perms", "644", how, self._pass(content), path]
        for path in machine.memory_files(0):
            options += ["--ro-bind", f"{scratch}/{Path(path).name}", path]
        for path, content in plan.programs.items():
            options += ["--perms", "755", "--file", self._pass(content), path]
        for other in sorted(
            _PYTHONS - {ours := _python_name(launch)}
        ):  # each seeks a user's packages under its name
            options += ["--symlink", ours, f"{OWN_FILES}/lib/{other}"]
        options += ["--symlink", machine.LOOPBACK, "/sys/class/net/lo"]
        options += [
            "--remount-ro",
            "/dev",
            "--remount-ro",
            "/",
        ]  # or they would be memory that no limit counts
        if launch.container and image:
            options = container.root_options(
                [*options, "--cap-add", "CAP_SYS_ADMIN"], launch.container, image
            )
        options = ["--setenv", work.VARIABLE, launch.spec.work, *_host_mounts(), *options]
        options = ["--setenv", work.MOUNTS_VARIABLE, "\n".join(launch.spec.listed_folders), *options]
        packed = self._pass(b"".join(os.fsencode(word) + b"\0" for word in options))
        order = self._pass(_order(launch, plan))
        init = [PYTHON, "-I", "-S", "-c", own_files.RUN_INIT, order, *map(str, job_ends)]
        return [*chain, bwrap, *_ISOLATION, "--hostname", name, "--args", packed, *init]

    def _pass(self, content: bytes) -> str:
        self._passed.callback(os.close, file := linux.memfd_create("tidepool"))
        os.pwrite(file, content, 0)
        self.descriptors.append(file)
        return str(file)


def _work_mounts(spec: JobSpec, source: Path, writable: dict[str, Path]) -> list[str]:
    """They come last, as they may lie in a scratch folder."""
    words = []
    for at in sorted(spec.mounts):
        path = PurePosixPath(at)
        for top in filter(path.is_relative_to, SCRATCH):
            way = (each.relative_to(top) for each in (*path.parents[::-1], path) if each.is_relative_to(top))
            if any(os.path.islink(writable[top] / each) for each in way):  # bubblewrap would follow it out
                raise container.BadImage(f"there is a link on the way to its directory, {at}")
        part = path.relative_to(spec.work)
        for folder in (writable[WORK] / each for each in (*part.parents[::-1], part)[1:]):
            if not os.path.lexists(folder):
                folder.mkdir()
                give_to_jobs(folder)
            elif folder.is_symlink() or not folder.is_dir():
                raise container.BadImage(f"there is a link or a file on the way to its folder {at}")
        words += ["--bind", str(source / part), at]
    for number, at in enumerate(filter(None, spec.listed_folders or [spec.workdir])):
        words += ["--symlink", f"{at}/", f"{work.LINK}{number or ''}"]
    return words


def _order(launch: Launch, plan: Plan) -> bytes:
    if not launch.container:
        return own_files.init_with(plan.init, plan.order, PYTHON)
    script = ""
    if container.has_scripts(launch.container):
        kept = {
            name: value
            for name, value in environment(launch).items()
            if name in launch.spec.env or name.startswith("TIDEPOOL_")
        }
        early = {"HOME", "USER", "PWD", *kept, *container.variables(launch.container)}
        defaults = {name: value for name, value in environment(launch).items() if name not in early}
        script = container.script(kept, defaults, _path_start(launch), f"{CONTROL}/{_site_packages(launch)}")
    order = (plan.init, launch.spec.snapshots, script, *plan.order)
    return own_files.init_with(container.INIT, order, PYTHON, plan.init)


def _as_job_user(devices: tuple[Path, ...]) -> list[str]:
    """The rest of a command line for `nsenter`."""
    if groups := ",".join(str(group) for device in devices if (group := device.stat().st_gid)):
        return ["setpriv", f"--reuid={JOB_USER}", f"--regid={JOB_USER}", f"--groups={groups}"]
    return [f"--setuid={JOB_USER}", f"--setgid={JOB_USER}"]


def _size_seen(launch: Launch) -> Resources:
    """As large as it may grow, or a program that sizes itself to the machine never would."""
    return ceiling(launch.limits, launch.spec)


def confinement(launch: Launch) -> tuple[int, ...]:
    """For process 1's `main`: the most processes and memory, the job's oom_score_adj, and its nice."""
    return MAX_PROCESSES, _size_seen(launch).memory, _oom_score(launch), NICE_RANGE * launch.gives_way


def _plan_without_snapshots(launch: Launch) -> Plan:
    return Plan(
        machine.new_name(),
        ["--disable-userns", "--dev", "/dev", *looks.mount_options(CONTROL)],
        writable={WORK: launch.directory}
        | {at: launch.scratch / name for name, at in SCRATCH_FOLDERS.items()},
        programs={},
        init="tidepool.drivers.sandbox.init.main",
        order=(launch.spec.words, environment(launch), *confinement(launch)),
    )


def _small_files(launch: Launch, host_name: str) -> dict[str, bytes]:
    package = f"{OWN_FILES}/{_site_packages(launch)}/tidepool"
    site = own_files.read("tidepool.drivers.sandbox", "python_site.py")
    for_python = {f"/etc/{_python_name(launch)}/sitecustomize.py": site}  # Debian's imports it even under -I
    return (
        ({} if launch.container else for_python)
        | {
            "/etc/passwd": b"job:x:1000:1000:Tidepool job:/tmp:/bin/sh\n"
            b"root:x:0:0:root:/root:/bin/sh\nnobody:x:65534:65534:nobody:/nonexistent:/usr/sbin/nologin\n",
            "/etc/group": b"job:x:1000:\nroot:x:0:\nnogroup:x:65534:\n",
            "/etc/hosts": f"127.0.0.1 localhost {host_name} tidepool\n::1 localhost\n".encode(),
            f"{OWN_FILES}/{_site_packages(launch)}/sitecustomize.py": site,  # for every other Python
            f"{package}/__init__.py": own_files.OPEN_PACKAGE,
            f"{package}/guest.py": own_files.read("tidepool", "guest.py"),
        }
        | {path: text.encode() for path, text in machine.files(_size_seen(launch)).items()}
    )


def _shown(launch: Launch) -> dict[str, Path]:
    """The job's software and data, by where it sees them."""
    sources = {OWN_SOFTWARE: launch.software} | {f"{DATA}/{name}": path for name, path in launch.data.items()}
    return {at: source.absolute() for at, source in sources.items() if source}


def system_paths(launch: Launch) -> list[str]:
    """What a sandbox has in the system's folders, apart from an image's files."""
    return [*_small_files(launch, ""), *machine.memory_files(0), *(() if launch.container else _host_paths())]


def _host_paths() -> list[str]:
    settings = sorted(f"/etc/{name}" for name in os.listdir("/etc") if _SETTING.match(name))
    return [*SOFTWARE, *settings, *KEPT_IN_VAR]


def _host_mounts() -> list[str]:
    words = []
    for path in _host_paths():
        if os.path.islink(path) and (target := os.readlink(path)).startswith("usr/"):
            words += ["--symlink", target, path]  # far cheaper than a mount
        elif os.path.exists(path):
            words += ["--ro-bind-try", path, path]
    return words


def _software_links(
    launch: Launch, shown: dict[str, Path], more: list[SoftwareLink], empty: dict[str, list[str]]
) -> list[str]:
    """Those in the folders that the job may write are there already."""
    writable = (*launch.spec.mounts, *SCRATCH)
    links = [link for link in launch.spec.software_links if not any(map(link.is_below, writable))]
    read_only = {at: (real, shown[at]) for at, real in _shown(launch).items()}
    hosts = {} if launch.container else {at: (Path(at), Path(at)) for at in SOFTWARE}
    return link_options(links + more, read_only | hosts, empty)


def _oom_score(launch: Launch) -> int:
    """As high as leaves process 1 the first victim, so that the second is the job and not the owner's work.

    Killers add a process's share of the machine's memory to this, in thousandths, and process 1 has 1000.
    """
    total = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(0, 990 - 2 * 1000 * launch.limits.memory // total)  # twice, for mapped files and overshoot


def _site_packages(launch: Launch) -> str:
    return f"lib/{_python_name(launch)}/site-packages"


def _python_name(launch: Launch) -> str:
    """Any of `_PYTHONS` will do for a container, so long as every host takes the same."""
    return min(_PYTHONS) if launch.container else Path(PYTHON).resolve().name
