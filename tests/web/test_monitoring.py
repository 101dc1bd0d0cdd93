"""Metrics, alerts, logs and `tidepool web`."""

import hashlib
import http.client
import json
import logging
import os
import re
import ssl
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from tests.web.seeded import Seeded
from tidepool.broker.metrics import Brokers, Reading
from tidepool.client import Client, JobSpec
from tidepool.client.config import ClientConfig
from tidepool.local.launcher import LOG_FILE
from tidepool.net.addresses import split_address
from tidepool.net.identity import Identity, Role
from tidepool.node.authority import Authority, constrained_authority, new_authority, new_key, public_key_of
from tidepool.node.folder import Folder
from tidepool.node.logs import VARIABLE, JsonFormatter

ROOT = Path(__file__).parents[2]
BROKERS = Brokers("one", {"one": True, "two": False}, ["two"])


def samples(text):
    families = text_string_to_metric_families(text.decode())
    return {(each.name, *each.labels.values()): each.value for family in families for each in family.samples}


def get(config, broker, token):
    """As Prometheus does it: by address, and trusting only the pool's authority."""
    context = ssl.create_default_context(cadata=config.ca)
    with closing(http.client.HTTPSConnection(*split_address(broker), context=context, timeout=60)) as link:
        link.request("GET", "/v1/metrics", headers={"Authorization": f"Bearer {token}"} if token else {})
        answer = link.getresponse()
        return answer.status, answer.read()


def test_metrics_follow_the_pool():
    pool = Seeded()
    read = samples(Reading.of(pool.core, BROKERS).as_text())
    assert read["tidepool_jobs", "running"] == len(pool.runners)
    assert read["tidepool_jobs", "failed"] == 0
    assert read["tidepool_started_jobs", "unsaved"] == 4
    assert read["tidepool_most_work_at_risk_seconds",] == 600
    assert read["tidepool_campus_served", "south"] == 1 < read["tidepool_hosts", "south", "ready"]
    assert (read["tidepool_broker_in_touch", "two"], read["tidepool_vault_lagging", "two"]) == (0, 1)
    pool.disconnect("north")
    pool.disconnect("south")
    read = samples(Reading.of(pool.core, BROKERS).as_text())
    assert read["tidepool_campus_served", "south"] == 0 == read["tidepool_hosts", "south", "ready"]


def test_the_series_do_not_grow_with_hosts_or_jobs():
    small, large = (samples(Reading.of(Seeded(hosts=n).core, BROKERS).as_text()) for n in (5, 50))
    assert small.keys() == large.keys()


def test_the_alerts_and_the_manual_name_real_series():
    series = samples(Reading.of(Seeded().core, BROKERS).as_text())
    alerts, manual = ((ROOT / name).read_text() for name in ("deploy/alerts.yml", "docs/monitoring.md"))
    used = re.findall(r'(tidepool_\w+)(?:{\w+="(\w+)"})?', alerts)
    assert len(used) > 10
    for name, value in used:
        assert any(key[0] == name and (not value or value in key) for key in series), (name, value)
    for name in {key[0] for key in series if not key[0].startswith("tidepool_leader_process_")}:
        assert f"`{name.removeprefix('tidepool_')}`" in manual


