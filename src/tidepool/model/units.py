"""Sizes, durations and rates as people type them, and as we show them.

Sizes are binary, so `2GB` is `2GiB`. Link rates in bits are decimal, as on a switch's label.
"""

import re
from fractions import Fraction

from tidepool.model.errors import Code, TidepoolError

_AMOUNT = r"([0-9]{1,20}(?:\.[0-9]{1,20})?|\.[0-9]{1,20})\s*"
_LARGEST = 1 << 62  # fits the 64-bit integers of every format that we write

_PREFIXES = ("", "K", "M", "G", "T", "P")
_BYTES = {
    (prefix + ending).lower(): 1024**power
    for power, prefix in enumerate(_PREFIXES)
    for ending in (("", "B", "i", "iB") if prefix else ("B",))
} | {
    prefix + ending: 1024**power
    for power, prefix in enumerate(("", "kilo", "mega", "giga", "tera"))
    for ending in ("byte", "bytes")
}
_BITS = {prefix.lower(): 1000**power for power, prefix in enumerate(_PREFIXES)}
_SECONDS = {
    name: seconds
    for names, seconds in (
        ("ms", Fraction(1, 1000)),
        ("s sec secs second seconds", Fraction(1)),
        ("m min mins minute minutes", Fraction(60)),
        ("h hr hrs hour hours", Fraction(3600)),
        ("d day days", Fraction(86400)),
        ("w week weeks", Fraction(7 * 86400)),
        ("y year years", Fraction(365 * 86400)),
    )
    for name in names.split()
}


def parse_size(text: str) -> int:
    """Bytes, from `2GB`, `2 gb`, `2G` or `1.5GiB`."""
    match = re.fullmatch(_AMOUNT + "([a-z]+)", text.strip().lower())
    if not match or match[2] not in _BYTES:
        raise _refusal(text, "size", "MB", "GB")
    return int(_bounded(Fraction(match[1]) * _BYTES[match[2]], text))


def parse_duration(text: str) -> float:
    """Seconds, from `90s`, `15 min`, `1.5h`, `1h30m`, `1 day, 2 hours`, `36:00:00` or `1-12:00:00`.

    `1:30` is refused, because it could mean minutes or hours.
    """
    part = _AMOUNT + r"([a-z]+)\s*"
    typed = re.sub(r"(?<=[a-z])(?:,? and |, ?)(?=[0-9])", " ", text.strip().lower())
    if clock := re.fullmatch("(?:([0-9]+)-)?([0-9]+):([0-5][0-9]):([0-5][0-9])", typed):
        typed = "{}d{}h{}m{}s".format(*clock.groups("0"))
    parts = re.findall(part, typed) if re.fullmatch(f"(?:{part})+", typed) else []
    if not parts or any(unit not in _SECONDS for _, unit in parts):
        raise _refusal(text, "duration", "s", "m", "h")
    return float(_bounded(sum((Fraction(n) * _SECONDS[unit] for n, unit in parts), Fraction()), text))


def parse_rate(text: str) -> int:
    """Bytes a second, from `1Gbit`, `100 Mbit/s`, `10Gbps` or `12MB/s`.

    `100mb/s` and `1G` are refused, because they could mean bits or bytes.
    """
    typed = text.strip()
    bits = re.fullmatch(_AMOUNT + "([kKmMgGtT]?)((?i:bits?(?:/s)?)|bps|BPS|(?<=[KMGT])b/s)", typed)
    octets = re.fullmatch(_AMOUNT + "([kKmMgGtT]?i?B)(?:/s|ps)", typed)
    if bits:
        rate = Fraction(bits[1]) * _BITS[bits[2].lower()] / 8
    elif octets and octets[2].lower() in _BYTES:
        rate = Fraction(octets[1]) * _BYTES[octets[2].lower()]
    else:
        raise _refusal(text, "rate", "Mbit", "Gbit", "MB/s")
    if rate < 1:
        raise TidepoolError(Code.INVALID, f"{text!r} is too slow for a link. Write a rate such as 100Mbit.")
    return int(_bounded(rate, text))


def format_size(size: float) -> str:
    """Rounded for people, such as `1.5 GB`."""
    return _scaled(size, 1024, "B")


def format_rate(bytes_a_second: float) -> str:
    return _scaled(bytes_a_second * 8, 1000, "bit/s")


def format_duration(seconds: float) -> str:
    """Rounded for people to the two largest units, such as `1h30m`."""
    if seconds < 10:
        return f"{round(seconds, 1 if seconds >= 1 else 3):g}s"
    left = round(seconds)
    parts: list[str] = []
    for unit, length in (("d", 86400), ("h", 3600), ("m", 60), ("s", 1)):
        count, left = divmod(left, length)
        if count or parts:
            parts.append(f"{count}{unit}" if count else "")
    return "".join(parts[:2])


def exact_size(size: int) -> str:
    """The shortest spelling that `parse_size` reads back unchanged."""
    power = max(power for power in range(len(_PREFIXES)) if size % 1024**power == 0) if size else 0
    return f"{size // 1024**power}{_PREFIXES[power]}B"


def _scaled(amount: float, step: int, unit: str) -> str:
    power = 0
    while round(amount, 1) >= step and power < len(_PREFIXES) - 1:
        amount, power = amount / step, power + 1
    return f"{round(amount, 1):g} {_PREFIXES[power]}{unit}"


def _bounded(amount: Fraction, text: str) -> Fraction:
    if amount > _LARGEST:
        raise TidepoolError(Code.INVALID, f"{text!r} is too large.")
    return amount


def _refusal(text: str, kind: str, *units: str) -> TidepoolError:
    bare = re.fullmatch(_AMOUNT, text.strip())
    examples = " or ".join(f'"{bare[1] if bare else 2}{unit}"' for unit in units)
    problem = "has no unit" if bare else f"is not a {kind}"
    return TidepoolError(Code.INVALID, f"{text[:60]!r} {problem}. Write a {kind} such as {examples}.")


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
