"""A host's upload of a checkpoint to the vault. The bundle's digest says which lines the copy really had."""

from collections.abc import Callable

from drills.chaos.process import sleep
from drills.chaos.shell import Shell
from tidepool.broker.vault.questions import Answer, FinishInputs, OpenCheckpoint, Question
from tidepool.host.servers.exports import LEASE_SECONDS
from tidepool.host.servers.retry import PASSING_CODES, RETRY_SECONDS
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Export, ExportEnded
from tidepool.model.spec import Origin

UPLOAD_SECONDS = (0.05, 1.0, 20.0)


class Exports:
    def __init__(self, agent: Shell, send: Callable[[ExportEnded], None]) -> None:
        self._agent = agent
        self._send = send
        self._leases: dict[str, float] = {}
        self._ended: dict[str, ExportEnded] = {}

    def obey(self, order: Export) -> None:
        process = self._agent.process
        if order.id in self._ended:
            self._send(self._ended[order.id])
        elif order.id not in self._leases:
            process.spawn(self._serve, order)
        self._leases[order.id] = process.now + LEASE_SECONDS

    async def _serve(self, order: Export) -> None:
        try:
            origin = await self._upload(order)
            ended = ExportEnded(order.job, order.id, origin)
            self._agent.world.note("a checkpoint was exported", self._agent.machine.node, order.job)
        except TidepoolError as error:
            if error.code is Code.UNAVAILABLE:
                del self._leases[order.id]
                return
            trouble = error.message if error.code is Code.OVER_QUOTA else ""
            ended = ExportEnded(order.job, order.id, None, trouble)
        self._ended[order.id] = ended
        self._send(ended)

    async def _upload(self, order: Export) -> Origin:
        agent = self._agent
        await sleep(0.01)
        if not agent.core.would_write(0):
            raise TidepoolError(Code.OVER_QUOTA, "It may not write now.")
        if agent.disk.is_full:
            raise TidepoolError(Code.OVER_QUOTA, "The disk is full.")
        state = agent.read((order.job, order.checkpoint))
        if state is None:
            raise TidepoolError(Code.NOT_FOUND, "It has no sound copy.")
        opening = OpenCheckpoint(agent.machine.desktop.name, order.job, state.bundle)
        await self._ask(order, opening)
        await sleep(agent.world.random.choice(UPLOAD_SECONDS))
        grant = (await self._ask(order, opening)).grant
        assert grant is not None
        await self._ask(order, FinishInputs(grant.namespace))
        return Origin(opening.bundle, order.checkpoint.number, platform=state.platform)

    async def _ask(self, order: Export, question: Question) -> Answer:
        agent = self._agent
        while agent.process.now < self._leases[order.id]:
            answer = await agent.world.ask(agent.process, question.put_to)
            if not isinstance(answer, TidepoolError):
                return answer
            if answer.code not in PASSING_CODES:
                raise answer
            await sleep(RETRY_SECONDS)
        raise TidepoolError(Code.UNAVAILABLE, "The order was not repeated.")
