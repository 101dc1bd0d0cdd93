"""Looks names up each time, so that a server can move under its name, but waits on no slow name server."""

import asyncio
import socket
from concurrent.futures import Future
from threading import Thread

from aiohappyeyeballs import AddrInfoType

from tidepool.model.ids import Address
from tidepool.net.addresses import as_ip, split_address

PATIENCE_SECONDS = 0.5  # then the last answer will do. A silent name server costs each lookup 5 s.

_answers: dict[Address, list[AddrInfoType]] = {}
_lookups: dict[Address, Future[list[AddrInfoType] | Exception]] = {}  # the latest, of any thread's loop


async def look_up(address: Address) -> list[AddrInfoType]:
    host, port = split_address(address)
    if as_ip(host):
        return list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST))
    lookup = _lookups.get(address)
    if lookup is None or lookup.done():
        lookup = _lookups[address] = Future()
        lookup.set_running_or_notify_cancel()  # it outlasts a caller that gives up, for the sake of the next
        Thread(target=_ask, args=(address, lookup), daemon=True).start()
    awaited = asyncio.wrap_future(lookup)
    try:
        await asyncio.wait([awaited], timeout=PATIENCE_SECONDS if address in _answers else None)
    finally:
        awaited.cancel()
    answer = lookup.result() if lookup.done() else _answers[address]
    if isinstance(answer, Exception):
        raise answer
    return answer


def _ask(address: Address, lookup: Future[list[AddrInfoType] | Exception]) -> None:
    try:
        _answers[address] = list(socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM))
        lookup.set_result(_answers[address])
    except Exception as error:
        lookup.set_result(error)
