# When the pool's own signal ends a job

With `checkpoint_signal = "SIGTERM"`, a trainer saved, exited with 0, and succeeded at step 30 of 250. With SIGINT, Python's built-in handler
was taken for the program's, and the job failed while it was still loading. Go, Java, Node and R install handlers of their own too, and procfs
shows only that there is one.

| Option | Verdict |
|---|---|
| Start the job with SIGINT ignored, so that Python installs nothing | A shell cannot trap a signal that was ignored at its start, `except KeyboardInterrupt` stops working, and it helps no other runtime. |
| Take an exit with 0 after SIGTERM for exit 85, if a file has changed since the signal | Built, and it checkpointed the trainer. Removed: see below. |
| Take a death by the signal for exit 85 | A handler that saves and then dies looks just like a runtime's, which dies in the middle of a write. |
| Go back to the saved checkpoint, and send the signal later next time | Chosen. It can cost time, but not the answer. |

**The wrong guess.** We thought a changed file showed that the job had saved. But a shell runs its trap only once its child has finished, so a
wrapper that had done all its work was started again on it, and would have been for ever. A job that has just finished looks the same, and so does
one that leaves after flushing a log. Each would have repeated output. Only the job can say that its files are consistent, by an offer or by exit 85.

**Going back must make progress.** The next instance would meet the same signal at the same point. So the end carries a delay, four times as long
as the command had run, which the broker keeps in the job's record. We considered deriving it from the epoch, but that would also delay the saves of a job
that had only lost its hosts, and an agent's memory does not follow a job to its next host. A job that is slow to load loses an instance or two. One that never learns
to offer finishes without checkpoints, having lost at most 4/3 of its run, and its history says what to change.

**Which ends stand.** At first a job was believed once it had offered at all, if its signal was not one that asks to stop, or had lived for a minute
after its offer, or to a second SIGTERM. That was another wrong guess: programs written for batch systems stop on SIGUSR1 too. On a local pool, three trainers
with SIGUSR1 succeeded at steps 34, 35 and 38 of 250. One offered before it left, one finished a restart file, and one had offered earlier in its run.

Now there is one rule for every signal, and nothing carries over from one start of the command to the next. A signalled start is believed only if it
was still offering half an hour after it first answered. Even then a death by that signal goes back, as does an error while a signal is unanswered.
The price is that a job which ends within half an hour of a start's first signal does its last stretch twice. For a job that has answered, the delay counts
from its last offer, or one failure of its own would leave every later start unsaved for hours.

Believing no signalled start at all would close the last gap, a program that takes longer than that to leave and offers as it goes. We did not choose it, since
every job with a signal would then repeat its last stretch, which may be hours of analysis with no safe point.

We [later did](bugs/204-exit-0-in-answer-to-due.md), and tightened the rule below too.

## The same with `TIDEPOOL_DUE`

`trainer | tee -a log`, without `pipefail`, succeeded at step 9 of 250: the trainer saw the file and exited with 85, and the pipeline's code was `tee`'s. A program
that saves and exits with 0 does the same. So the same rule holds, with the same delay, and the question is which jobs were asked.

| Option | Verdict |
|---|---|
| Find the hidden 85 | Only a parent learns an exit code, short of tracing, and it does nothing for exit 0. A [filter](hidden-exits.md) now finds it, for exits that nobody asked for. |
| Doubt every end while a checkpoint is due | A job with no safe points is due all along, so it would run twice. |
| The access time of the link that times a save | It is stamped by looks that find nothing too, so a look just before the request counts, and the meter resets it. It misses `/run/tidepool/due`. |
| Make the file itself a link, through a second link that only a successful look follows | Chosen. The kernel stamps it before the job has its answer, so there is no race, and a job that never looks pays nothing. |

The links were first in the instance's scratch folder. But `readlink` stamps a link too, so `cp -a`, `tar` or `ls -l` on a host's folder passed for a look, and a job that
never looks went back at its end. The history checker found it, in `promises-cold` with seed 438332.

| Where the links are | Verdict |
|---|---|
| Beside a decoy link, which only a copy would read | It shows that there was a copy, but not that the job did not look as well. |
| Always in `/dev/shm`, as they were for a disk mounted `noatime` | Only a service has that to itself. Elsewhere root can walk it, and a logout cleans it, after which the job would never be asked again. |
| On a tmpfs that only the sandbox has mounted | Chosen. The agent opens it before the job starts, and can read it after the end. It needs no case for `noatime`, and a killed agent leaves nothing. |

We had rejected the last because a job could fill it with empty files that no limit counts. One `statvfs` at each check shows those, and the job is then held.
If a kernel stamps nothing there, every job that could have seen the file is doubted.

Unlike a signal, a look shows that the job is still in its loop. One that has offered and looked again is believed at once, so an ordinary `if due: save; offer` does not
repeat its end. A look that is never answered is always doubted, since a later program of the same script may be the one that leaves. The delay counts from the last
safe point that was captured, not the last offer: a job whose offers are all declined starts from its inputs, and would otherwise go back many times.

What is left: a job that exits with 85 on its own timer, behind a wrapper that hides it, was not asked, and ends as it would outside. A look by `lstat` or by listing the folder is not seen.

**`tee log` and exit 85.** With `pipefail`, `tee` finished and removed its mark, and the next start emptied the log. It cannot know the code, so it lists its files in `/tmp`, and process 1
moves the list into the directory at exit 85 and removes it at any other. Appending is right whenever the job's stdout is, as that `tee` copies it.
