# 2631: a composed job never ended

State: open. Seen once, in 300 jobs.

**Found by** [drills.composed](../unchanged-programs.md#again-on-the-last-engine) at 13289b3c, on three cores. Seed 2124 runs three spawned workers for 9 s, behind `sed`, and its hosts were killed or paused up to three times.
It was still `running`, with no reason in `status`, when no job had ended for 240 s.

**Cause.** Not known. The drill removes its pool, and no second run has been made. The shim's [new way to start programs](../snapshot-identity.md#starting-without-tracing) is not ruled out.

**Next.** Run that recipe many times, and read `/proc/PID/task/*/syscall` of a job that stays.
