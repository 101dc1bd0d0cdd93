"""`tidepool.guest` is imported by whatever Python a job brings."""

import ast
from pathlib import Path

import pytest

from tidepool import guest

OLD = pytest.mark.xfail(strict=True, raises=SyntaxError, reason="bug 815: Python 3.7")


@pytest.mark.parametrize("minor", [8, pytest.param(7, marks=OLD)])
def test_its_syntax_is_that_of_older_pythons(minor):
    assert ast.parse(Path(guest.__file__).read_text(), feature_version=(3, minor)).body


def test_its_annotations_are_not_evaluated():
    assert isinstance(guest.save_in_background.__annotations__["write"], str)
