from collections import Counter
from pathlib import Path

import pytest

from drills.scenario import DAY, Action, read_scenario
from drills.trace import Arrivals, Outage, Outages, outages
from tidepool.model.errors import TidepoolError

SCENARIOS = Path(__file__).parents[2] / "drills" / "scenarios"
FLEET = '[[campus]]\nname = "c"\nlab = [{ name = "a" }, { name = "b" }]\n'
JOB = '[[job]]\nname = "j"\nlength = ["1s"]\n'


@pytest.fixture(scope="module")
def reference():
    return read_scenario(SCENARIOS / "reference.toml")


@pytest.mark.parametrize("file", sorted(SCENARIOS.glob("*.toml")), ids=lambda file: file.stem)
def test_every_scenario_has_work_to_submit(file):
    scenario = read_scenario(file)
    assert Arrivals(scenario, seed=1).due(scenario.load.ramp, 0)


def test_the_reference_pool_has_its_stated_fleet(reference):
    sizes = [[lab.hosts for lab in campus.labs] for campus in reference.campuses]
    assert list(map(sum, sizes)) == [1400, 1000, 750, 500, 270, 80]
    assert [labs[:5] for labs in sizes[:2]] == [[300, 24, 40, 60, 100]] * 2
    assert sizes[-1] == [80]


def test_the_reference_pool_churns_at_its_stated_rates(reference):
    counts = Counter((outage.cause, outage.action) for outage in outages(reference, seed=1))
    assert counts["churn", Action.POWER_OFF] == pytest.approx(4000 * 7 * 24 / 21, rel=0.02)
    assert counts["churn", Action.PAUSE] == pytest.approx(4000 * 7, rel=0.02)
    assert counts["class-change", Action.POWER_OFF] == pytest.approx(7 * 9 * 4000 * 0.1 * 0.6, rel=0.1)
    assert counts["anchor-1", Action.POWER_OFF] == 7


def test_the_mix_has_its_stated_shares(reference):
    arrivals, jobs = Arrivals(reference, seed=1), Counter()
    for _ in range(40):
        for batch in arrivals.due(0, unfinished=0):
            jobs[batch.kind.name] += len(batch.tasks)
    shares = {name: count / jobs.total() for name, count in jobs.items()}
    assert shares == pytest.approx({"light": 0.45, "medium": 0.3, "heavy": 0.25}, abs=0.03)
    assert arrivals.due(0, unfinished=2000) == []


def test_a_seed_replays_and_another_differs():
    scenario = read_scenario(SCENARIOS / "baseline.toml")
    first, again, other = ((outages(scenario, s), Arrivals(scenario, s).due(0, 0)) for s in (1, 1, 2))
    assert first == again
    assert first[0] != other[0] and first[1] != other[1]


def test_surprises_add_to_the_base_and_hit_labs_that_are_on(reference):
    found = outages(read_scenario(SCENARIOS / "surprise.toml"), seed=3)
    assert [each for each in found if each.cause != "biggest-lab"] == outages(reference, seed=3)
    surprises = [each for each in found if each.cause == "biggest-lab"]
    assert [len(each.nodes) for each in surprises] == [300] * 21
    at_night = [each for each in surprises if not 8 * 3600 <= each.at % DAY < 18 * 3600 and each.at > DAY]
    assert {each.nodes[0] for each in at_night} == {"beacon-1-host1"}


def test_a_node_recovers_when_its_last_fault_ends_or_it_is_started():
    power, pause, start = (
        Outage(0, 9, action, ("h",), "h") for action in ("power_off", "pause", Action.START)
    )
    faults = Outages()
    faults.begin(power, power.nodes)
    faults.begin(pause, pause.nodes)
    faults.end(pause)
    assert faults.actions("h") == {Action.POWER_OFF}
    faults.begin(start, start.nodes)
    assert not faults.actions("h")


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        (JOB + "count = 1", "no fleet"),
        (FLEET + JOB, "needs `running`"),
        (FLEET + JOB + "cuont = 1", "line 7: unknown key"),
        (FLEET + JOB + 'count = 1\ncommand = ["true"]', "go together"),
        (
            FLEET + JOB + 'count = 1\n[[fault]]\nat = "1s"\naction = "kill"\ntarget = "x"',
            "no target is called x",
        ),
        ('extends = "bad.toml"', "extends itself"),
    ],
)
def test_a_bad_scenario_is_refused_with_the_reason(tmp_path, text, complaint):
    (tmp_path / "bad.toml").write_text(text)
    with pytest.raises(TidepoolError, match=complaint):
        read_scenario(tmp_path / "bad.toml")
