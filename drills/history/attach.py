"""Runs a scenario's jobs and the witness against a pool that is already up, on machines of its own.

Breaking that pool is up to you. drills/README.md says how to add your faults and surveys to the record.
"""

import asyncio
import itertools
import sys
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

import click

from drills import trace
from drills.history.witness import Witness
from drills.real.api import Api, new_session
from drills.real.crew import Crew, Setting
from drills.real.researcher import probe
from drills.record import Begin, End, NodeEntry, Recorder
from drills.scenario import Scenario, read_scenario
from tidepool.client import Client, ClientConfig
from tidepool.durable import make_directory, write_file

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_ASKING_SECONDS = 60.0
_TICK_SECONDS = 0.1
_JOBS_A_PROCESS, _MOST_PROCESSES = 4000, 6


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
    asyncio.run(_attach(file, admin_file, folder, seed, tidepool))


async def _attach(file: Path, admin_file: Path, folder: Path, seed: int, tidepool: str) -> None:
    scenario = read_scenario(file)
    users = add_users(scenario, admin_file, folder)
    brokers = list(ClientConfig.load(admin_file).brokers)
    async with new_session() as session, asyncio.timeout(_ASKING_SECONDS):
        nodes = await _nodes(Api(session, admin_file, brokers), brokers)
    begin = Begin(file.stem, seed, scenario.duration, "separate machines", nodes, {}, scenario.sentinels)
    await load(scenario, begin, admin_file, users, folder, tidepool)


def add_users(scenario: Scenario, admin_file: Path, folder: Path) -> dict[str, Path]:
    """Returns their client files."""
    make_directory(folder / "users")
    files = {user: folder / "users" / f"{user}.toml" for user in trace.users(scenario)}
    with Client(admin_file) as pool:
        for user, file in files.items():
            pool.admin.set_user(user)
            write_file(file, pool.admin.add_token(user).to_toml().encode())
    return files


async def load(
    scenario: Scenario,
    begin: Begin,
    admin_file: Path,
    users: dict[str, Path],
    folder: Path,
    tidepool: str,
    probes_at: Sequence[float] = (),
) -> None:
    """Begins at `begin.at`, and returns once the jobs are judged or out of time."""
    brokers = list(ClientConfig.load(admin_file).brokers)
    processes = min(_MOST_PROCESSES, 1 + scenario.unfinished_jobs // _JOBS_A_PROCESS)
    crew = Crew(Setting([tidepool], users, brokers, folder, begin.at + scenario.duration, processes))
    async with new_session() as session:
        admin = Api(session, admin_file, brokers)
        with crew.started():
            await asyncio.sleep(begin.at - time.time())
            with closing(Recorder(folder, Witness(folder, admin_file, begin))) as record:
                record.write(begin)
                work = _submit(scenario, begin, crew), crew.record(record), _probe(admin, record, probes_at)
                try:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(scenario.duration + scenario.drain):
                            await asyncio.gather(*work)
                finally:
                    record.write(End())


async def _probe(admin: Api, record: Recorder, times: Sequence[float]) -> None:
    for at in times:
        await asyncio.sleep(at - time.time())
        await probe(admin, record, time.time())


async def _nodes(admin: Api, brokers: list[str]) -> list[NodeEntry]:
    addresses = {(await admin.about(address)).get("name"): address for address in brokers}
    return [
        NodeEntry(
            each["name"], each["role"], each["campus"], each["lab"], 0, addresses.get(each["name"], ""), ""
        )
        for each in (await admin.get("/v1/members"))["members"]
    ]


async def _submit(scenario: Scenario, begin: Begin, crew: Crew) -> None:
    arrivals, zero, numbers = trace.Arrivals(scenario, begin.seed), time.monotonic(), itertools.count()
    while (now := time.monotonic() - zero) < scenario.duration:
        for batch in arrivals.due(now, crew.unfinished):
            crew.submit(f"batch{next(numbers)}", batch)
        await asyncio.sleep(_TICK_SECONDS)
    crew.submit_no_more()


if __name__ == "__main__":
    main()
