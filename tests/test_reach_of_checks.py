"""What the tests and drills should cover, and do not yet."""

from pathlib import Path

import pytest

TOP = Path(__file__).parent.parent


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 604: the cases that need a guest image")
def test_the_test_command_runs_the_cases_that_need_an_image():
    assert "TIDEPOOL_TEST_IMAGE" in (TOP / "scripts/test").read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 606: no stored pool of the latest formats")
def test_a_pool_with_a_vaults_log_and_cold_files_is_among_the_fixtures():
    assert list((TOP / "tests/fixtures").glob("pool-f0639de*"))
