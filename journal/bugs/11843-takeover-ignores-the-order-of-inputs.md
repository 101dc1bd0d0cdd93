# 11843: a restarted Snakemake took over a job whose inputs were in another order

State: fixed before any release. It came with the fix of [10423](10423-takeover-by-a-pickle.md).

**Found by** independent testing of the clients.

**Seen.** A variable chose the order of the files in `cat {input}`. After a restart with another order, the first run's result was fetched.

**Cause.** A job's mark took its inputs in no order, since a list that is made from a set has another in each run.

**Fix.** Order counts, unless the inputs name the members of one of the Snakefile's sets, in that set's order.

**Cost.** A job whose inputs follow a set that no variable holds is computed again after a restart.

**Test.** `test_a_job_whose_inputs_are_in_another_order_is_not_taken_over`.
