# 509: jobs passed their owners' limits on writes, disk and priority

State: partly fixed.

**Found by.** Independent testing of the guards.

**Cause.** `daily_writes` missed orphans such as `(dd &)`, whose counts go to process 1, which hides them from an ordinary user. The disk
for `data` is set aside by its bytes, and each small file takes a block. `setsid` starts an autogroup at nice 0, and `ionice` needs no
privilege to leave the idle class.

**Fix.** The agent opens process 1's `io` before that becomes undumpable. It works out from a bundle's index what the files will take. What
passes the room for them, packed and unpacked, counts towards the job's `disk`, and a job that this alone puts over its limit is held with
nothing unpacked. The same goes for inputs. The seccomp filter makes `ioprio_set` do nothing. Without a cgroup, the agent looks each second for
a session that is not at nice 19.

**Wrong turns.** A count of entries in the spec would be dropped by older brokers, and believed from any client. Refusing a job while its
candidate was prepared had the controller try again each second, for ever, so the refusal waits for the start. Refusing `ioprio_set` would
end `ionice`, and the job with it. Handing `setsid` to process 1 would let a signal fail it, and the session does not exist until after the call.

**Cost.** A job whose data is mostly tiny files may now need more `disk`. One walk of a job's processes each second, where there are autogroups and no cgroup.

**Test.** `tests/runtime/test_measured_use.py` and `tests/acceptance/test_data.py`.

**Still open.** Without a cgroup, a new session has the owner's priority for up to a second (`tests/runtime/test_open_bugs_of_sandboxes.py`).
`daily_writes` misses children whose parent ignores SIGCHLD, which a test there also shows. By reading, under an ordinary user it misses an undumpable process until it ends.

## In 0.5.0

An ordinary user's agent [takes no jobs](../safe-hosts.md) unless the administrator allows it. What is open above is left to those that are allowed, and to root's agents outside the service.
The exception is an ignored SIGCHLD, since every agent counts writes by process.

## After 0.5.0

**Fix.** While a job has a process that is undumpable, or whose children take their counts along, `daily_writes` counts all that the machine writes. Only `setsid` is left.

**Cost.** The owner's own writes count meanwhile, which is the safe side for her disk.

## Attempt

We had each new session lower itself straight after its `setsid`, which is the best that intercepting the call could do. As an ordinary user on a busy machine, 10 of 10 were refused with EAGAIN: the kernel allows one such change in 0.1 s, for all users together.
Root is exempt, but would still have to hold the call, which a signal can then fail. That was not built.

## Failed attempts in the host

| Built | As root |
|---|---|
| The filter makes `setsid` do nothing | Python's `start_new_session` and `killpg` failed with `No such process`. The test still failed. |
| Process 1 is handed each `setsid`, and the agent lowers the session at once | 26 of 30 sessions were lowered before their program looked, and the test still failed. Under a timer of 0.2 ms, 64 of 300 calls failed, and so did the job. None fails without it. |

Neither was kept.

**On a shared host.** Without cgroups, jobs can also [pass the lent memory](../sharing-hosts.md) by the size of one that is giving way, until it has been captured. No test has been written for that.
