"""A verdict says what the check did not reach."""

from unittest.mock import Mock

import pytest

from tidepool.local.check.runs import MOST_RESTORES
from tidepool.local.check.verdict import Answer, Verdict, with_later_stages


@pytest.mark.parametrize("restores", [MOST_RESTORES - 1, MOST_RESTORES])
def test_a_check_that_ran_out_of_restores_says_so(restores):
    later = Mock(restores=[None] * restores, declined="")
    verdict = with_later_stages(Verdict(Answer.RESUMES, []), later, is_late=False)
    assert ("untried" in "".join(verdict.lines)) == (restores == MOST_RESTORES)
    assert (verdict.answer is Answer.UNKNOWN) == (restores == MOST_RESTORES)
