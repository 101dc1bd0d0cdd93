"""How two runs of a job differ, as far as both went."""

from functools import partial
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from tidepool.local.check.runs import Run

LONGEST_LINE = 1 << 16  # a longer one is compared in pieces


class Lines(NamedTuple):
    """How far two streams agree."""

    alike: int
    size: int
    parting: tuple[bytes, bytes] | None  # the next line of each, if those differ


class Comparison(NamedTuple):
    stdout: Lines
    stderr: Lines
    both_ended: bool
    results: tuple[bytes, ...]  # those of the first run that the second lacks, or has otherwise
    extra: tuple[bytes, ...]  # those that only the second has


def compare(first: Run, second: Run) -> Comparison:
    ended = (first.outcome is not None, second.outcome is not None)
    ours, theirs = (first.results, second.results) if all(ended) else ({}, {})
    return Comparison(
        _compare_lines(first.stdout, second.stdout, ended),
        _compare_lines(first.stderr, second.stderr, ended),
        all(ended),
        tuple(path for path in ours if ours[path] != theirs.get(path)),
        tuple(path for path in theirs if path not in ours),
    )


def _compare_lines(first: Path, second: Path, ended: tuple[bool, bool]) -> Lines:
    count = size = 0
    with first.open("rb") as one, second.open("rb") as other:
        readers = (iter(partial(file.readline, LONGEST_LINE), b"") for file in (one, other))
        for ours, theirs in zip_longest(*readers, fillvalue=b""):
            if ours != theirs:
                cut_short = (not ended[0] and theirs.startswith(ours)) or (
                    not ended[1] and ours.startswith(theirs)
                )
                return Lines(count, size, None if cut_short else (ours, theirs))
            count, size = count + ours.endswith(b"\n"), size + len(ours)
    return Lines(count, size, None)
