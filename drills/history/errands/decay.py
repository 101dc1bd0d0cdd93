"""Flips bits in hosts' copies of checkpoints."""

import asyncio
from contextlib import suppress
from pathlib import Path
from random import Random

from drills.history.errands.scene import Scene, flip_a_bit
from drills.history.testimony import Decay

_GAP_SECONDS = 0.5
_FLIPS = 4  # some fall in slots that no version uses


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
                pages = Path(host.dir, "data/copies/jobs", view["id"], "pages")
                with suppress(FileNotFoundError):
                    if host.lab == lab and (size := pages.stat().st_size):
                        scene.note(Decay(host.name, view["id"]))
                        for _ in range(_FLIPS):
                            flip_a_bit(pages, chance.randrange(size))
