# 11547: a Snakemake command that a variable held lost the values that it named

State: fixed.

**Found by** independent testing of the connectors. 0.6.0 has it too.

**Seen.** `shell: COMMAND` with `{STEPS}` in that text ran with the default 10, and not home's 5000.

**Cause.** Variables were sought only among the words of the rule's code.

**Fix.** So are the words in braces in the command, the shell's prefix, and any text that the rule reaches.

**Test.** `test_an_input_may_be_rewritten_alike_and_values_that_are_named_indirectly_are_homes`.
