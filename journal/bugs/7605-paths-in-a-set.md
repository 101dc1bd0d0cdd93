# 7605: absolute paths in a Snakefile's set stayed those of home

State: fixed. Found by independent testing of connectors.

**Seen.** A control was labelled a case.

**Fix.** Members of sets and keys of dictionaries are moved to the job's folder, as items of lists were.

**Test.** `test_what_the_snakefile_sets_up_is_as_at_home`.
