# 11552: a restarted Snakemake took over a job whose `config` was in another order

State: fixed before any release. It came with the fix of [10423](10423-takeover-by-a-pickle.md).

**Found by** independent testing of the connectors.

**Seen.** A rule went through `config["steps"]` in order. After a restart with those steps swapped, the first run's result was fetched.

**Cause.** A job's mark took every dictionary in no order, since one that is made from a set has another in each run.

**Fix.** Order always counts in `config`. In other values it counts unless a set among the Snakefile's variables has the same keys in the same order.

**Cost.** A job with a dictionary that was made from some other set is computed again after a restart.

**Test.** `test_a_job_whose_config_is_in_another_order_is_not_taken_over`.
