"""Takes backups while nodes fail, kills some of those commands, and restores whatever each one leaves."""

import asyncio
import logging
import shutil
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path
from random import Random

from drills.history.errands.scene import TIDEPOOL, Scene, run
from drills.history.testimony import Backup
from drills.real.network import Namespace
from drills.real.processes import NodeProcess
from tidepool.client import Client, JobState, TidepoolError

log = logging.getLogger(__name__)

_GAP_SECONDS, _TAKING_SECONDS, _SOONEST_KILL, _LATEST_KILL = 10.0, 30.0, 0.3, 1.5


async def take_backups(scene: Scene) -> None:
    chance, broker = Random(scene.begin.seed), scene.nodes("broker")[0]
    backup, taken = scene.folder / "nodes" / "backup", None
    with scene.machine_of(broker) as there:
        while scene.seconds_left > _GAP_SECONDS:
            await asyncio.sleep(_GAP_SECONDS)
            sent = time.time()
            patience = chance.choice([_TAKING_SECONDS, chance.uniform(_SOONEST_KILL, _LATEST_KILL)])
            done = await run(*there, TIDEPOOL, "backup", "take", broker.dir, backup, patience=patience)
            if done.returncode:
                log.info("A backup was not finished. %s", done.stderr.strip() or "It was killed.")
            else:
                taken = sent
            if taken:
                scene.note(await asyncio.to_thread(_try_out, scene, backup, taken))


def _try_out(scene: Scene, backup: Path, taken: float) -> Backup:
    """Alone in a new namespace, the restored broker has its old address and reaches nothing."""
    network = Namespace()
    with closing(network), tempfile.TemporaryDirectory(dir=scene.folder) as name, network.entered():
        address = scene.nodes("broker")[0].address.partition(":")[0]
        network.run("ip -batch -", [*network.ip, f"address add {address}/32 dev lo"])
        copy, restored = shutil.copytree(backup, Path(name, "backup")), Path(name, "broker")
        steps = ["backup", "verify", copy], ["backup", "restore", copy, restored]
        for arguments in (*steps, ["broker", "recover", restored]):  # as the manual says, with no controller
            done = subprocess.run([TIDEPOOL, *map(str, arguments)], capture_output=True, text=True)
            if done.returncode:
                return Backup(taken, done.stderr, {})
        broker = NodeProcess([TIDEPOOL, "broker", "run", str(restored)], scene.folder / "logs/restored.log")
        try:
            return Backup(taken, "", _download_everything(scene, Path(name, "results")))
        except TidepoolError as error:
            return Backup(taken, error.message, {})
        finally:
            broker.kill()
            broker.wait_until_gone()


def _download_everything(scene: Scene, results: Path) -> dict[str, bytes]:
    outputs = {}
    for user in sorted(scene.folder.glob("users/*.toml")):
        with Client(user) as pool:  # the live file, whose stamp must come to no harm
            for submission in pool.jobs():
                for job in pool.tasks(submission.id) if submission.counts else [submission]:
                    outputs[job.id] = b"".join(pool.logs(job.id))
                    if job.state is JobState.SUCCEEDED:
                        pool.fetch(job.id, results / job.id)
    return outputs
