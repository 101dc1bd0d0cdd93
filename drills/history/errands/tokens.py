"""Issues and revokes tokens while leaders fail, tries them again, and reads the audit log at the end."""

import asyncio
import itertools
import time

from drills.history.errands.scene import Scene
from drills.history.testimony import Revoked
from tidepool.client import Client, Code, TidepoolError
from tidepool.client.config import ClientConfig

_GAP_SECONDS = 0.5


async def revoke_tokens(scene: Scene) -> None:
    await asyncio.to_thread(_revoke_tokens, scene)


def _revoke_tokens(scene: Scene) -> None:
    revoked = []
    with Client(scene.admin_on_every_broker()) as pool:
        for number in itertools.takewhile(lambda _: scene.seconds_left > 0, itertools.count()):
            pool.admin.set_user(user := f"visitor{number}")
            file = pool.admin.add_token(user)
            worked = _is_accepted(file)
            for token in (each for each in pool.admin.tokens() if each.user == user):
                pool.admin.revoke_token(token.id)
            revoked.append((user, file, worked, _is_accepted(file)))
            time.sleep(_GAP_SECONDS)
        log = list(pool.admin.audit())[::-1]
    for user, file, worked, works in revoked:
        acts = [each.action for each in log if each.user == user]
        scene.note(Revoked(user, worked, works or _is_accepted(file), acts))


def _is_accepted(file: ClientConfig) -> bool:
    try:
        with Client(file) as pool:
            list(pool.jobs())
    except TidepoolError as error:
        if error.code is not Code.UNAUTHENTICATED:
            raise
        return False
    return True
