"""What the tests and drills should cover, and do not yet."""

from pathlib import Path

import pytest

TOP = Path(__file__).parent.parent


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 604: the cases that need a guest image")
def test_the_test_command_runs_the_cases_that_need_an_image():
    assert "TIDEPOOL_TEST_IMAGE" in (TOP / "scripts/test").read_text()
