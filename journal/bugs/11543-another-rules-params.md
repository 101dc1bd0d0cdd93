# 11543: a Snakemake job worked out another rule's `params` again

State: fixed.

**Found by** independent testing of the connectors. 0.6.0 has it too.

**Seen.** A rule recorded `{rules.simulate.params.seed}`, a random number, and it was not the seed that `simulate` had used.

**Cause.** `rules` is Snakemake's own state, which is not sent.

**Fix.** A rule that names another also gets that one's `params`, inputs, outputs and logs as they are at home.

**Test.** `test_an_input_may_be_rewritten_alike_and_values_that_are_named_indirectly_are_homes`.
