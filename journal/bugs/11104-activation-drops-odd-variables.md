# 11104: an environment's activation dropped some of the job's variables

State: fixed. Found by an independent check of the fix of 10410.

**Seen.** `model.rate` and `run-id` were missing, and `RANDOM` had another value.

**Cause.** With the first fix of [10410](10410-order-of-variables.md) every environment started through a shell, which drops such names and has its own values for others.

**Fix.** An environment with nothing to activate again starts no shell. For any other, the host sets those variables with `env`, after the activation.

**Test.** `test_variables_that_a_shell_would_drop_reach_the_job`.
