"""`tail -f` of a file that goes back."""

import pytest

from tidepool.client.live import Follower
from tidepool.model.live import FilePart


class EndOfTheStory(Exception):
    pass


def followed(states, lines=None):
    """Each state is an epoch and the file's content, and lasts until it has been read a few times."""
    looks = iter([state for state in states for _ in range(6)])

    def call(route, query, job, patience):
        if (state := next(looks, None)) is None:
            raise EndOfTheStory
        epoch, content = state
        offset = query.offset
        if offset is None:
            offset = len(content) - len(b"".join(content.splitlines(True)[-query.lines :]))
        return FilePart(epoch, offset, content[offset : offset + 4096], len(content))

    parts = []
    with pytest.raises(EndOfTheStory):
        for part in Follower(call, None, "1", "log", lines, lambda note: None):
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
