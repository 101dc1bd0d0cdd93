"""Hands a node's folder to systemd, as the user `tidepool`, with the unit in `units/`."""

import grp
import os
import pwd
import socket
import subprocess
import sys
from contextlib import suppress
from importlib.resources import files
from pathlib import Path

from tidepool.durable import write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.views import Role

USER = "tidepool"
CALL_SECONDS = 720  # a stopping agent may take ten minutes over its jobs
HOME = Path("/var/lib/tidepool")
UNITS = Path("/etc/systemd/system")
PACKAGE = Path("/usr/lib/tidepool")
JOIN_UNIT = "tidepool-join.service"  # only the package has it
POLKIT_RULE = Path("/etc/polkit-1/rules.d/50-tidepool.rules")
DBUS_POLICY = Path("/etc/dbus-1/system.d/tidepool-dbus.conf")
JOBS_ARE_HIDDEN = Path("/run/tidepool-privacy")  # while that unit is active
HOST_HELPERS = ("tidepool-privacy.service", "tidepool-reserve.service", "tidepool-sleep.service")
BACKUP_UNITS = ("tidepool-backup.timer", "tidepool-backup.service")
_USUAL_PROGRAM = "/usr/local/bin/tidepool"


def unit_name(role: Role) -> str:
    return f"tidepool-{role}.service"


def is_packaged() -> bool:
    """Then dpkg has put the units and the rules in place."""
    return Path(sys.prefix) == PACKAGE


def is_set_up_by_root() -> bool:
    """Unlike a node that someone runs under their own account."""
    with suppress(KeyError):
        return os.geteuid() == 0 or os.geteuid() == pwd.getpwnam(USER).pw_uid
    return False


def unit_text(role: Role) -> str:
    return _text_of(unit_name(role))


def _text_of(name: str) -> str:
    """That unit, made to run the Tidepool that is running now."""
    text = (files("tidepool.node") / "units" / name).read_text()
    return text.replace(_USUAL_PROGRAM, f'"{_program()}"')


def prepare_service(role: Role, path: Path) -> None:
    """Refuses before anything has enrolled, if the service could not run."""
    if path.absolute() != HOME / role:
        raise TidepoolError(Code.INVALID, f"With --service, DIR must be {HOME / role}.")
    if os.geteuid() != 0:
        raise TidepoolError(Code.FORBIDDEN, "--service needs root. Run this with sudo.")
    if not Path("/run/systemd/system").is_dir():
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            f"systemd does not run here. Leave out --service, and use `tidepool {role} run`.",
        )
    try:
        pwd.getpwnam(USER)
    except KeyError:
        _call("useradd", "--system", "--user-group", f"--home-dir={HOME}", "--shell=/usr/sbin/nologin", USER)
    advice = f"Install Tidepool where the user {USER} can read it, such as /opt/tidepool."
    _call("runuser", "--user", USER, "--", str(_program()), "--version", advice=advice)
    with suppress(FileExistsError):
        HOME.mkdir()
        HOME.chmod(0o755)  # whatever root's umask is, the service must reach its folder


def start_service(role: Role) -> None:
    """Now, and at every boot. One that runs already is restarted, to read its settings again."""
    # Even a change to the same owner gives a running job's files a new time, and clears their setuid bits.
    only_roots = ["--from=root"] if is_the_services(HOME / role) else []
    _call("chown", "--recursive", "--no-dereference", *only_roots, f"{USER}:", str(HOME / role))
    if role is Role.HOST:
        _end_hidepid()
    if is_packaged():
        _remove_files(role)  # of an installation by pip, which would hide the package's
    else:
        _write_files(role)
    _call("systemctl", "daemon-reload")
    if role is Role.HOST:
        with suppress(KeyError):  # a desktop gives it to whoever sits there, and not to a service
            _call("usermod", "--append", "--groups", grp.getgrnam("kvm").gr_name, USER)
    _call("systemctl", "reenable", unit_name(role))
    _call("systemctl", "restart", unit_name(role), advice=f"See `journalctl -u {unit_name(role)}`.")


