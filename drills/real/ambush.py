"""Finds the host that a fault has been waiting for, in a state that lasts only a moment."""

import asyncio
from contextlib import suppress
from pathlib import Path

from drills.real.researcher import Researchers
from drills.record import NodeEntry
from drills.scenario import Group

_PATIENCE_SECONDS = 20.0
_LOOK_SECONDS = 0.02


async def lie_in_wait(group: Group, nodes: list[NodeEntry], people: Researchers) -> tuple[str, ...]:
    """Nobody, if none turns up."""
    hosts = [node for node in nodes if node.role == "host"]
    with suppress(TimeoutError):
        async with asyncio.timeout(_PATIENCE_SECONDS):
            if group is Group.ON_TRIAL:
                return (await _next_trial(people),)
            if group is Group.PARKING:
                return (await _next_folder(hosts, "parked"),)
            while True:  # a working folder does not name its job
                host = await _next_folder(hosts, "work")
                if any(job.view.get("state") == "restoring" for job in people.jobs):
                    return (host,)
    return ()


async def _next_trial(people: Researchers) -> str:
    while True:
        for job in [job for job in people.jobs if not job.is_over]:
            for each in (await job.api.get(f"/v1/jobs/{job.id}/history"))["instances"]:
                if each["on_trial"] and each["ended_at"] is None:
                    return str(each["host"])
        await asyncio.sleep(10 * _LOOK_SECONDS)


async def _next_folder(hosts: list[NodeEntry], part: str) -> str:
    def folders() -> set[tuple[str, str]]:
        return {(host.name, each.name) for host in hosts for each in Path(host.dir).glob(f"data/{part}/*")}

    known = folders()
    while True:
        await asyncio.sleep(_LOOK_SECONDS)
        if new := (found := folders()) - known:
            return min(new)[0]
        known = found
