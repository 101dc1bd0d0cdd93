"""A server can tell a NAT's address from a name of its own."""

import socket
from contextlib import closing

import pytest

from drills.real.network import Namespace, may_make_namespaces
from tidepool.net.addresses import inside_address, is_forwarded


@pytest.mark.parametrize(
    ("advertise", "expected"),
    [
        ("localhost:7710", False),
        ("127.0.0.9:7710", False),
        ("localhost:17710", True),
        ("192.0.2.1:7710", True),
    ],
)
def test_only_another_machines_address_or_port_is_forwarded(advertise, expected):
    assert is_forwarded("0.0.0.0:7710", advertise) is expected


@pytest.mark.skipif(not may_make_namespaces(), reason="needs root")
def test_a_server_whose_name_is_loopback_to_itself_still_says_where_it_listens(monkeypatch):
    """Debian's /etc/hosts has a machine's own name so."""
    connect = socket.socket.connect

    def by_name(line, place):
        connect(line, ("127.0.1.1" if place[0] == "north.example.edu" else place[0], place[1]))

    monkeypatch.setattr(socket.socket, "connect", by_name)
    with closing(Namespace()) as server, closing(Namespace()) as router:
        server.connect("uplink", router, "down", None)
        server.ip.append("address add 10.0.0.5/24 dev uplink")
        server.route("default", "uplink")
        server.run("ip -batch -", server.veths + server.ip)
        with server.entered():
            assert inside_address("0.0.0.0:7700", "north.example.edu:7700") == "10.0.0.5:7700"
            assert inside_address("0.0.0.0:7700", "127.0.0.1:7700") is None
