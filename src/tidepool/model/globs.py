"""Reads the brackets of a glob as a job's shell does."""

import re

_CLASSES = {
    "[:digit:]": "0-9",
    "[:xdigit:]": "0-9A-Fa-f",
    "[:upper:]": "A-Z",
    "[:lower:]": "a-z",
    "[:alpha:]": "A-Za-z",
    "[:alnum:]": "0-9A-Za-z",
}
_CLASS = "|".join(map(re.escape, _CLASSES))
_BRACKETS = re.compile(rf"\[([!^]?+)((?>{_CLASS}|[^/])(?:{_CLASS}|[^\]/])*+)\]")


def plain(glob: str) -> str:
    """With `[!` for `[^`, and ranges for the classes of letters and digits, which `fnmatch` lacks."""

    def rewritten(brackets: re.Match[str]) -> str:
        members = re.sub(_CLASS, lambda name: _CLASSES[name[0]], brackets[2])
        return f"[!{members}]" if brackets[1] else f"[{members}]"

    return _BRACKETS.sub(rewritten, glob)


def literal(text: str) -> str:
    """The glob that matches only that text."""
    return re.sub(r"[*?[]", r"[\g<0>]", text)
