"""The API as raw HTTP."""

import http.client
import json
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from urllib.parse import quote, urlencode

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from tidepool.broker.api.throttle import Throttle
from tidepool.client import Client, Code, JobSpec, JobState, TidepoolError
from tidepool.client.deployment import join_pool
from tidepool.config.node_file import NodeFile
from tidepool.model import routes
from tidepool.model.routes import MAX_BODY_BYTES, ROUTES
from tidepool.model.views import JoinGrant, Role
from tidepool.net.addresses import split_address
from tidepool.net.tls import visitor_context
from tidepool.node.tokens import JoinToken

SPEC = JobSpec(("true",))


def names(chosen):
    return [name for name, route in ROUTES.items() if chosen(route)]


def ask(client, method, path, body=None, headers=None):
    context = visitor_context(client.config.ca)
    context.check_hostname = False
    headers = {"Authorization": f"Bearer {client.config.token}", **(headers or {})}
    address = split_address(client.config.brokers[0])
    with closing(http.client.HTTPSConnection(*address, context=context, timeout=60)) as connection:
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        return answer.status, json.loads(answer.read())


def refusal(*args, **kwargs):
    status, problem = ask(*args, **kwargs)
    assert problem["message"]
    return status, problem["code"]


def ask_properly(client, name, job="1", **headers):
    route, secret = ROUTES[name], "s" * 32
    bodies = {
        routes.SUBMIT: {"spec": {"command": ["true"]}},
        routes.SUBMIT_BATCH: {"submissions": []},
        routes.SET_USER: {"name": "mallory", "admin": True},
        routes.ADD_USERS: {"users": [{"name": "mallory"}]},
        routes.SET_GROUP: {"name": "mine", "shares": 9},
        routes.ADD_TOKEN: {"secret": secret},
        routes.REVOKE_JOIN_TOKEN: {"secret": secret},
        routes.ADD_JOIN_TOKEN: {"secret": secret, "grant": {"role": "broker", "campus": "north"}},
        routes.APPLY_FLEET: {"campuses": []},
        routes.SET_BACKUP_KEY: {"key": "A" * 43 + "="},
        routes.ADD_PROVIDER: {"domain": "north.edu", "issuer": "https://id.example", "client_id": "pool"},
        routes.REMOVE_PROVIDER: {"domain": "north.edu"},
        routes.ALLOW_ORIGIN: {"prefix": "https://data.example/"},
        routes.REMOVE_ORIGIN: {"prefix": "https://data.example/"},
        routes.PUT_DATASET: {"bundle": {"digest": "0" * 64, "size": 1}},
        routes.SET_DEFAULT_CONTAINER: {"container": None},
        routes.SET_DEFAULT_IMAGE: {"image": {"digest": "a" * 64, "size": 1}},
    }
    body = json.dumps(bodies[route]) if route in bodies else None
    return refusal(client, route.method, route.path.format(job=job, name="admin"), body, headers)


@pytest.mark.parametrize("name", ROUTES)
@pytest.mark.parametrize("authorization", ["", "Bearer unknown"])
def test_every_route_needs_a_token(admin, name, authorization):
    assert ask_properly(admin, name, Authorization=authorization) == (401, "unauthenticated")


@pytest.mark.parametrize("name", names(lambda route: route.admin))
def test_a_user_cannot_administer(ada, name):
    assert ask_properly(ada, name) == (403, "forbidden")


@pytest.mark.parametrize("name", names(lambda route: "{job}" in route.path))
def test_another_users_job_does_not_exist(ada, new_user, name):
    job, array, other = ada.submit(SPEC), ada.submit(JobSpec(("true",), array=2)), new_user()
    for hidden in (job, array, f"{array}.1"):
        assert ask_properly(other, name, hidden) == (404, "not_found")
    assert list(other.jobs()) == []
    assert ada.me().jobs == {JobState.QUEUED: 3}


def test_only_an_administrator_acts_for_another_user(admin, ada, new_user):
    job, owner = ada.submit(SPEC), ada.me().name
    assert ask_properly(new_user(), "cancel", job, **{"Tidepool-User": owner}) == (403, "forbidden")
    with Client(admin.config, as_user=owner) as acting:
        assert acting.cancel(job) == 1
    assert ada.status(job).state is JobState.CANCELLED


@pytest.mark.parametrize(
    "bad", [b'{"spec":{"command":"true"}}', b'{"spec":{"command":["\xff"]}}', b'{"sepc":{}}', b"null"]
)
def test_a_submission_that_cannot_be_read_spares_the_rest_of_its_batch(ada, bad):
    good = b'{"spec":{"command":["true"],"name":"%s"}}'
    body = b'{"submissions":[%s,%s,%s]}' % (good % b"a", bad, good % b"b")
    status, answer = ask(ada, "POST", "/v1/batches", body)
    assert status == 200
    first, problem, last = answer["outcomes"]
    assert (ada.status(first).name, problem["code"], ada.status(last).name) == ("a", "invalid", "b")


