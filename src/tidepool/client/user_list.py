"""A list of users, as people keep one: a spreadsheet with headings, or just a name or an address a line."""

import re
import unicodedata
from collections.abc import Callable, Iterator
from email.utils import getaddresses
from pathlib import Path
from typing import TypeVar

from tidepool.client.table import TOTAL, find_header, records, text_of
from tidepool.model import limits
from tidepool.model.access import NewUser
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.units import parse_size

T = TypeVar("T")

# The first that a file has is taken, so a "Name" of Ada Lovelace gives way to her address.
NAME_HEADINGS = ("user", "username", "login", "email", "emailaddress", "mail", "mailaddress", "name")
GROUP_HEADINGS = ("group", "researchgroup", "groupname")
SHARES_HEADINGS = ("shares", "share")
QUOTA_HEADINGS = ("quota",)
_HEADINGS = (NAME_HEADINGS, GROUP_HEADINGS, SHARES_HEADINGS, QUOTA_HEADINGS)


def read_users(path: Path | str) -> tuple[list[NewUser], list[str]]:
    """Also gives the headings of the columns that it has left out. An empty cell changes nothing."""
    text = unicodedata.normalize("NFC", text_of(path))
    separator, start = find_header(text, path, lambda cells: sum(map(bool, _columns(cells))))
    header = next(
        (cells for line, cells in records(text, separator, path, strict=False) if line == start), []
    )
    columns = _columns(header)
    if columns[0]:
        rows = [(line, cells) for line, cells in records(text, separator, path) if line > start]
        found = _by_columns(path, rows, header, columns)
        left_out = [
            each.strip() for n, each in enumerate(header, start=1) if each.strip() and n not in columns
        ]
    else:
        found, left_out = _one_a_line(path, text), []
    users: dict[str, tuple[int, NewUser]] = {}
    for line, user in found:
        first, known = users.setdefault(user.name, (line, user))
        if known != user:
            raise _invalid(path, line, f"{user.name} is also on line {first}, with other settings.")
    if not users:
        raise TidepoolError(Code.INVALID, f"{path} names no users.")
    return [user for _, user in users.values()], left_out


def _columns(header: list[str]) -> list[int]:
    """For each of `_HEADINGS`, counted from 1, or else 0."""
    cells = [re.sub(r"[\W_]", "", cell.casefold()) for cell in header]
    return [next((cells.index(each) + 1 for each in known if each in cells), 0) for known in _HEADINGS]


def _by_columns(
    path: Path | str, rows: list[tuple[int, list[str]]], header: list[str], columns: list[int]
) -> Iterator[tuple[int, NewUser]]:
    wants_address = "mail" in header[columns[0] - 1].casefold()
    for line, cells in rows:
        if any(map(str.strip, cells[len(header) :])):
            raise _invalid(path, line, "it has more values than the header. Put quotes around each.")
        name, group, shares, quota = (cells[n - 1].strip() if 0 < n <= len(cells) else "" for n in columns)
        if _columns(cells) == columns:
            continue  # as where two sheets were joined
        if not name:
            raise _invalid(path, line, f"it has nothing under {header[columns[0] - 1].strip()[:80]!r}.")
        if TOTAL.fullmatch(name) or (wants_address and "@" not in name):
            raise _invalid(
                path, line, f"{name[:80]!r} is no user's {'address' if wants_address else 'name'}."
            )
        yield (
            line,
            NewUser(
                _read(path, line, _name, name),
                _read(path, line, limits.group_name, group) if group else None,
                _read(path, line, _shares, shares) if shares else None,
                _read(path, line, _quota, quota) if quota else None,
            ),
        )


def _one_a_line(path: Path | str, text: str) -> Iterator[tuple[int, NewUser]]:
    """Or many addresses on a line, as a mail program copies them. A word beside one might be its group."""
    for line, content in enumerate(text.splitlines(), start=1):
        content = content.strip(" \t\xa0,;")
        if content.strip('"') and not content.startswith("#"):
            names = [address for _, address in getaddresses([re.sub("[;\t]", ",", content)])]
            if "@" not in content or not all("@" in each for each in names):
                names = [content.strip('"')]
            for name in names:
                try:
                    yield line, NewUser(_name(name))
                except TidepoolError as error:
                    hint = "A table needs a heading called user or email."
                    raise _invalid(path, line, f"{error} {hint}") from None


def _name(text: str) -> str:
    if shown := re.fullmatch(r"[^<>@]*<([^<>]*)>", text):
        text = shown[1]
    return limits.user_name(text.removeprefix("mailto:"))


def _shares(text: str) -> int:
    if not (whole := re.fullmatch(r"([0-9]{1,9})([.,]00?)?", text)):
        raise TidepoolError(
            Code.INVALID, f"shares must be a whole number in plain digits, not {text[:40]!r}."
        )
    limits.check_range("shares", int(whole[1]), 1, limits.MAX_SHARES)
    return int(whole[1])


def _quota(text: str) -> int:
    limits.check_range("quota, in bytes,", size := parse_size(text), 0, limits.MAX_SIZE_BYTES)
    return size


def _read(path: Path | str, line: int, parse: Callable[[str], T], text: str) -> T:
    try:
        return parse(text)
    except TidepoolError as error:
        raise _invalid(path, line, error.message) from None


def _invalid(path: Path | str, line: int, problem: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, f"{path}, line {line}: {problem}")
