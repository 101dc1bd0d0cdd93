# 11320: adding a provider again without `--group` hands its group to another campus

State: open, and not yet attempted. 0.6.0 has the leak, and the fix of 11164 added the lock-out.

**Found by** independent testing of the last repairs to groups, datasets and restores. A user of south signed in first with "genomics". North then named that group, which put her out. Once north was added again without it, north's user was put out, and south's read the group's dataset.

**Cause,** by reading. `SignIns._end_sharing` puts the other provider's users out, but keeps its claim to the group. Naming a group should drop the claims of providers that do not name it.

**Test.** An expected failure in `tests/broker_core/test_core_sign_ins.py`.
