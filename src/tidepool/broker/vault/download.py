"""Reads one file from an origin. Each address is cleared with the ledger first, those of redirects too."""

import asyncio
import os
import ssl
from collections.abc import Awaitable, Callable
from functools import cache
from http import HTTPStatus
from pathlib import Path
from urllib.parse import urljoin

import aiohttp
from blake3 import blake3
from yarl import URL

from tidepool.broker.core.schema import Fetched
from tidepool.broker.vault.questions import Answer
from tidepool.files.blobs import PART_BYTES
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.spec import Bundle
from tidepool.model.units import format_size
from tidepool.net.urls import Url, parse_url
from tidepool.tasks import in_thread

MAX_REDIRECTS = 10
MAX_ETAG_CHARACTERS = 200
PAUSES = (0.2, 1.0, 3.0)  # before each further try that has got no further than the last
RECHECK_BYTES = 256 << 20  # after which the origin, the token and the quota are looked at again
TIMEOUT = aiohttp.ClientTimeout(connect=15, sock_read=60)
_REDIRECTS = (301, 302, 303, 307, 308)
_PASSING = (408, 429, 500, 502, 503, 504)
_PHRASES = {each.value: f" {each.phrase}" for each in HTTPStatus}


class _BrokenOff(Exception):
    """Another try may do better."""