def test_a_real_pool_gives_metrics_json_logs_and_its_page(start_pool, tidepool, monkeypatch):
    monkeypatch.setenv(VARIABLE, "json")
    pool = start_pool(labs=1)
    config = ClientConfig.load(pool.client_file)
    with Client(config) as client:
        client.wait(client.submit(JobSpec(("true",))))
    assert get(config, config.brokers[0], None)[0] == get(config, config.brokers[0], "wrong")[0] == 401
    status, text = get(config, config.brokers[0], config.token)
    assert (status, samples(text)["tidepool_jobs", "succeeded"]) == (200, 1)

    [broker] = pool.with_role(Role.BROKER)
    certificate = Folder.load(pool.folder(broker)).credentials.certificate.read_text()
    told = tidepool("web", config=pool.client_file)
    assert told.stdout == f"https://{config.brokers[0]}/\n"
    der = ssl.PEM_cert_to_DER_cert(certificate.partition("\n")[2])  # below the line with its expiry
    assert hashlib.sha256(der).hexdigest() in told.stderr
    assert config.token not in told.stderr
    anchor = tidepool("web", "--ca", config=pool.client_file).stdout
    assert get(replace(config, ca=anchor), config.brokers[0], config.token)[0] == 200
    assert x509.load_pem_x509_certificate(anchor.encode()).extensions.get_extension_for_class(
        x509.NameConstraints
    )

    pool.down()
    assert "No broker of your pool answers" in tidepool("web", config=pool.client_file, check=False).stderr
    for node in pool.nodes:
        log = (pool.folder(node) / LOG_FILE).read_text()
        assert {json.loads(line)["node"] for line in log.splitlines()} == {node.name}
        assert config.token not in log
    environment = os.environ | {VARIABLE: "xml"}
    refused = tidepool("broker", "run", pool.folder(broker), env=environment, check=False, timeout=60)
    assert "Set it to text or json" in refused.stderr


def test_a_broker_gives_the_time_of_damage_that_it_mends_as_it_starts(start_pool):
    pool = start_pool(labs=1)
    config, [broker] = ClientConfig.load(pool.client_file), pool.with_role(Role.BROKER)

    def damaged_at():
        with Client(config) as client:
            client.wait(client.submit(JobSpec(("true",))))
        read = samples(get(config, config.brokers[0], config.token)[1])
        return read["tidepool_ledger_damage_time_seconds", broker.name]

    assert damaged_at() == 0
    pool.kill(broker.name)
    for file in (Folder.load(pool.folder(broker)).data / "ledger").glob("ledger.sqlite.spare*"):
        file.write_bytes(b"rot" * 4096)
    before = time.time()
    pool.start(broker.name)
    assert before < damaged_at() < time.time()


def test_a_json_entry_is_one_line_whatever_it_holds():
    try:
        raise ValueError("broken")
    except ValueError:
        record = logging.LogRecord("part", logging.ERROR, "", 0, "Job %s", ('a\n"b"\udc80',), sys.exc_info())
    line = JsonFormatter(Identity(Role.HOST, "desk", "north", "maths")).format(record)
    assert line.isascii() and line.isprintable()
    entry = json.loads(line)
    assert (entry["event"], entry["message"], entry["lab"]) == ("Job %s", 'Job a\n"b"\udc80', "maths")
    assert entry["traceback"].endswith("ValueError: broken")


@pytest.mark.parametrize("broker", ["10.0.0.5", "pool.example.edu", "fd00::5"])
@pytest.mark.parametrize("other", ["bank.example.com", "example.edu", "10.0.0.6", "fd00::6"])
def test_the_authority_for_browsers_vouches_for_no_other_site(tmp_path, broker, other):
    ca, ca_key = new_authority("A pool")

    def shake_hands(anchor, site):
        key, identity = new_key(), Identity(Role.BROKER, "one", "north")
        (tmp_path / "site.pem").write_text(
            Authority(ca, ca_key).issue(identity, public_key_of(key), [site]) + key
        )
        serving = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        serving.load_cert_chain(tmp_path / "site.pem")
        up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = ssl.create_default_context(cadata=anchor).wrap_bio(down, up, server_hostname=site)
        for end in (client, serving.wrap_bio(up, down, server_side=True)):
            with suppress(ssl.SSLWantReadError):
                end.do_handshake()
        client.do_handshake()

    shake_hands(ca, other)
    anchor = constrained_authority(ca, [broker])
    shake_hands(anchor, broker)
    with pytest.raises(ssl.SSLCertVerificationError, match="subtree violation"):
        shake_hands(anchor, other)
