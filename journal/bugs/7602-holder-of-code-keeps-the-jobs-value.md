# 7602: a Snakefile's variable that held code kept the job's own value

State: fixed. Found by independent testing of connectors.

**Seen.** A `defaultdict(lambda: [])` mislabelled five samples of five. A class's attribute and `shell.prefix` took their defaults.

**Cause.** What did not pickle whole was left to the job, and classes and the prefix were not sent.

**Fix.** The job's own dictionary, class or instance gets each part that can travel. The prefix and suffix go with the command.

**Test.** `test_what_the_snakefile_sets_up_is_as_at_home`.
