# 1110: the drill of power cuts took a refusal on a full disk for a failure

State: fixed.

**Found by** `python -m drills.power_cuts --brokers 1 --file-system xfs`, which ended with "The ledger has 981 KB left for all users' jobs".

**Cause.** The drill's, and older than the fix of [107](107-one-user-fills-the-ledger.md). It fills the broker's disk, and counted on every submission waiting until there is room. A user who holds much is now refused with a reason, as P4 allows.
The manual's limits left out that free space counts.

**Fix.** The drill repeats a submission that is refused as `overloaded` while the disks are full, or in the next 5 s. Any other refusal still fails it, and so does a refused job that is listed at the end. The limit is in the manual.

**Cost.** None.

**Test.** That drill.
