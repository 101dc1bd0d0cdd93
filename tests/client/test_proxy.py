"""The way through HTTPS_PROXY, with a proxy on loopback."""

import socket
import threading

import pytest

from tidepool.client import proxy


@pytest.fixture
def closed():
    with socket.socket() as unheard:
        unheard.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{unheard.getsockname()[1]}"


@pytest.fixture
def server(monkeypatch):
    for name in ("no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    with socket.create_server(("127.0.0.1", 0)) as server:
        monkeypatch.setenv("https_proxy", f"http://ann:p%40ss@127.0.0.1:{server.getsockname()[1]}")
        yield server


def answer(server, status):
    """Then it sends back the request that it got, once the client has spoken."""

    def serve():
        with server.accept()[0] as line:
            request = line.recv(4096)
            while not request.endswith(b"\r\n\r\n"):
                request += line.recv(4096)
            line.sendall(b"HTTP/1.1 %s\r\n\r\n" % status)
            if line.recv(1):
                line.sendall(request)

    threading.Thread(target=serve, daemon=True).start()


def test_a_broker_out_of_reach_is_tried_through_the_proxy(server, closed):
    answer(server, b"200 OK")
    with proxy.connect(closed, 30) as line:
        line.sendall(b"!")
        request = line.recv(4096)
    assert request.startswith(f"CONNECT {closed} ".encode())
    assert b"Basic YW5uOnBAc3M=" in request


def test_a_proxys_refusal_is_named(server, closed):
    answer(server, b"403 Forbidden")
    with pytest.raises(OSError, match=r"refused, and through HTTPS_PROXY.*403"):
        proxy.connect(closed, 30)


def test_no_proxy_is_heeded(server, closed, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with pytest.raises(ConnectionRefusedError):
        proxy.connect(closed, 30)
