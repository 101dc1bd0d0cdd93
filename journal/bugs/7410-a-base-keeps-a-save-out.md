# 7410: an outlived copy kept another job's saves off a holder for good

State: fixed.

**Found by** seed 99007342 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** A host keeps an outlived copy as a base, until its room is wanted. It judged that by a transfer's bytes on the wire. If the copy took more on the disk, the store refused it every time.

**Fix.** Each such refusal drops the largest base of another job. The ledger has outlived it, so rule 5 allows that.

**Test.** `test_a_base_also_gives_way_to_a_copy_that_needs_more_than_its_order_said`. It was not run on real processes.

**Cost.** That job's next copy to this host is whole.
