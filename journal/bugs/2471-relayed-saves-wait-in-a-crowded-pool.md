# 2471: in a crowded pool behind firewalls, a job goes unsaved for over 130 s

State: fixed. Nothing was lost.

**Found by** 2 of 10,000 seeds of the fault simulation with `--networks`, both among the 1,000 with `--streams --crowd`: 36001958 and 36004126. Later changes moved the first.

**Cause.** We guessed at starvation in the link scheduler, wrongly: every transfer began within seconds of its turn. Thirteen jobs of 32 MB shared a relay of 12 MB/s, and the link went to drafts.

- A draft within the runner's lab was taken to cross no shared link. In a closed lab it crosses the lab's link both ways, and the relay's. Nothing priced or planned that.
- With those gone, another job failed. It asked for a save every 10 s, and its plan was a draft every 37 s and a save every 170 s, both through the same relay. That loses least time, but it is not what its owner asked for.

**Fix.** A lab whose hosts need a relay offers no neighbour for drafts. And a job that asks for saves gets no drafts across a link that is too full for those saves.

**Gain and cost.** On `small-target` from 9:00 to 10:30, with its relay scaled as its links are (15 MB/s), drafts within labs had taken 72% of the relay, and lost time fell from 3.03% to 2.83%. With a desktop's link it fell from 2.74% to 2.63%. That is one seed.
The second rule changed lost time by under 0.02 points in the simulated `compact-*` drills. First saves now end sooner, which showed that writes counted as dear only once some job had saved twice. They now also do when whole copies alone pass the budget.

**Test.** The last two of `tests/site/test_site_networks.py`.
