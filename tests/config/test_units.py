import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tidepool.model.errors import TidepoolError
from tidepool.model.units import (
    exact_size,
    format_duration,
    format_rate,
    format_size,
    parse_duration,
    parse_rate,
    parse_size,
)


@pytest.mark.parametrize("text", ["2GB", "2 gb", "2G", "2GiB", " 2gi ", "2048 MB", "2.0\u00a0GB"])
def test_every_spelling_of_two_gigabytes_is_the_same(text):
    assert parse_size(text) == 1 << 31


@pytest.mark.parametrize(
    ("text", "seconds"),
    [
        ("1.5h", 5400),
        ("1h30m", 5400),
        ("1y", 365 * 86400),
        ("1 hour 30 minutes", 5400),
        ("15 min", 900),
        ("250ms", 0.25),
        ("36:00:00", 129_600),
        ("1-12:00:01", 129_601),
        ("1 day, 2 hours and 1 min", 93_660),
    ],
)
def test_durations_are_read_as_typed(text, seconds):
    assert parse_duration(text) == seconds


@pytest.mark.parametrize(
    ("text", "rate"),
    [
        ("1Gbit", 125_000_000),
        ("100 Mbit/s", 12_500_000),
        ("10gbps", 1_250_000_000),
        ("100Mb/s", 12_500_000),
        ("100MB/s", 100 << 20),
        ("1MBps", 1 << 20),
    ],
)
def test_rates_tell_bits_from_bytes(text, rate):
    assert parse_rate(text) == rate


@pytest.mark.parametrize("parse", [parse_size, parse_duration, parse_rate])
def test_a_bare_number_is_refused_with_examples(parse):
    with pytest.raises(TidepoolError, match=r'has no unit.*"512'):
        parse("512")


@pytest.mark.parametrize(
    ("parse", "text"),
    [
        *((parse_size, text) for text in ["", "-1GB", "1,5GB", "2 Gbit", "1e3MB", "9" * 20 + "PB"]),
        *((parse_duration, text) for text in ["1h30", "soon", "-5m", "1:30", "infs"]),
        *((parse_rate, text) for text in ["1G", "100mb/s", "0Gbit", "1GB"]),
    ],
)
def test_what_is_ambiguous_or_absurd_is_refused(parse, text):
    with pytest.raises(TidepoolError):
        parse(text)


def test_amounts_are_shown_rounded():
    assert [format_size(size) for size in (0, 1536, (1 << 30) - 1)] == ["0 B", "1.5 KB", "1 GB"]
    assert [format_duration(s) for s in (0.25, 59.7, 5400, 3601, 90000)] == [
        "0.25s",
        "1m",
        "1h30m",
        "1h",
        "1d1h",
    ]
    assert format_rate(125_000_000) == "1 Gbit/s"


@settings(derandomize=True)
@given(st.integers(0, 1 << 40), st.integers(0, 22))
def test_an_exact_size_reads_back_unchanged(count, shift):
    assert parse_size(exact_size(count << shift)) == count << shift


@settings(derandomize=True)
@given(st.text("0123456789. ,-/kKMGTiBbitpsmhd", max_size=12) | st.text())
def test_any_text_gives_an_amount_or_a_refusal(text):
    for parse in (parse_size, parse_duration, parse_rate):
        try:
            assert 0 <= parse(text) <= 1 << 62
        except TidepoolError as error:
            assert error.message
