"""Which paths in a job's directory its `restart_files` name."""

import re
from collections.abc import Iterable

from tidepool.model.globs import plain

MAX_CHARACTERS = 255
MAX_STARS = 3  # each multiplies the time that a long path can take to match
_PARTS = re.compile(r"\*\*/|\*+|\?|\[!?+[^/][^\]/]*\]|.", re.DOTALL)


def pattern_of(globs: Iterable[str]) -> bytes:
    """A regular expression for whole relative paths.

    A glob without a slash names files in any folder. One that names a folder names all that is in it.
    """
    return b"|".join(_translate(glob).encode(errors="surrogateescape") for glob in globs)


def is_glob(text: str) -> bool:
    try:
        re.compile(pattern_of([text[:MAX_CHARACTERS]]))
    except (re.error, UnicodeError):
        return False
    stars = len(re.findall(r"\*+", text))
    return len(text) <= MAX_CHARACTERS and stars <= MAX_STARS and bool(text.strip("./"))


def _translate(glob: str) -> str:
    glob = plain(glob).rstrip("/")
    anywhere = "" if "/" in glob else "(?:.*/)?"
    return f"(?:{anywhere}{''.join(map(_part, _PARTS.findall(glob.removeprefix('./'))))}(?:/.*)?)"


def _part(part: str) -> str:
    if part == "**/":
        return "(?:.*/)?"
    if part.startswith("*"):
        return "[^/]*"
    if part == "?":
        return "[^/]"
    if len(part) > 2:
        members = re.escape(part[1:-1].removeprefix("!")).replace("\\-", "-")
        return f"[^/{members}]" if part[1] == "!" else f"[{members}]"
    return re.escape(part)
