"""Reads finished jobs back through each broker, takes stock of the vaults' disks, and rots them."""

import asyncio
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from random import Random

from msgspec import structs

from drills.history import shelves
from drills.history.errands.scene import Scene, flip_a_bit
from drills.history.testimony import ReadBack, Rot, Stock
from drills.jobs.standard import RESULT
from drills.real.api import Api, new_session
from drills.record import Json, NodeEntry
from tidepool.client import Client, TidepoolError
from tidepool.client.config import ClientConfig

_GAP_SECONDS = 0.5
_IN_FLIGHT_SECONDS = 5.0  # the last broker's copy of a write may come after the acknowledgement
_SETTLING_SECONDS = 60.0  # four rounds of collection


async def read_back(scene: Scene) -> None:
    """Some job or other through each broker while nodes fail, and afterwards every job through each."""

    async def through(broker: NodeEntry) -> None:
        chance = Random(f"{scene.begin.seed} {broker.name}")
        while not scene.ending.is_set():
            if fetched := _fetched(scene):
                scene.note(await asyncio.to_thread(_read_back, scene, broker, chance.choice(fetched)))
            await asyncio.sleep(_GAP_SECONDS)
        await scene.stock_taken.wait()  # since a read repairs what it finds damaged
        for view in _fetched(scene):
            scene.note(read := await asyncio.to_thread(_read_back, scene, broker, view))
            if read.problem:  # which fails the run, and a broker that is down would take long over the rest
                break

    await asyncio.gather(*map(through, scene.nodes("broker")))


def _fetched(scene: Scene) -> list[Json]:
    return [view for job, view in scene.ended.copy().items() if _result_of(scene, job).exists()]


def _result_of(scene: Scene, job: str) -> Path:
    return scene.folder / "jobs" / job / "results" / RESULT


def _read_back(scene: Scene, broker: NodeEntry, view: Json) -> ReadBack:
    job, sent = view["id"], time.time()
    config = ClientConfig.load(scene.folder / "users" / f"{view['user']}.toml")
    try:
        with (
            Client(structs.replace(config, brokers=(broker.address,))) as pool,
            tempfile.TemporaryDirectory(dir=scene.folder) as results,
        ):
            stdout = b"".join(pool.logs(job))
            pool.fetch(job, results)
            is_same = Path(results, RESULT).read_bytes() == _result_of(scene, job).read_bytes()
    except TidepoolError as error:
        return ReadBack(sent, broker.name, job, b"", f"{error.code}: {error.message}")
    return ReadBack(sent, broker.name, job, stdout, "" if is_same else "its result has changed")


async def take_stock(scene: Scene) -> None:
    """Whenever the brokers begin to say that no vault lags, and at the end."""
    brokers, was_level = scene.nodes("broker"), True
    async with new_session() as session:
        admin = Api(session, scene.admin_file, [each.address for each in brokers])
        while not scene.ending.is_set():
            sent = time.time()
            answers = await asyncio.gather(*(admin.about(each.address) for each in brokers))
            is_level = all(each.get("ready") and not each["lagging_vaults"] for each in answers)
            if is_level and not was_level:
                scene.note(await asyncio.to_thread(_stock, scene, sent, is_last=False))
            was_level = is_level
            await asyncio.sleep(_GAP_SECONDS / 5)
    deadline = time.time() + _SETTLING_SECONDS
    while True:
        stock = await asyncio.to_thread(_stock, scene, time.time(), is_last=True)
        if not (stock.lacking or stock.surplus) or time.time() > deadline:
            break
        await asyncio.sleep(1)
    scene.note(stock)
    scene.stock_taken.set()


def _stock(scene: Scene, sent: float, is_last: bool) -> Stock:
    ended = scene.ended.copy().values()
    views = [view for view in ended if is_last or view["ended_at"] < sent - _IN_FLIGHT_SECONDS]
    lacking, surplus = [], []
    for broker in scene.nodes("broker"):
        for view in views:
            blobs = shelves.sound_blobs(shelves.shelf_of(broker.dir, view))
            needed = shelves.reached_from(view, blobs)
            if not needed <= blobs.keys():
                lacking.append((broker.name, view["id"]))
            elif len(blobs) > len(needed):
                surplus.append((broker.name, view["id"]))
    return Stock(sent, is_last, len(views), lacking, surplus)


async def rot_shelves(scene: Scene) -> None:
    """Flips bits on one or two brokers, but never in the last sound copy of a blob."""
    chance = Random(scene.begin.seed)
    vaults = {each.name: shelves.vault_of(each.dir) for each in scene.nodes("broker")}
    first = next(iter(vaults.values()))
    while scene.seconds_left > 0:
        await asyncio.sleep(_GAP_SECONDS)
        if found := sorted(first.glob("*/*/*")):
            shelf = chance.choice(found).relative_to(first)
            victims = chance.sample(sorted(vaults), chance.randint(1, len(vaults) - 1))
            for each in await asyncio.to_thread(rot_shelf, vaults, shelf, victims, chance):
                scene.note(Rot(str(each), victims))


def rot_shelf(vaults: dict[str, Path], shelf: Path, victims: list[str], chance: Random) -> set[Path]:
    """Returns the shelves that it damaged. Uploads share parts by hard links, which differ by broker."""
    with suppress(FileNotFoundError):
        # Measured first, so that no bit falls in a record or a link that was added after the comparison.
        files = {file: file.stat() for name in victims for file in shelves.files_of(vaults[name] / shelf)}
        hit = {
            other.parent.relative_to(vaults[name])
            for name in victims
            for file in shelves.files_of(vaults[name] / shelf)
            for other in (file, *file.parents[1].glob(f"*/{file.name}"))
            if other.samefile(file)
        }
        is_safe = all(_is_safe_elsewhere(vaults, each, victims) for each in hit)
        if is_safe and all(
            was.st_size and file.stat().st_nlink == was.st_nlink for file, was in files.items()
        ):
            for file, was in files.items():
                flip_a_bit(file, chance.randrange(was.st_size))
            return hit
    return set()


def _is_safe_elsewhere(vaults: dict[str, Path], shelf: Path, victims: list[str]) -> bool:
    sound = {name: shelves.sound_blobs(vault / shelf).keys() for name, vault in vaults.items()}
    spared = {blob for name in vaults if name not in victims for blob in sound[name]}
    return all(sound[name] <= spared for name in victims)
