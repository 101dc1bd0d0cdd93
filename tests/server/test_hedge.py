"""Asking several members, each of which does as the test says."""

import asyncio

import pytest

from tidepool.broker.ledger.hedge import Unanswered, first_answer


class Members:
    """Those beyond the list hang."""

    def __init__(self, *ways):
        self.ways, self.asked, self.open = ways, [], set()

    async def __call__(self, number):
        self.asked.append(number)
        self.open.add(number)
        try:
            await (self.ways[number] if number < len(self.ways) else hang)()
            return number
        finally:
            self.open.remove(number)

    async def are_left_alone(self):
        asked = list(self.asked)
        await asyncio.sleep(0.1)
        return not self.open and self.asked == asked


async def answer():
    pass


async def hang():
    await asyncio.Event().wait()


async def refuse():
    raise Unanswered("refused")


@pytest.mark.parametrize("before", [(), (hang,), (refuse,), (hang, refuse, hang), (refuse, hang, refuse)])
async def test_the_first_to_answer_is_heard_and_the_rest_are_dropped(before):
    members = Members(*before, answer)
    assert await first_answer(members, 0.01, 60) == len(before)
    assert await members.are_left_alone()
    assert not asyncio.current_task().cancelling()


@pytest.mark.parametrize("slow", [0, 1])
async def test_a_slow_member_is_not_cut_short(slow):
    async def outlast_two_more():
        while len(members.asked) < slow + 3:
            await asyncio.sleep(0.005)

    members = Members(*[hang] * slow, outlast_two_more)
    assert await first_answer(members, 0.01, 60) == slow
    assert await members.are_left_alone()


@pytest.mark.parametrize(("ways", "words"), [((), "no member"), ((refuse,), "refused")])
async def test_patience_runs_out(ways, words):
    members = Members(*ways)
    with pytest.raises(Unanswered, match=words):
        await first_answer(members, 0.01, 0.1)
    assert await members.are_left_alone()


@pytest.mark.parametrize("begun", [1, 3])
async def test_a_caller_that_is_cancelled_leaves_nothing_open(begun):
    members = Members()
    asking = asyncio.create_task(first_answer(members, 0.01, 60))
    while len(members.asked) < begun:
        await asyncio.sleep(0)
    asking.cancel()
    with pytest.raises(asyncio.CancelledError):
        await asking
    assert await members.are_left_alone()
