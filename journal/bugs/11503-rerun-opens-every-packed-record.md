# 11503: a rerun of a large array opened every packed record

State: fixed for jobs that saved nothing. It is [not yet bounded](../bounded-steps.md#not-yet-bounded) for the others.

**Found by** independent testing of load. `rerun --resume` of 150,000 cancelled jobs took a step of 2.5 s, and the controller gave the leader up. The benchmark of steps never ticked, so its records were never packed.

**Cause.** A rerun reads each job's limits, and a resume its checkpoint, several times over.

**Fix.** An array's volume says whether its jobs all have the same limits, and whether any may have a checkpoint. Only the volumes that could matter are opened.

| 100,000 packed jobs, s of CPU, one run | Before | After |
|---|--:|--:|
| `rerun` | 0.37 | 0.021 |
| `rerun --resume` | 1.8 | 0.046 |
| Asking for the checkpoints | 0.19 | 0.011 |

**Cost.** About 60 bytes a volume.

**Test.** `test_a_rerun_opens_only_the_volumes_whose_jobs_differ` in `tests/broker_core/test_core_many_reruns.py`.
