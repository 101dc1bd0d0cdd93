# The baseline

Later versions are measured against commit `69d578e`, tagged `baseline`: the first on which the main job works end to end with
every known wrong answer mended. The runner uses only the public commands, so it can drive that commit from any later one:

```sh
python -m drills.run drills/scenarios/baseline.toml --seed 7 --tidepool PATH_TO_THE_BASELINE_COMMAND
```

One real run, with capped links, on a 32-core AMD EPYC VM whose load was about 25 from other work. 60 hosts in 6 labs on 2 campuses
ran 30 jobs with 32 to 64 MB of state, through steady churn, a lab's power-off and 40 s pauses.

| Measure | Result |
|---|---|
| Jobs finished with the right output and results | 30 of 30, after 478 saves and 15 restores |
| Lost time: mean; median job; worst job | 4.25%; 1.86%; 19.5% |
| Goodput, with half the slots wanted | 43.7% |
| Bytes across uplinks for each kept job hour | 342 MB |
| Stranded restores | 0 |
| Silent host to running again: median; worst | 2.8 to 3.0 s by kind of fault; 3.35 s |
| Busiest link in any 10 s | 91% of its budget |

The jobs last minutes, so 3 s of detection and a 40 s pause weigh far more here than on a job of hours. The first run of this drill,
at `f9c367a` with seed 1 on a saturated machine, lost 6.9% and took an uplink to 110% of its budget.
[simulator-against-real-runs.md](simulator-against-real-runs.md) has repeated runs on a quiet machine.

## For 0.5.0

Work towards 0.5.0 is measured against `e6ae0a1`, which is 0.4.0. It protects only programs that save themselves, so a comparison
gives it a program that offers safe points, where the later version gets the same program unchanged.
