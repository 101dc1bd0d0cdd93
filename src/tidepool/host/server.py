"""The host agent's process. Under its data folder:

copies/     checkpoints, its own and other hosts'; the only thing of value
work/       working directories and cached inputs, which no later run may use (rule 7)
known.json  the pool's addresses, and the highest generation and stamp seen
"""

import asyncio
import logging
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from aiohttp import web

from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tree import remove_tree
from tidepool.host import footprint, owner, status
from tidepool.host.agent import Agent
from tidepool.host.core import HostCore, events
from tidepool.host.lending import Lender
from tidepool.host.memory import Memory
from tidepool.host.runtime.choice import Runtimes
from tidepool.host.runtime.interface import Runtime
from tidepool.host.senses import Senses
from tidepool.host.shelf import verify_what_is_left
from tidepool.host.tasks import in_thread
from tidepool.model.errors import TidepoolError
from tidepool.net.http import client_session, serve
from tidepool.net.tls import client_context, server_context
from tidepool.node.folder import Folder

log = logging.getLogger(__name__)

PROBE_AGAIN_SECONDS = 30.0
THREADS = 64  # made only when needed; so many that a paused job does not queue behind transfers


async def run(folder: Folder) -> None:
    """Lends the host until it is cancelled."""
    footprint.use_one_heap()
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREADS))
    offer, work, runtime = folder.host.offer, folder.data / "work", Runtimes(folder.host.vms)
    memory = Memory(folder.data / "known.json")
    store = await in_thread(CopyStore, folder.data / "copies", offer.total.disk)
    await in_thread(_empty, work)
    offer = await runtime.added_to(offer, work)
    copies = await verify_what_is_left(store)
    core = HostCore(folder.name, secrets.token_hex(8), offer, time.monotonic(), copies)
    problem = await _probe(runtime, work)

    http = client_session(client_context(folder.credentials), folder.source_ip)
    async with http, asyncio.TaskGroup() as group:
        agent = Agent(core, store, runtime, memory, work, folder.brokers, http, group)
        agent.tell(events.Probed(problem))
        agent.spawn(_keep_probing(agent, runtime, work, problem))
        agent.spawn(footprint.keep_trimmed())
        agent.spawn(memory.keep_written())
        await _serve(folder, agent)


async def _serve(folder: Folder, agent: Agent) -> None:
    lender = Lender(folder.host, agent.tell)

    def answer_owner(allowed: bool) -> None:
        lender.allow(allowed)
        agent.spawn(in_thread(status.answer, folder.path, agent.status()))

    app = web.Application()
    app.add_routes(agent.routes())
    async with serve(app, folder.listen, server_context(folder.credentials)) as agent.port:
        with owner.obeying(folder.path, answer_owner):
            agent.spawn(lender.keep_watch(Senses(), lambda: agent.status().jobs > 0))
            agent.spawn(agent.link.keep_connected())
            agent.spawn(agent.shelf.keep_swept())
            try:
                await asyncio.Future()
            finally:
                await agent.stop()


async def _keep_probing(agent: Agent, runtime: Runtime, work: Path, problem: str) -> None:
    while problem:
        await asyncio.sleep(PROBE_AGAIN_SECONDS)
        problem = await _probe(runtime, work)
        agent.tell(events.Probed(problem))


async def _probe(runtime: Runtime, work: Path) -> str:
    try:
        await runtime.probe(work)
    except TidepoolError as error:
        log.error("This host takes no jobs: %s", error)
        return error.message
    return ""


def _empty(work: Path) -> None:
    remove_tree(work)
    work.mkdir(0o700)
