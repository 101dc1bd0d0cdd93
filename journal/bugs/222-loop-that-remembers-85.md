# 222: a sound script that deals with exit 85 in its own way fails

State: open. The last section is the latest.

**Found by** [the journal](../hidden-exits.md), and shown by independent testing of the runtime. A loop over cases that passes 85 on at its
end fails, and so does a script that answers 85 with other arguments. So does one whose new start of the program is very brief.

**Cause.** The first two look like a script that builds on half-done work, and the host takes the safe side. The third is missed because
process 1 only samples the running processes. No answer is wrong, and `TIDEPOOL_OWN_85=1` lets all three finish.

**Fix.** When a program exits with 85, process 1 watches the files that it has changed. A later 85 of the command is believed if all that left off are one program, nobody has
used those files, no output was captured, and the pool had not asked. The last condition covers what no watch can see: a stage that looks for an earlier one's file and does without it.
Unasked, the job does just what it does under HTCondor. Asked, it goes back to its checkpoint, as before.

**Wrong turns.** The first version failed loops with `>>log`, because the host's own look at a log counted as a use. "One program" alone would pass `gmx mdrun` on two stages.

**Cost.** An inner program's exit with 85 waits for a walk of `/work`, `/tmp` and `/dev/shm`. Over 4,096 changed files count as used.

**Still open.** A script that answers 85 with other arguments makes the same calls as `prepare || true; solve`: the second program reads what the first wrote, and ends with 0.

| Option | Why not |
|---|---|
| Believe any loop that passes 85 on | `for stage in prepare solve` makes the same calls, and its second stage reads half of the first one's work. |
| Take the same program with other arguments for a new start | `python3 a.py; python3 b.py` would then succeed half done. |
| Hand every `exec` to process 1, to see brief starts | A signal could then fail an `exec` with EINTR, in every job. |

**Tests.** The last three of `tests/runtime/test_hidden_exits.py`, and two expected failures in `tests/runtime/test_known_gaps.py`.

## After 0.5.0

Independent testing of jobs' ends met it again. No new way was found: `solve --restart` reads what `solve` wrote, just as a second stage reads half-done work. So the host keeps to the safe side, and its message names `TIDEPOOL_OWN_85`.

**Tests.** `tests/runtime/test_unsound_safe_points.py`.

## A new pipe as stdin

**Found by** independent testing of the fix of [4308](4308-next-case-hides-exit-85.md). `until echo 12 | solve` failed if `solve` resumed without reading a file.

**Cause.** A pipe's content is gone once it is read, so a new start looked like the next case.

**Fix.** Process 1 reads the calling script (`init/scripts.py`). If every step that pipes to the program is repeated until it succeeds, or its code is compared with 85 in a `while` loop, the next run is a new start. The input must be an `echo` or a here-string, in a loop that sets no variable: independent testing showed that a loop over cases otherwise passed for a retry. A script that it cannot read so keeps to the safe side.

**Test.** `test_a_program_with_piped_input_may_resume_without_reading_a_file`.

## A flag to resume

**Fix.** A run that differs only by `--restart`, `--resume`, `--continue` or `-cpi` is a new start. The arguments that name its case must still be the same.

## Attempt

That does not reach `solve first || solve --restart`, the expected failure, or `--restart FILE`. To accept those would also accept `solve a; solve b --resume`, which `test_another_case_is_no_new_start_though_it_has_a_flag_to_resume` shows to be half done.
No fact was found to replace the reading of the script for piped input. What the pipe held is gone before the host knows that the program will exit with 85.

## No script is read

The reading of scripts went with [the guesses about monitors](../all-processes-end.md). So `until echo 12 | solve; do :; done` fails aloud again if `solve` reads none of the files that it wrote, and names `TIDEPOOL_OWN_85`. One that reads its state succeeds as before.

**Test.** `test_a_new_pipe_is_another_case_unless_the_program_reads_its_state`.
