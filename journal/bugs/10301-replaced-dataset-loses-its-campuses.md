# 10301: restricted data ran on another campus

State: fixed.

**Found by** independent testing of procedures and of restricted data. Once a dataset was replaced or removed, an open `Executor` read the old one on any campus. A `rerun` ignored a binding too.

**Cause.** `Datasets.lent_to` went by the files and today's rows, and only `submit` called it.

**Fix.** [The bundle names its dataset](../dataset-bindings.md), a former dataset stays in the ledger as long as its files, and `_admit` checks every job. Reading showed that a user who had left the group could also rerun with a script of her own. That is refused.

**Wrong guess.** The first design pinned a replaced upload for an hour, for open `Executor`s. They already keep it, through a cancelled job.

**Tests.** `test_a_former_dataset_stays_bound_and_readable_to_those_who_have_it` and `test_a_rerun_heeds_a_later_binding_and_the_group` in `tests/broker_core/test_core_datasets.py`.
