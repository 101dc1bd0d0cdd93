# 11320: adding a provider again without `--group` hands its group to another campus

State: fixed. 0.6.0 has the leak, and the fix of 11164 added the lock-out.

**Found by** independent testing of the last repairs to groups, datasets and restores. A user of south signed in first with "genomics". North then named that group, which put her out. Once north was added again without it, north's user was put out, and south's read the group's dataset.

**Cause.** Naming a group put the other provider's users out, but kept that provider's claim to it.

**Fix** (`SignIns._settle_homes`). A group belongs to the providers that name it, and stays with the last that did. That is settled before and after each change to a provider, removals too.
A group that merged ledgers gave to two campuses is neither's until it is named. A provider that names only other groups now loses its members at once, and not at their next sign-in.

**Rejected.** Dropping the other claim only when a user of the naming campus signs in. An administrator may have shared data with the group before that.

**Cost.** To undo a `--group` that was a mistake, name the group for the campus that had it.

**Tests.** `test_a_provider_that_is_added_again_without_its_group_does_not_hand_that_over` and the next, in `tests/broker_core/test_core_sign_ins.py`.
