"""python -m experiments.common_cpu.gain VARIANT POLICY SEED FIRST_HOUR HOURS CLASSES...: simulated lost time.

CLASSES is `apart` as in the scenario, `nested` if each has all that those before it have, or `common`.
To run it compiled, give `drills.simulator.compile` the option `--leave lending`.
"""

import sys
from unittest.mock import patch

from msgspec.structs import replace

from drills.simulator import lending
from drills.simulator.baselines.plans import plan_for
from drills.simulator.costs import Costs
from drills.simulator.figures import figures
from drills.simulator.slices import LONG_WARM_UP_HOURS, Slice, play_slice
from drills.simulator.sweep import TIDEPOOL, scenario_of
from tidepool.model.platforms import Cpu
from tidepool.policy.tuning import Tuning


def nested(_: bytes, name: str) -> Cpu:
    """The baselines compare classes by name, so this is for Tidepool alone."""
    return Cpu(bytes([(1 << int(name.split()[1])) - 1]), "alike")


def run(variant: str, policy: str, seed: int, first: int, hours: int, classes: str) -> str:
    scenario = scenario_of(variant, first + hours)
    if classes == "common":
        scenario = replace(scenario, hosts=replace(scenario.hosts, cpu_classes=(1.0,)))
    settings = Tuning() if policy == TIDEPOOL else plan_for(policy, variant)
    with patch.object(lending, "Cpu", nested if classes == "nested" else Cpu):
        books = play_slice(Slice(scenario, seed, settings, Costs(), first, first + hours, LONG_WARM_UP_HOURS))
    assert books
    found = figures(books, scenario, drained=False)
    parts = (f"{part} {lost:.2f}" for part, lost in found["lost_percent_by_part"].items() if lost >= 0.05)
    return f"{found['lost_percent']:.2f}%: {', '.join(parts)}"


if __name__ == "__main__":
    variant, policy, *numbers = sys.argv[1:6]
    for classes in sys.argv[6:]:
        print(*sys.argv[1:6], classes, run(variant, policy, *map(int, numbers), classes), flush=True)
