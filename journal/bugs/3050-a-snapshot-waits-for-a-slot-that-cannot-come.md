# 3050: a snapshot waited for a slot that could not come

State: fixed. It cost only time.

**Found by** seed 70000019 of the fault simulation, with `--networks --snapshots --streams --crowd`.

**Cause.** A restore goes to another campus once it has waited as long as its copy would take to get there, since a slot may come free at home. It did so even if no host at home could resume its snapshot, which doubled the wait.

**Fix.** Such a job sets out at once. A suitable host that is only away or drained is still awaited as before.

**Test.** `tests/site/test_site_far_platforms.py`.
