"""python -m experiments.policies DESIGN SCENARIO.toml [the simulator's options]"""

import sys

from drills.simulator.__main__ import main
from experiments.policies import growing_deltas, queues, switches

DESIGNS = {
    "current-spares": queues.current_spares,
    "fill-thin-campus": queues.fill_thin_campus,
    "growing-deltas": growing_deltas.growing_deltas,
    "no-trials": switches.no_trials,
    "spare-slots": switches.spare_slots,
    "whole-route": switches.whole_route,
}

if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in DESIGNS:
        sys.exit(f"Name a design first: {', '.join(DESIGNS)}.")
    DESIGNS[sys.argv[1]]()
    main(sys.argv[2:])
