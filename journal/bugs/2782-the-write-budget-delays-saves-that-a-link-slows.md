# 2782: the budget for writes adds to the delay of saves that a link slows

State: fixed.

**Found by** a stricter test of `checkpoint_every`. A job of 500 MB asks for a save every 2 s, which its link can't carry. In 150 simulated seconds it gets 30 saves where writes are free, and 22 where they are dear. At 2,000 MB it gets 12 and 8 in 200 s. `status` says that saves are late, but names only the link. Where the link keeps up, the counts agree within 2%.

**Cause**, read from the plans and the code. Only where writes are dear does `Pacer._best_drafts` offer a far neighbour. Every second plan takes it, and stretches the interval of saves from 5 to 19 s. `takes_from_saves` should forbid that, but holds only if the drafts' path is at least as full as the saves' route.

**Tried.** A price of zero for the writes of such a job changed nothing.

**Fix.** No far neighbour is taken if its plan would put saves off beyond both `checkpoint_every` and what the link allows.

**Cost.** Such a job has no drafts on a far neighbour.

**Test.** `test_the_budget_for_writes_does_not_add_to_the_delay_of_saves_that_a_link_slows`.
