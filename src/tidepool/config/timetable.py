"""The hours in which a host may be lent: periods such as "Mon-Fri 18:00-08:00" or "Sat,Sun"."""

import re
from collections.abc import Iterable
from datetime import datetime
from typing import NamedTuple

from tidepool.model.errors import Code, TidepoolError

_DAYS = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
_DAY_MINUTES = 24 * 60
_TIME = r"((?:[01]?[0-9]|2[0-3]):[0-5][0-9]|24:00)"
_PERIOD = re.compile(rf"([a-z][a-z,-]*)?(?:{_TIME}-{_TIME})?")


class _Period(NamedTuple):
    start: int  # minutes after Monday began
    length: int


class Timetable:
    """With no periods, every moment is in it. A period that passes midnight belongs to the day it begins."""

    def __init__(self, periods: Iterable[str]) -> None:
        self._periods = [period for text in periods for period in _parse(text)]

    def __contains__(self, moment: datetime) -> bool:
        minute = moment.weekday() * _DAY_MINUTES + moment.hour * 60 + moment.minute
        return not self._periods or any(
            (minute - start) % (7 * _DAY_MINUTES) < length for start, length in self._periods
        )


def checked_period(text: str) -> str:
    _parse(text)
    return text


def _parse(text: str) -> list[_Period]:
    match = _PERIOD.fullmatch("".join(text.lower().replace("\u2013", "-").split()))
    if not match or not match[0]:
        raise _refusal(text)
    start, end = (_minutes(time or "0:00") for time in (match[2], match[3]))
    try:
        days = [day for span in (match[1] or "mon-sun").split(",") for day in _days(span)]
    except ValueError:
        raise _refusal(text) from None
    return [_Period(day * _DAY_MINUTES + start, (end - start) % _DAY_MINUTES or _DAY_MINUTES) for day in days]


def _days(span: str) -> list[int]:
    first, dash, last = span.partition("-")
    start, end = _day(first), _day(last if dash else first)
    return [(start + step) % 7 for step in range((end - start) % 7 + 1)]


def _day(word: str) -> int:
    return [len(word) >= 3 and day.startswith(word) for day in _DAYS].index(True)


def _minutes(time: str) -> int:
    hours, minutes = time.split(":")
    return int(hours) * 60 + int(minutes)


def _refusal(text: str) -> TidepoolError:
    return TidepoolError(
        Code.INVALID,
        f'{text[:60]!r} is not a period such as "Mon-Fri 18:00-08:00", "Sat,Sun" or "22:00-06:00".',
    )
