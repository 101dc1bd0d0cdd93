# 1145: the manual said that two brokers need no etcd

State: fixed, in the manual.

**Found by** independent testing of the operator's tools: `broker join` refused a second broker without etcd.

**Cause.** The table in docs/deploy.md was wrong. Only etcd can lead from a mirror, so a second broker needs it to take over from the first. `broker join`, `broker run`, `local up` and `doctor` all ask for it, and the first three did in 0.3.0.

**Fix.** The table says so. Letting such a broker in was weighed, and not built: its pool could not get over the loss of the first disk as it stands, and a third broker would count on a member that cannot start.

**Cost.** None.

**Test.** None is new, as no code changed.
