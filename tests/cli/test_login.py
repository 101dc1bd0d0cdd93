"""Signing in to a real pool, through a small provider that signs whatever a test gives it."""

import asyncio
import json
import stat
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from tidepool.broker import providers
from tidepool.client import Client, Code, TidepoolError
from tidepool.client.config import ClientConfig
from tidepool.client.sign_in import Doorway
from tidepool.model.sign_in import Provider, SignIn, pool_code

KEY, OTHER_KEY = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
NULL = object()  # as a claim, where None leaves it out


class Issuer(ThreadingHTTPServer):
    answers = ()  # of the token endpoint, in turn
    published = KEY

    @property
    def url(self):
        return f"http://127.0.0.1:{self.server_port}"

    def token(self, key=KEY, algorithm="ES256", age=0, **claims):
        now = time.time() - age
        usual = {"iss": self.url, "aud": "pool", "sub": "1", "iat": now, "exp": now + 3600}
        claims = {
            k: v
            for k, v in (usual | {"email": "Ada@north.edu", "email_verified": True} | claims).items()
            if v is not None
        }
        claims = {k: None if v is NULL else v for k, v in claims.items()}
        return jwt.encode(claims, key and jwt.Key.load(key, algorithm), algorithm, {"kid": "one"})


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        url = self.server.url
        if self.path == "/me":
            subject = self.headers["Authorization"].removeprefix("Bearer ")
            said = {"sub": subject, "email": f"user{subject}@north.edu", "groups": ["Art"]}
            return self.answer(said | {"email_verified": subject != "unverified"})
        key = jwt.algorithms.ECAlgorithm.to_jwk(self.server.published.public_key(), as_dict=True)
        key["kid"] = "one"
        endpoints = {"token_endpoint": f"{url}/token", "device_authorization_endpoint": f"{url}/device"}
        endpoints["userinfo_endpoint"] = f"{url}/me"
        return self.answer(
            {"keys": [key]}
            if self.path == "/keys"
            else {"issuer": url, "jwks_uri": f"{url}/keys"} | endpoints
        )

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        begun = {
            "device_code": "d",
            "user_code": "ABCD",
            "verification_uri": "https://id/\x1b[2J",
            "interval": 0,
        }
        self.answer(begun if self.path == "/device" else self.server.answers.pop(0))

    def answer(self, body):
        self.send_response(400 if "error" in body else 200)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


@pytest.fixture(scope="module")
def issuer(shared_pool):
    with Issuer(("127.0.0.1", 0), Handler) as server, Client(shared_pool.client_file) as admin:
        threading.Thread(target=server.serve_forever).start()
        admin.admin.add_provider(Provider("north.edu", server.url, "pool", groups=("Physics", "Art")))
        admin.admin.add_provider(Provider("med.north.edu", server.url, "other"))
        admin.admin.set_user("boss@north.edu", admin=True)
        yield server
        server.shutdown()


@pytest.fixture
def config(shared_pool):
    return ClientConfig.load(shared_pool.client_file)


@pytest.fixture
def door(issuer, config):
    return Doorway(config.brokers[0], config.ca)


def test_a_user_signs_in_and_runs_a_job(run, issuer, config, tmp_path):
    added = run(
        "providers",
        "add",
        "@South.edu",
        "--issuer",
        issuer.url + "/",
        "--client-id",
        "pool",
        "--expires",
        "2d",
    )
    address, file = added.stdout.split()[-1], tmp_path / "new" / "client.toml"
    issuer.answers = [
        {"error": "authorization_pending"},
        {"id_token": issuer.token(email="bo@cs.south.edu", groups=["/Zoo"])},
    ]
    done = run("login", address, "--domain", "bo@cs.south.edu", config=file)
    assert "You are bo@cs.south.edu in Zoo" in done.stdout
    assert ("ABCD" in done.stderr, "\x1b" in done.stderr) == (True, False)
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
    run("wait", run("submit", "--", "true", config=file).stdout.strip(), config=file)
    with Client(file) as bo:
        me = bo.me()
    assert (me.admin, me.token.expires_at - me.token.issued_at) == (False, pytest.approx(2 * 86400))
    assert "token.issue" in run("audit", "--user", "bo@cs.south.edu").stdout

    before, issuer.answers = file.read_text(), [{"error": "access_denied"}]
    again = ("login", config.brokers[0], "--domain", "south.edu")
    assert "access_denied" in run(*again, config=file, check=False).stderr
    assert file.read_text() == before
    run("providers", "remove", "south.edu")
    assert "one of med.north.edu, north.edu" in run(*again, config=file, check=False).stderr


def test_no_unknown_pool_is_trusted_and_no_lasting_file_replaced(run, issuer, config, tmp_path):
    broker, file = config.brokers[0], tmp_path / "client.toml"
    assert "whole address" in run("login", broker, config=file, check=False, input="").stderr
    assert (
        "not the pool of that code" in run("login", f"{broker}/{'0' * 32}", config=file, check=False).stderr
    )
    assert "never expires" in run("login", f"{broker}/{pool_code(config.ca)}", check=False).stderr
    assert not file.exists()


