"""Reads one file from an origin. Each address is cleared with the ledger first, those of redirects too."""

import asyncio
import os
import re
import ssl
import time
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, suppress
from functools import cache
from http import HTTPStatus
from pathlib import Path
from urllib.parse import unquote, urljoin

import aiohttp
from aiohttp.http import HttpProcessingError
from blake3 import blake3
from msgspec.structs import replace
from yarl import URL

from tidepool.broker.core.schema import Fetched
from tidepool.broker.vault.answers import (
    Version,
    asks_to_sign_in,
    is_a_listing,
    is_a_page,
    is_fresh,
    is_markup,
    is_partial,
    may_name_a_page,
    names_such_a_page,
    runs_to_the_end,
    seconds_to_wait,
    version_of,
)
from tidepool.broker.vault.etags import is_a_hash_of
from tidepool.broker.vault.questions import Answer
from tidepool.files.blobs import PART_BYTES
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.spec import Bundle
from tidepool.model.units import format_size
from tidepool.net.urls import Url, parse_url
from tidepool.tasks import in_thread

MAX_REDIRECTS = 10
MAX_HEADER_BYTES = 64 << 10
PAUSES = (0.2, 1.0, 3.0)  # before each further try that has got no further than the last
LONGEST_PAUSE = 300.0  # that a server may ask for
RECHECK_BYTES = 256 << 20  # after which the origin, the token and the quota are looked at again
TIMEOUT = aiohttp.ClientTimeout(connect=15, sock_read=60)
LOOK_SECONDS = 1.0
_EDITION = b"2 "  # release 0.6.0 kept parts of files for wholes, so nothing that it fetched is reused
_REDIRECTS = (301, 302, 303, 307, 308)
_PASSING = (408, 429, 500, 502, 503, 504)
_FOLDERS = ("httpd/unix-directory", "application/x-directory")
_IS_A_FOLDER = "it is a folder. Name one file, such as an archive"
_PHRASES = {each.value: f" {each.phrase}" for each in HTTPStatus}


class _BrokenOff(Exception):
    """Another try may do better."""

    def __init__(self, why: str, pause: float = 0) -> None:
        super().__init__(why)
        self.pause = pause


