# 900: a script empties the log to which it appends, and the job succeeds without those lines

State: fixed.

**Found by** reading the rules for logs. `echo heading >log; train >>log` succeeded after a restore with only the later lines.

**Cause.** Only files behind `>` were watched. One behind `>>` was taken to be safe, whatever else the script did to it.

**Fix.** A checkpoint lists the files to which output is being appended. If the next start empties one, or removes it and makes another, without reading it first, the job fails with the reason, and its checkpoint keeps the lines. The watch ends at the first checkpoint after the file has been used.

**Wrong turns.** Joining the saved lines to the new ones gives the right file for a heading, but adds a finished round's lines to the next round's in `: >log; prog >>log` within a loop, and the host cannot tell whose emptying it sees.
The first version also failed `a | tee log; b | tee log`, since the job's own `tee` appends to a file that it has emptied itself. A shell's other descriptors are left out, as `exec 200>>lock; echo $$ >lock` is sound.
Ending the watch as soon as the file had grown meant reading it while the job ran, which other rules took for the job's own reading.

**Not covered.** A file that no process has open at the save. Emptying it in the next start looks like any later step.

**Wrong turns, found by independent testing of this fix.** It failed every exit-85 job that ran `sort -o` or `sed -i` on its log at the end, since only a file's first use was watched. A change that follows a read is now the script's own affair. And `echo heading | tee log; P | tee -a log` was not watched at all. A script that reads the log after exit 85, as with `tail`, is still taken to have dealt with it.

**Two more, from testing those repairs.** Having that `tee` continue the file was the joining that had been rejected above, and it failed in the same way: the next case's `tee log` took the mark, and a sum came to 40 for 20. It now fails the job, as `>` does.
And any read excused the emptying before it, so `echo heading >log; prog >>log; wc log >>log` lost lines again. inotify cannot tell an append from an emptying. A rework is now believed only if a look found the file grown and unread, or all its saved lines are still there.
Noting only that a look had found it shrunk was tried first, and missed a run that ended before any look. A script that thins its log in place within a second or so of a restart now fails.

**Sizes were the wrong witness.** A script that emptied the log, outgrew the saved size before the first look, and later read and changed it was believed. A look now compares the last saved page, through a mapping, since a read would pass for the job's.
See also [1040](1040-buffered-log-that-is-thinned.md), [1041](1041-early-offer-ends-a-logs-watch.md), [1042](1042-emptied-log-that-is-moved.md) and [1045](1045-wrapper-hides-an-appended-log.md).

**Cost.** Such a job now fails at its first restore, also if it would later have thrown that log away. Each start copies these logs, up to 32 MB each.

**Test.** `test_a_script_that_begins_anew_the_log_to_which_it_appends_fails` and those after it, in `tests/runtime/test_logs.py`.
