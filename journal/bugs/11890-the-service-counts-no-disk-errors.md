# 11890: the service never gets its counts of disk errors, and passes for safe

State: fixed.

**Found by** independent testing of the fix of [10201](10201-failed-write-back.md), under systemd 257 in a virtual machine. `doctor` said `ok Safeguards`, and a job whose `O_DIRECT` write had failed succeeded with a wrong answer.

**Cause.** A unit's `+` does not take a command out of the mount namespace that `TemporaryFileSystem=` asks for, and each command has its own. So the mount for the counts went when `mount` exited. The guard asked whether that mount was there, and so took the unit for 0.6.0's. No test had run the unit under systemd.

**Fix.** The unit mounts and unmounts in systemd's own namespace, through `nsenter`. It tells the agent by a variable that there must be counts. On Linux 5.15 or newer, that agent and root's are unsafe without them, whatever the error. Root's had been only after E2BIG.

**Cost.** A host whose kernel is new enough but has no block trace events is unsafe.

**Tests.** The two about counts in `tests/host/test_safeguards.py`. They only read the unit. Booted under systemd 257, with a stand-in for the agent, it gave the counts. Other versions of systemd were not tried.