@pytest.mark.parametrize(
    ("claims", "code"),
    [
        ({"age": 4000}, Code.UNAUTHENTICATED),
        ({"age": 700}, Code.UNAUTHENTICATED),
        ({"age": -700}, Code.UNAUTHENTICATED),
        ({"exp": None}, Code.UNAUTHENTICATED),
        ({"iss": "https://elsewhere.example"}, Code.UNAUTHENTICATED),
        ({"aud": "other"}, Code.UNAUTHENTICATED),
        ({"aud": ["pool", "other"], "azp": "other"}, Code.UNAUTHENTICATED),
        ({"key": OTHER_KEY}, Code.UNAUTHENTICATED),
        ({"key": None, "algorithm": "none"}, Code.UNAUTHENTICATED),
        ({"key": "k" * 32, "algorithm": "HS256"}, Code.UNAUTHENTICATED),
        ({"email": "ada@evilnorth.edu"}, Code.FORBIDDEN),
        ({"email": "ada@med.north.edu"}, Code.FORBIDDEN),
        ({"email": "boss@north.edu"}, Code.FORBIDDEN),
        ({"email": None}, Code.FORBIDDEN),
        ({"email_verified": False}, Code.FORBIDDEN),
        ({"email_verified": None, "email": "new@north.edu"}, Code.FORBIDDEN),
    ],
)
def test_a_stale_foreign_or_forged_sign_in_is_refused(issuer, door, client, claims, code):
    before = client.admin.tokens()
    with pytest.raises(TidepoolError) as refusal:
        door.enter(SignIn("north.edu", issuer.token(**claims)))
    assert (refusal.value.code, client.admin.tokens()) == (code, before)


def test_the_group_follows_the_claim_and_a_repeat_gives_the_same_token(issuer, door):
    for said, group in (
        (["staff", "art", "physics", 7], "Physics"),
        ("Art", "Art"),
        (NULL, ""),
        ("Art", "Art"),
        (["staff"], ""),
        (None, ""),
    ):
        token = issuer.token(groups=said)
        first, second = (door.enter(SignIn("north.edu", token))[0] for _ in range(2))
        assert (first.user, first.group, first) == ("ada@north.edu", group, second)


def test_a_provider_must_be_reached_privately(client):
    with pytest.raises(TidepoolError, match="https://"):
        client.admin.add_provider(Provider("west.edu", "http://127.0.0.1.west.invalid", "pool"))


def test_claims_that_the_token_lacks_are_asked_for_and_must_be_the_same_user_s(issuer, door):
    done, _ = door.enter(SignIn("north.edu", issuer.token(email=None), "1"))
    assert (done.user, done.group) == ("user1@north.edu", "Art")
    with pytest.raises(TidepoolError, match="two users"):
        door.enter(SignIn("north.edu", issuer.token(email=None), "2"))


def test_userinfo_is_asked_whether_the_address_is_verified(issuer, door):
    def enter(subject):
        token = issuer.token(sub=subject, email=f"user{subject}@north.edu", email_verified=None, groups=[])
        return door.enter(SignIn("north.edu", token, subject))[0].user

    assert enter("7") == "user7@north.edu"
    with pytest.raises(TidepoolError, match="has not verified"):
        enter("unverified")


def test_an_administrator_s_file_is_kept_and_an_empty_one_replaced(run, issuer, config, tmp_path):
    file, words = (
        tmp_path / "client.toml",
        (f"{config.brokers[0]}/{pool_code(config.ca)}.", "--domain=north.edu"),
    )
    file.write_text(own := run("token", "user", "boss@north.edu", "--admin", "--expires", "90d").stdout)
    issuer.answers = [{"id_token": issuer.token()}]
    assert "administrator's" in run("login", *words, config=file, check=False).stderr
    assert file.read_text() == own
    file.write_text("")
    assert "You are ada@north.edu" in run("login", *words, config=file).stdout


def test_a_new_key_under_the_old_id_counts_and_the_old_key_no_longer_does(issuer, monkeypatch):
    verifier, provider = providers.Verifier(), Provider("north.edu", issuer.url, "pool")
    monkeypatch.setattr(providers, "ASK_AGAIN_SECONDS", 0)

    async def change():
        await verifier.claims(provider, SignIn("north.edu", issuer.token()))
        monkeypatch.setattr(issuer, "published", OTHER_KEY)
        assert (await verifier.claims(provider, SignIn("north.edu", issuer.token(OTHER_KEY))))["sub"] == "1"
        with pytest.raises(TidepoolError, match="no key"):
            await verifier.claims(provider, SignIn("north.edu", issuer.token()))

    asyncio.run(change())
