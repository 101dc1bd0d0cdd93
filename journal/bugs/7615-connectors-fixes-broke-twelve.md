# 7615: the fixes of 4612 and 7600 to 7609 broke twelve kinds of plain use

State: partly fixed. Found by independent testing of those fixes.

**Wrong answers.** A file that was put back had home's paths, or was still open. Links to nested inputs doubled a search. NumPy's options cleared a module's formatter.

**Failures.** Any name in a rule's code passed for a key of `config`. A scratch folder was refused. A lazy store arrived as opened, without its connection. A prefix named home's tools.

**Stalls.** `deserialize` crashed a live cursor. Parts that could not travel took quadratic time. The script's own forked child passed for a writer. A mapped input was hashed slowly.

**Kept.** A rule that takes an absolute path from `config` only as a label fails aloud, and a relative folder that it only prints is sent. A mapped input is still hashed for each `submit`, with BLAKE3.

**Tests.** New cases of `test_a_call_gives_what_it_would_at_home` and `test_what_the_snakefile_sets_up_is_as_at_home`. The formatter, the open file, the prefix, the fork and the quadratic case were checked only on a real pool.
