# 3053: a late order deleted a copy that counted again

State: fixed.

**Found by** seed 72000316 of the fault simulation at cfcf2fd4, with `--networks --snapshots --streams --crowd`, where a one-way partition held the order up for 27 s. Independent testing of campuses then lost a checkpoint for good on real processes: `status` named two holders, one lost its disk, and the other obeyed.

**Cause.** A host is told to give up a surplus copy. If it was then needed as a holder, the controller believed its last report after 10 s ([2757](2757-seeds-that-still-fail.md)). A job that changed campus took no word of the order along.

**Fix.** The order names the report by which it was decided. A host that may have one is named only after it has answered an `Ask.recall`, from when it ignores orders that rest on earlier reports. A controller that takes a job over assumes that every unnamed host may have one. See `site/copies/surplus.py`.

**Test.** `test_a_late_order_to_give_up_a_copy_costs_no_named_holder_its_copy`.

**Cost.** One more exchange before such a host is named, and three new fields. A host of 0.5.0 is given no such order, and a new host obeys none from a controller of 0.5.0, so surplus copies stay until both are upgraded.
