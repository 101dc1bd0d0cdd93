"""What a node logs when it gives up a dial just as the handshake ends."""

import asyncio
import select
import socket
import threading
from contextlib import AsyncExitStack, suppress

import uvloop

from tests.host.test_host_agent import Pool
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import client_context, server_context
from tidepool.node.running import log_unless_only_a_dropped_dial


def answer(far, tls):
    with suppress(OSError), tls.wrap_socket(far, server_side=True):
        pass


async def drop_a_dial(pool):
    """Returns what the loop complained of."""
    loop, complaints = asyncio.get_running_loop(), []

    def complain(loop, context):
        complaints.append(str(context["exception"]))
        log_unless_only_a_dropped_dial(loop, context)

    loop.set_exception_handler(complain)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        near = socket.create_connection(listener.getsockname())
        far, _ = listener.accept()
    server = threading.Thread(
        target=answer, args=(far, server_context(pool.enrol(Role.SITE, "a").credentials))
    )
    server.start()
    tls = client_context(pool.enrol(Role.HOST, "b").credentials)
    dial = asyncio.create_task(
        loop.create_connection(asyncio.Protocol, sock=near, ssl=tls, server_hostname=tls_name(Role.SITE))
    )
    for _ in range(2):  # by when its hello has gone
        await asyncio.sleep(0)
    select.select([near], [], [], 30)  # the pause, in which the answer comes
    dial.cancel()
    await asyncio.wait([dial])
    await asyncio.to_thread(server.join)
    return complaints


def test_a_dropped_dial_leaves_no_traceback(tmp_path, caplog):
    (complaint,) = uvloop.run(drop_a_dial(Pool(tmp_path, AsyncExitStack())))
    assert "the handler is closed" in complaint
    assert not caplog.records


async def test_any_other_failure_of_tls_is_logged(caplog):
    context = {"message": "Fatal error on SSL protocol", "exception": RuntimeError("a bug")}
    log_unless_only_a_dropped_dial(asyncio.get_running_loop(), context)
    assert "a bug" in caplog.text
