"""Runs a scenario's jobs and the witness against a pool that is already up, on machines of its own.

Breaking that pool is up to you. docs/guarantees.md says how to add your faults and surveys to the record.
"""

import asyncio
import itertools
import os
import subprocess
import sys
import time
import tomllib
from contextlib import closing, suppress
from pathlib import Path

import aiohttp
import click

from drills import trace
from drills.history.witness import Witness
from drills.real.api import Api
from drills.real.researcher import Researchers
from drills.record import Begin, End, NodeEntry, Recorder
from drills.scenario import Scenario, read_scenario

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_ASKING_SECONDS = 60.0
_TICK_SECONDS = 0.1


@click.command()
@click.argument("file", metavar="SCENARIO.toml", type=_FILE)
@click.argument("admin_file", metavar="ADMIN.toml", type=_FILE)
@click.argument("folder", metavar="RUN_DIR", type=click.Path(file_okay=False, path_type=Path))
@click.option("--seed", default=1, help="Decides the jobs.")
@click.option("--tidepool", default=str(Path(sys.executable).with_name("tidepool")), metavar="PATH")
def main(file: Path, admin_file: Path, folder: Path, seed: int, tidepool: str) -> None:
    """Load a pool that has never had a job. The scenario's fleet and faults are unused."""
    if folder.exists():
        raise click.ClickException(f"{folder} exists. Name a new folder.")
    folder.mkdir(parents=True)
    asyncio.run(_run(file, admin_file, folder, seed, tidepool))


async def _run(file: Path, admin_file: Path, folder: Path, seed: int, tidepool: str) -> None:
    scenario = read_scenario(file)
    brokers = tomllib.loads(admin_file.read_text())["brokers"]
    files = {user: _add_user(user, admin_file, folder, tidepool) for user in trace.users(scenario)}
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        admin = Api(session, admin_file, brokers)
        async with asyncio.timeout(_ASKING_SECONDS):
            nodes = await _nodes(admin, brokers)
        begin = Begin(file.stem, seed, scenario.duration, "separate machines", nodes, {})
        with closing(Recorder(folder, Witness(folder, admin_file, begin))) as record:
            record.write(begin)
            apis = {user: Api(session, each, brokers) for user, each in files.items()}
            people = Researchers([tidepool], apis, record, folder, begin.at + scenario.duration)
            try:
                with suppress(TimeoutError):
                    await asyncio.wait_for(_work(scenario, seed, people), scenario.duration + scenario.drain)
            finally:
                record.write(End())


def _add_user(user: str, admin_file: Path, folder: Path, tidepool: str) -> Path:
    environment = os.environ | {"TIDEPOOL_CONFIG": str(admin_file)}
    file = folder / f"{user}.toml"
    file.touch(0o600)
    file.write_bytes(subprocess.check_output([tidepool, "token", "user", user], env=environment))
    return file


async def _nodes(admin: Api, brokers: list[str]) -> list[NodeEntry]:
    addresses = {(await admin.about(address)).get("name"): address for address in brokers}
    return [
        NodeEntry(
            each["name"], each["role"], each["campus"], each["lab"], 0, addresses.get(each["name"], ""), ""
        )
        for each in (await admin.get("/v1/members"))["members"]
    ]


async def _work(scenario: Scenario, seed: int, people: Researchers) -> None:
    arrivals, zero, numbers = trace.Arrivals(scenario, seed), time.monotonic(), itertools.count()
    async with asyncio.TaskGroup() as group:
        while (now := time.monotonic() - zero) < scenario.duration:
            for batch in arrivals.due(now, people.unfinished):
                people.unfinished += len(batch.tasks)
                group.create_task(people.see_through(f"batch{next(numbers)}", batch))
            await asyncio.sleep(_TICK_SECONDS)


if __name__ == "__main__":
    main()
