"""A request has its caller's authority at any broker, and never that of a follower that passes it on."""

import http.client
import json
import re
from contextlib import closing

from tidepool.broker import metrics, peers, sites
from tidepool.broker.vault.routes import routes as vault_routes
from tidepool.model.routes import ROUTES
from tidepool.net.addresses import LEADER_HEADER, split_address
from tidepool.net.tls import client_context, visitor_context
from tidepool.node import enrolment

DISGUISES = ("/v1/..", "/v1/%2e%2e", "/v1/.%2E", "/v1/./..", "/v1/jobs/../..", "/v1/..%2f..", "/v1//../..")


def filled(path):
    path = re.sub(r"{\w+:\[0-9a-f\]\{64}}", "a" * 64, path).replace("{stream:stdout|stderr}", "stdout")
    path = re.sub(r"{key:.*}", "{key}", path)
    return path.format(job="1", parent="1", of="1", name="nobody", user="admin", section="jobs", key="1")


VAULT = [(each.method, filled(each.path)) for each in vault_routes(None, None, None)]
FOR_MEMBERS = [
    *(each for each in VAULT if each[1].startswith("/vault/peer/")),
    ("POST", peers.PATH),
    ("GET", sites.PATH),
    ("GET", enrolment.SERVERS_PATH),
    ("GET", enrolment.NEIGHBOURS_PATH),
]
FOR_USERS = [
    *((each.method, filled(each.path)) for each in ROUTES.values()),
    ("GET", metrics.PATH),
    ("POST", enrolment.ENROL_PATH),
    ("POST", enrolment.RENEW_PATH),
]


def ask(address, context, method, path, headers):
    context.check_hostname = False
    with closing(http.client.HTTPSConnection(*split_address(address), context=context, timeout=60)) as line:
        line.request(method, path, None, headers)
        answer = line.getresponse()
        return answer.status, answer.read(), answer.getheader(LEADER_HEADER)


def test_no_route_gives_a_caller_more_than_its_own_authority(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    leader, follower = pool.folder("broker1"), pool.folder("broker2")
    with pool.client() as admin:
        user = admin.admin.add_token(admin.admin.set_user("ada").name).token
    visitor, broker = visitor_context(admin.config.ca), client_context(follower.credentials)
    callers = [
        (visitor, {"Authorization": f"Bearer {each}"}) for each in ("unknown", user, admin.config.token)
    ]
    callers.append((visitor, {}))

    for method, path in FOR_MEMBERS:
        for at in (leader, follower):
            for context, headers in callers:
                assert ask(at.address, context, method, path, headers)[0] == 403, (at.name, path)
            for disguise in (*DISGUISES, "https://broker/v1/.."):
                status, _, passed_to = ask(at.address, visitor, method, disguise + path, {})
                assert (status, passed_to) == (404, None), (at.name, disguise + path)
        # As a follower of an earlier release would pass it on.
        assert ask(leader.address, broker, method, path, {"Tidepool-Forwarded": "1"})[0] == 403, path
    assert ask(leader.address, broker, "POST", "/vault/peer/run", {})[0] == 200

    odd = [
        ("GET", f"/v1/jobs/{job}/spec") for job in ("..", "%2e%2e", ".", "..%2F..%2Fservers", "1%3F", "%2531")
    ]
    for method, path in (*FOR_USERS, *odd, *VAULT):
        for context, headers in (*callers, (broker, {})):
            statuses = [ask(at.address, context, method, path, headers)[0] for at in (leader, follower)]
            assert statuses[0] == statuses[1], (method, path)
            assert statuses[0] >= 400 or headers or context is broker or path == "/vault/ping", path
    status, body, passed_to = ask(follower.address, visitor, "GET", "/v1/me", callers[1][1])
    assert (status, json.loads(body)["name"], passed_to) == (200, "ada", leader.address)
