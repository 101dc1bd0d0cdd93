# A Snakemake job's path, and the files that it is not sent

## The problem

A job's folder was `/work`, so `realpath` wrote paths that meant nothing at home ([7612](bugs/7612-absolute-paths-in-outputs.md)), and the plugin rewrote paths inside pickled values to make up for it.
An unsent file was a hole that could not be read. A tool that skips what it cannot read went on with its defaults, and succeeded ([5606](bugs/5606-tool-ignores-unsent-settings.md)).

## The path

| Option | Verdict |
|---|---|
| A second mount beside `/work` | Four lines in a trial. But each file then has two names, a rename between them fails, and the snapshot's walk takes the second for a tree that never changes. |
| A link at home's path | `realpath` sees through it. |
| One mount, in place of `/work` | Chosen, as the spec's `workdir`. Each guard has one prefix, which is now a value. |

Hosts offer the field as a feature, so an old one never gets such a job. The path may lie in `/tmp`, which the job can change, so a link on the way there is refused before bubblewrap could follow it.

A wrong guess: that a link at `/work` would do for the engine's search for watched files. `nftw` drops the trailing slash and does not follow it, so such snapshots were declined. The engine now reads the path from a link of the sandbox's.

The directory is the lowest folder that holds all of a rule's files, and it rises to take in an absolute path that the rule names. So such inputs work, and such a label is a placeholder.
A path that shares only `/` or `/tmp` with the project is still refused. A mount for each top folder would end that, and was not built.

## The watch

| Option | Verdict |
|---|---|
| Unreadable placeholders | A refused `open` leaves no event and no time. |
| Access times | `cp` of a hole reads nothing. |
| inotify in the job | Every snapshot was declined, as a capture opens the files too. |
| Process 1 answers each `open`, through seccomp | Every open of every file would wait for Python. Not built. |
| fanotify, which tells the agent's opens from the job's | It merges events, so "read, then overwritten" looks like "overwritten, then read". Not built. |
| inotify in the agent, on each placeholder | Chosen. A job that keeps to its own files causes no event. |

- **The host's own opens.** Only a capture opens a file that is all hole. The watch is read to its end once the job is frozen, and is deaf until it resumes. If the job was not held all that time, or the queue overflowed, the instance is lost and goes back to its last snapshot. No snapshot follows a use.
- **Restores.** A placeholder is known by the nanoseconds of its time, which travel with it through renames. One that loses them, as by `utime`, counts as used.
- **Overwriting is no use,** or a workflow would fail on every `Rplots.pdf` that a local run had left. But `>` and `>>` both give an open and then a change. So a placeholder is setuid: a truncation clears that bit and changes the size in one event, and a write takes two. A file that still has a hole afterwards was only resized, and counts as used.
- **Many files.** A user has some 60,000 watches for 8 GB. Past 5,000 in a job, files are watched through their folders. That hears no open through a hard link in another folder, so the host also compares those files' change times. It still misses one that the job then deletes, or whose mode it changes.
- **Links and moves** open nothing. The plugin looks for them when the rule ends.

This replaced the guesses from holes and access times about what had been appended, torn or read.

## What users gain and lose

One workflow of 25 rules ran on a pool of three hosts, with the plugin before and after, and each output was compared with the command's at home. The rules were written to meet the placeholders, and hide each name in a variable, so they are no sample of users' rules.

| Rules | Count | Before | After |
|---|---|---|---|
| `ls`, `find`, `glob`, sizes, a rename over a file, a deletion | 6 | Right | Right |
| `realpath`, `test -r` | 2 | Wrong | Right |
| An absolute label, a look for its index, an overwrite that is read back | 3 | Loud | Right |
| A read whose failure is passed over: `cat`, `configparser`, `awk`, Perl, `grep -r`, `cp`, `tar`, `.`, a hidden folder | 9 | Wrong | Loud |
| **An append to an undeclared file, a `touch` of one, a read that makes no difference** | 3 | Right | **Loud** |
| A placeholder's mode, and a file in a folder too large to list | 2 | Wrong | Wrong |

So wrong answers fell from 13 to 2, and three kinds of rule that worked now need a declaration. The run took 74 s before and 84 s after, once each. Both shared four cores with another pool, and the new plugin ran first, on hosts that lacked the software.

Two jobs with 30,000 placeholders each were held and released on a real pool. One gave home's path and count. The other was restored on another host, opened a placeholder there, and failed by its name.

## Every name, or a refusal

The first version listed 5,000 names beyond the folders that a rule was seen to use, and never `.git`. Opening a name that is absent leaves no event, so `git describe || echo unknown` succeeded with `unknown`.

| Option | Verdict |
|---|---|
| Fail any use of a folder that was not listed | inotify has no event for a lookup. Not built. |
| A link in the folder's place, watched by its access time | `stat` follows it too, and `noatime` hides it. Not built. |
| List everything, and refuse past 100,000 names | Chosen. The error names the largest folder, and `--tidepool-hide` is the user's word that rules declare what they use there. |

A workflow of one empty rule took 9.4 s in an empty project, 15.3 s beside 20,000 files and 25.4 s beside 90,000, once each, on four cores that another check shared. Each job pays that, and `--tidepool-hide` avoids it. A rule that runs `git` and ignores the answer was right, and now needs `.git` as an input.

The same tests, of 38 new workflows, found that `find .` failed: Snakemake's own look for `.snakemake` had left a folder that could not be listed. They also found [a wait of 20 s](bugs/9502-our-descriptor-taken-for-a-script.md).

## Left

- A tool can still go on without [a file outside the project](bugs/9500-a-tool-ignores-a-file-outside-the-project.md), and [links are lost](bugs/9501-snakemake-inputs-lose-their-links.md).
- A placeholder's mode has the setuid bit, and the fraction of its time is not home's.
- A project directly in `/data`, `/tmp` or `/` can no longer reach `../other` there, and one under `/usr` or `/etc` cannot run at all. Both fail at once, and say why. A link from the project mends the first.
- The watch ran only on Linux 7.3, on ext4 and tmpfs. The order of a truncation's events was reasoned for older kernels, and not run.
