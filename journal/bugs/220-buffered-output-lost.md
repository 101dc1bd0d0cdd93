# 220: buffered output is lost under restart files

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

**Found by** the journal, and independent testing with programs from the field. With `python3 -I` or `-E`, a static program or a job's own
`LD_PRELOAD`, a restore lost the lines that were in the program's buffer, and the job succeeded.

**Cause.** The host turned buffering off through the environment, which these ignore or replace, and then assumed that it had worked.

**Fix** (`safe_points/buffers.py`).

- The library of `stdbuf` is added to the job's `LD_PRELOAD`, where the job's value used to replace it. An empty value was the manual's
  way to run AddressSanitizer, so that is now told not to check the order of libraries, and needs nothing from the user.
- A command that is Python with `-I` or `-E` gets `-u`, which is what the variable would have done.
- Perl is given `$|=1` through `PERL5OPT`.
- The host checks the frozen writer of the restart file. It finds glibc's `stdout` in the program's or the library's data by its magic
  number, and declines the save if a whole line is unwritten. That covers static programs, scripts that replace `LD_PRELOAD`, and
  `setvbuf`. It also declines a Python that a script has started with `-I` or `-E` and no `-u`. `status` names the remedy.

A terminal for stdout would make all of these write by lines. It was rejected again, as it changes what many programs print.

**Cost.** Those declined programs are not saved until they flush or get `-u`, even such a Python that already flushes: its buffer cannot be
found from outside. Each capture reads the writer's C library data, or up to 16 MB of each of the program's own data mappings. Not timed.

**Still open.** The buffers of other runtimes, such as Ruby's, musl's or an unsynchronised `std::cout`, and those of processes other than
the writer, are not seen. Nor is a stream that a Python program wraps round `sys.stdout.buffer`, or the buffer of a Perl that is started without the job's variables. The manual asks such programs to flush.

**Tests.** `tests/runtime/test_buffered_output.py`, with a Perl program that turns its buffer on again as an expected failure.

## Jobs of files today

A check of the bugs that snapshots had closed found it still there. A restored job lacked a line that C's `puts` had buffered before an offer through the path, and succeeded. The expected failure is in `tests/runtime/test_work_in_transit.py`.

**Failed attempt.** The host declined an offer while glibc's `stdout` in the offerer had unwritten bytes, and had it write by lines from then on. The test passed.
But a sound program that prints one heading, and nothing more, had 8 of 8 offers declined. It was not kept. Flushing for the program, from outside, was not built.
