# 7615: the fixes of 4612 and 7600 to 7609 broke twelve kinds of plain use

State: partly fixed. Found by independent testing of those fixes.

**Wrong answers.** A file that was put back had home's paths, or was still open. Links to nested inputs doubled a search. NumPy's options cleared a module's formatter.

**Failures.** Any name in a rule's code passed for a key of `config`. A scratch folder was refused. A lazy store arrived as opened, without its connection. A prefix named home's tools.

**Stalls.** `deserialize` crashed a live cursor. Parts that could not travel took quadratic time. The script's own forked child passed for a writer. A mapped input was hashed slowly.

**Labels.** A `run` block or Python script that is given an absent absolute path now fails only when it opens, lists or looks for that path or its kin, or passes it to a program (`looks.py`). Catching the error does not save the job. A compiled library's own look is not seen.

**Kept.** A shell command or a script in another language still fails for such a label, since its looks cannot be watched. A relative folder that a rule only prints is sent. A mapped input is still hashed for each `submit`, with BLAKE3.

**Tests.** Cases of `test_a_call_gives_what_it_would_at_home` and `test_what_the_snakefile_sets_up_is_as_at_home`, the tests that follow each, and `test_a_scripts_own_fork_is_not_taken_for_a_writer`. The expected failure is a case of `test_a_command_may_take_a_systems_file_as_a_label`.

**On 0867bc94.** Of sixty cases that were written without sight of the fixes, all 30 programs gave home's values. 16 Snakefiles left the same folder, twice each. Five passed the check's limit of 200 s while the machine's load was over 200, and nine had not finished when the time ended. None that finished differed. Snakemake also passed that limit in the first cases of 8500 and 8511. We did not trace those waits.

**Since jobs have their path at home,** such a label is a [placeholder](../unsent-files.md), for any language. One that is a file of home's operating system, and that jobs lack, now gets a tripwire, so the rule fails only if it looks. Hosts take those only in `/etc`, `/usr` and a few folders of `/var`, and only where the job lacks the whole name there. Any other label, such as one of those folders itself, still fails aloud outside Python.
