"""Sends the messages that `core/jobs/notices.py` owes, while this broker leads."""

import asyncio
import logging
import smtplib
import ssl
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future
from contextlib import closing, suppress
from email.message import EmailMessage
from email.utils import formatdate
from typing import NoReturn
from urllib.parse import urlsplit

import aiohttp
import msgspec

from tidepool.broker.core import BrokerCore
from tidepool.broker.core.jobs.notices import Delivery
from tidepool.broker.leadership import Leadership
from tidepool.model.errors import TidepoolError
from tidepool.model.notices import SMTP_PORTS, STARTTLS, TLS, Channel, Destinations, Notice

LOOK_SECONDS = 0.5
REST_SECONDS = 5.0  # after a round in which nothing could be sent
CONNECT_SECONDS = 20.0
ANSWER_SECONDS = 600.0  # as RFC 5321 asks, since a message that is given up on may still be delivered
ROUND_SECONDS = 20.0  # after which what has been sent is recorded, or another leader would send it again
AT_ONCE = {Channel.MAIL: 50, Channel.WEBHOOK: 8}  # on one connection; side by side
MAX_TROUBLE_CHARACTERS = 300

log = logging.getLogger(__name__)


async def keep_sending(leadership: Leadership, channel: Channel) -> NoReturn:
    def due(core: BrokerCore) -> tuple[Destinations, list[Delivery]]:
        """A restored ledger may be a rehearsal, and one in doubt may owe what was sent long ago."""
        is_believed = not (core.halted or core.may_be_rehearsal or core.trust.explain())
        return core.notices.destinations, core.notices.due(channel, AT_ONCE[channel]) if is_believed else []

    while True:
        pause = LOOK_SECONDS
        with suppress(TidepoolError):  # this broker does not lead, and the one that does will send them
            commit_loop = leadership.commit_loop()
            destinations, deliveries = commit_loop.apply(due)
            if deliveries:
                await commit_loop.committed()  # rule 9
                troubles = await send(channel, destinations, deliveries)
                outcomes = list(zip(deliveries, troubles, strict=False))
                await commit_loop.call(lambda core: core.notices.settle(channel, outcomes))  # noqa: B023
                if trouble := next(filter(None, troubles), ""):
                    log.warning("A message was not sent by %s, and will be tried again: %s", channel, trouble)
                pause = REST_SECONDS if all(troubles) else 0.0
        await asyncio.sleep(pause)


async def send(channel: Channel, destinations: Destinations, deliveries: Sequence[Delivery]) -> list[str]:
    """For each of the first so many, why it failed, or nothing."""
    if channel is Channel.MAIL:
        sent = Future[list[str]]()
        sent.set_running_or_notify_cancel()

        def mail() -> None:
            try:
                sent.set_result(_mail(destinations, deliveries))
            except Exception as error:
                sent.set_exception(error)

        threading.Thread(target=mail, daemon=True).start()  # for which a broker that stops does not wait
        return await asyncio.wrap_future(sent)
    timeout = aiohttp.ClientTimeout(total=ANSWER_SECONDS, connect=CONNECT_SECONDS)
    async with aiohttp.ClientSession(timeout=timeout) as session:
        return await asyncio.gather(*(_post(session, destinations.webhook, x.notice) for x in deliveries))


async def _post(session: aiohttp.ClientSession, url: str, notice: Notice) -> str:
    body, headers = msgspec.json.encode(notice), {"Content-Type": "application/json"}
    try:
        async with session.post(url, data=body, headers=headers, allow_redirects=False) as answer:
            return "" if answer.status // 100 == 2 else f"the webhook answered {answer.status}"
    except aiohttp.ClientConnectorError as error:
        return _words(error)
    except (aiohttp.ClientError, OSError, ValueError) as error:  # whose words may have the webhook's key
        return f"the webhook gave no answer ({type(error).__name__})"


def _mail(destinations: Destinations, deliveries: Sequence[Delivery]) -> list[str]:
    troubles: list[str] = []
    try:
        with closing(_dial(destinations.smtp)) as server:
            if urlsplit(destinations.smtp).scheme == STARTTLS:
                server.starttls(context=ssl.create_default_context())
            if destinations.login:
                server.login(destinations.login, destinations.password)
            assert server.sock
            (link := server.sock).settimeout(ANSWER_SECONDS)
            began = time.monotonic()
            for _, notice, address in deliveries:
                troubles.append(_hand_over(server, destinations.sender, address, notice))
                if time.monotonic() > began + ROUND_SECONDS:
                    break
            with suppress(OSError):
                link.settimeout(CONNECT_SECONDS)
                server.quit()
    except (OSError, ValueError) as error:  # as are those of smtplib and ssl
        troubles += [_words(error)] * (len(deliveries) - len(troubles))
    return troubles


def _dial(url: str) -> smtplib.SMTP:
    parts = urlsplit(url)
    host, port = parts.hostname or "", parts.port or SMTP_PORTS[parts.scheme]
    if parts.scheme == TLS:
        return smtplib.SMTP_SSL(host, port, timeout=CONNECT_SECONDS, context=ssl.create_default_context())
    return smtplib.SMTP(host, port, timeout=CONNECT_SECONDS)


def _hand_over(server: smtplib.SMTP, sender: str, address: str, notice: Notice) -> str:
    if not address:
        return f"{notice.user} has no mail address"
    try:
        server.send_message(_letter(sender, address, notice), sender, [address])
    except (smtplib.SMTPRecipientsRefused, smtplib.SMTPDataError, ValueError) as error:  # this one's alone
        return _words(error)
    return ""


def _letter(sender: str, address: str, notice: Notice) -> EmailMessage:
    """The user's own words go only in a body of plain text, since a header would be decoded."""
    letter = EmailMessage()
    letter["From"], letter["To"], letter["Subject"] = sender, address, notice.text
    letter["Date"] = formatdate(notice.at)
    letter["Message-ID"] = f"<tidepool.{notice.id}@{sender.partition('@')[2]}>"
    letter["Auto-Submitted"] = "auto-generated"
    why = f"{notice.example}: {notice.reason}" if notice.example else notice.reason
    more = notice.job and f"tidepool status {notice.job}"
    lines = [
        f"{label}: {_shown(text)}"
        for label, text in (("Name", notice.name), ("Why", why), ("See", more))
        if text
    ]
    letter.set_content("\n".join([f"{notice.text}.", "", *lines]), cte="quoted-printable")
    return letter


def _shown(text: str) -> str:
    return "".join(each if each.isprintable() else " " for each in text)


def _words(error: Exception) -> str:
    return _shown(str(error) or type(error).__name__)[:MAX_TROUBLE_CHARACTERS]
