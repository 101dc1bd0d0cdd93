# Deleting the guesses

## The problem

While a restore started the command again, the host guessed what that would do to a job's logs, buffers and workers, and what an exit meant.
Each repair bred a bug: 213 caused 827, and 834 caused 972. Snapshots need none of it. **The last commit that has the guesses is `71a1c57`.**

| Deleted | Its record |
|---|---|
| The substitute `tee`, and the watching and refilling of logs | Bugs [212](bugs/212-tee-doubles-and-empties.md) and [213](bugs/213-exit-85-empties-a-log.md) |
| Waiting for filters, workers and ranks | [output-in-transit](output-in-transit.md) |
| Restart sets, forced unbuffering, forked saves, and captures that were confirmed or overlaid later | [restart-files](restart-files.md) |
| Checkpoint signals, and exits doubted after a request or a called-off call | [checkpoint-signal](checkpoint-signal.md), [hidden-exits](hidden-exits.md) |
| Telling filters from helpers at a job's end | Bug [216](bugs/216-leftovers-at-the-end.md) |

That commit's successor took 5,472 lines out of the source and put in 348. It took 3,691 out of the tests and put in 422.
`signal_after` stays in outcomes and records, since 0.4.0 stored it and its hosts still use it during an upgrade.

## The guard that stays

| Option | Verdict |
|---|---|
| Fail every job in which a process exits with 85 and the command does not | The simplest. It fails `until prog; do :; done`, which 0.4.0's manual allows. |
| Believe every command that itself exits with 85 | `prepare; solve` would build on half of the first stage. |
| **Keep 0.4.0's two excuses: a new start that is seen, and a loop over separate cases** | Whatever they cannot see counts against the job. |

A job of files does not get the second excuse, since the pool's own request may have caused the exit.
The loop's check knew the job's output by the inode of its pipe, which a restore changes. It now asks which pipes process 1 has open.
A called-off exit could pass for another process's large `fallocate`, and 132 lines tracked suspects for that. Now only a process that had a handler at the time can excuse a call-off.

## Leftovers

Each gets 30 s. The first version then failed the job if any was running, or had a result open. That failed `yes >/dev/null &` and `monitor >log &`, which 0.4.0 lets succeed.
Never failing would pass a half-written `> >(xz >out.xz)`. So a job fails only if a killed process has a pipe as its stdin, with unread bytes or an open result.
A `sort` that has read everything, and needs over 30 s before it prints, looks like a busy helper. It is killed and named, and the job succeeds. 0.4.0 gave it 10 minutes.

## Checkpoints of 0.4.0

Such a job starts once more, and may count on what that release did to the logs that it listed in `.tidepool-tee`.

| Option | Verdict |
|---|---|
| Only keep copies among the results | No line is destroyed, but the log is not what 0.4.0 gave. Not built. |
| Join the pieces at the job's end | Wrong for `prog \| tee log; grep -c x log`. Not built. |
| Run such jobs under the old code | Nothing could be deleted. |
| **Look after the listed files alone** | `host/runtime/old_logs/`. No other job meets it. |

- A small `tee` in the job's `/tmp` continues a file that was cut, and spares a finished one if it is given nothing. It must live there, as a snapshot may catch it running.
- A finished stage's `>log` that is emptied and left so gets its lines back. A write lease shows that nobody has it open, so the job need not be stopped.
- Copies stay in the state, out of the job's sight, until their logs have grown. Lines that are missing at the end go into `.tidepool-earlier-lines`. That covers [2401](bugs/2401-quick-exit-85-empties-a-tee.md), whose list is wrong.
- A job that empties a log that it was appending to fails, as in 0.4.0, but only at its end, with its results. So does one that empties a log for whose copy there was no room: 256 MB in all, or half of its free `disk`.

## What it costs

A new job that exits with 85 by itself behind `| tee log` now empties that log at each start, as it does anywhere. 0.4.0 continued it, at the price of [1055](bugs/1055-silent-tee-keeps-old-lines.md).
The lines are still in its output, `submit` warns where it can see the pattern, and the changelog says to use `tee -a`.
A job of files whose workers each offer, or whose output passes through a filter, is no longer waited for.
A helper that is left running costs 30 s at each exit with 85. Ending the grace once all leftovers sleep was not built: a filter that sleeps on what it has read looks the same, which was bug 216.
