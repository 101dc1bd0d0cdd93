# 900: a script empties the log to which it appends, and the job succeeds without those lines

State: fixed.

**Found by** reading the rules for logs. `echo heading >log; train >>log` succeeded after a restore with only the later lines.

**Cause.** Only files behind `>` were watched. One behind `>>` was taken to be safe, whatever else the script did to it.

**Fix.** A checkpoint lists the files to which output is being appended. If the next start empties one, or removes it and makes another, without reading it first, the job fails with the reason, and its checkpoint keeps the lines. The watch ends at the next checkpoint.

**Wrong turns.** Joining the saved lines to the new ones gives the right file for a heading, but adds a finished round's lines to the next round's in `: >log; prog >>log` within a loop, and the host cannot tell whose emptying it sees.
The first version also failed `a | tee log; b | tee log`, since the job's own `tee` appends to a file that it has emptied itself. A shell's other descriptors are left out, as `exec 200>>lock; echo $$ >lock` is sound.
Ending the watch as soon as the file had grown meant reading it while the job ran, which other rules took for the job's own reading.

**Not covered.** A file that no process has open at the save. Emptying it in the next start looks like any later step.

**Wrong turns, found by independent testing of this fix.** It failed every exit-85 job that ran `sort -o` or `sed -i` on its log at the end, since only a file's first use was watched. A change that follows a read is now the script's own affair. And `echo heading | tee log; P | tee -a log` was not watched at all: that `tee` now continues the file. A script that reads the log after exit 85, as with `tail`, is still taken to have dealt with it.

**Cost.** Such a job now fails at its first restore, also if it would later have thrown that log away. Each start copies these logs, up to 32 MB each.

**Test.** The last three of `tests/runtime/test_logs.py`.