class Download:
    """`claim` is told of the bytes that it is about to have, and the quota that is left, and may refuse."""

    def __init__(
        self,
        url: Url,
        file: Path,
        admit: Callable[[str, str], Awaitable[Answer]],
        claim: Callable[[int, int], Awaitable[None]],
    ) -> None:
        self._file, self._admit, self._claim = file, admit, claim
        self.url, self.head_query = url, ""  # which its client may sign again, for GET and for HEAD
        self.fetched = Fetched("")  # without an `etag` if nothing could show that the file is the same
        self.done = self.total = 0
        self._version = Version("", "", None)
        self._is_outdated = False  # what the pool has from there
        self._doubted = b""  # the hash of a download during which the file seemed to change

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
            max_field_size=MAX_HEADER_BYTES,
        ) as self._session:
            while True:
                try:
                    return await self._try()
                except aiohttp.ClientSSLError as error:
                    raise self._failure(_in_words(error)) from None
                except (aiohttp.ClientError, HttpProcessingError, TimeoutError, _BrokenOff) as error:
                    if self.fetched.etag and self.done > furthest:
                        failures, furthest = 0, self.done
                    if failures == len(PAUSES):
                        raise self._failure(_in_words(error)) from None
                    pause = max(PAUSES[failures], error.pause if isinstance(error, _BrokenOff) else 0)
                await asyncio.sleep(pause)
                failures += 1

    async def _try(self) -> Bundle | None:
        url = self.url
        for _ in range(MAX_REDIRECTS + 1):
            source = blake3(_EDITION + url.unsigned.encode()).hexdigest()
            leave = await self._leave_for(url, source)
            known, headers = leave.uploads[0] if leave.uploads and not self._is_outdated else None, {}
            if 0 < self.done < self.total and self.fetched.etag and self.fetched.source == source:
                headers = {"Range": f"bytes={self.done}-", "If-Range": self.fetched.etag}
            elif known and known.fetched and known.fetched.etag:
                headers = {"If-None-Match": known.fetched.etag}
            began = time.monotonic()
            async with self._ask("GET", url, headers) as answer:
                if answer.status in _REDIRECTS and "Location" in answer.headers:
                    url = self._redirected(url, answer.headers["Location"])
                    continue
                if answer.status == 304 and "If-None-Match" in headers and known and known.fetched:
                    if await self._confirms(answer, url, known.fetched):
                        return known.bundle
                    self._is_outdated = True
                    return await self._try()
                self._begin(answer, source, is_resumed="Range" in headers)
                waited = time.monotonic() - began
                await self._take(answer, url, leave)
            await (
                self._require_unchanged(answer, url, waited)
                if self.done
                else self._refuse_folder(answer, url)
            )
            if not await in_thread(is_a_hash_of, self.fetched.etag, self._file):
                self.fetched = replace(self.fetched, etag="")
            return None
        raise self._failure(f"it redirects more than {MAX_REDIRECTS} times")

    def _ask(
        self, method: str, url: Url, headers: dict[str, str]
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        if url.unsigned == self.url.unsigned:
            url = (
                self.url._replace(query=self.head_query) if method == "HEAD" and self.head_query else self.url
            )
        return self._session.request(
            method, URL(url.whole, encoded=True), headers=headers, allow_redirects=False
        )

    async def _leave_for(self, url: Url, source: str) -> Answer:
        try:
            return await self._admit(url.as_prefix, source)
        except TidepoolError as error:
            if error.subcode != Subcode.ORIGIN_REFUSED:
                raise
        what = "it" if url.unsigned == self.url.unsigned else f"it redirects to {url!r}, which"
        remedy = "`tidepool origins list` shows those, and an administrator can `origins allow` another"
        refusal = self._failure(f"{what} is not under an allowed origin. {remedy}")
        raise TidepoolError(Code.FORBIDDEN, refusal.message, Subcode.ORIGIN_REFUSED)

    def _redirected(self, url: Url, location: str) -> Url:
        try:
            return parse_url(urljoin(url.whole, location))
        except (TidepoolError, ValueError):
            raise self._failure("it redirects to an address that cannot be used") from None

    async def _version_now(self, url: Url) -> Version | None:
        """By GET, since an address is signed for one method."""
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self._ask("GET", url, {"Range": "bytes=0-0"}) as answer:
                return version_of(answer) if answer.status in (200, 206) else None
        return None

    async def _confirms(self, answer: aiohttp.ClientResponse, url: Url, known: Fetched) -> bool:
        """A server judges by the `ETag` alone, and some give every file the same one."""
        said = version_of(answer)
        if said.modified == known.modified and said.etag in ("", known.etag):
            return True
        return await self._version_now(url) == (known.etag, known.modified, known.size)

    async def _require_unchanged(self, answer: aiohttp.ClientResponse, url: Url, waited: float) -> None:
        """A file that is written over meanwhile arrives torn. Mirrors may differ in their times alone."""
        if self._doubted and is_fresh(answer, waited + 1):  # it is made for each request, and dated so
            return
        if not self._version.modified or not (now := await self._version_now(url)) or not now.modified:
            return
        if now.modified != self._version.modified or now.size not in (None, self.done):
            earlier, self._doubted = self._doubted, await in_thread(_hash_of, self._file)
            if earlier != self._doubted:
                self.done = 0
                raise _BrokenOff("it keeps changing")

    async def _refuse_folder(self, answer: aiohttp.ClientResponse, url: Url) -> None:
        """Some S3 servers answer GET of a folder as of an empty file, and tell the truth only to HEAD."""
        self._refuse_pages(answer, url, b"")
        status = 0
        with suppress(aiohttp.ClientError):
            async with self._ask("HEAD", url, {}) as head:
                status = head.status
        if status == 404 or answer.content_type in _FOLDERS:
            raise self._failure(_IS_A_FOLDER)
        if status != 200 and answer.headers.get("ETag") == '""':
            raise self._failure("its server does not say whether it is an empty file or a folder")

    def _refuse_pages(self, answer: aiohttp.ClientResponse, url: Url, beginning: bytes) -> None:
        is_for_people = is_a_page(answer) and (not beginning or is_markup(beginning))
        has_a_slash = unquote(url.path).endswith(
            f"/{self.url.name}/"
        )  # a web server adds it, and lists names
        if has_a_slash and (is_for_people or is_a_listing(beginning)):
            raise self._failure(_IS_A_FOLDER)
        if not is_for_people:
            return
        if url.name != self.url.name:
            raise self._failure(
                f"it redirects to the web page {url!r}, as if to sign in. Use a public or a signed address, "
                "or name that page if you want it"
            )
        if beginning and not may_name_a_page(url.name):
            raise self._failure(
                "its server sends a web page in its place, as if to sign in or to list a folder"
            )
        if asks_to_sign_in(beginning) and not names_such_a_page(url.name):
            raise self._failure(
                "its server sends a web page that seems to ask you to sign in. Use a public or a signed "
                "address. If you want that page, download it and give it as a file"
            )

    def _begin(self, answer: aiohttp.ClientResponse, source: str, is_resumed: bool) -> None:
        """Pieces of two answers are joined only if all that they say shows them to be of one file."""
        said = f"its server says {answer.status}{_PHRASES.get(answer.status, '')}"
        if answer.status in _PASSING:
            if (pause := seconds_to_wait(answer)) > LONGEST_PAUSE:
                raise self._failure(f"{said}, and to try again in {pause / 60:.0f} minutes")
            raise _BrokenOff(said, pause)
        if answer.status not in (200, 206, *(412, 416) * is_resumed):
            region = re.fullmatch(r"[\w-]{1,40}", answer.headers.get("x-amz-bucket-region", ""))
            raise self._failure(said + (f", and that the bucket's region is {region[0]}" if region else ""))
        coding = ",".join(answer.headers.getall("Transfer-Encoding", ())).lower()
        if coding not in ("", "chunked"):  # nothing would undo it
            raise self._failure("its server sends it in a transfer encoding other than plain chunks")
        version = version_of(answer)
        if is_resumed:
            begun = self._version  # whose time a range need not repeat
            is_same = version._replace(modified=version.modified or begun.modified) == begun
            if answer.status in (200, 206) and is_same and runs_to_the_end(answer, self.done):
                return
            if answer.status != 200 or is_partial(answer) or (version.etag == begun.etag and not is_same):
                self.done = 0
                raise _BrokenOff("it keeps changing")
        if is_partial(answer) and not runs_to_the_end(answer, 0):
            raise self._failure("its server sends only a part of it")
        if version.size is None and not coding:
            raise self._failure("its server does not say where it ends, so a part could pass for the whole")
        self.done, self.total, self._version = 0, version.size or 0, version
        is_telling = version.size != 0 and not is_fresh(answer)
        self.fetched = Fetched(source, version.etag * is_telling, version.modified, version.size)

    async def _take(self, answer: aiohttp.ClientResponse, url: Url, leave: Answer) -> None:
        await self._claim(self.total, leave.room)
        checked_at = self.done
        with self._file.open("ab") as writer:
            await in_thread(writer.truncate, self.done)
            while piece := await _piece_of(answer):
                if not self.done:
                    self._refuse_pages(answer, url, piece)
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
        return TidepoolError(Code.INVALID, f"The pool cannot fetch {self.url!r}: {why}.")


async def _piece_of(answer: aiohttp.ClientResponse) -> bytes:
    """At a garbled chunk aiohttp closes the connection, and leaves its reader waiting."""
    piece = bytearray()
    while len(piece) < PART_BYTES and not answer.content.at_eof():
        try:
            async with asyncio.timeout(LOOK_SECONDS) as look:
                piece += await answer.content.read(PART_BYTES - len(piece))
        except TimeoutError:
            if not look.expired():
                raise
            if answer.connection and answer.connection.closed:
                raise _BrokenOff("its server's answer breaks off") from None
    return bytes(piece)


def _hash_of(file: Path) -> bytes:
    return blake3().update_mmap(file).digest()


@cache
def _trusted() -> ssl.SSLContext:
    return ssl.create_default_context()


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
