# 11107: a Snakefile's variable held another function in the job

State: fixed. Found by an independent check of the fix of 11022.

**Seen.** `METHOD = exact if ... else quick` ran `quick`, and the rule succeeded. 0.6.0 did so too.

**Cause.** Only a function's bound values were sent, into whichever function the job had in that place.

**Fix.** Code travels with its name and place. The job takes the one of that name, or fails the rule, as for a lambda.

**Test.** `test_a_variable_holds_the_function_that_it_does_at_home_or_the_rule_fails`.
