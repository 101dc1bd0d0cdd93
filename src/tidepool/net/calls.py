"""Calls to an object that lives in another process of the same node, over a socket pair.

Both ends are one program that forked, so they trust each other, and calls travel as pickles.
"""

import asyncio
import itertools
import logging
import pickle
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import closing, suppress
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, TypeVar

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.problem import Problem

MAX_WAITING_CALLS = 10_000
_LENGTH_BYTES = 4
_BUFFER_BYTES = 1 << 20

P = ParamSpec("P")
T = TypeVar("T")
Target = TypeVar("Target", covariant=True)

log = logging.getLogger(__name__)


class Reach(Protocol[Target]):
    """`await reach(Vault.grant, question)` is `await vault.grant(question)`, wherever the vault is."""

    def __call__(
        self, method: Callable[Concatenate[Target, P], Awaitable[T]], /, *args: P.args, **kwargs: P.kwargs
    ) -> Awaitable[T]: ...


class Here(Generic[Target]):
    def __init__(self, target: Target) -> None:
        self._target = target

    def __call__(
        self, method: Callable[Concatenate[Target, P], Awaitable[T]], /, *args: P.args, **kwargs: P.kwargs
    ) -> Awaitable[T]:
        return method(self._target, *args, **kwargs)


class There(Generic[Target]):
    """The other end is `answer_calls`. A call that its caller gives up is carried out all the same."""

    def __init__(self, line: socket.socket) -> None:
        self._line = line
        self._writer: asyncio.StreamWriter | None = None
        self._begun = asyncio.Event()
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[Any]] = {}

    async def __call__(
        self, method: Callable[Concatenate[Target, P], Awaitable[T]], /, *args: P.args, **kwargs: P.kwargs
    ) -> T:
        await self._begun.wait()
        if self._writer is None or self._writer.is_closing() or len(self._waiting) >= MAX_WAITING_CALLS:
            raise _not_answering()
        number, answer = next(self._numbers), asyncio.Future[T]()
        _send(self._writer, (number, method, args, kwargs))
        self._waiting[number] = answer
        return await answer

    async def run(self) -> None:
        """Takes in the answers, until the other process has gone."""
        try:
            reader, self._writer = await asyncio.open_connection(sock=self._line, limit=_BUFFER_BYTES)
            self._begun.set()
            with closing(self._writer):
                async for number, value, error in _messages(reader):
                    _settle(self._waiting.pop(number), value, error)
        finally:
            self._begun.set()
            for answer in self._waiting.values():
                _settle(answer, None, _not_answering())


async def answer_calls(target: object, line: socket.socket) -> None:
    """Carries out calls side by side, until the other process has gone."""
    reader, writer = await asyncio.open_connection(sock=line, limit=_BUFFER_BYTES)
    running: set[asyncio.Task[None]] = set()

    async def answer(number: int, method: Callable[..., Awaitable[Any]], args: Any, kwargs: Any) -> None:
        try:
            _send(writer, (number, await method(target, *args, **kwargs), None))
        except TidepoolError as error:
            _send(writer, (number, None, Problem.of(error).error()))
        except Exception as error:  # a bug fails its request alone, as it would in a handler
            log.exception("A call from this node's other process failed")
            _send(writer, (number, None, RuntimeError(f"the other process raised {error!r}")))

    try:
        async for call in _messages(reader):
            running.add(task := asyncio.create_task(answer(*call)))
            task.add_done_callback(running.discard)
    finally:
        writer.close()
        for task in running:
            task.cancel()


def _send(writer: asyncio.StreamWriter, message: object) -> None:
    if not writer.is_closing():
        pickled = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
        writer.writelines((len(pickled).to_bytes(_LENGTH_BYTES), pickled))


async def _messages(reader: asyncio.StreamReader) -> AsyncIterator[Any]:
    with suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            length = int.from_bytes(await reader.readexactly(_LENGTH_BYTES))
            yield pickle.loads(await reader.readexactly(length))


def _settle(answer: asyncio.Future[Any], value: object, error: Exception | None) -> None:
    if answer.done():
        return
    if error:
        answer.set_exception(error)
    else:
        answer.set_result(value)


def _not_answering() -> TidepoolError:
    return TidepoolError(Code.UNAVAILABLE, "This broker is stopping, or is not keeping up. Try again.")
