# 7100: A job's groups changed at a restore

State: fixed.

**Found by** independent testing of snapshots, which saw it once. `id -G` gave another answer.

**Cause.** An agent that is not root cannot drop its supplementary groups. The job saw each as 65534, and the next agent may have more or none.

**Fix.** Under snapshots `getgroups` finds none, as it always did under root's agents. Rights to files are unchanged, and `/proc/self/status` still lists them. A job that 0.5.0 saved can see one last change.

**Test.** `test_a_jobs_groups_do_not_follow_its_agents` in `tests/snapshot/test_unlike_hosts.py`.
