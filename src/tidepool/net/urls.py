"""Addresses of files on the web, in the one form that is both checked and fetched."""

import re
from typing import NamedTuple
from urllib.parse import quote, unquote, unquote_to_bytes, urlsplit

from tidepool.model.data import MAX_URL_CHARACTERS
from tidepool.model.errors import Code, TidepoolError

_PORTS = {"http": 80, "https": 443}
_HOST = re.compile(r"[a-z0-9_-]+(\.[a-z0-9_-]+)*|\[[0-9a-f:.]+\]")
_AS_GIVEN = "%/?:@!$&'()*+,;=[]"
_HIDDEN_PARENT = re.compile(r"(^|[/\\])\.\.[. ]*($|[/\\;\0?#])")
_SIGNATURE = re.compile(
    r"x-amz-(algorithm|credential|date|expires|security-token|signature|signedheaders)=", re.IGNORECASE
)


class Url(NamedTuple):
    site: str  # the scheme, the host, and the port unless it is the usual one
    path: str
    query: str  # which may be a secret

    def __repr__(self) -> str:
        return f"{self.site}{self.path}"[:300]

    @property
    def name(self) -> str:
        return unquote(self.path.rpartition("/")[2])

    @property
    def whole(self) -> str:
        return f"{self.site}{self.path}" + f"?{self.query}" * bool(self.query)

    @property
    def as_prefix(self) -> str:
        """It ends with a slash, so it starts with another's only if their hosts and whole segments agree."""
        segments = (quote(unquote_to_bytes(each), safe="") for each in self.path.split("/"))
        return self.site + "/".join(segments).removesuffix("/") + "/"

    @property
    def unsigned(self) -> str:
        """The same for every signature of one object in S3. Any other part of a query may choose a file."""
        kept = (each for each in self.query.split("&") if not _SIGNATURE.match(each))
        return self._replace(query="&".join(kept)).whole


def parse_url(text: str) -> Url:
    if len(text) > MAX_URL_CHARACTERS or not text.isprintable():
        raise bad_address(text, f"it must be at most {MAX_URL_CHARACTERS:,} printable characters")
    try:
        parts = urlsplit(text)
        name, port = (parts.hostname or "").encode("idna").decode().removesuffix("."), parts.port
    except ValueError:
        raise bad_address(text, "its host or port is malformed") from None
    host = f"[{name}]" if ":" in name else name
    if parts.scheme not in _PORTS:
        raise bad_address(text, "it must start with http://, https:// or s3://")
    if "@" in parts.netloc:
        raise bad_address(text, "the pool takes no user name or password. Use a signed address")
    if not _HOST.fullmatch(host):
        raise bad_address(text, "it must name one host")
    path = quote(_without_dot_segments(parts.path), safe=_AS_GIVEN)
    if _HIDDEN_PARENT.search(unquote(unquote(unquote(path)))):
        raise bad_address(text, "some servers would read part of its path as `..`")
    site = f"{parts.scheme}://{host}" + f":{port}" * (port not in (None, _PORTS[parts.scheme]))
    return Url(site, path, quote(parts.query, safe=_AS_GIVEN))


def check_private_way(text: str) -> None:
    """Nobody on the way could read or change what is said there."""
    if not re.fullmatch(r"https://.*|http://(localhost|127(\.\d+){3}|\[::1\])(:\d+)?", parse_url(text).site):
        raise bad_address(text, "it must start with https://")


def bad_address(text: str, why: str) -> TidepoolError:
    shown = re.sub(r"//[^/]*@", "//", text).partition("?")[0][:200]
    return TidepoolError(Code.INVALID, f"The address {shown!r} cannot be used: {why}.")


def _without_dot_segments(path: str) -> str:
    kept: list[str] = []
    for segment in (segments := path.split("/")[1:]):
        if segment == "..":
            del kept[-1:]
        elif segment != ".":
            kept.append(segment)
    return "/" + "/".join(kept + [""] * (segments[-1:] in (["."], [".."])))
