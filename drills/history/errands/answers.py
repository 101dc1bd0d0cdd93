"""Loses what the brokers say to a controller just before its campus is cut off, while they still hear it."""

import asyncio
import time

from drills.history.errands.scene import Scene, run
from drills.record import Fault
from drills.scenario import Action

LOST_ANSWERS = "answers"
# The south is cut off at 15 s. After 2.5 s of this another controller would take it (bug 9730).
_BEGINS_AT, _SECONDS = 13.5, 3.5
_BARE_ACK_BYTES = 80


async def lose_answers(scene: Scene) -> None:
    controller = next(each for each in scene.nodes("site") if each.campus == "south")
    brokers = ", ".join(each.address.partition(":")[0] for each in scene.nodes("broker"))
    rules = f"""table ip answers {{ chain arriving {{
        type filter hook prerouting priority 0; ip saddr {{ {brokers} }} ip length > {_BARE_ACK_BYTES} drop
    }}; }}"""
    await asyncio.sleep(scene.begin.at + _BEGINS_AT - time.time())
    with scene.machine_of(controller) as there:
        (await run(*there, "nft", rules)).check_returncode()
        scene.note(Fault(True, Action.CUT_OFF, LOST_ANSWERS, (controller.name,)))
        await asyncio.sleep(_SECONDS)
        scene.note(Fault(False, Action.CUT_OFF, LOST_ANSWERS, (controller.name,)))
        (await run(*there, "nft", "delete table ip answers")).check_returncode()
