"""Runs marked jobs, some bound to campuses, and searches every host's disk and memory for the marks."""

import asyncio
import os
import re
import secrets
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from drills.history.errands.scene import Scene
from drills.history.testimony import Marked, Sighting
from drills.record import NodeEntry
from drills.scenario import MB
from tidepool.client import Client, JobSpec, JobState, TidepoolError

# Unbound jobs show that this pool does send jobs abroad, and that the search would then find them.
_OWNERS = {
    "clinic1": ("north",),
    "clinic2": ("north",),
    "clinic3": ("north", "west"),
    "open1": (),
    "open2": (),
}
_PATIENCE_SECONDS = 200.0
_SEARCH_SECONDS = 2.0
_PIECE_BYTES = 16 * MB
_PREFIX = b"MARK-OF-"
_MARK = re.compile(_PREFIX + rb"([0-9a-f]{16})")
_SMALL = JobSpec(("true",), memory=128 * MB, disk=64 * MB, checkpoint_every=1.0)
# Its files and its memory get the marks of all that it is given, and change at each step.
_WORK = """held=$(cat in /data/* /data/*/* /software/* 2>/dev/null | grep -ao 'MARK-OF-[0-9a-f]*' | sort -u)
for step in $(seq {steps}); do { echo "$held"; head -c 100000 /dev/urandom; } >state; sleep 0.5; done
echo "$held" >out; head -c 1200000 /dev/urandom >>out; wc -l <<END
$held
END"""
_THINGS = ("inputs", "software", "data")


async def run_restricted_jobs(scene: Scene) -> None:
    async def repeat(admin: Client, user: str) -> None:
        await asyncio.to_thread(admin.admin.set_user, user)
        with Client(await asyncio.to_thread(admin.admin.add_token, user)) as pool:
            while scene.seconds_left > 0:
                scene.note(await asyncio.to_thread(_run_pair, scene, pool, _OWNERS[user]))

    with Client(scene.admin_on_every_broker()) as admin:
        work = asyncio.gather(*(repeat(admin, user) for user in _OWNERS))
        seen: set[tuple[str, str, str]] = set()
        while True:
            is_last = bool((await asyncio.wait([work], timeout=_SEARCH_SECONDS))[0])
            for host in scene.nodes("host"):
                for where, what in await asyncio.to_thread(set, _search(scene, host)):
                    if (host.name, where, what) not in seen:
                        seen.add((host.name, where, what))
                        scene.note(Sighting(host.name, where, what))
            if is_last:
                await work
                return


def _run_pair(scene: Scene, pool: Client, campuses: tuple[str, ...]) -> Marked:
    """The child names no campus, and has only its parent's results."""
    marks = [secrets.token_hex(8) for _ in _THINGS]
    with tempfile.TemporaryDirectory(dir=scene.folder) as name:
        files = [Path(name, each) for each in ("in", "software/tool", "records")]
        for file, mark in zip(files, marks, strict=True):
            file.parent.mkdir(exist_ok=True)
            file.write_bytes(b"".join(_PREFIX + mark.encode() + b"\n" + os.urandom(4000) for _ in range(400)))
        spec = replace(_SMALL, command=("sh", "-c", _WORK.replace("{steps}", "40")), campuses=campuses)
        parent = pool.submit(spec, inputs=[files[0]], software=files[1].parent, data=[files[2]])
    spec = replace(_SMALL, command=("sh", "-c", _WORK.replace("{steps}", "20")))
    jobs = [parent, pool.submit(spec, data=[f"job:{parent}"])]
    try:
        for job in jobs:
            if (view := pool.wait(job, timeout=_PATIENCE_SECONDS)).state is not JobState.SUCCEEDED:
                return Marked(jobs, campuses, marks, f"{job} is {view.state}: {view.reason}")
            if (count := b"".join(pool.logs(job))) != b"%d\n" % len(marks):
                return Marked(jobs, campuses, marks, f"{job} found {count!r} marks")
        return Marked(jobs, campuses, marks, "", sum(len(pool.history(job).instances) - 1 for job in jobs))
    except (TidepoolError, TimeoutError) as error:
        return Marked(jobs, campuses, marks, repr(error))


def _search(scene: Scene, host: NodeEntry) -> Iterator[tuple[str, str]]:
    """Disks and memory are sampled. The log has every job that the host was ever to be given."""
    walk = os.walk(Path(host.dir, "data"))  # `glob` would raise if a folder went meanwhile
    for file in (Path(folder, name) for folder, _, names in walk for name in names):
        with suppress(OSError):
            if file.is_file():
                yield from (("disk", mark.decode()) for mark in _MARK.findall(file.read_bytes()))
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if host.dir in (process / "cmdline").read_text().split("\0"):
                yield from (("memory", mark) for mark in _marks_in_memory(process))
    log = (scene.folder / "logs" / f"{host.name}.log").read_text(errors="replace")
    for job, relay in re.findall(r"Job (\S+): its data comes here(?: through the relay at (\S+))?", log):
        yield f"relay {relay}" if relay else "log", job


def _marks_in_memory(process: Path) -> Iterator[str]:
    with (process / "mem").open("rb", buffering=0) as memory:
        for entry in re.split(r"\n(?=[0-9a-f]+-)", (process / "smaps").read_text()):
            span, rights = entry.split()[:2]
            start, end = (int(each, 16) for each in span.split("-"))
            is_in_use = rights.startswith("rw") and not re.search(r"\nRss: +0 kB", entry)
            for at in range(start, end, _PIECE_BYTES) if is_in_use else ():
                with suppress(OSError):
                    piece = os.pread(memory.fileno(), min(_PIECE_BYTES, end - at), at)
                    yield from (mark.decode() for mark in _MARK.findall(piece))
