"""Whatever keeps a link busy, a transfer of another size or priority still moves."""

import pytest

from tests.policy.test_policy_bandwidth import MB, Lab
from tidepool.policy.bandwidth import Priority


class BusyLab(Lab):
    """Has small restores, of which the next is always waiting."""

    def __init__(self, is_fixed):
        super().__init__()
        self.is_fixed, self.small = is_fixed, []
        for _ in range(3):
            self._add(0)

    def ended_before(self, done):
        for ended in range(100):
            if done():
                return ended
            self.small.sort(key=lambda flow: -flow.rate)
            self.end(self.small.pop(0))
            self._add(ended)
            assert self.link.granted <= self.link.budget
        pytest.fail("it starves")

    def _add(self, since):
        self.small.append(self.start(50, Priority.RESTORE, since, is_fixed=self.is_fixed))


@pytest.mark.parametrize("is_fixed", [True, False], ids=["inputs", "checkpoints"])
def test_a_large_input_goes_once_four_times_its_bytes_have_overtaken_it(is_fixed):
    lab = BusyLab(is_fixed)
    large = lab.start(500, Priority.RESTORE, is_fixed=True)
    assert 38 <= lab.ended_before(lambda: large.rate) <= 42
    assert large.rate >= 50 * MB, "it would crawl to its end, though the link might fall idle"


def test_saves_of_every_size_move_beside_a_stream_of_inputs():
    lab = BusyLab(is_fixed=True)
    saves = [lab.start(size) for size in (100, 1000, 10_000)]
    assert lab.ended_before(lambda: all(each.rate > MB for each in saves)) <= 2
