"""A virtual machine as a sandboxed process job, whose command is monitor.py."""

import asyncio
import dataclasses
import os
import re
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from tidepool.drivers.interface import Awaited, Launch, OutputPositions, SafePoint, Sandbox, Use
from tidepool.drivers.sandbox import bubblewrap, own_files
from tidepool.drivers.sandbox.emptied_logs import patterns_of
from tidepool.drivers.sandbox.life import naming_the_killed
from tidepool.drivers.vm import guest_files, qemu
from tidepool.model.flavours import QEMU_MEMORY_BYTES, Flavour
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import DATA, OWN_SOFTWARE
from tidepool.model.limits import MIN_VM_MEMORY_BYTES
from tidepool.model.spec import EXIT, SOFTWARE_DRIVE, JobSpec, Resources

MIB = 1 << 20
# A drive cannot grow, so it leaves room for a release with more disk. Its files may take eight tenths.
DRIVE_TIMES_LIMIT = 10
SMALLEST_DRIVE_BYTES = 4 << 30
MAX_ENDING_BYTES = 4096
LIMIT_FILE = "disk-limit"  # in the control folder, where monitor.py looks for it
LOOK_SECONDS, LONGEST_END_SECONDS = 1.0, 1800.0
_MONITORS_CAUSES = {Cause.EXITED, Cause.KILLED, Cause.CANNOT_START, Cause.DISK_LIMIT, Cause.HOST_FAULT}


class VmSandbox:
    """Implements `Sandbox`. It is the monitor's own, but for the outcome."""

    def __init__(
        self,
        monitor: Sandbox,
        directory: Path,
        on_last_work: Callable[[], object] = int,
        success_codes: tuple[int, ...] = (),
        on_waiting: Callable[[Awaited], object] = bool,
        use: Use | None = None,
    ) -> None:
        self._use = use or Use()
        self._success_codes = success_codes
        self._on_waiting = on_waiting
        self._monitor = monitor
        self._directory = directory
        self._following = asyncio.create_task(self._follow_last_work(on_last_work))

    async def _follow_last_work(self, tell: Callable[[], object]) -> None:
        """The image is the user's, so a guest that says that it has ended is believed only for a while."""
        latest, looks, awaited = b"", 0, Awaited()
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            before, latest = latest, await asyncio.to_thread(_last_work, self._directory) or latest
            looks = looks + bool(latest) if latest == before else 0
            if latest != before or looks * LOOK_SECONDS > LONGEST_END_SECONDS:
                tell()
            if (news := await asyncio.to_thread(_awaited, self._directory)) and news != awaited:
                self._on_waiting(awaited := news)
            await self._note_disk()

    async def _note_disk(self) -> None:
        news = await asyncio.to_thread(_latest_news, self._directory)
        told = map(int, re.findall(rb'\["disk", (\d{1,18}),', news))
        self._use.guests_peak_disk = max([self._use.guests_peak_disk, *told])

    async def next_event(self) -> SafePoint | Outcome:
        event = await self._monitor.next_event()
        if isinstance(event, Outcome):
            self._following.cancel()
            await self._note_disk()
        if isinstance(event, SafePoint) or event.cause not in (Cause.EXITED, Cause.CANNOT_START):
            return event
        if event == Outcome(Cause.EXITED, 0) and (ending := _read_ending(self._directory)):
            return naming_the_killed(ending, _killed_note(self._directory), self._success_codes)
        return Outcome(Cause.HOST_FAULT, detail=f"the VM's monitor failed: {event.detail or event.exit_code}")

    def set_due(self, due: bool) -> None:
        self._monitor.set_due(due)

    async def freeze(self) -> OutputPositions | None:
        positions = await self._monitor.freeze()
        await self._note_disk()
        return positions

    async def stayed_frozen(self) -> bool:
        return await self._monitor.stayed_frozen()

    async def resume(self) -> None:
        await self._monitor.resume()

    async def kill(self) -> None:
        self._following.cancel()
        await self._monitor.kill()


