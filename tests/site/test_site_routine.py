"""The reports of an ordinary save that get no look."""

from collections import Counter

import pytest
from msgspec.structs import replace

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tests.site.test_site_futile_work import north
from tidepool.model.host_messages import Phase
from tidepool.site import campus
from tidepool.site.copies.routine import settles_quietly


def test_a_look_would_have_done_nothing(monkeypatch):
    def look_all_the_same(transfers, job, host, before, report):
        if is_quiet := settles_quietly(transfers, job, host, before, report):
            core = north(pool)
            if job not in core.state.dirty:
                said = len(core.state.to_hosts), len(core.state.to_broker)
                core._reconcile(job)
                seen[
                    bool(report.instance), said == (len(core.state.to_hosts), len(core.state.to_broker))
                ] += 1
        return is_quiet

    pool, seen = Pool(grid("north", 4, 3)), Counter()
    array = pool.submit(array=6)
    monkeypatch.setattr(campus, "settles_quietly", look_all_the_same)
    pool.run(60)
    pool.holders(f"{array}.0")[0].kill()
    pool.run(60)
    assert set(seen) == {(True, True), (False, True)} and min(seen.values()) > 20


@pytest.mark.parametrize("news", [{"trouble": "no room"}, {"phase": Phase.FINISHING}, {"is_extra": True}])
def test_an_acknowledgement_with_other_news_gets_its_look(news, monkeypatch):
    def add_news(transfers, job, host, before, report):
        if (is_quiet := settles_quietly(transfers, job, host, before, report)) and report.instance:
            changed = replace(report, instance=replace(report.instance, **news))
            answers.append(settles_quietly(transfers, job, host, before, changed))
        return is_quiet

    pool, answers = Pool(), []
    monkeypatch.setattr(campus, "settles_quietly", add_news)
    pool.until_saved(pool.saved_job())
    pool.run(1)
    assert answers and not any(answers)
