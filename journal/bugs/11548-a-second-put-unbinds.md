# 11548: `data put` unbound a dataset in silence

State: fixed.

**Found by** independent testing of the clients. 0.6.0 has it too.

**Seen.** A dataset that was bound to one campus was put again without `--campus`, as the message for a lost one advises. Its readers then ran on another campus.

**Cause.** No campuses in the request meant all.

**Fix.** The broker keeps those of the dataset that is replaced, unless others are named.

**Cost.** To unbind a dataset, its owner must remove it first.

**Test.** `test_a_dataset_that_is_put_again_stays_bound_until_it_is_removed`.
