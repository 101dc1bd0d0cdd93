"""A real broker sends to a real mail server and a real webhook."""

import asyncio
import datetime
import email
import email.policy
import ipaddress
import json
import queue
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from aiosmtpd.controller import Controller
from aiosmtpd.smtp import SMTP, AuthResult
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.addresses import free_address
from tidepool.broker import notifier
from tidepool.broker.core.jobs.notices import Delivery
from tidepool.client import JobSpec, TidepoolError
from tidepool.model.notices import Channel, Destinations, Notice

NAME = "=?utf-8?q?x=0D=0ABcc:_eve@example.org?= <b>\u00e9</b>\u2028.\u2028<!channel>"


class Mailbox(queue.Queue):
    async def handle_RCPT(self, server, session, envelope, address, options):
        if address.startswith("gone@"):
            return "550 No such user"
        envelope.rcpt_tos.append(address)
        return "250 OK"

    async def handle_DATA(self, server, session, envelope):
        self.put((envelope.rcpt_tos, email.message_from_bytes(envelope.content, policy=email.policy.default)))
        return "250 OK"


@pytest.fixture
def mail_server():
    servers = []

    def start(address, **options):
        host, _, port = address.rpartition(":")
        servers.append(server := Controller(Mailbox(), host, int(port), **options))
        server.start()
        return server.handler

    yield start
    for server in servers:
        server.stop()


@pytest.fixture
def webhook():
    """It turns the first request away."""
    bodies, statuses = queue.Queue(), iter([307])

    class Hook(BaseHTTPRequestHandler):
        def do_POST(self):
            bodies.put((self.path, json.loads(self.rfile.read(int(self.headers["Content-Length"])))))
            self.send_response(next(statuses, 204))
            self.send_header("Location", "/elsewhere")
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Hook) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/KEY", bodies
        server.shutdown()


def test_a_users_text_stays_text_and_only_an_administrator_says_where(admin, new_user, mail_server, webhook):
    mailbox, (url, bodies), ada, gone = (
        mail_server(address := free_address()),
        webhook,
        new_user(),
        new_user(),
    )
    destinations = Destinations(f"smtp://{address}", "pool@example.edu", domain="example.edu", webhook=url)
    with pytest.raises(TidepoolError, match="Only an administrator"):
        ada.admin.set_notify(destinations)
    assert "KEY" not in repr([admin.admin.set_notify(destinations), list(admin.admin.audit())])
    try:
        admin.admin.set_user(gone.me().name, mail="gone@example.edu")
        for user in (gone, ada):
            user.cancel(job := user.submit(JobSpec(("true",), name=NAME, array=3, notify=("end",))))
        recipients, letter = mailbox.get(timeout=60)
        assert recipients == [f"{ada.me().name}@example.edu"]
        assert letter["Subject"] == f"Tidepool: array {job} is over: 3 cancelled"
        assert "eve" not in repr(letter.items()) and letter.get_content_type() == "text/plain"
        assert f"Name: {NAME}".replace("\u2028", " ") in letter.get_content().splitlines()
        paths, posted = zip(*(bodies.get(timeout=60) for _ in range(3)), strict=True)
        assert set(paths) == {"/KEY"} and posted[0] in posted[1:]
        assert {each["name"] for each in posted} == {NAME} and "channel" not in posted[0]["text"]
        with pytest.raises(TidepoolError, match="No such user"):
            admin.admin.test_notify(gone.me().name)
    finally:
        assert admin.admin.set_notify(Destinations()).waiting == 0


@pytest.mark.parametrize(("scheme", "option"), [("smtp+starttls", "tls_context"), ("smtps", "ssl_context")])
async def test_a_password_goes_only_to_a_server_that_is_trusted(
    scheme, option, mail_server, tmp_path, monkeypatch
):
    logins = []

    def authenticate(server, session, envelope, mechanism, given):
        logins.append(given.password)
        return AuthResult(success=True)

    host = (address := free_address()).rpartition(":")[0]
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(pem := _certified(tmp_path, host))
    mailbox = mail_server(address, authenticator=authenticate, auth_require_tls=False, **{option: context})
    destinations = Destinations(f"{scheme}://{address}", "pool@example.edu", "pool", "secret")
    delivery = Delivery("", Notice("1", "test", "ada", 0.0, "A test"), "ada@example.edu")
    [trouble] = await notifier.send(Channel.MAIL, destinations, [delivery])
    assert "CERTIFICATE_VERIFY_FAILED" in trouble and not logins
    monkeypatch.setenv("SSL_CERT_FILE", str(pem))
    assert await notifier.send(Channel.MAIL, destinations, [delivery]) == [""]
    assert logins == [b"secret"] and mailbox.get_nowait()[0] == ["ada@example.edu"]


async def test_a_slow_server_gets_a_message_once(mail_server, monkeypatch):
    """The server is slower than the wait for a connection, and than a round."""

    async def slowly(server, argument):
        await asyncio.sleep(1.5)
        await take(server, argument)

    take = SMTP.smtp_DATA
    monkeypatch.setattr(SMTP, "smtp_DATA", slowly)
    for name in "CONNECT_SECONDS", "ROUND_SECONDS":
        monkeypatch.setattr(notifier, name, 1)
    mailbox = mail_server(address := free_address())
    delivery = Delivery("", Notice("1", "test", "ada", 0.0, "A test"), "ada@example.edu")
    destinations = Destinations(f"smtp://{address}", "pool@example.edu")
    assert await notifier.send(Channel.MAIL, destinations, [delivery] * 3) == [""]
    assert mailbox.qsize() == 1


def _certified(folder, host):
    key, name, now = (
        Ed25519PrivateKey.generate(),
        x509.Name.from_rfc4514_string("CN=mail"),
        datetime.datetime.now(),
    )
    day = datetime.timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
        .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))]), False)
        .sign(key, None)
    )
    pem, form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    private = key.private_bytes(pem, form, serialization.NoEncryption())
    (path := folder / "mail.pem").write_bytes(private + certificate.public_bytes(pem))
    return path
