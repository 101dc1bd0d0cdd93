# 11825: a 65th agent counted no disk errors, and passed for safe

State: fixed.

**Found by** the tests of [10201](10201-failed-write-back.md), beside many local pools.

**Cause.** A trace event takes 64 programs, and each agent attached its own. The next one only logged that.

**Fix.** An agent pins the programs and the table that another has loaded, which last until the last of them has gone. One that still finds no room is unsafe, and so is a service whose unit asked for the counts and got none.

**Rejected, on paper.** To call every agent without counts unsafe would bench each service of 0.6.0 at its upgrade, until its unit is written anew. That stays in the known issues, with root's agent before Linux 5.15.

**Cost.** Root's agent asks for the counts as it starts, and not at its first job.

**Tests.** `test_any_number_of_agents_count` in `tests/runtime/test_failing_disks.py`, and `tests/host/test_safeguards.py`, where the refusal is played.
