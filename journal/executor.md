# Executor: Python functions as jobs

## The problem

A user's own `map` over the client of 0.4.0 made a job for each call. A thousand small calls took 78 s to run and 80 s to fetch.
From Python 3.12 to the hosts' 3.11 it died with SIGSEGV and an empty stderr. Removing its only job deleted the software that the next one needed.

## Batching

A call may take a microsecond or a day, and nothing says which. Only the last of these was built. The others lost by argument.

| Option | Verdict |
|---|---|
| `chunksize` | The default must be right, and `submit` has none. |
| Divide the calls by the free slots | Long calls wait behind each other, share a time limit, and cannot use slots that come free. |
| A job hands back the calls that it has not begun after some seconds | One long call still holds up its whole batch. |
| Send calls alone until some have proved short. Split a batch that fails or overruns. | Chosen. It costs one more round of jobs. |

Splitting is safe because a job has no network and no shared files. One rule then covers a crash, too much memory, a time limit and a slow call: the culprit ends up alone.
For the same reason a future can be cancelled until its job is *seen* to start, even if it has.

Forking for each call would contain a crash without a rerun. It was not built, because every child would draw the same numbers from numpy's generator. [It was later](executor-compares.md), with a stream for each call.

## Pickling

- A job's program is a zip archive with cloudpickle in it, so nothing need be installed. It compares versions before it unpickles anything.
- The user's own modules go by value. Sending their files would run their imports, and such a module often imports `tidepool`, which a job lacks.
- **A wrong guess:** that tracebacks would name the user's file. cloudpickle 3.1.3 renames it `<dynamic-code>`, so code objects go through `marshal`.
- Trying it as a user found two faults. A call could not pass its own functions to `multiprocessing`, whose pickler now falls back on cloudpickle. A call that left a thread running never ended, so the job now exits after 2 s.
- When an instance comes back, cloudpickle gives the caller's class the job's copies of its methods, with globals as they were when sent. Our unpickler skips that step.

## Uploads that last

A cancelled job names the software, data and inputs until the executor shuts down. That needs nothing new in the broker. If the script is killed, `status` shows what is left to remove.

## Evidence

`python -m drills.batches map` maps a closure over 1,000 items ten times, on three hosts, and checks every answer. Each time includes starting and shutting down an executor.

| Seed | Load on 32 cores | Busy hosts and leaders killed | Seconds: least, median, most |
|---|---|---|---|
| 411010 | 50 to 68 | 10 and 5 | 3.1, 4.7, 14.4 |
| 661358 | 27 to 32 | 6 and 3 | 2.6, 3.1, 4.8 |
| 392051 | 36 to 39 | 3 and 2 | 2.2, 2.5, 3.5 |
| 205593, on three shared cores | 33 to 37 | 7 and 4 | 4.1, 5.4, 9.5 |

From conda's Python 3.13 the example was refused, with both versions named. With that environment as `software` it took 34 s, including the upload.

## Left

In a pool whose hosts have different versions of Python, the first that does not match ends the executor. A container avoids that.