class Download:
    """`claim` is told of the bytes that it is about to have, and the quota that is left, and may refuse."""

    def __init__(
        self,
        url: Url,
        file: Path,
        admit: Callable[[str, str], Awaitable[Answer]],
        claim: Callable[[int, int], Awaitable[None]],
    ) -> None:
        self._url, self._file, self._admit, self._claim = url, file, admit, claim
        self.fetched = Fetched("")
        self.done = self.total = 0

    async def run(self) -> Bundle | None:
        """Fills the file, unless the origin says that it is still the bundle that is returned."""
        failures = furthest = 0
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=await in_thread(_trusted)),
            timeout=TIMEOUT,
            auto_decompress=False,
            cookie_jar=aiohttp.DummyCookieJar(),
            headers={"Accept-Encoding": "identity", "User-Agent": "tidepool"},
            read_bufsize=PART_BYTES,
        ) as session:
            while True:
                try:
                    return await self._try(session)
                except aiohttp.ClientSSLError as error:
                    raise self._failure(_in_words(error)) from None
                except (aiohttp.ClientError, TimeoutError, _BrokenOff) as error:
                    if self.fetched.etag and self.done > furthest:
                        failures, furthest = 0, self.done
                    if failures == len(PAUSES):
                        raise self._failure(_in_words(error)) from None
                await asyncio.sleep(PAUSES[failures])
                failures += 1

    async def _try(self, session: aiohttp.ClientSession) -> Bundle | None:
        url = self._url
        for _ in range(MAX_REDIRECTS + 1):
            source = blake3(url.unsigned.encode()).hexdigest()
            leave = await self._leave_for(url, source)
            known, headers = leave.uploads[0] if leave.uploads else None, {}
            if self.done and self.fetched.etag and self.fetched.source == source:
                headers = {"Range": f"bytes={self.done}-", "If-Range": self.fetched.etag}
            elif known and known.fetched and known.fetched.etag:
                headers = {"If-None-Match": known.fetched.etag}
            address = URL(url.whole, encoded=True)
            async with session.get(address, headers=headers, allow_redirects=False) as answer:
                if answer.status in _REDIRECTS and "Location" in answer.headers:
                    url = self._redirected(url, answer.headers["Location"])
                elif answer.status == HTTPStatus.NOT_MODIFIED and known and "If-None-Match" in headers:
                    return known.bundle
                else:
                    self._refuse_listing(answer, url)
                    self._begin(answer, source, is_resumed="Range" in headers)
                    await self._take(answer, url, leave)
                    return None
        raise self._failure(f"it redirects more than {MAX_REDIRECTS} times")

    async def _leave_for(self, url: Url, source: str) -> Answer:
        try:
            return await self._admit(url.as_prefix, source)
        except TidepoolError as error:
            if error.subcode != Subcode.ORIGIN_REFUSED:
                raise
        what = "it" if url == self._url else f"it redirects to {url!r}, which"
        remedy = "`tidepool origins list` shows those, and an administrator can `origins allow` another"
        refusal = self._failure(f"{what} is not under an allowed origin. {remedy}")
        raise TidepoolError(Code.FORBIDDEN, refusal.message, Subcode.ORIGIN_REFUSED)

    def _redirected(self, url: Url, location: str) -> Url:
        try:
            return parse_url(urljoin(url.whole, location))
        except (TidepoolError, ValueError):
            raise self._failure("it redirects to an address that cannot be used") from None

    def _refuse_listing(self, answer: aiohttp.ClientResponse, url: Url) -> None:
        """A web server adds the slash to a folder's address, and then answers with a page of its names."""
        if answer.content_type == "text/html" and url.path.endswith(f"/{self._url.path.rpartition('/')[2]}/"):
            raise self._failure("it is a folder. Name one file, such as an archive")

    def _begin(self, answer: aiohttp.ClientResponse, source: str, is_resumed: bool) -> None:
        """Pieces of two answers are joined only if the origin vouches that they are of one file."""
        said = f"its server says {answer.status}{_PHRASES.get(answer.status, '')}"
        if is_resumed and answer.status == HTTPStatus.PARTIAL_CONTENT:
            rest = f"bytes {self.done}-{self.total - 1}/{self.total}"
            if (_strong_etag(answer), answer.headers.get("Content-Range")) == (self.fetched.etag, rest):
                return
        if is_resumed and answer.status in (206, 412, 416):
            self.done = 0
            raise _BrokenOff("it keeps changing")
        if answer.status in _PASSING:
            raise _BrokenOff(said)
        if answer.status != HTTPStatus.OK:
            raise self._failure(said)
        coding = ",".join(answer.headers.getall("Transfer-Encoding", ())).lower()
        if coding not in ("", "chunked"):  # nothing would undo it
            raise self._failure("its server sends it in a transfer encoding other than plain chunks")
        if answer.content_length is None and not coding:
            raise self._failure("its server does not say where it ends, so a part could pass for the whole")
        self.done, self.total = 0, answer.content_length or 0
        self.fetched = Fetched(source, _strong_etag(answer))

    async def _take(self, answer: aiohttp.ClientResponse, url: Url, leave: Answer) -> None:
        await self._claim(self.total, leave.room)
        checked_at = self.done
        with self._file.open("ab") as writer:
            await in_thread(writer.truncate, self.done)
            while piece := await _piece_of(answer.content):
                if self.done - checked_at > RECHECK_BYTES:
                    leave, checked_at = await self._leave_for(url, self.fetched.source), self.done
                if not self.total:
                    await self._claim(self.done + len(piece), leave.room)
                await in_thread(writer.write, piece)
                self.done += len(piece)
        if self.total not in (0, self.done) or os.path.getsize(self._file) != self.done:
            self.done = 0
            raise _BrokenOff(f"it is not of the {format_size(self.total)} that its server states")

    def _failure(self, why: str) -> TidepoolError:
        return TidepoolError(Code.INVALID, f"The pool cannot fetch {self._url!r}: {why}.")


async def _piece_of(content: aiohttp.StreamReader) -> bytes:
    try:
        return await content.readexactly(PART_BYTES)
    except asyncio.IncompleteReadError as end:
        return end.partial


@cache
def _trusted() -> ssl.SSLContext:
    return ssl.create_default_context()


def _strong_etag(answer: aiohttp.ClientResponse) -> str:
    etag = answer.headers.get("ETag", "")
    is_usable = etag.isascii() and etag.isprintable() and len(etag) <= MAX_ETAG_CHARACTERS
    return etag if is_usable and not etag.startswith("W/") else ""


def _in_words(error: Exception) -> str:
    """Never a library's own, which may quote a signed address."""
    if isinstance(error, _BrokenOff):
        return str(error)
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        return "the broker does not trust its server's certificate"
    if isinstance(error, aiohttp.ClientSSLError):
        return "its server does not speak TLS"
    if isinstance(error, aiohttp.ClientConnectorDNSError):
        return "the broker cannot find a host of that name"
    if isinstance(error, aiohttp.ClientConnectorError):
        return "the broker cannot connect to its server"
    return "its server is silent" if isinstance(error, TimeoutError) else "its server's answer breaks off"
