# 9723: a cut-off campus that loses a lab loses over 5% of the hour

State: open. It costs time, and no answer.

**Found by** the simulator, where such a campus loses 3 to 30%. On real processes, with slots to spare and no job ending, it lost 2.6%. [The runs are here](../trials.md#a-cut-off-campus-again).

| Cause | Points | What would end it |
|---|---|---|
| A job that ends waits for the brokers to take its results | 3.1 at least | Results that can be read on the campus |
| The lost lab's jobs find no room of their CPU class, and no other campus can lend any | 0 to over 20 | [A common class](../common-cpu-class.md) |
| They repeat the minutes since their drafts | About 1 for each tenth of the jobs that was in the lab | Wider lab links |

No fix of the first keeps rules 2 and 9. An end counts only once the brokers have it, since the job may have been cancelled or taken over behind the cut.

The first alone takes most of the target, and the expected failure shows it. [9720](9720-a-save-in-flight-discards-a-cut-off-line.md) was no part of these figures, since the simulator's messages take no time.
