# Output in transit, and offers from any process

**The problem.** A counter that flushed and offered after each line was piped to `tee` or a `while read` loop, and lost its host. It
succeeded with lines missing. Through `grep` or `gzip` over half were. The checkpoint had the counter's state, and the lines were in a
pipe or a buffer. Separately, an offer wrote to whatever descriptor 3 had become, which in a child of `subprocess.run` was a data file.

## Telling whether a filter keeps data back

Empty pipes and a reader that waits are necessary, and not enough. The first idea was to compare the reader's counters in `/proc/PID/io`.
Each of these was sent 1,500 lines, one at a time, and looked at once it waited. "Kept" is what it wrote to stdout only at the end.

| Filter | Read | Wrote | Kept |
|---|--:|--:|--:|
| `tee FILE` | 6,390 | 12,780 | 0 |
| `grep --line-buffered 7` | 6,390 | 1,539 | 0 |
| `sed 's/^/prefix-prefix-/'` | 6,390 | 24,576 | 2,814 |
| `awk`, copying to stderr too | 6,390 | 4,095 | 6,390 |
| `mawk -W interactive`, which passes lines on and sums them | 6,390 | 6,390 | 8 |
| `gzip` | 6,390 | 0 | 3,099 |

"Wrote at least what it read" trusts `sed`, and "wrote exactly that" trusts the sum and refuses `tee`. Starting up also reads 4 to 16 KB,
which cannot be told from input. So trust goes by program, from a short list, and a variable lets the user vouch for others.
Counters are used once: a shell loop that has read and never written is collecting. A shell's `read` is told from `$(...)` by asking for one byte.

Saving the pipes' contents and putting them back was not tried. The restored job makes new pipes, and nothing says which is which.

## Which pipes count

Requiring every pipe to be empty would never save `zcat input | job`. Requiring every reader to be trusted would never save
`multiprocessing`, whose resource tracker reads a pipe and writes nothing. So the host follows pipes downstream from the process that offers,
and only those that are a stdout, a stderr, a stdin or a FIFO. The kernel names a socket's peer only to its own network namespace, so
all sockets that one process made count as one channel, which errs towards declining. Two looks must agree, since data moves during one.

From the offer to frozen took 4 to 14 ms for one process (Fortran, R, Java), and 36 to 53 ms for three ranks under `mpirun`, on a busy machine.

## Workers that each offer

Once any process could offer, the natural program had each worker save its own file and offer. A checkpoint at one worker's offer tore the
others' files. So offers are gathered. A wrong guess: that workers which have not offered yet can be known by the same command line.
`multiprocessing`'s spawned workers differ in an argument, and the test caught two torn files at the first checkpoint. They are known by the program's name.

Killing hosts under three workers that offered only when a checkpoint was due gave a wrong answer. The host removed `TIDEPOOL_DUE` as soon as
the first had offered, so the others never came, and the first passed for the only one. The path now stays until the job is answered.

## The path

| Way | Why not |
|---|---|
| One FIFO, opened again after each answer | A reader that has been answered and has not closed it looks like a new offer, while its process runs on. |
| A lease on a file, so that `open` itself waits | It lapses after 45 s, reports by signal, and an `open` that a freeze restarts is a second offer. |
| A FIFO watched by inotify | 128 instances a user, shared with the owner's desktop. |

These were ruled out by reasoning, not built. The path is a FIFO that is swapped at each open. That renames a file on the owner's disk, so
`tidepool.guest` uses a socket instead. Of 547 shell scripts on a Debian machine, 34 use descriptor 3, 7 each use 4 and 5, 1 each 6 and 7, and 2 each 8 and 9. Hence 7.

## Logs that a restore would empty

`job >log` and `job | tee log` empty `log` when the command starts again. This was first left to `check` and the manual. Then
`python3 count.py >log; cat log` succeeded on a pool with 70 of 250 lines, after one kill.

Joining the pieces would be wrong for a program that prints its table again on resuming, so `>` is declined. But `tee` copies a stream
that the pool itself continues, so continuing its file is right, and it is too common to leave unsaved. The job's `tee` is a short script
around the real one. Any other `tee` that does not append is declined. A log that the program opens itself cannot be told from its
state; `check` finds one that grew by appending and began again, even in a job too long to compare results.

The script at first continued every `tee`'s file, which made a wrong answer of its own. In `seq 100000 | tee cases | worker` the input is made
again after a restore, and `cases` came out with its first lines twice. Now only a `tee` whose stdout is the job's own output is continued,
since its file then holds just what `logs` shows. One in the middle of the filters is declined, and one that feeds the job empties its file as it always did.

A test of `check` that failed once under load showed a race. During `printf x >&7` a shell keeps its stdout under descriptor 10 or above, and
the host could look just then. It missed both `>log` and a `$(...)` around the shell, and saved. A shell's other descriptors now count too.

## Workers that share the descriptor

An answer on `TIDEPOOL_FD` goes to whichever worker reads first. So a quick one could take a slow one's answer and run past its own offer, while
the slow one looked idle, and a test captured it in mid-step. A worker that waits for an answer with no offer held shows that this has happened.
Then only those that are seen to wait count as having offered.
