# 6701: on thin links, a job's drafts left too much at risk

State: fixed. Found by putting back a test's limit ([4702](4702-loosened-tests.md)).

On simulated links of 2 MB/s, the work that no draft or save covered after a neighbour's loss was up to 0.38 of the time between saves. The limit is 0.25.

**A wrong guess.** We blamed the rule that a job has one capture under way, so that a slow save holds its drafts back. A trace showed drafts that took up to 7 minutes each.

**Cause.** The planner priced drafts to another lab by that link's load without them. So in a lull it moved them off the neighbour and onto the full link. The job's interval rose from 895 to 4,388 s before it moved them back.

**Fix.** The price includes the load that the drafts would add.

| 12 seeds | Mean | Worst |
|---|--:|--:|
| Before | 0.16 | 0.38 |
| After | 0.11 | 0.24 |

**Test.** `test_on_thin_links_a_lost_neighbour_is_soon_replaced_from_the_runner` holds each of four seeds to the old limit.

**Cost.** None seen. The simulations of a large pool were not repeated. A save that has set out still holds back the next draft (rule 10).
