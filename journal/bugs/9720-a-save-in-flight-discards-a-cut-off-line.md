# 9720: a save that was in flight as a cut-off began cost the job all its work of the cut

State: fixed. It cost time, and no answer.

**Found by** a tester with three hosts, who paused the broker and then killed a job's host. In two of three tries the job's trial was dropped the moment that the broker was back. Three more real tries showed it once: the trial had started from checkpoint 3, and the ledger woke with a save of checkpoint 4 in its socket.

**Cause.** A line was handed in only if the ledger had the same runner *and the same saved checkpoint* as when its controller lost the brokers. A save whose answer never came breaks that. So with any number of hosts, a job that was being saved at that moment, and lost its host during the cut, went back to the runner's last draft. In a scripted cut of five minutes that was 254 and 258 steps.
The fault simulation could not see it. Its check of rule 6 demanded the same thing, and it judges answers, and not the work that is kept.

**Fix.** The runner must still be the same. A trial is then taken in if it started from what the ledger has saved, or from a later draft of that runner's, since it has all that the save had. The check now asks the trial's real lines for that.

**The rest.** A host that went before it had offered the unanswered capture as a draft left only the save before, as the controller had let go of that capture. It now stays [one of the job's origins](../furthest-work.md), since its two holders have it. `tests/site/test_site_alone.py` has all three moments.

**With three hosts the tester's job still goes back.** Once one is dead no two others can hold a trial's line, so the trial starts from the last save that its controller knows of, and a later save rightly discards it.

| Option | Verdict |
|---|---|
| Refuse a save that arrives after its controller's connection has closed | Not built. The write can as well be made just before the cut, with only its answer lost. |
| Let a line that two hosts cannot hold end without a save | Not built. It would commit output from a draft that one host had, against rule 6. |
