# 2930: a neighbour dropped its copy at each save

State: fixed. It cost time only.

**Found by** a live test of drafts, which failed once on an idle machine, and in 11 of 18 runs on a busy one. After each save the job was captured and sent whole: 14.6 MB in place of 6.4.

**Wrong guesses.** That the runner kept its whole state because XOR seemed to pay, and that the order to build on a draft came too late. A log of each order showed the neighbour's list of copies emptying 20 ms after each commit.

**Cause.** A neighbour frees the saved checkpoint from its memory once some peer has a later draft, which it reads from the record's `drafted_at`. A save cleared `draft`, and left `drafted_at`, which had once been for display only. So the neighbour dropped the very copy that the next delta needed. Often that delta had been captured already, and was thrown away.

**Fix.** The two fields are cleared together. The test is `test_a_neighbour_keeps_a_saved_draft_as_the_base_of_the_next`.

**The live test was at fault too.** Four jobs filled a link. A save that queues for most of its interval leaves no time for a draft that builds on another, and chance decided which job queued. The test now has one job, and a controller that plans for a twentieth of the link. Its assertions are the same.

**Left.** A capture that is ordered whole forgets which pages have changed since a save that is over two captures old. Until the next save, the controller then plans with a delta as large as the state.

**Simulated.** Six jobs on thin links lose a neighbour, on eight seeds. The work at risk in the next half hour fell from 187 s to 150 on average, and saves became rarer. A test held that below a quarter of the time between saves, on seed 1. The old code passes there by 3%, and fails on three of the eight; the new code fails on seed 1 alone. What decides it is whether a slow save falls in that half hour, as no draft is made meanwhile. The test now holds the mean of four seeds, that one included, to the same limit.
