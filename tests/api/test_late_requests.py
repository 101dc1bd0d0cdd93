"""A copy of a request reaches the leader late, as it does from a follower that was paused."""

import http.client
import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from tests.addresses import free_address
from tidepool.client import Client, Code, JobSpec, JobState, TidepoolError
from tidepool.client.deployment import ADMIN_FILE, init_pool
from tidepool.client.transport import Transport
from tidepool.config.node_file import NodeFile
from tidepool.net.addresses import split_address
from tidepool.net.tls import visitor_context

SPEC = JobSpec(("true",))


class Delays:
    """Keeps a copy of each request that any client sends."""

    def __init__(self, monkeypatch):
        self.copies, self.strands, attempt = [], False, Transport._attempt

        def copying(transport, method, *more):
            self.copies.append(lambda: attempt(transport, method, *more))
            if self.strands and method != "GET":
                headers = more[-1]
                if "Tidepool-Position" in headers or "Tidepool-Change" not in headers:
                    raise TimeoutError
            return self.copies[-1]()

        monkeypatch.setattr(Transport, "_attempt", copying)

    def give_up_on(self, config, call):
        """No broker sees it yet."""
        self.strands = True
        with Client(config, patience=0) as client, pytest.raises(TidepoolError, match="Gave up"):
            call(client)
        self.strands = False

    def deliver(self, check):
        for copy in list(self.copies):
            copy()
            check()


@pytest.fixture
def delays(monkeypatch):
    return Delays(monkeypatch)


def equal(first, second):
    assert first == second


def test_a_removed_job_is_not_submitted_again(ada, delays):
    job = ada.submit(SPEC)
    [other] = ada.submit_many([SPEC])
    for each in (job, other):
        ada.cancel(each)
        ada.remove(each)
    delays.deliver(lambda: equal(list(ada.jobs()), []))


@pytest.mark.parametrize("last", [JobState.HELD, JobState.QUEUED])
def test_a_job_stays_as_the_last_command_left_it(ada, delays, last):
    job = ada.submit(SPEC)
    for command in [Client.hold, Client.release, Client.hold][: 3 if last is JobState.HELD else 2]:
        with Client(ada.config) as client:
            assert command(client, job) == 1
    delays.deliver(lambda: equal(ada.status(job).state, last))


def test_a_refused_removal_stays_refused(ada, delays):
    job = ada.submit(SPEC)
    with pytest.raises(TidepoolError, match="not over"):
        ada.remove(job)
    with Client(ada.config) as client:
        client.cancel(job)
    delays.deliver(lambda: equal(ada.status(job).state, JobState.CANCELLED))


def test_what_a_command_gave_up_on_does_not_follow_the_next_command(ada, delays):
    array = ada.submit(JobSpec(("true",), array=2))
    delays.give_up_on(ada.config, lambda client: client.hold(array))
    assert ada.release(f"{array}.1") == 0
    delays.give_up_on(ada.config, lambda client: client.submit(SPEC, key="once"))
    job = ada.submit(SPEC, key="once")
    ada.cancel(job)
    ada.remove(job)
    delays.deliver(lambda: equal([each.counts for each in ada.jobs()], [{JobState.QUEUED: 2}]))


@pytest.mark.parametrize("gives_up", [False, True])
def test_revoked_access_stays_revoked(admin, ada, delays, gives_up):
    name = ada.me().name
    for grant in (lambda c: c.admin.add_token(name), lambda c: c.admin.set_user(name, admin=True)):
        delays.give_up_on(admin.config, grant) if gives_up else grant(admin)
    admin.admin.set_user(name, admin=False)
    admin.admin.revoke_user(name)
    expected = [each for each in admin.admin.users() if each.name == name]
    delays.deliver(lambda: equal([each for each in admin.admin.users() if each.name == name], expected))