def test_a_revoked_token_stops_working_on_its_open_connection(admin, ada):
    admin.admin.revoke_user(ada.me().name)
    with pytest.raises(TidepoolError) as error:
        ada.submit(SPEC)
    assert error.value.code is Code.UNAUTHENTICATED


def test_join_tokens_are_made_and_revoked(admin, tmp_path):
    token = admin.admin.add_join_token(JoinGrant(Role.SITE, "north"))
    join_pool(tmp_path / "a", JoinToken.decode(token), "site-a", NodeFile("127.0.0.1:1"))
    admin.admin.revoke_join_token(token)
    with pytest.raises(TidepoolError, match="revoked"):
        join_pool(tmp_path / "b", JoinToken.decode(token), "site-b", NodeFile("127.0.0.1:2"))
    assert admin.admin.revoke_member("site-a").revoked
    assert [member.name for member in admin.admin.members()] == ["broker", "site-a"]


def test_one_key_gives_one_job_however_many_ask_at_once(ada, new_user):
    with ThreadPoolExecutor(8) as threads:
        ids = set(threads.map(lambda _: ada.submit(SPEC, key="once"), range(32)))
    assert [view.id for view in ada.jobs()] == list(ids)
    assert new_user().submit(SPEC, key="once") not in ids


def test_many_submissions_are_each_decided_and_can_be_repeated(ada):
    specs = [JobSpec(("echo", str(n), "x" * (100_000 if n < 12 else 0))) for n in range(130)]
    specs[20] = JobSpec(())
    outcomes = ada.submit_many(specs, key="sweep")
    assert outcomes.pop(20).code is Code.INVALID
    assert ada.spec(outcomes[-1]) == specs[-1]
    assert [each for each in ada.submit_many(specs, key="sweep") if isinstance(each, str)] == outcomes
    assert [view.id for view in ada.jobs()] == outcomes[::-1]


def test_pages_cover_every_job_once(ada):
    ids = [ada.submit(SPEC) for _ in range(6)] + [ada.submit(JobSpec(("true",), array=7))]
    assert [view.id for view in ada.jobs(page=3)] == ids[::-1]
    assert [view.id for view in ada.tasks(ids[-1], page=3)] == [f"{ids[-1]}.{task}" for task in range(7)]


def test_a_long_poll_answers_with_the_change(ada):
    job = ada.submit(SPEC)
    with ThreadPoolExecutor(2) as threads:
        status = threads.submit(ask, ada, "GET", f"/v1/jobs/{job}?wait=30")
        output = threads.submit(ask, ada, "GET", f"/v1/jobs/{job}/output?wait=30")
        ada.cancel(job)
        assert status.result()[1]["state"] == "cancelled"
        assert output.result()[1] == {"data": "", "length": 0, "final": True}


def test_a_poll_that_may_linger_gives_signs_of_life_until_its_answer(ada):
    job, context = ada.submit(SPEC), visitor_context(ada.config.ca)
    context.check_hostname = False
    head = f"Host: broker\r\nAuthorization: Bearer {ada.config.token}\r\n{routes.LINGER_HEADER}: 30\r\n\r\n"
    with context.wrap_socket(socket.create_connection(split_address(ada.config.brokers[0]), 60)) as line:
        line.sendall(f"GET /v1/jobs/{job}?wait=0.01 HTTP/1.1\r\n{head}".encode())
        assert line.recv(4096) == b"HTTP/1.1 100 Continue\r\n\r\n"
        ada.cancel(job)
        with closing(answer := http.client.HTTPResponse(line)):
            answer.begin()
            assert json.loads(answer.read())["state"] == "cancelled"
    assert refusal(ada, "GET", f"/v1/jobs/{job}", None, {routes.LINGER_HEADER: "nan"}) == (400, "invalid")


@pytest.mark.parametrize(
    "body",
    [
        b"{",
        b"\xff\xfe",
        b"[" * 100_000,
        b'{"spec": {"command": []}}',
        b'{"spec": {"command": ["\\ud800"]}}',
        b'{"spec": {"command": ["\xff"]}}',
        b'{"spec": {"command": ["a"], "memroy": 1}}',
        b'{"spec": {"command": ["a"], "memory": 1e999}}',
        b'{"spec": {"command": ["a"], "array": 99999999999999999999999}}',
        b'{"spec": {"command": ["a"], "inputs": {"digest": "../x", "size": 1}}}',
        b'{"spec": {"command": ["a"], "inputs": {"digest": "%s", "size": 1}}}' % (b"a" * 64),
        b'{"spec": {"command": ["a"]}, "key": ""}',
    ],
    ids=range(12),
)
def test_a_bad_submission_changes_nothing(ada, body):
    assert refusal(ada, "POST", "/v1/jobs", body) == (400, "invalid")
    assert list(ada.jobs()) == []


