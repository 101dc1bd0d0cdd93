# One record of failures

## The problem

0.3.0 remembered failures in ten places, each added after one drill. Two of them combined: a job avoided only the *host* that
had failed it, new jobs went to the emptiest lab, and after six failures the job was held and the six hosts were pardoned. A lab
with a bad image is always the emptiest, so with 20 broken hosts of 32, six of eight new jobs were held while ten sound hosts stood
idle and all twenty showed `ready`. The same branch could hold a job whose runner was alive. And the broker believed every exit code,
so one host of four that lacked a program failed 17 of 24 jobs: it failed them fastest, and so was always free.

## The design

`site/health.py` treats a failure as evidence against the *pair* of job and host, until something tells them apart.

| Evidence | Conclusion |
|---|---|
| The host says that its sandbox failed | The host is quarantined at once. |
| The job then runs elsewhere for twice as long, and 5 s more | The host is at fault. For a plain exit code it takes three such jobs. |
| Three hosts of a lab are at fault, and none has run a job since | The lab's idle hosts are quarantined too. |
| The job fails in several labs that have no host at fault | The job is at fault, and the quarantines that it caused are lifted. |

The ledger gained one optional flag, `End.doubted`, which closes the epoch without using a retry. The evidence for those ends is the
record's `faults`, so it survives a new controller and a move to another campus.

## What was weighed, and what went wrong

- **A second opinion on every failure** is the simplest rule, and would double the cost of every failing 30-hour job. A plain exit is
  doubted only within ten minutes of the start, and only once. At first the host also had to have failed another job, or
  the job to have just been moved there, so the first job to exit 1 on a newly broken host did fail. Nothing tells that exit from
  the job's own except a second run, which costs at most ten minutes of idle time. Codes 126 and 127 always get a second opinion.
- **Counting only hosts that are in touch** as places left to try was wrong. In the fault simulation a controller that had just started
  saw one lab, and failed a job on its word. Hosts that left lately now count.
- **Convicting a host for any job that later ran well** quarantined sound hosts under programs that fail at random (1 seed in 400), and gave those programs
  free retries. Now only a job's first failed exit is evidence.
- **Clearing a host's record once a job had run 5 s on it** would hide a host that fails every job after 30 s. The proof must outlast
  the failures of both the job and the host.
- **Barring a lab after one failure** would make a job wait hours for another lab while sound hosts stood idle beside one broken one. Another lab is only preferred, and the
  job backs off from a lab from its third failure there.
- The new cold starts found an older fault. A clone on an old disk won a host's name, reported no copy, and the job was given up while
  the real host was being turned away with it. Copies that a refused twin lists now count as awaited.
- **10,000 more seeds found nine faults in this logic.** The record's `faults` did not say which were failed starts, so after a move or a new controller a job's own exits
  counted as evidence that it could not start. A drained lab counted as no lab. And a job could wait for ever for a second opinion from a host that it could never use, so the wait for an untried
  host is now 30 s, and six like failures in two labs are enough. It now takes five plain exits to quarantine a host, not three, and none counts if the job had saved there.
