"""A change from plain HTTP, with none of the pool's headers, is never carried out after a later one."""

import http.client
import json
import socket
import ssl
from contextlib import ExitStack, closing, suppress
from functools import partial

import pytest

from tidepool.model.spec import JobSpec
from tidepool.net.addresses import split_address
from tidepool.net.tls import visitor_context

SUBMISSION = json.dumps({"spec": {"command": ["true"]}, "key": "nightly"})


def context_for(config):
    context = visitor_context(config.ca)
    context.check_hostname = False
    return context


class Delayed:
    """A POST that the network holds back, along with the end of its handshake."""

    def __init__(self, config, path, body=""):
        self.socket = socket.create_connection(split_address(config.brokers[0]), timeout=60)
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context_for(config).wrap_bio(self.incoming, self.outgoing)
        self.pump(self.tls.do_handshake)
        headers = f"Host: broker\r\nAuthorization: Bearer {config.token}\r\nContent-Length: {len(body)}"
        self.tls.write(f"POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())

    def pump(self, step):
        while True:
            with suppress(ssl.SSLWantReadError):
                return step()
            self.socket.sendall(self.outgoing.read())
            assert self.incoming.write(self.socket.recv(1 << 16))

    def deliver(self):
        with self.socket:
            return int(self.pump(self.tls.read).split()[1])


def connect(config):
    address = split_address(config.brokers[0])
    return closing(http.client.HTTPSConnection(*address, context=context_for(config), timeout=60))


def post(config, path, body="", line=None):
    with ExitStack() as stack:
        line = line or stack.enter_context(connect(config))
        line.request("POST", path, body, {"Authorization": f"Bearer {config.token}"})
        (answer := line.getresponse()).read()
        return answer.status


def test_a_late_change_is_refused_by_the_leader_and_through_a_follower(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    with pool.client() as client:
        for config in map(pool.config, pool.names):
            job = client.submit(JobSpec(("true",)), key="nightly")
            hold, submit = Delayed(config, f"/v1/jobs/{job}/hold"), Delayed(config, "/v1/jobs", SUBMISSION)
            pool.eventually(lambda config=config, job=job: post(config, f"/v1/jobs/{job}/hold") == 200)
            assert post(config, f"/v1/jobs/{job}/release") == 200
            assert (hold.deliver(), client.status(job).state) == (503, "queued")
            client.cancel(job)
            client.remove(job)
            assert (submit.deliver(), list(client.jobs())) == (503, [])


def test_changes_in_turn_and_copies_need_no_repeat_and_an_idle_connection_needs_one(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    with pool.client() as client:
        for config in map(pool.config, pool.names):
            copy = Delayed(config, "/v1/jobs", SUBMISSION)
            pool.eventually(lambda config=config: post(config, "/v1/jobs", SUBMISSION) == 200)
            assert copy.deliver() == 200
            [job] = (each.id for each in client.jobs())
            with connect(config) as kept:
                for line in (None, kept):
                    for verb in ("hold", "hold", "release", "release"):
                        assert post(config, f"/v1/jobs/{job}/{verb}", line=line) == 200
                client.hold(job)
                assert [post(config, f"/v1/jobs/{job}/release", line=kept) for _ in range(2)] == [503, 200]


def test_a_client_that_keeps_many_connections_is_refused_once_by_each_broker(brokers):
    pool = brokers(2)
    pool.wait_until_ready()

    def kept(config, program):
        line = stack.enter_context(connect(config))
        line.request("GET", "/v1/broker", headers={"Authorization": f"Bearer {config.token}", **program})
        line.getresponse().read()
        return line

    def release(config, line):
        return post(config, f"/v1/jobs/{job}/release", line=line)

    with pool.client() as client, ExitStack() as stack:
        job = client.submit(JobSpec(("true",)))
        for config in map(pool.config, pool.names):
            pool.eventually(lambda config=config: post(config, f"/v1/jobs/{job}/hold") == 200)
            lines, bystander = [kept(config, {}) for _ in range(10)], kept(config, {"User-Agent": "another"})
            client.hold(job)
            first = lines.pop(0)
            assert [release(config, line) for line in (first, bystander, first)] == [503, 503, 200]
            assert [line.sock.recv(1) for line in lines] == [b""] * len(lines)


def test_a_late_change_is_refused_though_it_was_pipelined(brokers):
    pool = brokers(1)
    pool.wait_until_ready()
    with pool.client() as client:
        job, config = client.submit(JobSpec(("true",))), pool.config(pool.names[0])
        line = Delayed(config, "/v1/jobs", SUBMISSION)
        headers = f"Host: broker\r\nAuthorization: Bearer {config.token}\r\nContent-Length: 0"
        first = line.outgoing.read()
        line.tls.write(f"POST /v1/jobs/{job}/hold HTTP/1.1\r\n{headers}\r\n\r\n".encode())
        second = line.outgoing.read()
        client.hold(job)
        client.release(job)
        with line.socket:
            for request in (first, second):
                line.socket.sendall(request)
                while b"HTTP/1.1" not in line.pump(line.tls.read):
                    pass
        assert client.status(job).state == "queued"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="102: a proxy's delay shows nowhere")
def test_a_late_change_is_refused_though_a_proxy_sends_it_on_a_new_connection(brokers):
    pool = brokers(1)
    pool.wait_until_ready()
    with pool.client() as client:
        job, config = client.submit(JobSpec(("true",))), pool.config(pool.names[0])
        in_the_proxy = partial(post, config, f"/v1/jobs/{job}/hold")
        client.hold(job)
        client.release(job)
        in_the_proxy()
        assert client.status(job).state == "queued"