@pytest.mark.parametrize(
    ("method", "path", "expected"),
    [
        ("GET", "/v1/nothing", (404, "not_found")),
        ("PUT", "/v1/jobs", (405, "invalid")),
        ("GET", "/v1/jobs/01", (400, "invalid")),
        ("GET", "/v1/jobs/1?wait=nan", (400, "invalid")),
        ("GET", "/v1/jobs/1/output?offset=-1", (400, "invalid")),
        ("GET", "/v1/jobs?limit=1001", (400, "invalid")),
        ("GET", "/v1/jobs?staet=held", (400, "invalid")),
        ("POST", "/v1/jobs/1/release?memory=9", (400, "invalid")),
    ],
)
def test_a_wrong_address_gets_a_json_error(ada, method, path, expected):
    assert refusal(ada, method, path) == expected


def test_a_large_body_is_refused_before_it_is_sent(ada):
    assert refusal(ada, "POST", "/v1/jobs", None, {"Content-Length": str(1 << 40)}) == (413, "too_large")


def test_a_large_body_of_no_stated_length_is_refused(ada):
    assert refusal(ada, "POST", "/v1/jobs", iter([b" " * (MAX_BODY_BYTES + 1)])) == (413, "too_large")


SCALARS = st.one_of(
    st.none(), st.booleans(), st.integers(), st.integers(0, 1 << 33), st.floats(), st.text(max_size=30)
)
VALUES = SCALARS | st.lists(SCALARS, max_size=2) | st.dictionaries(st.text(max_size=4), SCALARS, max_size=2)


def filled(kind):
    fields = kind.__struct_fields__
    return st.dictionaries(st.sampled_from(fields) if fields else st.text(), VALUES, max_size=2)


@settings(
    max_examples=400,
    deadline=None,
    derandomize=True,
    database=None,
    suppress_health_check=list(HealthCheck),
)
@given(data=st.data())
def test_no_request_breaks_the_broker_and_no_refusal_changes_a_job(ada, data):
    job = ada.submit(SPEC, key="target")
    route = data.draw(st.sampled_from([routes.SUBMIT] * 8 + list(ROUTES.values())))
    subject = quote(data.draw(st.just(job) | st.text(min_size=1, max_size=8)), safe="")
    path, body = route.path.format(job=subject, name=subject), None
    arguments = data.draw(filled(route.request))
    if route is routes.SUBMIT:
        arguments = {"spec": {"command": ["true"], **data.draw(filled(JobSpec))}}
    if route.has_body:
        body = json.dumps(arguments)
    else:
        path += "?" + urlencode({key: value for key, value in arguments.items() if key != "wait"})
    before = ada.me().jobs
    status, answer = ask(ada, route.method, path, body)
    if status != 200:
        assert 400 <= status < 500
        assert answer["code"] in list(Code)
        assert ada.me().jobs == before


def test_openapi_and_the_manual_have_every_route(admin):
    status, description = ask(admin, "GET", "/v1/openapi.json", headers={"Authorization": ""})
    manual = (Path(__file__).parents[2] / "docs/api.md").read_text()
    assert status == 200
    for name, route in ROUTES.items():
        assert description["paths"][route.path][route.method.lower()]["operationId"] == name
        assert f"`{route.method} {route.path}`" in manual
    assert "text/plain" in description["paths"]["/v1/metrics"]["get"]["responses"]["200"]["content"]
    referred_to = re.findall(r'"#/components/schemas/([^"]+)"', json.dumps(description))
    assert set(referred_to) <= set(description["components"]["schemas"])


def test_the_throttle_refuses_only_the_busy_token_and_only_while_it_is_busy():
    throttle = Throttle(rate=3, open_requests=2)

    def admitted(token, now):
        try:
            with throttle.admit(token, now):
                return True
        except TidepoolError as error:
            assert error.code is Code.OVERLOADED
            return False

    with throttle.admit("busy", 0), throttle.admit("busy", 0):
        assert not admitted("busy", 0)
    assert [admitted("busy", 0.5), admitted("busy", 0.5), admitted("calm", 0.5)] == [True, False, True]
    assert admitted("busy", 1)
