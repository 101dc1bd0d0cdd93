"""`tidepool.guest` is imported by whatever Python a job brings."""

import ast
from pathlib import Path

import pytest

from tidepool import guest

WITHOUT_IDS = """
import _thread, threading, time
del _thread.get_native_id
from tidepool import guest
threading.Thread(target=threading.Event().wait, daemon=True).start()
print("before")
while True:
    guest.safe_point()
    time.sleep(0.01)
"""


async def test_it_offers_in_a_python_that_does_not_know_its_threads(start):
    job = await start(["python3", "-c", WITHOUT_IDS])
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("before\n")


def test_its_syntax_is_that_of_python_3_7():
    assert ast.parse(Path(guest.__file__).read_text(), feature_version=(3, 7)).body


def test_its_annotations_are_not_evaluated():
    assert isinstance(guest.save_in_background.__annotations__["write"], str)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 815: Python 3.6 has no such future")
def test_it_needs_nothing_of_python_3_7():
    assert "from __future__ import annotations" not in Path(guest.__file__).read_text()
