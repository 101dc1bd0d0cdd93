# 780: a job that ignored SIGCHLD was taken for the owner's work

State: fixed, but for an ordinary user's agent on a kernel that gives it no counter.

**Found by.** Independent testing of an operator's desktop. The agent killed every job on an idle machine after 15 s, as "busy with other
work", and the job went on to do the same on the next.

**Cause.** Our share of the CPU was the sum of the living processes' counts, with those of the children that they had collected. The kernel
adds nothing for a child that is reaped automatically.

**Fix.** The service takes its cgroup's count, which misses nothing. Another agent looks whether any of its jobs' processes ignores SIGCHLD.
While one does, only time at an ordinary priority counts as the owner's, since a job has none of that.

**Cost.** Meanwhile such an agent does not give way to an owner's work that is niced, or mostly in the kernel. The jobs still have the lowest priority.

**Test.** `tests/host/test_host_owners.py`. The case that showed it was run again on an emulated desktop with the service, and the job succeeded.

**Still open.** procfs does not show `SA_NOCLDWAIT`, so an agent without a cgroup still misjudges a job that uses it.

## In 0.5.0

An ordinary user's agent [takes no jobs](../safe-hosts.md) unless the administrator allows it. What is open above is left to those that are allowed, and to root's agents outside the service.

## After 0.5.0

**Fix.** A child that is collected adds page faults to its parent's count. So a parent whose child has gone without that is treated like one that ignores SIGCHLD (`host/lending/lost_counts.py`).

**Test.** `test_nor_are_those_of_a_job_that_sets_sa_nocldwait`, whose job now has children to be seen.

## Children too brief for any look

**Fix.** The kernel's task clock, which every descendant inherits, has the time of all of them. While it runs ahead of the processes' own counts, some are being lost. `daily_writes` uses that too.

**Left.** Debian and Ubuntu refuse that clock to an ordinary user (`perf_event_paranoid` above 2). Such an agent, outside the service, can still take those children for the owner.

**Test.** `test_children_that_no_look_has_seen_are_missed_too`, with real processes, and an expected failure without the clock.