def monitors_launch(launch: Launch, salvage: bool = False, command: list[str] | None = None) -> Launch:
    """`command` is QEMU's, for a guest that does not boot from the job's image."""
    flavour, limits = launch.spec.flavour, launch.limits
    assert flavour is not None, "the broker binds every VM job to one"
    # The spec's size and not the limits, which a release may raise: a guest resumes only as it booted.
    memory, cores = (MIN_VM_MEMORY_BYTES, 1) if salvage else (launch.spec.memory, launch.spec.cores)
    names = sorted(launch.data)
    targets = [OWN_SOFTWARE if name == SOFTWARE_DRIVE else f"{DATA}/{name}" for name in names]
    order = {
        "qemu": command or qemu.command(flavour, memory // MIB, cores, salvage, len(names)),
        "orders": f"{bubblewrap.CONTROL}/orders",
        "drive_bytes": max(limits.disk * DRIVE_TIMES_LIMIT // MIB * MIB, SMALLEST_DRIVE_BYTES),
        "disk_limit": None if salvage else limits.disk,
        "salvage": salvage,
    }
    guests_order = {
        "command": launch.spec.words,
        "success_codes": launch.spec.success_codes,
        "leftovers": launch.spec.leftovers,
        "environment": _guests_environment(launch),
        "results": patterns_of(launch.spec.results),
        "declares_results": bool(launch.spec.results),
        "drives": targets,
        "links": launch.spec.software_links,
    }
    control = {
        "monitor.py": own_files.read("tidepool.drivers.vm", "monitor.py"),
        "monitor.json": msgspec.json.encode(order),
        "orders/tidepool/order": msgspec.json.encode(guests_order),
    } | {f"orders/tidepool/{name}": content for name, content in guest_files.contents().items()}
    monitor = (f"{bubblewrap.CONTROL}/monitor.py", f"{bubblewrap.CONTROL}/monitor.json")
    return dataclasses.replace(
        launch,
        spec=JobSpec(
            (bubblewrap.PYTHON, "-S", *monitor), env={"PATH": bubblewrap.SYSTEM_PATH}, checkpoint=EXIT
        ),
        limits=_with_monitor(limits, memory),
        data={str(number): launch.data[name] for number, name in enumerate(names)},
        control_files=control,
        makes_offers=True,
        devices=_devices(flavour),
        on_last_work=int,
        on_waiting=bool,
    )


def _with_monitor(limits: Resources, memory: int) -> Resources:
    """The monitor holds the guest to the job's limits. The parcel and the memory come on top of them."""
    return Resources(memory + QEMU_MEMORY_BYTES, 2 * limits.disk + memory, limits.cores)


def resize(launch: Launch, monitor: Launch, limits: Resources) -> None:
    """If the monitor does not hear of it in time, the ledger still judges by the new limit."""
    monitor.limits, monitor.memory_room = _with_monitor(limits, launch.spec.memory), launch.memory_room
    monitor.control_files[LIMIT_FILE] = content = b"%d" % limits.disk
    with suppress(OSError):
        (new := bubblewrap.due_path(monitor).with_name(f"{LIMIT_FILE}.new")).write_bytes(content)
        new.chmod(0o644)
        new.replace(new.with_name(LIMIT_FILE))


def _guests_environment(launch: Launch) -> dict[str, str]:
    """As a process would have it, but the image's Python may be of another version than the host's."""
    environment = bubblewrap.environment(
        dataclasses.replace(launch, software=launch.data.get(SOFTWARE_DRIVE))
    )
    python_path = [launch.spec.env.get("PYTHONPATH"), f"{bubblewrap.CONTROL}/python"]
    return environment | {"PYTHONPATH": ":".join(filter(None, python_path))}


def _devices(flavour: Flavour) -> tuple[Path, ...]:
    return (qemu.KVM_DEVICE,) if flavour.uses_kvm else ()


def _last_work(directory: Path) -> bytes:
    return b"".join(re.findall(rb'\["worked", \d+]', _latest_news(directory))[-1:])


def _awaited(directory: Path) -> Awaited | None:
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        for line in re.findall(rb'\["waiting", .*]', _latest_news(directory))[-1:]:
            return Awaited(*msgspec.json.decode(line, type=tuple[str, str, bool])[1:])
    return None


def _killed_note(directory: Path) -> str:
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        for note in re.findall(rb'\["left_behind", (.*)]', _latest_news(directory)):
            return msgspec.json.decode(note, type=str)
    return ""


def _latest_news(directory: Path) -> bytes:
    flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
    with suppress(OSError), open(os.open(directory / "status", flags), "rb") as news:
        news.seek(max(os.fstat(news.fileno()).st_size - MAX_ENDING_BYTES, 0))
        return news.read(MAX_ENDING_BYTES)
    return b""


def _read(path: Path) -> bytes:
    """A guest that has taken QEMU over could have left anything under this name."""
    with suppress(OSError), open(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
        return file.read(MAX_ENDING_BYTES) or b""
    return b""


def _read_ending(directory: Path) -> Outcome | None:
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        cause, code, detail = msgspec.json.decode(
            _read(directory / "ending"), type=tuple[str, int | None, str]
        )
        if cause == "left_running" and code is not None and code in range(256):
            return Outcome.of_leftovers(code, detail)
        if cause in _MONITORS_CAUSES and (cause != Cause.EXITED or code in range(256)):
            used = _read(directory / "used")[:18] if cause == Cause.DISK_LIMIT else b""
            shown = code if code in range(256) else None
            return Outcome(Cause(cause), shown, detail, used=int(used) if used.isdigit() else 0)
    return None
