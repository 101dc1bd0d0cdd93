# 7614: what a module gives a library on import is parted from the module's variable

State: open. Found by independent testing of connectors.

**Seen.** A module logs into its own `StringIO`. In a call, the variable is the caller's copy, and the handler still writes to the one that the job's import made.

**Cause.** A module's state replaces its variables.

**Untried.** Keeping the job's own value where it pickles alike, as the Snakemake plugin does. Functions and arguments that share the caller's copy would have to be given that one too.

**Test.** The expected failure `test_a_call_gives_what_it_would_at_home[held by a library]`.
