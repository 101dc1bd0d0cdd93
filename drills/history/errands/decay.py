"""Flips bits in hosts' copies of checkpoints."""

import asyncio
from contextlib import suppress
from pathlib import Path
from random import Random

from drills.history.errands.scene import Scene, flip_a_bit
from drills.history.testimony import Decay
from drills.record import NodeEntry

_GAP_SECONDS = 0.5
_FLIPS = 4  # some fall in slots that no version uses
_SETTLED_SAVES = 5


async def decay_copies(scene: Scene) -> None:
    """Each job's in one lab only, its runner's or a holder's. So P1 leaves a sound copy of every save."""
    chance = Random(scene.begin.seed)
    labs: dict[str, str] = {}
    while scene.seconds_left > 0:
        await asyncio.sleep(_GAP_SECONDS)
        if running := scene.jobs("running"):
            view = chance.choice(running)
            lab = labs.setdefault(view["id"], chance.choice([view, *view["holders"]])["lab"])
            for host in scene.nodes("host"):
                if host.lab == lab:
                    _decay(scene, host, view["id"], chance)


async def decay_every_holder(scene: Scene) -> None:
    """Each job's holders at once, and only once. Its runner must then live for the minute of rule 4."""
    chance, done = Random(scene.begin.seed), set()
    while scene.seconds_left > 0:
        await asyncio.sleep(_GAP_SECONDS)
        for view in scene.jobs("running"):
            if view["id"] not in done and view["saved_checkpoint"] >= _SETTLED_SAVES:
                done.add(view["id"])
                holders = {holder["host"] for holder in view["holders"]}
                for host in scene.nodes("host"):
                    if host.name in holders:
                        _decay(scene, host, view["id"], chance)


def _decay(scene: Scene, host: NodeEntry, job: str, chance: Random) -> None:
    pages = Path(host.dir, "data/copies/jobs", job, "pages")
    with suppress(FileNotFoundError):
        if size := pages.stat().st_size:
            scene.note(Decay(host.name, job))
            for _ in range(_FLIPS):
                flip_a_bit(pages, chance.randrange(size))
