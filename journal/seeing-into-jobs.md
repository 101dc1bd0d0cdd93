# Seeing into a running job

## The problem

Trial campaigns on 0.5.1 showed that a hung job looked healthy. `status` gave CPU time as of the last save without saying so, and `logs --live` was empty because Python buffers.
Reading one small file of a job of 1 GB forced a save and an export, and took 24 s. The web page could change nothing.

## The leader asks the host

| Way | Judgement |
|---|---|
| Hosts report every job's use unasked | To be under 10 s old, 32,000 jobs would send some 6,000 reports a second, nearly all unread. Not built. |
| The client dials the host | It fails behind NAT, and hosts would have to check users' tokens. Not built. |
| **The leader asks over the existing links** | An unwatched job costs nothing, and NAT does not matter. Answers share the links of orders, so they are rationed. |

Whether a host can answer is a field of its `Offer`, and not one of its `features`. A controller of 0.5.1 drops a field that it does not know, but would pass a feature on, and then break its link on the new message.

`python -m drills.bench.seeing` gave these on four cores of a machine at a load of 17 to 34. They are medians of three, with the slowest in brackets, and include 0.15 to 0.2 s for the command to start.

| | First version | Now | What changed |
|---|---|---|---|
| `tail` of a small file, job of 1 GB | 0.16 s (0.17) | 0.22 s (0.28) | Only the machine's load |
| `ls` of 100,000 files | 7.1 s (8.9) | 2.4 s (2.6) | The host keeps the sorted names for the further pages |
| `tail --all` of 51 MB | 6.6 s (6.8) | 6.4 s (6.9) | It is the user's ration of 8 MB a second |
| The leader's CPU, with 200 who follow one file | 27% | 17%, and 20% with 500 | It tells each when to come back, by how many are waiting |

The leader took 2.5% when idle, and 70% for 200 clients that asked as `logs --live -f` does. Sharing questions spares the host, which took 1 to 2%. It does not spare the leader, whose cost is the HTTP request. Hence the pacing, which `logs --live -f` now shares.

A rate needs two samples. At first `status` took both, 0.25 s apart, which is all of its target. Using the last check of the job's limits as the first, if that was 0.2 to 7 s old, gave 0.20 s, and 0.48 at worst, since checks can be 10 s apart. It now uses either of the last two checks, up to 10 s old, and the leader keeps such an answer for less long. Sampling unasked would have cost every idle agent.

## Hostile files

Opening paths under `/proc/PID/root` would give exactly the job's view. But an agent that is root could then be led to the host's files under `/usr` and `/etc` that the job may not read, and there is no process between two runs.
So the agent walks each path itself, with `O_PATH | O_NOFOLLOW`, from the four folders that a job may write. It opens only what that handle shows to be a file or a folder. The price is that `/data` and `/software` cannot be listed.

## Following a file through a restore

Going on from the old offset splices two histories, and starting again repeats everything. The client instead keeps the last megabyte that it showed, and compares.
A job that writes the same lines again shows each once, and one that writes others is followed from the first that differs. The same rule covers a rewritten or rotated file, so the host keeps no state.
In a run with a killed host, a frozen host, a killed leader and a hold, 300 lines came once each and in order. The job's last lines come from its results, because its directory is gone by the next look.

## Python's output

A million short lines took these times, once each, on the same busy machine.

| | To a file | To a pipe |
|---|---|---|
| Python's usual buffer | 0.9 s | 1.2 s |
| **By lines, from `sitecustomize`** | 2.6 s | 2.4 s |
| `PYTHONUNBUFFERED` | 5.1 s | 3.7 s |

`PYTHONUNBUFFERED` also [tears lines](bugs/974-restart-files-tear-lines.md) and [drops the rest of an interrupted write](bugs/841-unbuffered-print-cut-short.md). Buffering by line is what every program already meets on a terminal.
Limiting it to the job's own output would miss `> log` and `| tee log`, which are what people follow. Users lose 1 to 2 µs a line in filters.

## An array's peaks and end

Its finished jobs are packed in volumes, and opening them all for each `status` would stall the leader. So each array keeps a running tally, and each volume stores its own. Those that 0.5.1 packed are opened 32 to a request, and the peaks stay null until all have been.
The estimate is early while only the shortest jobs have ended. A removed job's peak still counts until the next leader starts.

## The page

Its token travels in a header and there is no cookie, so another site has nothing to ride on. The API also refuses by `Sec-Fetch-Site`, in case such a site came by a token.
Browsers cannot unpack bundles without zstd and BLAKE3, so any broker serves a result as a plain file, always as an attachment. 200 MB took 1.7 s, and 1.2 s of the broker's CPU.
Search reads pages of 1,000 jobs in the browser. An index on the leader would cost memory for every job, and could not see the rows of a sweep, which are in the vault.

## All cores but one

With one core, `cpu_count() - 1` is 0. Showing jobs two cores would double the threads of every other program, and a hint on every early failure would mostly be wrong.
So the host adds it only if the end of stderr complains of a count of workers. That is a guess, but it changes only the reason's words.
