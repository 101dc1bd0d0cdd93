"""Cuts the leader off from the other brokers alone, so that it is deposed and can still be asked."""

import asyncio

from drills.history.errands.scene import Scene, run
from drills.real.api import Api, new_session
from drills.record import Fault, NodeEntry
from drills.scenario import Action

_CUT_SECONDS, _CALM_SECONDS = 8.0, 12.0


async def cut_off_leaders(scene: Scene) -> None:
    brokers = scene.nodes("broker")
    async with new_session() as session:
        admin = Api(session, scene.admin_file, [each.address for each in brokers])
        while scene.seconds_left > _CALM_SECONDS + _CUT_SECONDS:
            await asyncio.sleep(_CALM_SECONDS)
            for broker in brokers:
                if (await admin.about(broker.address)).get("leader"):
                    await _cut_off(scene, broker)
                    break


async def _cut_off(scene: Scene, leader: NodeEntry) -> None:
    others = ", ".join(each.address.partition(":")[0] for each in scene.nodes("broker") if each != leader)
    rules = f"""table ip deposing {{
        chain arriving {{ type filter hook prerouting priority 0; ip saddr {{ {others} }} drop; }}
        chain leaving {{ type filter hook postrouting priority 0; ip daddr {{ {others} }} drop; }}
    }}"""
    with scene.machine_of(leader) as there:
        scene.note(Fault(True, Action.CUT_OFF, "leader", (leader.name,)))
        (await run(*there, "nft", rules)).check_returncode()
        await asyncio.sleep(_CUT_SECONDS)
        scene.note(Fault(False, Action.CUT_OFF, "leader", (leader.name,)))
        (await run(*there, "nft", "delete table ip deposing")).check_returncode()
