"""Loses what the brokers say to a controller just before its campus is cut off, while they still hear it."""

import asyncio
import time

from drills.history.errands.scene import Scene, run
from drills.record import Fault
from drills.scenario import Action

LOST_ANSWERS = "answers"
_CUT_AT, _ENDS_AT = 15.0, 17.0
_BARE_ACK_BYTES = 80


async def lose_answers(scene: Scene, early: float = 1.5) -> None:
    """From so long before the cut. After 2.5 s another controller takes the campus."""
    controller = next(each for each in scene.nodes("site") if each.campus == "south")
    brokers = ", ".join(each.address.partition(":")[0] for each in scene.nodes("broker"))
    rules = f"""table ip answers {{ chain arriving {{
        type filter hook prerouting priority 0; ip saddr {{ {brokers} }} ip length > {_BARE_ACK_BYTES} drop
    }}; }}"""
    await asyncio.sleep(scene.begin.at + _CUT_AT - early - time.time())
    with scene.machine_of(controller) as there:
        (await run(*there, "nft", rules)).check_returncode()
        scene.note(Fault(True, Action.CUT_OFF, LOST_ANSWERS, (controller.name,)))
        await asyncio.sleep(_ENDS_AT - _CUT_AT + early)
        scene.note(Fault(False, Action.CUT_OFF, LOST_ANSWERS, (controller.name,)))
        (await run(*there, "nft", "delete table ip answers")).check_returncode()