def test_a_lost_answer_is_given_again(ada, monkeypatch):
    job, attempt, lost = ada.submit(SPEC), Transport._attempt, []

    def losing(*arguments):
        response = attempt(*arguments)
        if response.status == 200 and not lost:
            lost.append(response)
            raise TimeoutError
        return response

    monkeypatch.setattr(Transport, "_attempt", losing)
    assert ada.cancel(job) == 1
    assert lost


def test_threads_and_forks_of_one_client_each_get_their_own_answers(ada):
    first = ada.submit(SPEC)
    ada.close()
    if not (child := os.fork()):
        try:
            ada.submit(SPEC)
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    with ThreadPoolExecutor(8) as threads:
        jobs = [first, ada.submit(SPEC), *threads.map(lambda _: ada.submit(SPEC), range(40))]
        assert sum(threads.map(lambda _: ada.hold(first), range(40))) == 1
    assert len(set(jobs)) + 1 == len(list(ada.jobs())) == 43


def connect(config):
    context = visitor_context(config.ca)
    context.check_hostname = False
    return http.client.HTTPSConnection(*split_address(config.brokers[0]), context=context, timeout=60)


def test_a_plain_caller_follows_the_manual(ada):
    def post(name, position=None, command="true"):
        headers = {"Authorization": f"Bearer {ada.config.token}", "Tidepool-Change": name}
        headers |= {"Tidepool-Position": position} if position else {}
        line.request("POST", "/v1/jobs", json.dumps({"spec": {"command": [command]}}), headers)
        answer = line.getresponse()
        return answer.status, answer.getheader("Tidepool-Position"), json.loads(answer.read())

    with closing(connect(ada.config)) as line:
        name = "c" * 16 + "/1"
        status, position, _ = post(name)
        assert (status, list(ada.jobs())) == (503, [])
        assert (
            post(name, position)[2]
            == post(name, position)[2]
            == {"id": next(ada.jobs()).id, "jobs": 1, "repeated": False}
        )
        assert post(name, position, "false")[2]["code"] == Code.CONFLICT
        assert post("short/1")[0] == post(name, "x")[0] == 400
    assert len(list(ada.jobs())) == 1


def test_an_unnamed_change_is_dropped_if_its_caller_left_while_the_broker_was_paused(tmp_path):
    init_pool(tmp_path / "b", "broker", "north", NodeFile(free_address()))
    with subprocess.Popen([sys.executable, "-m", "tidepool.cli", "broker", "run", tmp_path / "b"]) as broker:
        try:
            with Client(tmp_path / "b" / ADMIN_FILE) as admin:
                admin.me()
                with closing(connect(admin.config)) as line:
                    headers = {"Authorization": f"Bearer {admin.config.token}"}
                    line.request("GET", "/v1/me", headers=headers)
                    line.getresponse().read()
                    broker.send_signal(signal.SIGSTOP)
                    os.waitpid(broker.pid, os.WUNTRACED)
                    line.request("POST", "/v1/users", '{"name": "late"}', headers)
                broker.send_signal(signal.SIGCONT)
                admin.admin.set_user("other")
                assert [each.name for each in admin.admin.users()] == ["admin", "other"]
        finally:
            broker.kill()


def test_an_abandoned_repeat_of_a_submission_does_not_follow_its_jobs_removal(ada, delays):
    ada.cancel(job := ada.submit(SPEC, key="nightly"))
    delays.copies.clear()
    delays.give_up_on(ada.config, lambda client: client.submit(SPEC, key="nightly"))
    ada.remove(job)
    delays.deliver(lambda: equal(list(ada.jobs()), []))


def test_the_child_of_a_fork_leaves_its_parents_connection_alone(ada):
    def port():
        ada.me()
        return ada._transport._idle[-1].sock.getsockname()[1]

    parents = port()
    if not (child := os.fork()):
        status = 1
        try:
            status = int(port() == parents)
        finally:
            os._exit(status)
    assert (os.waitpid(child, 0)[1], port()) == (0, parents)
