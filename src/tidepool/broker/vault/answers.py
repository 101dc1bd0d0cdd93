"""What an origin's answer shows of its file."""

import re
import time
from contextlib import suppress
from email.utils import parsedate_to_datetime
from pathlib import PurePosixPath
from typing import NamedTuple

from aiohttp import ClientResponse

MAX_VALIDATOR_CHARACTERS = 200
_RANGE = re.compile(r"bytes[ =](\d{1,20})-(\d{1,20})/(\d{1,20})")
_MARKUP = re.compile(rb"(\xef\xbb\xbf)?\s*<(?!\?xml(?!.*<html))", re.DOTALL)
_TAG = re.compile(rb"<(html|body|form)\b", re.IGNORECASE)
_LISTING = re.compile(  # nginx's, as JSON or XML
    rb'\[\s*\n(\]\s*$|\{ "name":".*", "type":"\w+", "mtime":)|<\?xml version="1.0"\?>\s+<list>\s'
)
_OF_PLAIN_PAGES = {".html", ".htm", ".xhtml", ".shtml"}
_OF_PAGES = {"", *_OF_PLAIN_PAGES, ".php", ".asp", ".aspx", ".jsp", ".cgi"}
_SIGN_IN = r"\b(?:sign|log)[ _-]?[io]n\b"
_WAYS_TO_SIGN_IN = re.compile(
    rf"""<form\b(?![^<>]{{0,500}}search)|type\s?=\s?["']?password|http-equiv\s?=\s?["']?refresh"""
    rf"""|<(?:title|h1)\b[^<]{{0,300}}{_SIGN_IN}""",
    re.IGNORECASE,
)


class Version(NamedTuple):
    """Any one of these may stay the same when the file changes."""

    etag: str  # a strong one
    modified: str
    size: int | None


def version_of(answer: ClientResponse) -> Version:
    etag, modified = (_validator(answer, name) for name in ("ETag", "Last-Modified"))
    size = answer.content_length
    if is_partial(answer):
        size = int(span[3]) if (span := _RANGE.fullmatch(answer.headers.get("Content-Range", ""))) else None
    return Version(etag if etag.strip('" ') and not etag.startswith("W/") else "", modified, size)


def is_partial(answer: ClientResponse) -> bool:
    """Some servers answer a range with 200."""
    return answer.status == 206 or "Content-Range" in answer.headers


def runs_to_the_end(answer: ClientResponse, start: int) -> bool:
    """Whether it is the range from `start` to the file's end."""
    span = _RANGE.fullmatch(answer.headers.get("Content-Range", ""))
    return bool(span and (int(span[1]), int(span[2]) + 1) == (start, int(span[3])))


def is_fresh(answer: ClientResponse, seconds: float = 1) -> bool:
    """Times are in seconds, and many an `ETag` is made of one, so a change within that second is hidden."""
    modified, now = (_time(answer, name) for name in ("Last-Modified", "Date"))
    return modified is not None and abs((now or time.time()) - modified) < seconds


def seconds_to_wait(answer: ClientResponse) -> float:
    if re.fullmatch(r"[0-9]{1,9}", asked := answer.headers.get("Retry-After", "")):
        return int(asked)
    return (_time(answer, "Retry-After") or 0) - (_time(answer, "Date") or time.time())


def is_a_page(answer: ClientResponse) -> bool:
    """Many a script labels its downloads so too, but offers them as attachments."""
    is_offered = answer.headers.get("Content-Disposition", "").lower().startswith("attachment")
    return answer.content_type in ("text/html", "application/xhtml+xml") and not is_offered


def is_markup(beginning: bytes) -> bool:
    return bool(_MARKUP.match(beginning[:4096]) or _TAG.search(beginning[:4096].partition(b"\0")[0]))


def is_a_listing(beginning: bytes) -> bool:
    return bool(_LISTING.match(beginning[:4096]))


def may_name_a_page(name: str) -> bool:
    return PurePosixPath(name).suffix.lower() in _OF_PAGES


def asks_to_sign_in(page: bytes) -> bool:
    """It has a form that is not for searching, is headed so, or sends a browser on."""
    return bool(_WAYS_TO_SIGN_IN.search(page.decode("latin-1")))


def names_such_a_page(name: str) -> bool:
    return PurePosixPath(name).suffix.lower() in _OF_PLAIN_PAGES or bool(re.search(_SIGN_IN, name.lower()))


def _validator(answer: ClientResponse, name: str) -> str:
    text = answer.headers.get(name, "")
    return text if text.isascii() and text.isprintable() and len(text) <= MAX_VALIDATOR_CHARACTERS else ""


def _time(answer: ClientResponse, name: str) -> float | None:
    with suppress(ValueError, OverflowError):
        return parsedate_to_datetime(answer.headers.get(name, "")).timestamp()
    return None
