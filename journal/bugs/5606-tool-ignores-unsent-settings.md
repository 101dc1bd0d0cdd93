# 5606: a tool in a Snakemake job ran without its undeclared settings

State: fixed for files, and open for variables, where an attempt failed. Found by independent testing of connectors.

**Cause.** A file that is not sent is an unreadable placeholder, and `configparser` skips what it cannot read.

**Attempt.** A refused `open` gives no inotify event and no access time, so we tried readable placeholders, watched in two ways.

- With inotify's `IN_OPEN` and `IN_ACCESS`, on a real pool, every snapshot of the job was declined, and a `hold` sent it back to its start.
- By access times, `cp` of a sparse placeholder went unseen on ext4. On XFS, `cp` and `cat p >o` went unseen even if it held real bytes, as they share blocks and read none. They would copy zeros in silence, where today they fail aloud.

Sending every small file would send credentials that lie in the project.

**Fix.** The small files that a rule's command, `params` or `script` names are read for names, and the small files that they name are sent too, through any chain of scripts. A sample sheet's large files stay, or each job would get every sample.

That missed a name that is computed, or built into an installed tool.

**Tests.** `tests/cli/test_snakemake.py::test_a_tool_does_not_go_on_without_settings_that_were_not_sent`.

**Second fix.** The host [watches readable placeholders](../unsent-files.md), so any tool that opens one fails its job by name. Variables, and what the Snakefile's own programs write, are stated limits. `tests/snapshot/test_unsent_files.py` has the watch's tests.

**Third fix.** A file in `.git`, or in a folder beyond the first 5,000 names, had no placeholder. A job now gets [every name, or is refused](../unsent-files.md#every-name-or-a-refusal). Files outside the project are [9500](9500-a-tool-ignores-a-file-outside-the-project.md).

**Fourth fix.** A program that the Snakefile starts could write over an input as the job read the Snakefile again. At the first such start, the smallest 16 MB of the sent files are copied, and the rest are watched by size and time. Afterwards the copies of those that changed are put back, and a change to any other fails the job by name. An `Executor`'s imports share this. `test_a_program_that_the_snakefile_runs_does_not_write_over_an_input` shows it.

**Left.** A tool goes on without a variable that `envvars` does not declare. A `getenv` reads the program's own memory, so nothing can see it, and sending every variable would put the user's keys on other people's desktops. `test_a_tool_does_not_go_on_without_a_variable` is an expected failure.

## Attempt at the variables

A job could be told only the names of the unsent variables, and fail if a tool asks for one. We built the watch for that, a preloaded library that wraps `getenv`, and had eight programs read one variable.

| Seen | Not seen |
|---|---|
| A dynamic C program, R | Python, Perl, bash, dash, awk, a static C program |

The interpreters copy the whole environment as they start, and look names up in their own tables. A guard on the memory of the values would therefore fire at every shell's start, and each rule runs in one. The watch was dropped.

**Why no other way is left.** A tool may hand on or print all its variables, as the expected failure does, and from outside that looks like any shell's start. To be right for it, the pool must send every value, keys among them, or refuse every rule. Snakemake's `envvars` exists to make that choice.
