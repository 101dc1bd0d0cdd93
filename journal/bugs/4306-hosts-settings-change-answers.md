# 4306: a host's own settings changed answers

State: fixed.

**Found by.** Independent testing of software and data.

**How it showed.** Under an agent with `ulimit -f`, a step was killed and the job succeeded with a cut file. On a `noexec` disk the search
of `PATH` ran the program of the host.

**Cause.** Jobs inherited the agent's limits and umask, and nothing looked at the disk's flags.

**Fix.** Process 1 lifts the soft limits on file size, CPU time, address space and data, and sets the umask to 022. A host with such a hard
limit, or a noexec folder, takes no jobs and says why. It still holds copies.

**Cost.** Those hosts run nothing until they are mended.

**Test.** `tests/runtime/test_hosts_settings.py`.