def remove_service(role: Role, path: Path) -> bool:
    """Stops and removes the unit that runs that folder, if there is one. The user stays."""
    if path.absolute() != HOME / role or not (is_packaged() or (UNITS / unit_name(role)).exists()):
        return False
    _call("systemctl", "disable", "--now", unit_name(role), advice="Run this with sudo.")
    for name in HOST_HELPERS if role is Role.HOST else ():
        if is_packaged() or (UNITS / name).is_file():
            _call("systemctl", "stop", name)
    _remove_files(role)
    _call("systemctl", "daemon-reload")
    return True


def stop_joining() -> None:
    """Or a host that has left would be back at the next boot."""
    if is_packaged():
        _call("systemctl", "disable", "--now", JOIN_UNIT)


def tell_systemd_ready() -> None:
    _tell_systemd(b"READY=1", os.environ.pop("NOTIFY_SOCKET", None))


def ask_systemd_for_time(seconds: float) -> None:
    """From now, in which to stop."""
    with suppress(OSError):
        _tell_systemd(b"EXTEND_TIMEOUT_USEC=%d" % (seconds * 1e6), os.environ.get("NOTIFY_SOCKET"))


def _tell_systemd(message: bytes, address: str | None) -> None:
    if address:
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as line:
            line.sendto(message, address)


def is_the_services(folder: Path) -> bool:
    with suppress(KeyError, OSError):
        return folder.owner() == USER
    return False


def _write_files(role: Role) -> None:
    write_file(UNITS / unit_name(role), unit_text(role).encode(), 0o644)
    for name in BACKUP_UNITS if role is Role.BROKER else ():
        if not (UNITS / name).is_symlink():  # it was masked
            write_file(UNITS / name, _text_of(name).encode(), 0o644)
    if role is Role.HOST:
        if POLKIT_RULE.parent.is_dir():
            write_file(POLKIT_RULE, (files("tidepool.node") / "units" / POLKIT_RULE.name).read_bytes(), 0o644)
        _shield_jobs()


def _remove_files(role: Role) -> None:
    """A unit that was masked stays so."""
    others = {Role.HOST: [POLKIT_RULE, *_files_for_jobs()], Role.BROKER: [UNITS / x for x in BACKUP_UNITS]}
    for each in (UNITS / unit_name(role), *others.get(role, ())):
        if not each.is_symlink():
            each.unlink(missing_ok=True)


def _files_for_jobs() -> list[Path]:
    return [*(UNITS / name for name in HOST_HELPERS), DBUS_POLICY]


def _shield_jobs() -> None:
    """From other users' `ps`, and from their filling the disk. A unit that was masked stays so."""
    for path in _files_for_jobs():
        with suppress(FileExistsError):
            path.parent.mkdir(parents=True)
            path.parent.chmod(0o755)
        if not path.is_symlink():
            write_file(path, _text_of(path.name).encode(), 0o644)


def _end_hidepid() -> None:
    """Up to 0.5.1 a unit mounted /proc so, and some daemons had a file that gave them their own."""
    if old := list(UNITS.glob("*.service.d/50-tidepool-proc.conf")):
        _call("systemctl", "stop", HOST_HELPERS[0])
    for each in old:
        each.unlink()


def _program() -> Path:
    """With links left as they are, so that an upgrade may turn one to a new version."""
    return Path(sys.argv[0]).absolute()


def _call(*command: str, advice: str = "") -> None:
    try:
        subprocess.run(command, check=True, capture_output=True, text=True, timeout=CALL_SECONDS, cwd="/")
    except subprocess.TimeoutExpired as error:
        raise TidepoolError(
            Code.UNAVAILABLE, f"`{' '.join(command)}` took over {error.timeout:.0f} s."
        ) from None
    except (OSError, subprocess.SubprocessError) as error:
        why = (getattr(error, "stderr", "") or str(error)).strip()
        raise TidepoolError(
            Code.UNFIT_MACHINE, f"`{' '.join(command)}` failed: {why}\n{advice}".strip()
        ) from None
