"""The client against scripted brokers, over real TLS."""

import json
import socket
import ssl
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tidepool.client import Client, ClientConfig, Code, JobSpec, TidepoolError, transport
from tidepool.client.deployment import init_pool
from tidepool.config.node_file import NodeFile
from tidepool.net.tls import server_context

SPEC = JobSpec(("true",))
SUBMITTED = (200, {"id": "7", "jobs": 1})
UNAVAILABLE = (503, {"code": "unavailable", "message": "No leader."})
HANG_UP, CUT_SHORT, SILENCE = "hang up", "cut short", "silence"


class Scripted(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.seen.append((self.client_address, self.path, body))
        step = self.server.script.pop(0) if self.server.script else UNAVAILABLE
        self.close_connection = isinstance(step, str)
        if step == SILENCE:
            self.rfile.read()
        elif step == CUT_SHORT:
            self.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n{"id": "1", "jobs": 1}')
        elif step != HANG_UP:
            answer = json.dumps(step[1]).encode()
            hint = b"".join(b"Tidepool-Leader: 127.0.0.1:%d\r\n" % port for port in step[2:])
            self.wfile.write(
                b"HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n%s" % (step[0], hint, len(answer), answer)
            )

    do_POST = do_GET


def found(path):
    return init_pool(path, "broker", "campus", NodeFile("127.0.0.1:7700"))


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return found(tmp_path_factory.mktemp("pool") / "broker")


@pytest.fixture
def broker(folder):
    servers = []

    def start(*script, identity=folder):
        server = ThreadingHTTPServer(("127.0.0.1", 0), Scripted)
        context = server_context(identity.credentials, members_only=False)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.script, server.seen = list(script), []
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        servers.append(server)
        return server

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def client_of(folder):
    clients = []

    def connect(*brokers, **options):
        ports = [getattr(broker, "socket", broker).getsockname()[1] for broker in brokers]
        config = ClientConfig(tuple(f"127.0.0.1:{port}" for port in ports), "t", folder.pool_keys().authority)
        clients.append(Client(config, **options))
        return clients[-1]

    yield connect
    for client in clients:
        client.close()


def test_a_client_moves_to_the_leader_that_a_follower_names(broker, client_of, monkeypatch):
    monkeypatch.setattr(transport, "HEDGE_SECONDS", 60)
    leader = broker(SUBMITTED, SUBMITTED)
    named, stranger = (*SUBMITTED, leader.server_port), (*SUBMITTED, 1)  # which is not in its file
    follower = broker(*[named] * (transport.FORWARDS_A_HANDSHAKE - 1), stranger, named)
    client, forwarded = client_of(follower, leader), len(follower.script)
    assert {client.submit(SPEC) for _ in range(forwarded + 2)} == {"7"}
    assert (len(follower.seen), len(leader.seen)) == (forwarded, 2)


def test_a_lost_acknowledgement_is_repeated_elsewhere_with_the_same_key(broker, client_of):
    first, second = broker(HANG_UP, CUT_SHORT), broker(UNAVAILABLE, UNAVAILABLE, SUBMITTED)
    assert client_of(first, second).submit(SPEC) == "7"
    keys = [json.loads(body)["key"] for _, _, body in first.seen + second.seen]
    assert len(keys) >= 4
    assert keys[0] and set(keys) == {keys[0]}


def test_submissions_share_a_connection_but_not_a_key(broker, client_of):
    server = broker(SUBMITTED, SUBMITTED)
    client = client_of(server)
    client.submit(SPEC)
    client.submit(SPEC)
    assert len({peer for peer, _, _ in server.seen}) == 1
    assert len({json.loads(body)["key"] for _, _, body in server.seen}) == 2


def test_dead_and_paused_brokers_are_passed_over_in_one_attempt(broker, client_of):
    with socket.socket() as dead, socket.create_server(("127.0.0.1", 0)) as paused:
        dead.bind(("127.0.0.1", 0))
        assert client_of(paused, dead, broker(SUBMITTED), patience=0).submit(SPEC) == "7"


def test_a_broker_that_goes_silent_mid_request_is_left(broker, client_of, monkeypatch):
    monkeypatch.setattr(transport, "FIRST_DEADLINE_SECONDS", 0.3)
    assert client_of(broker(SILENCE), broker(SUBMITTED, SUBMITTED)).submit(SPEC) == "7"


def test_a_refusal_is_final(broker, client_of):
    server = broker((429, {"code": "overloaded", "message": "The queue is full."}), SUBMITTED)
    with pytest.raises(TidepoolError, match="queue is full") as refusal:
        client_of(server).submit(SPEC)
    assert (refusal.value.code, len(server.seen)) == (Code.OVERLOADED, 1)


def test_giving_up_on_a_submission_names_the_key_that_settles_it(broker, client_of):
    server = broker()
    with pytest.raises(TidepoolError) as refusal:
        client_of(server, patience=0.05).submit(SPEC)
    assert refusal.value.code is Code.UNAVAILABLE
    assert json.loads(server.seen[0][2])["key"] in refusal.value.message


def test_following_outlasts_patience_and_gives_each_byte_once(broker, client_of):
    server = broker(
        (200, {"data": "YWI=", "length": 2, "final": False}),
        HANG_UP,
        UNAVAILABLE,
        (429, {"code": "overloaded", "message": "Too many requests."}),
        (200, {"data": "", "length": 2, "final": False}),
        (200, {"data": "Yw==", "length": 4, "final": True}),
        (200, {"data": "ZA==", "length": 4, "final": True}),
    )
    assert b"".join(client_of(server, patience=0).logs("7", follow=True)) == b"abcd"
    assert [path.split("offset=")[1][0] for _, path, _ in server.seen] == list("0222223")


def test_following_never_splices_output_across_a_restored_ledger(broker, client_of):
    server = broker(
        (200, {"data": "YWI=", "length": 2, "final": False, "era": 1}),
        (200, {"data": "Yw==", "length": 3, "final": True, "era": 2}),
    )
    output = client_of(server).logs("7", follow=True)
    assert next(output) == b"ab"
    with pytest.raises(TidepoolError, match="earlier state"):
        next(output)


def test_a_large_body_is_written_in_pieces_that_each_have_the_deadline(broker, client_of, monkeypatch):
    writes, write = [], ssl.SSLSocket.sendall
    monkeypatch.setattr(
        ssl.SSLSocket, "sendall", lambda to, data: writes.append(len(data)) or write(to, data)
    )
    server, body = broker((200, {})), bytes(range(256)) * 4001
    client_of(server)._transport.request("POST", "/", body)
    assert (server.seen[0][2], max(writes)) == (body, transport.PIECE_BYTES)


def test_waiting_through_an_outage_ends_at_its_timeout(broker, client_of):
    with pytest.raises(TimeoutError):
        client_of(broker()).wait("7", timeout=0.05)


def test_the_token_is_never_sent_to_another_pools_broker(broker, client_of, tmp_path):
    stranger = broker(SUBMITTED, identity=found(tmp_path / "other"))
    with pytest.raises(TidepoolError, match="not a broker of the pool"):
        client_of(stranger).submit(SPEC)
    assert not stranger.seen


def test_a_wait_outlasts_a_login_page_that_answers_in_the_brokers_place(broker, client_of, folder, tmp_path):
    view = {
        "id": "7",
        "user": "ada",
        "name": "",
        "state": "succeeded",
        "reason": "",
        "submitted_at": 0,
        "needs": {},
    }
    server = broker((200, view), identity=found(tmp_path / "login page"))
    real = server_context(folder.credentials, members_only=False)
    threading.Timer(0.3, setattr, (server.socket, "_context", real)).start()
    assert client_of(server).wait("7", timeout=60).state == "succeeded"


def test_a_client_file_reads_back_and_keeps_its_token_out_of_logs(folder, tmp_path):
    config = ClientConfig(("[::1]:7700", "a.example:1"), "s3cret", folder.pool_keys().authority)
    (tmp_path / "client.toml").write_text(config.to_toml())
    assert ClientConfig.load(tmp_path / "client.toml") == config
    assert "s3cret" not in repr(config)


@pytest.mark.parametrize("line", ["token = {}", 'token = "{}', 'token =\xa0"{}"'])
def test_a_damaged_client_file_is_named_without_its_token(tmp_path, line):
    (tmp_path / "client.toml").write_text(line.format("5ec2e7" * 10), encoding="utf-8")
    with pytest.raises(TidepoolError, match="line 1") as refusal:
        ClientConfig.load(tmp_path / "client.toml")
    assert "5ec2e7" not in refusal.value.message


LEAVES_A_HANDSHAKE = """
import atexit, sys, threading

@atexit.register  # before the client's own, so it runs after that
def at_the_very_end():
    for thread in threading.enumerate()[1:]:
        thread.join(20)
    print(threading.active_count())

from tidepool.client import ClientConfig, transport
transport.FIRST_DEADLINE_SECONDS = 600
transport.Transport(ClientConfig(tuple(sys.argv[2:]), "t", sys.argv[1])).request("GET", "/")
"""


def test_no_handshake_is_under_way_when_the_process_exits(broker, folder):
    """OpenSSL would free its tables under it."""
    with socket.create_server(("127.0.0.1", 0)) as paused:
        ports = paused.getsockname()[1], broker(SUBMITTED).server_port
        arguments = folder.pool_keys().authority, *(f"127.0.0.1:{port}" for port in ports)
        assert subprocess.check_output([sys.executable, "-c", LEAVES_A_HANDSHAKE, *arguments]) == b"1\n"


def test_only_the_callers_thread_shakes_hands(broker, client_of, monkeypatch):
    """A thread that has been inside OpenSSL crashes the process if it ends while that exits."""
    threads, shake = set(), ssl.SSLSocket.do_handshake

    def noting(line, *arguments):
        if not line.server_side:
            threads.add(threading.current_thread())
        return shake(line, *arguments)

    monkeypatch.setattr(ssl.SSLSocket, "do_handshake", noting)
    with socket.create_server(("127.0.0.1", 0)) as paused:
        assert client_of(paused, broker(SUBMITTED)).submit(SPEC) == "7"
    assert threads == {threading.current_thread()}


@pytest.mark.parametrize("trouble", [UNAVAILABLE, HANG_UP])
def test_a_near_broker_that_cannot_serve_does_not_win_every_race(broker, client_of, monkeypatch, trouble):
    near, far, dial = broker(*[trouble] * 1000), broker(SUBMITTED), transport._dial

    def dial_from_afar(address, timeout):
        time.sleep(0.3 * address.endswith(f":{far.server_port}"))
        return dial(address, timeout)

    monkeypatch.setattr(transport, "_dial", dial_from_afar)
    assert client_of(near, far, patience=30).submit(SPEC) == "7"
    assert near.seen
