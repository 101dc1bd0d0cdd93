"""`tail -f` of a file that goes back."""

from contextlib import nullcontext
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import pytest

from tidepool.client.live import Follower
from tidepool.model import routes
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.live import FilePart, Folder, FolderEntry
from tidepool.model.spec import JobSpec


class EndOfTheStory(Exception):
    pass


def followed(states, lines=None, result=None, notes=None):
    """Each state is an epoch and the file's content, and lasts until it has been read a few times.

    It may add the file's identity, and then the content of the earlier file under another name.
    """
    looks, now = (
        iter([(*state, "", b"")[:4] if state[2:] == () else state for state in states for _ in range(12)]),
        [],
    )

    def call(route, query, job, patience=None):
        if route is routes.FOLDER:
            return Folder(1, (FolderEntry("log.1", "file", len(now[3]), 0),))
        if route is routes.SPEC:
            return JobSpec(("true",))
        if route is routes.STATUS:
            return SimpleNamespace(is_over=True)
        if query.path == "log.1":
            return FilePart(1, query.offset, now[3][query.offset :], len(now[3]), identity="old")
        now[:] = next(looks, ())
        if not now:
            raise EndOfTheStory if result is None else TidepoolError(Code.CONFLICT, "", Subcode.NOT_RUNNING)
        epoch, content, identity, _ = now
        if content is None:
            raise TidepoolError(Code.NOT_FOUND, "", Subcode.NO_FILE)
        offset = query.offset
        if offset is None:
            offset = len(content) - len(b"".join(content.splitlines(True)[-query.lines :]))
        data = content[offset : offset + 4096]
        return FilePart(epoch, offset, data, len(content), identity=identity, change=str(hash(content)))

    def request(_, path):
        offset = int(parse_qs(urlsplit(path).query)["offset"][0])
        return SimpleNamespace(headers={routes.SIZE_HEADER: len(result)}, body=result[offset:])

    parts, note = [], (notes if notes is not None else []).append
    with pytest.raises(EndOfTheStory) if result is None else nullcontext():
        for part in Follower(call, SimpleNamespace(request=request), "1", "log", lines, note):
            parts.append(part)
    return b"".join(parts)


LONG = b"".join(b"%d\n" % n for n in range(2000))


@pytest.mark.parametrize(
    ("states", "lines", "shown"),
    [
        ([(1, b"a\nb\nc"), (2, b"a\n"), (2, b"a\nb\n"), (2, b"a\nb\nc\nd\n")], None, b"a\nb\nc\nd\n"),
        ([(1, b"a\nb 1\nc"), (2, b"a\nb 2\nc\n")], None, b"a\nb 1\nc\nb 2\nc\n"),
        ([(1, b"x\n" + LONG), (2, b"y\n" + LONG)], None, b"x\n" + LONG + b"y\n" + LONG),
        ([(1, b"step 1\n"), (1, b""), (1, b"step 2\n")], None, b"step 1\nstep 2\n"),
        ([(1, LONG), (1, b"a\nb\nc\n")], 1, b"1999\na\nb\nc\n"),
        ([(1, LONG), (2, LONG[:10]), (2, LONG[:12])], 1, b"1999\n4\n5\n"),
    ],
    ids=["redone", "redone otherwise", "differs early", "rewritten", "rotated", "back before the start"],
)
def test_no_new_line_is_missed_and_none_that_is_written_again_is_repeated(states, lines, shown):
    assert followed(states, lines) == shown


LONGER = b"".join(b"%d\n" % n for n in range(5000))


def test_lines_from_beyond_a_restores_end_are_not_shown_twice():
    states = [(1, LONG[:20]), (2, LONG[:10]), (2, LONG[:18]), (2, LONG[:26])]
    assert followed(states, 2).split() == [b"%d" % n for n in (8, 9, 3, 4, 5, 6, 7, 10, 11)]
    assert followed([states[0], (2, LONG[:10]), (2, LONG[:26])], 2).split()[-4:] == [b"6", b"7", b"10", b"11"]


def test_lines_that_a_restored_job_writes_otherwise_are_all_shown():
    assert followed([(1, b"a 1\nb 1\n"), (2, b"a 10\nb 10\nc 10\nd 10\n")], 1).endswith(b"b 10\nc 10\nd 10\n")


def test_all_of_a_file_that_appears_is_shown(monkeypatch):
    monkeypatch.setattr("tidepool.client.live.POLL_SECONDS", 0)
    assert followed([(1, None), (1, LONG)], 1) == LONG


@pytest.mark.parametrize("rest", [LONG[:290], LONGER], ids=["small", "large"])
def test_a_change_at_the_top_of_a_file_is_seen(rest):
    assert followed([(1, b"1\n" + rest), (1, b"2\n" + rest)]) == b"1\n" + rest + b"2\n" + rest


def test_a_rotated_log_is_read_to_its_end():
    shown = followed([(1, b"a\n", "old", b""), (1, b"c\n", "new", b"a\nb\n")], notes=(notes := []))
    assert shown == b"a\nb\nc\n" and "may be missing" in notes[0]


@pytest.mark.parametrize("result", [b"summary\n", b"", LONG + b"end\n"], ids=["replaced", "emptied", "grown"])
@pytest.mark.parametrize("lines", [None, 1])
def test_the_end_comes_from_the_results(result, lines):
    assert followed([(1, LONG)], lines, result) == (b"1999\n" if lines else LONG) + result.removeprefix(LONG)


def test_a_change_at_the_top_of_a_large_file_that_also_grows_is_seen():
    assert b"new\n" in followed([(1, b"old\n" + LONGER), (1, b"new\n" + LONGER + b"more\n")])


def test_a_restore_to_before_a_rotation_repeats_no_line():
    states = [(1, b"a\nb\n", "old", b""), (1, b"c\n", "new", b"a\nb\n"), (2, b"a\nb\n", "restored", b"")]
    assert followed(states) == b"a\nb\nc\n"


@pytest.mark.parametrize("lines", [None, 1])
@pytest.mark.parametrize("header", [b"", b"name\n"])
def test_nor_do_the_rotations_that_the_job_then_makes_again(header, lines):
    a, b, c, d = (header + each for each in (b"a\nb\n", b"c\nd\n", b"e\n", b"e\nf\n"))
    first = [(1, a, "old", b""), (1, b, "2", a + b"late\n"), (1, c, "3", b"")]
    again = [(2, a, "4", b""), (2, a + b"late\n", "4", b""), (2, b, "5", b""), (2, d, "6", b"")]
    assert followed(first + again, lines) == followed(first, lines) + b"f\n"


def test_a_log_that_goes_otherwise_after_such_a_restore_is_shown_from_there():
    states = [(1, b"a\nb\n"), (1, b"c\n"), (2, b"a\n"), (2, b"a\nB\n"), (2, b"C\n"), (2, b"a\n")]
    assert followed(states) == b"a\nb\nc\nB\nC\na\n"


def test_a_restore_to_before_what_is_remembered_joins_no_two_lines(monkeypatch):
    monkeypatch.setattr("tidepool.client.live.REMEMBERED_BYTES", 1003)
    shown = followed([(1, LONG), (2, LONG[:10]), (2, LONG), (2, LONG + b"2000\n")])
    assert set(shown.split()) == {*LONG.split(), b"2000"} and shown.endswith(b"\n2000\n")
